"""After a power cut, one bit is wrong in one node's etcd database: the stored version 3.5.0 reads 3.7.0. The
other two disks are sound. A node that exits is started again, as its unit would. The control turns no bit.

Needs `unshare --net --mount`.
"""

import asyncio
import re

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, all_ready, kill, run, start, states


async def case(folder):
    async with Rig(folder) as rig:
        rotten, *_ = nodes = rig.cluster.storage
        assert await rig.round()
        await asyncio.sleep(8)
        await kill(*nodes)
        data = bytearray((path := rotten.data_dir / "etcd/member/snap/db").read_bytes())
        found = [one.end() - 1 for one in re.finditer(rb"clusterVersion3\.5", data)]
        assert found, "the database does not say 3.5"
        for at in () if CONTROL else found:  # All but one are old copies on free pages, which nothing reads.
            data[at] ^= 2
        path.write_bytes(data)
        for _ in range(4):
            await start(*nodes)
            if await all_ready(nodes, 20) and await rig.round():
                return "all three nodes are ready, and a round closed"
        words = (
            ""
            if rotten.running
            else f" {rotten.name} exits with: {rotten.log_path.read_text().splitlines()[-1][-170:]}"
        )
        raise Bug(
            f"80 s and four starts after one bit turned on one disk of three: {await states(nodes)}.{words}"
        )


run(case)
