"""Rounds are paused, and the open round has counted nobody, so nothing is at stake. Five of nine holders move
to empty disks, one at a time (a holder's disk must never be copied). All nine are then ready, and the
operator resumes. Nothing fails after that, so every update that gets a receipt must be applied. --control
moves four.

About 60 s.
"""

import asyncio
import shutil

from tests.known_issues.rigs.history import Cluster, fate, main, need, say


async def case(folder, control):
    async with Cluster(folder) as cluster:
        await cluster.load()
        need(await cluster.invites(), "round 1 invited nobody")
        await cluster.command("pause")
        for node in cluster.holders[: 4 if control else 5]:
            await node.stop()
            shutil.rmtree(node.data_dir)
            await node.start()
            await node.ready()
        await cluster.command("resume")
        await asyncio.sleep(10)
        status = await cluster.status()
        ready = sum(not one.trouble for one in status.holders)
        say(f"{ready} holders are ready:", await cluster.words())
        receipts = need(await cluster.fill(), "no receipts")
        found = need(await cluster.published(receipts[0].round, 60), "the round was not published")
        return (
            found.round.layers[0].opened != len(receipts),
            f"with {ready} of 9 holders ready and no later fault, {len(receipts)} phones got receipts, and {fate(found)}",
        )


main(case)
