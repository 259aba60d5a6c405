"""Every node of five has `start_without_silent_s = 10`. After a power cut, one node's etcd cannot open its
database for writing. The other four are sound. The control leaves that node switched off.

Needs root, `unshare --net --mount`, a loop device, `mkfs.ext4` and `chattr`.
"""

import asyncio

from tests.known_issues.rigs.nodes import CONTROL, Bug, Disk, Rig, call, kill, run, start, states


async def case(folder):
    with Disk(folder, "storage-4"):
        async with Rig(folder, nodes=5, storage_settings={"start_without_silent_s": 10}) as rig:
            *sound, bad = nodes = rig.cluster.storage
            assert await rig.round()
            await kill(*rig.cluster.aggregators)
            await asyncio.sleep(3)
            await kill(*nodes)
            call("chattr", "+i", bad.data_dir / "etcd/member/snap/db")
            await start(*(sound if CONTROL else nodes), *rig.cluster.aggregators)
            if not await rig.round(120):
                raise Bug(f"4 of 5 nodes are sound, and no round closed in 120 s: {await states(nodes)}")
            return "a round closed after the power cut"


run(case)
