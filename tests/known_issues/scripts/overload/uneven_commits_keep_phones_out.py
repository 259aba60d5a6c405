"""Commits of uneven length, all under 8 s, keep phones out for a minute, even in a later round.

Each of four clusters has one aggregator, whose writes of blobs take a random time that their size does not change:
3 s at the median, and never over 7 s. --control has every write take 3.5 s, which is about their mean.
"""

import asyncio
import math
import random

from tests.known_issues.rigs import overload as rig
from tests.known_issues.rigs.overload import need, now

RATE, SECONDS = 6, 150


async def one(folder, seed, control):
    folder.mkdir()
    how, rng = rig.options(["--generators=1", "--train=4"]), random.Random(seed)
    async with rig.Cluster(folder, 1, each={0: {"peer_address": f"127.0.0.1:{9500 + seed}"}}) as cluster:
        is_slow = False

        def delay_s(_):
            return is_slow * (3.5 if control else min(7.0, rng.lognormvariate(math.log(3), 0.7)))

        await rig.slow_blobs(cluster, cluster.aggregators, delay_s)
        sets = {"goal": 40, "deadline_s": 600, "invite_s": 4, "phone_s": 180, "return_rate": 0.85}
        await cluster.load(layers=24, **sets)
        await cluster.command("settings", "--set=goal=3000", "--set=invite_s=360", "--yes")
        async with rig.Fleet(cluster, folder, how, [""]) as fleet:
            fleet.order(rate=RATE)
            need(await rig.within(60, lambda: cluster.latest(cluster.urls[0])), "the first round did not end")
            is_slow, began = True, now()
            counts = await fleet.play(f"seed {seed}", SECONDS, 40, rate=RATE)
            waits = fleet.between(began + 40, now())[1]
    return round(counts["counted"] / counts["came"], 2), waits[int(0.99 * len(waits))]


async def case(folder, control):
    found = await asyncio.gather(*(one(folder / str(seed), seed, control) for seed in range(4)))
    shares, waits = zip(*found, strict=True)
    words = f"second rounds counted {shares} of their phones, whose slowest 1% waited {waits} s from their first try"
    return min(shares) < 0.75 or sorted(waits)[-2] > 30, words


if __name__ == "__main__":
    rig.main(case)
