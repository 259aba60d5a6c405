"""Seconds until a round closes, with default settings, when a site has been dead for a minute.

`python -m journal.experiments.dead_site_then_restart NODES`. One aggregator runs, and each round is two real
uploads. It needs `unshare --net --mount`. The old disk is from before the death.
"""

import asyncio
import sys
import time

from tests.known_issues.rigs.nodes import (
    Bug,
    Rig,
    all_ready,
    kill,
    put_back,
    run,
    say,
    snapshot,
    start,
    states,
)


async def case(folder):
    size = int(sys.argv[1])
    async with Rig(folder, nodes=size) as rig:
        alive, dead = rig.cluster.storage[: -(size // 3)], rig.cluster.storage[-(size // 3) :]
        snapshot(alive[0])
        await kill(*dead)
        died_s, versions = time.monotonic(), [await rig.round()]
        await asyncio.sleep(died_s + 60 - time.monotonic())
        for words, stopped in ("a restart", alive[:1]), ("a power cut", alive), ("an old disk too", alive):
            await kill(*stopped)
            if "old disk" in words:
                await put_back(alive[0])
            began_s = time.monotonic()
            await start(*stopped)
            versions.append(await rig.round(60))
            say(f"{size} nodes, {words}: a round closed after {time.monotonic() - began_s:.1f} s")
            if not (versions[-1] and await all_ready(alive, 60)):
                raise Bug(f"{words}: {await states(alive)}")
        began_s = time.monotonic()
        await start(*dead)
        if not await all_ready(rig.cluster.storage, 60):
            raise Bug(f"the dead are not ready: {await states(dead)}")
        return f"the dead were ready {time.monotonic() - began_s:.1f} s after their start"


run(case)
