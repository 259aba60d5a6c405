"""`models delete` asks about a model that ships nothing. A version of it is then pinned and released, and a
phone gets it. The older command still deletes the model.

With `--control` the release comes first, and the question warns of it.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, require, run


async def ship(rig):
    await rig.cli("pin", 1, "--name", "de")
    await rig.cli("release", 1, "--name", "de")
    require(await rig.shipped("de"), "no phone got the release")


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load(name="main")
        await rig.load(name="de")
        await rig.rounds(1, "de")
        if CONTROL:
            await ship(rig)
        question, yes = await rig.at_prompt("models", "delete", "de")
        if not CONTROL:
            await ship(rig)
        await yes()
        if "RELEASED" not in question and not await rig.row("de"):
            raise Bug(f"it asked '{question}', and deleted a version that was pinned and released since")
    return "it warned of the release, or changed nothing"


run(case)
