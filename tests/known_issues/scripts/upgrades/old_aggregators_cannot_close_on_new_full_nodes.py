"""During an upgrade, a round with its quorum publishes on nearly full disks.

The nodes run this release, and the aggregators the previous one, whose Python is in OLD_PYTHON. Phones send
until the nodes refuse commits. With --control the aggregators run this release too. With --all-old the
nodes stay on the previous one.
"""

import os
import sys

from tests.known_issues.rigs import small_disks as rig
from tests.known_issues.rigs.small_disks import need, say

LAYERS, WIDTH = 8, 256
SETTINGS = rig.ROUNDS | {"goal": 12, "quorum": 2, "deadline_s": 40, "learning.optimiser": "adam"}
SETTINGS |= {"max_maker_share": 1}


async def case(folder, control):
    old = need(os.environ.get("OLD_PYTHON"), "set OLD_PYTHON")
    own, sys.executable = sys.executable, old  # The previous release makes the cluster.
    with rig.small_disks(folder, [f"storage-{at}" for at in range(3)], 700):
        async with (
            rig.Cluster(folder, 0, 3, 3) as cluster,
            rig.Crowd(cluster, {None: (LAYERS, WIDTH)}) as crowd,
        ):
            await cluster.load(SETTINGS, layers=LAYERS, width=WIDTH)
            for node in [] if "--all-old" in sys.argv else cluster.storage + cluster.aggregators * control:
                await node.stop()
                node.command[node.command.index(old)] = own
                await node.start()
                await node.ready()
            base, version_mb = await rig.past_the_first_rounds(cluster, crowd, "goal=5000")
            for node in cluster.storage:
                rig.leave_free(node, 1.35 * version_mb)
            say(f"a version has {version_mb:.1f} MB")
            crowd.pace = {None: 8}
            return await rig.until_published(cluster, crowd, base, 190)


rig.main(case, 400, isolated=True)
