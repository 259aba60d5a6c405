"""A round has receipts. One of nine holders goes down, and two restart with their own disks. Eight are up
with every key, where five open a bucket, and the round waits without limit. --three-down kills three instead.
--control has one restart.

About 100 s.
"""

import asyncio
import sys

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, now


async def case(folder, control):
    async with Cluster(folder) as cluster:
        await cluster.load(MASKED | {"deadline_s": 600})
        need(len(await cluster.visits(10, "a")) == 10, "no receipts")
        hit = cluster.holders[-2 if control else -3 :]
        await asyncio.gather(*(node.kill() for node in hit))
        if "--three-down" not in sys.argv:
            await asyncio.gather(*(node.start() for node in hit[1:]))
        need(len(await cluster.visits(10, "b")) == 10, "no receipts")
        if found := await cluster.published(1, 60):
            return found.round.layers[0].opened != 20, fate(found)
        up, words, began = sum(node.running for node in cluster.holders), await cluster.words(), now()
        await asyncio.gather(*(node.start() for node in hit))
        found = await cluster.published(1, 40)
        return (
            True,
            f"with {up} of 9 holders up, a full round was not published in 60 s: {words} {now() - began:.0f} s after all were started, {fate(found) if found else 'it still was not'}",
        )


main(case)
