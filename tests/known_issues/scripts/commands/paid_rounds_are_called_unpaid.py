"""After a restore, `resume` pays for a model that was paused, and leaves it paused. `models` still says that
its lost rounds are not paid for, and that the figure counts its whole budget, which it does not.

With `--control` that model was not paused.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, budget, run


async def case(folder):
    async with Rig(folder / "old") as rig:
        for name in "main", "de":
            await rig.load(*budget(8, 20), name=name)
            await rig.rounds(1, name)
        if not CONTROL:
            await rig.cli("pause", "--name", "de")
        await rig.cli("backup", folder / "backup")
    async with Rig(folder / "new") as rig:
        await rig.cli("restore", folder / "backup")
        await rig.ready()
        await rig.cli("resume", "--last-version", 1, "--yes")
        said = (await rig.cli("models")).out
        if "not yet paid for" in said and (await rig.operator.overview()).privacy.epsilon < 8:
            raise Bug(f"with a budget of 8 and the rounds paid for, it says: {said}")
    return "the words fit the figure"


run(case)
