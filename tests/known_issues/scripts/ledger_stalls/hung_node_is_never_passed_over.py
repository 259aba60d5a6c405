"""Every node of three has `start_without_silent_s = 10`. One node's disk hangs, and another node is restarted
in good order. The control kills the first node in place of hanging its disk.

Needs root, `unshare --net --mount`, a loop device, `mkfs.ext4` and `fsfreeze`.
"""

import asyncio

from tests.known_issues.rigs.nodes import CONTROL, Bug, Disk, Rig, restart, run, say, states


async def case(folder):
    with Disk(folder, "storage-0") as disk:
        async with Rig(folder, storage_settings={"start_without_silent_s": 10}) as rig:
            bad, restarted, _ = nodes = rig.cluster.storage
            assert await rig.round()
            await asyncio.sleep(3)
            with disk.hanging(not CONTROL):
                if CONTROL:
                    await bad.kill()
                assert await rig.round(60), "no round closed before the restart"
                await asyncio.sleep(5)
                await restart(restarted)
                say(f"{restarted.name} was restarted")
                if not await rig.round(100):
                    raise Bug(
                        f"2 of 3 nodes are sound, and no round closed in 100 s, not 10: {await states(nodes)}"
                    )
                return "a round closed after the restart"


run(case)
