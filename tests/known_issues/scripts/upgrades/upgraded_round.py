"""A masked round that 0.5.0 left must be published with every update applied.

Needs OLD_RELEASE. The round is under Q, and the apps are updated with the servers. `--budget` gives it a
budget. `--sealed` fills it while the holders are frozen. `--past-q` gives it more phones. `--old-holders`
leaves the holders on 0.5.0. `--control` has apps of 0.5.0 fill the round after the upgrade.
"""

import asyncio
import sys
import tempfile
from pathlib import Path

from tests.known_issues.rigs.masked import CONTROL, MAKERS, delta, each, finish
from tests.known_issues.rigs.masked_upgrade import as_the_old, opened, seen, send, under_the_old

from layerfold.protocol.messages import Profile

BUDGET, SEALED, PAST_Q, OLD = (
    f"--{word}" in sys.argv for word in ("budget", "sealed", "past-q", "old-holders")
)
GOAL, FIRST = 120, 117 if PAST_Q else 27
PRIVATE = {"privacy.epsilon": 50, "privacy.rounds": 30, "privacy.turns": 1, "privacy.layers": 2}


def train(*_):
    return {0: delta(8192), 1: delta(8192)}, 4


async def before(folder):
    async with opened(folder, proxy_ends_tls=True) as rig:
        own = PRIVATE | {"fleet": 100_000} if BUDGET else {"learning.optimiser": "mean", "privacy": "off"}
        await rig.init({"weight": (64, 128)}, {"goal": GOAL, "max_maker_share": 1} | own)
        await rig.round(each(40), train)
        sent, late = await send(rig, range(FIRST), train), []
        for at in range(FIRST, GOAL) if CONTROL else ():
            client = rig.phone(MAKERS[at % 3], f"q{at}")
            invitation, (deltas, examples) = await rig.invited(client, Profile(budget=2)), train()
            late.append((at, invitation, bytes(await client.encode(invitation, deltas, examples))))
            sent.append(sent[0]._replace(deltas=deltas))
        if SEALED:
            sent += await send(rig, range(FIRST, GOAL), train, rig.cluster.holders[1:])
            await asyncio.sleep(4)
            print("phase:", (await rig.cluster.status()).round.phase)
            await asyncio.gather(*(node.kill() for node in rig.cluster.aggregators + rig.cluster.holders))
        return sent, late


async def case():
    with tempfile.TemporaryDirectory() as scratch:
        sent, late = await under_the_old(folder := Path(scratch))
        old = [f"holder-{at}" for at in range(3)] if OLD else ()
        async with opened(folder, old, proxy_ends_tls=True) as rig:
            await asyncio.gather(*(rig.phone(MAKERS[at % 3], f"q{at}").upload(*own) for at, *own in late))
            if not (SEALED or CONTROL):
                print("a new app is told", await rig.phone("acme", "new").check_in(Profile(budget=2)))
                print(await rig.command("status"), await rig.command("end-round", "--yes"))
            try:
                made = await seen(rig, 2, sent)
            except TimeoutError:
                return True, f"the round is not published: {await rig.command('status')}"
            applied = [one.opened or 0 if one.applied else 0 for one in made.manifest.round.layers]
            print(f"error {made.error(0):.2f}, cosine {made.cosine(0):.2f}")
            if not OLD:
                print(f"the next round's cosine: {(await rig.round(each(40), train)).cosine(0):.2f}")
            return applied != [
                len(sent)
            ] * 2, f"of {len(sent)} acknowledged updates, layers applied {applied}"


as_the_old(before)
finish(case)
