"""A cluster grows from three nodes to five. Each new disk is copied while `nodes add` brings it in. After a
power cut those two get their copies back, which is an allowed loss. The control takes each copy once `nodes
add` has returned.

Needs `unshare --net --mount`.
"""

from tests.known_issues.rigs.nodes import (
    CONTROL,
    Bug,
    Rig,
    kill,
    put_back,
    run,
    snapshot,
    snapshot_while_joining,
    start,
    states,
)


async def case(folder):
    async with Rig(folder) as rig:
        assert await rig.round()
        for _ in range(2):
            await (new := rig.new_host()).start()
            adding = await rig.start_command("nodes", "add", new.name, new.url)
            if not CONTROL:
                await snapshot_while_joining(new, with_log=True)
            assert await adding.wait() == 0
            if CONTROL:
                snapshot(new)
        rig.copy_folders(nodes := rig.cluster.storage)
        assert await rig.round()
        await kill(*nodes)
        for node in nodes[3:]:
            await put_back(node)
        await start(*nodes)
        if not await rig.round(100):
            raise Bug(
                f"all 5 nodes run, 3 on sound disks, and no round closed in 100 s: {await states(nodes)}"
            )
        return "a round closed after the power cut"


run(case)
