"""`pause`, for every model, is held up for a second or two on the network. Meanwhile `resume --name exp` is
given and answered. The earlier command must not act on exp after the later one.

With `--control` the earlier command is `pause --name exp`.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, SlowLink, run


async def case(folder):
    async with Rig(folder) as rig, SlowLink(rig, b"POST /v1/admin/") as link:
        await rig.load()
        await rig.load(name="exp")
        await rig.cli("pause", "--name", "exp")
        late = await link.hold("pause", *(["--name", "exp"] if CONTROL else []))
        await rig.cli("resume", "--name", "exp")
        held_s = link.let_go()
        done = await rig.finish(late)
        async with rig.client() as client:
            if not await rig.invited(client, "exp", 10):
                raise Bug(
                    f"a `pause` from {held_s:.1f} s before `resume --name exp` exited {done.status}, and exp is {(await rig.row('exp')).state}"
                )
    return f"the late `pause` exited {done.status}, and exp invites phones"


run(case)
