"""An experiment's version is found worse than the weights that ship, is adopted, and is released unasked.

With `--control` the same pair of weights is compared in the main model.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, loss, require, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load(name="main")
        await rig.rounds(1, "main")
        await rig.cli("release", 1, "--name", "main")
        before = loss((await rig.shipped("main"))[1])
        await rig.cli("init", "--from", "main:1", "--name", "trial")
        first = (await rig.operator_of("trial").version()).version
        bad = await rig.rounds(2, "trial", pull=-1)
        if CONTROL:
            line = await rig.compared(f"trial:{bad}", model="main")
        else:
            line = await rig.compared(bad, "--against", first, model="trial")
        require("is worse" in line, line)
        await rig.cli("adopt", f"trial:{bad}", "--name", "main", "--yes")
        number = (await rig.operator_of("main").version()).version
        done = await rig.cli("release", number, "--name", "main", check=False)
        after = loss((await rig.shipped("main"))[1])
        if not done.status:
            raise Bug(f"'{line}' It shipped unasked, and the loss went from {before:.4f} to {after:.4f}")
    return "it asked"


run(case)
