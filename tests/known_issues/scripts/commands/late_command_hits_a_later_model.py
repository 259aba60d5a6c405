"""`settings --name exp --set privacy=off` is held up on the network for a few seconds. Meanwhile `exp` is
deleted, and a new `exp` is added with a budget. The command must not act on the new one.

With `--control` it arrives before the deletion.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, SlowLink, budget, run


async def case(folder):
    async with Rig(folder) as rig, SlowLink(rig, b"PATCH ") as link:
        await rig.load()
        await rig.load(*budget(4, 10), name="exp")
        old = (await rig.row("exp")).id
        late = await link.hold("settings", "--name", "exp", "--set", "privacy=off")
        if CONTROL:
            held_s, done = link.let_go(), await rig.finish(late)
        await rig.cli("models", "delete", "exp", "--yes")
        await rig.load(*budget(8, 10), name="exp")
        if not CONTROL:
            held_s, done = link.let_go(), await rig.finish(late)
        new = (await rig.row("exp")).id
        if not (await rig.operator_of("exp").status(0)).next_settings.budget:
            raise Bug(
                f"a command for {old}, {held_s:.1f} s late, exited {done.status} and switched off the budget of {new}"
            )
    return f"the command for {old} exited {done.status}, and {new} keeps its budget"


run(case)
