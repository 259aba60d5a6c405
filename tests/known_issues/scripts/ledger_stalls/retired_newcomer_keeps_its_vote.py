"""`nodes replace storage-2 storage-2 URL` moves a live node to a new host, and the new host dies just after
it has joined. The operator does what the product advises then, `nodes retire storage-2`. Later the three
remaining nodes are restarted, on their sound disks. The control does the same with a new host that has a name
of its own.

Needs `unshare --net --mount`.
"""

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, all_ready, info, restart, run, say, states, until


async def case(folder):
    async with Rig(folder) as rig:
        assert await rig.round()
        nodes = list(rig.cluster.storage)
        name = "storage-3" if CONTROL else nodes[2].name
        await (new := rig.new_host(name, instead_of=nodes[2:])).start()
        replacing = await rig.start_command("nodes", "replace", nodes[2].name, name, new.url)

        async def has_joined():
            return (await info(new)).get("serving")

        assert await until(has_joined, 60, 0.02), "the new host did not join"
        replacing.kill()
        await new.kill()
        say("the new host has died, and the command was interrupted")
        status, printed = await rig.command("nodes", "retire", name, "--wait", "30")
        wrong = [f"`nodes retire {name}` failed ({printed[-80:]})"] * bool(status and "gave up" in printed)
        await rig.command("nodes", "list")
        assert await all_ready(nodes, 30) and await rig.round(), "no round closed before the restart"
        await restart(*nodes)
        if not await rig.round(90):
            wrong.append(
                f"after a restart all 3 nodes run on sound disks, and no round closed in 90 s: {await states(nodes)}"
            )
            await rig.command("nodes", "declare-lost", name)
            if await rig.round(15):
                wrong.pop()
        if wrong:
            raise Bug("; ".join(wrong))
        return "the dead newcomer was dealt with, and a round closed after a restart"


run(case)
