"""A server has the last byte of one upload for each model, and is killed as their rounds reach their goals.

    bodies_at_a_killed_server.py [--seed N] [--trials N] [--models N] [--aggregators N] [--paced] [--python PYTHON]

Each phone sends again 7 s after the kill. A close must wait 10 s from the fence, so it must get its receipt.
"""

# ruff: noqa: E501

import argparse
import asyncio
import random
from collections import Counter

import rig
from rig import now, say

parser = argparse.ArgumentParser()
for option, usual in {"seed": 1, "trials": 8, "models": 6, "aggregators": 3, "storage": 1}.items():
    parser.add_argument(f"--{option}", type=int, default=usual)
parser.add_argument("--python", default=rig.Cluster.python, help="of the release to try")
parser.add_argument(
    "--restarts", type=float, default=0.5, help="the share of kills after which it starts again at once"
)
parser.add_argument(
    "--goal-after", type=float, nargs="+", default=(-0.6, 0, 0, 0.5, 2), help="seconds from the kill"
)
parser.add_argument("--set", action="append", default=[], help="an aggregator's setting, as a whole number")
for option in "paced", "tls", "keep", "heavy":
    parser.add_argument(f"--{option}", action="store_true")
options = parser.parse_args()
GOAL, AGAIN_S, rng = 4, 7, random.Random(options.seed)


async def deliver(cluster, servers, invitation, sent=None):
    sent = sent or rig.update(next(cluster.numbers))
    while (said := await cluster.put(rng.choice(servers).url, invitation, sent)).reason not in (
        "ok",
        "stale",
    ):
        await asyncio.sleep(0.1)
    return said.reason


async def trial(cluster, names):
    doomed = rng.choice(cluster.aggregators)
    others = [one for one in cluster.aggregators if one is not doomed]
    close_s, restarts = rng.choice(options.goal_after), rng.random() < options.restarts

    async def prepare(name):
        *early, last, victim = [
            await cluster.invitation(rng.choice(cluster.urls), name, 90) for _ in range(GOAL + 1)
        ]
        rig.need(len({one["round"] for one in (*early, last, victim)}) == 1, "a round closed by itself")
        await asyncio.gather(*(deliver(cluster, cluster.aggregators, one) for one in early))
        members = await cluster.serving(name)
        role = (
            ("leader" if members[0] is doomed else "member") + f" of {len(members)}"
            if doomed in members
            else "visitor"
        )
        return name, role, last, victim

    async def lose(name, role, last, victim):
        sent = rig.update(next(cluster.numbers))
        sending = asyncio.create_task(cluster.put(doomed.url, victim, sent, midway=paused.wait))
        await asyncio.sleep(kill_at + close_s - now())
        await deliver(cluster, others, last)
        said = await sending
        await asyncio.sleep(kill_at + AGAIN_S - now())
        is_fair = 0 < said.sent_at < kill_at and not said.status and now() < kill_at + AGAIN_S + 1
        reason = await deliver(cluster, others, victim, sent)

        async def has_closed():
            return (await cluster.latest(others[0].url, name) or 0) >= victim["round"]

        rig.need(await rig.within(90, has_closed), f"{name} did not close")
        if reason != "ok":
            say(f"  {name} round {victim['round']}: {reason} at a {role}")
        return role, reason if is_fair else "unfair"

    prepared = await asyncio.gather(*map(prepare, names))
    paused, kill_at = asyncio.Event(), now() + 2
    losing = asyncio.gather(*(lose(*one) for one in prepared))
    await asyncio.sleep(1.2)
    doomed.pause()
    paused.set()
    await asyncio.sleep(kill_at - now())
    await doomed.kill()
    say(f"killed {doomed.name}, the goal {close_s} s later, restarts: {restarts}")
    if restarts:
        await doomed.start()
    outcomes = await losing
    await doomed.start()
    await doomed.ready()
    await asyncio.sleep(8)
    return outcomes


async def case(folder, _):
    rig.Cluster.python, outcomes = options.python, Counter()
    settings = {name: int(value) for name, _, value in (one.partition("=") for one in options.set)}
    async with rig.Cluster(
        folder, options.aggregators, options.storage, settings=settings, tls=options.tls
    ) as cluster:
        say(folder)
        names = [None, *(f"m{at}" for at in range(1, options.models))]
        if options.heavy:  # so that each of the others has one home
            await cluster.load(names.pop(0), goal=100_000)
        for name in names:
            await cluster.load(name, goal=GOAL, return_rate=0.01, invite_s=60 * options.paced)
        await asyncio.sleep(12 * (options.models > 1))
        for _ in range(options.trials):
            outcomes.update(await trial(cluster, names))
    return any(reason == "stale" for _, reason in outcomes), dict(sorted(outcomes.items()))


rig.main(case, 100 + 100 * options.trials)
