"""Closes rounds on nine real holders, while four are killed, frozen, emptied or put back old at random.

After each close the operator presses a second plan on them, with the votes of two colluders.
"""

import asyncio
import contextlib
import random
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.holder import messages
from layerfold.masks.committee import Vote
from tests.kit.holders import open_layer, running


async def fault(nine, name, kind, after_s):
    await asyncio.sleep(after_s)
    if kind == "frozen":
        nine.processes[name].signal(signal.SIGSTOP)
        await asyncio.sleep(3)
        nine.processes[name].signal(signal.SIGCONT)
    else:
        await nine.restart(name, disk=kind)


async def close(holders, operator):
    while True:
        with contextlib.suppress(Unavailable):
            votes = await holders.certify(operator.round, operator.plan().digest)
            for index in 0, 1:
                (opened,) = (await open_layer(holders, operator, index, votes))[1].values()
                assert opened.phones == 25 and operator.error(index, opened) < 0.01
            return


async def press(nine, holders, operator, seen):
    round, plan = operator.round, operator.plan(without=["p0"])
    given = {"terms_digest": round.digest, "terms": round.data}
    keys = nine.parties.identities
    votes = {name: Vote(name, True).signed(round.digest, plan.digest, [keys[name]]) for name in ("h0", "h1")}
    for name in nine.names[2:]:
        with contextlib.suppress(LayerfoldError):
            ask = messages.AskVote(plan=plan.digest, **given)
            votes[name] = await holders._links[name].call("vote", ask, Vote)
            seen["votes for the second plan"] += 1
    given |= {"digests": plan.digests, "votes": list(votes.values()), "slot": 0, "wanted": [0]}
    for name in nine.names[2:]:
        with contextlib.suppress(LayerfoldError):
            ask = messages.Release(rolls=plan.rolls(0), **given)
            await holders._links[name].call("release", ask, messages.Released)
            raise AssertionError(f"{name} answered for the second plan")


async def storm(folder, rounds):
    seen = Counter()
    async with running(folder) as nine, nine.connect() as holders:
        for seed in range(rounds):
            rng, operator = random.Random(seed), (await nine.operator()).play("acme", 25)
            nine.snapshot(*nine.names)
            kinds = {
                name: rng.choice(["own", "old", "empty", "frozen"]) for name in rng.sample(nine.names, 4)
            }
            faults = [fault(nine, name, kind, rng.uniform(0, 1) ** 3) for name, kind in kinds.items()]
            await asyncio.gather(close(holders, operator), *faults)
            await press(nine, holders, operator, seen)
            seen.update([*kinds.values(), "rounds"])
            print(dict(seen), flush=True)


with tempfile.TemporaryDirectory() as scratch:
    asyncio.run(storm(Path(scratch), int(sys.argv[1])))
