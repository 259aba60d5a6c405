"""A fourth node, storage-10, waits to be added, and its disk hangs. `nodes add` lists it, and gives up.
Rounds go on. Then storage-2 is restarted in good order, while the other two keep the ledger's majority. The
control kills the newcomer before that restart.

Needs root, `unshare --net --mount`, a loop device, `mkfs.ext4` and `fsfreeze`.
"""

import asyncio

from tests.known_issues.rigs.nodes import CONTROL, Bug, Disk, Rig, restart, run, say, states


async def case(folder):
    with Disk(folder, "storage-3") as disk:
        async with Rig(folder) as rig:
            nodes = list(rig.cluster.storage)
            assert await rig.round()
            await (new := rig.new_host("storage-10")).start()
            await asyncio.sleep(3)
            with disk.hanging():
                await rig.command("nodes", "add", "storage-10", new.url, "--wait", "15")
                assert await rig.round(), "no round closed before the restart"
                if not CONTROL:
                    return await restart_one(rig, nodes)
                new.pause()
            await new.kill()
            return await restart_one(rig, nodes)


async def restart_one(rig, nodes):
    await restart(nodes[2])
    say(f"{nodes[2].name} was restarted")
    if not await rig.round(100):
        raise Bug(
            f"3 of 4 nodes are sound, the ledger has a majority, and no round closed in 100 s: {await states(nodes)}"
        )
    return "a round closed after the restart"


run(case)
