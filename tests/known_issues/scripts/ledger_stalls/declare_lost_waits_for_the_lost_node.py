"""One node's disk of five hangs. The other four are restarted, and wait for it, as the manual says. The
operator then declares it lost, twice. The control kills that node in place of hanging its disk.

Needs root, `unshare --net --mount`, a loop device, `mkfs.ext4` and `fsfreeze`.
"""

from tests.known_issues.rigs.nodes import CONTROL, Bug, Disk, Rig, restart, run, say, states


async def case(folder):
    with Disk(folder, "storage-0") as disk:
        async with Rig(folder, nodes=5) as rig:
            bad, *sound = nodes = rig.cluster.storage
            assert await rig.round()
            with disk.hanging(not CONTROL):
                if CONTROL:
                    await bad.kill()
                assert await rig.round(60), "no round closed before the restart"
                await restart(*sound)
                if await rig.round(25):
                    return "a round closed with no command"
                say(await states(nodes))
                for _ in range(2):
                    await rig.command("nodes", "declare-lost", bad.name, seconds=45)
                    if await rig.round(15):
                        return "a round closed after `declare-lost`"
                raise Bug(
                    f"4 of 5 nodes are sound, the fifth was declared lost twice, and no round closed: {await states(nodes)}"
                )


run(case)
