"""An older backup has `learning.weights=examples`. A newer one has masks. The older is restored.

The settings must be ones that `settings` accepts. With `--control` both have `device`.
"""

from tests.known_issues.rigs.recovery import CONTROL, Bug, Rig, run, sets


async def case(folder):
    async with Rig(folder, holders=3) as rig:
        await rig.load("default", "privacy=off", "goal=10", *["learning.weights=examples"] * (not CONTROL))
        older = await rig.back_up()
        await rig.cli("settings", *sets("masks.bits=12", "learning.weights=device"))
        await rig.back_up()
        await rig.restore(older)
        resumed = await rig.cli("resume", "--without-privacy", check=False)
        done = await rig.cli("settings", "--set", "goal=20", check=False)
        if done.status and not resumed.status:
            raise Bug(f"the cluster resumed with settings that are refused: {done.last_line}")
    return "the settings are sound"


run(case)
