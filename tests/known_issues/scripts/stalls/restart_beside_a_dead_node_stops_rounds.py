"""One node of four is dead. Before its vote is suspended, another crashes and starts on its own sound disk.
Three of four run, and no round closes. The control restarts the same node with none dead.

Needs `unshare --net --mount`.
"""

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, all_ready, run, say, start, states


async def case(folder):
    async with Rig(folder, nodes=4, storage_settings={"suspend_vote_after_s": 3600}) as rig:
        *alive, dead = rig.cluster.storage
        if not CONTROL:
            await dead.kill()
        assert await rig.round(), "no round closed before the restart"
        await alive[0].kill()
        await start(alive[0])
        say(f"{alive[0].name} was restarted")
        if not await rig.round(90):
            raise Bug(f"3 of 4 nodes run on sound disks, and no round closed in 90 s: {await states(alive)}")
        if not await all_ready(alive, 60):
            raise Bug(f"the restarted node is not ready: {await states(alive)}")
        return "a round closed after the restart"


run(case)
