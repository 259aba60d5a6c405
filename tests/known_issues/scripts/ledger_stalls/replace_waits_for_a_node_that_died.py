"""`nodes replace storage-2 storage-2 URL` begins while the old host works. That host dies as soon as the
lists call it storage-2.leaving. The control lets it die before the command.

Needs `unshare --net --mount`.
"""

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, info, run, until


async def case(folder):
    async with Rig(folder) as rig:
        assert await rig.round()
        *_, old = nodes = list(rig.cluster.storage)
        await (new := rig.new_host(old.name, instead_of=[old])).start()
        if CONTROL:
            await old.kill()
        replacing = await rig.start_command("nodes", "replace", old.name, old.name, new.url, "--wait", "80")

        async def has_begun():
            return any([(await info(node))["nodes"].get(old.name) != old.url for node in nodes])

        if not CONTROL:
            assert await until(has_begun, 40, 0.01)
            await old.kill()
        printed = (await replacing.communicate())[0].decode()
        if replacing.returncode:
            raise Bug(
                f"the two other nodes and the new host are sound, and `nodes replace` failed: {printed}"
            )
        return "the node was replaced"


run(case)
