"""With masks and a budget, the operator pauses, ends a thin round, and 3 s later restarts the aggregator.

The next round should still take back the last one's noise. Phones send zeros. `--control` restarts nothing.
`--at-once` kills it as soon as the thin round is published.
"""

import asyncio
import sys

from tests.known_issues.rigs.masked import CONTROL, finish, noise_left


async def between(rig):
    await asyncio.sleep(2)  # The holders give the open round's noise.
    number, node = await rig.latest(), rig.cluster.aggregators[0]
    await rig.command("pause")
    await rig.command("end-round")
    await rig.published(number + 1)
    await asyncio.sleep(0 if "--at-once" in sys.argv else 3)
    if not CONTROL:
        await (node.kill() if "--at-once" in sys.argv else node.stop(30))
        await node.start()
        await rig.cluster.ready()
    await rig.command("resume")


finish(lambda: noise_left(between, 3))
