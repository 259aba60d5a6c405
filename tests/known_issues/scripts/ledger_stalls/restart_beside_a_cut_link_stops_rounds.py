"""Three nodes are up, and the link between two of them is cut. Both reach the third, so rounds go on. The
third is then restarted in good order. It hears from every node, and never starts. The control cuts no link.

Needs root, `unshare --net --mount`, `nft` and `setpriv`.
"""

import asyncio

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, cut, restart, run, say, states


async def case(folder):
    async with Rig(folder, links=True) as rig:
        left, middle, right = nodes = rig.cluster.storage
        if not CONTROL:
            cut(left, right)
        await asyncio.sleep(8)
        assert await rig.round(60), "no round closed before the restart"
        say("a round has closed. The middle node is restarted")
        await restart(middle)
        if not await rig.round(100):
            await rig.command("status")
            raise Bug(
                f"all 3 nodes run on sound disks, {middle.name} reaches both others, and no round closed in 100 s: "
                f"{await states(nodes)}"
            )
        return "a round closed after the restart"


run(case)
