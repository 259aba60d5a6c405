"""`resume --name exp` is held up for a second or two on the network. Meanwhile `pause` stops every model. The
earlier command must not act after the later one.

With `--control` the later command is `pause --name exp`.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, SlowLink, run


async def case(folder):
    async with Rig(folder) as rig, SlowLink(rig, b"POST /v1/admin/") as link:
        await rig.load()
        await rig.load(name="exp")
        await rig.cli("pause", "--name", "exp")
        late = await link.hold("resume", "--name", "exp")
        paused = await rig.cli("pause", *(["--name", "exp"] if CONTROL else []))
        held_s = link.let_go()
        done = await rig.finish(late)
        async with rig.client() as client:
            if await rig.invited(client, "exp", 3):
                raise Bug(
                    f"`pause` said '{paused.line}' A `resume` from {held_s:.1f} s before it then exited {done.status}, "
                    f"and exp published version {await rig.rounds(1, 'exp')}"
                )
    return f"the late `resume` exited {done.status}, and exp invites nobody"


run(case)
