"""After a rescue from one node, that node freezes. The two real disks are put back and go on. It then
returns.

Two sound nodes of three must keep the rounds going. With `--control` it returns with an empty disk.
"""

import asyncio
import shutil

from tests.known_issues.rigs.recovery import CONTROL, Bug, Rig, Sent, run, start, stop, wipe


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load("default")
        await rig.rounds("default", 1)
        await asyncio.sleep(8)
        survivor, *others = rig.storage
        await stop(*rig.aggregators)
        for node in others:
            await node.kill()
            shutil.copytree(node.data_dir, folder / node.name)
        await rig.rescue(*others)

        await stop(*rig.aggregators)
        survivor.pause()
        await wipe(*others)
        for node in others:
            shutil.copytree(folder / node.name, node.data_dir, dirs_exist_ok=True)
        await wipe(*rig.aggregators)
        await start(*others)
        await rig.cli("nodes", "declare-lost", survivor.name)
        await start(*rig.aggregators)
        await rig.cli("resume", "--last-version", 1, "--without-privacy", check=False)
        await rig.rounds("default", 2)

        if CONTROL:
            await wipe(survivor)
            await start(survivor)
        survivor.resume()
        await asyncio.sleep(15)
        await start(*rig.aggregators)
        sent = await rig.phone("default", 40)
        nodes = await rig.cli("nodes", "list", check=False)
    if not isinstance(sent, Sent):
        raise Bug(f"no phone is counted 55 s after the node's return ({sent:.60}): {nodes.last_line}")
    return f"a phone is counted in round {sent.receipt.round}"


run(case)
