"""Three disks of four are lost as soon as a phone has seen a new version. After the rescue, that version
should still be there.

With `--control` the disks are lost 12 s later.
"""

import asyncio

from tests.known_issues.rigs.recovery import CONTROL, PHONES, Bug, Rig, require, run, until, wipe


async def case(folder):
    async with Rig(folder, storage_nodes=4) as rig:
        await rig.load("default", side=1024)
        await asyncio.sleep(8)

        async def is_out():
            return await rig.latest() == 1

        phones = asyncio.gather(*(rig.phone() for _ in range(PHONES)))
        require(await until(is_out, 60, 0.01), "round 1 was not published")
        await asyncio.sleep(12 * CONTROL)
        await asyncio.gather(*(node.kill() for node in rig.storage[1:]))
        await wipe(*rig.storage[1:])
        await phones
        await rig.rescue(*rig.storage[1:])
        await rig.cli("resume", "--last-version", 1, "--without-privacy")
        await rig.latest(seconds=30)
        got = await rig.weights(version=1)
    if isinstance(got, str):
        raise Bug(f"a phone had seen version 1, and after the rescue it gets {got}")
    return "version 1 is whole after the rescue"


run(case)
