"""A worse version is copied into a second experiment, adopted from there, and released unasked.

The verdict is against the very weights that ship, and no model is deleted.
With `--control` it is adopted from the first experiment.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, loss, require, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load(name="main")
        await rig.cli("release", 0, "--name", "main")
        before = loss((await rig.shipped("main"))[1])
        await rig.cli("init", "--from", "main:0", "--name", "first")
        bad = await rig.rounds(2, "first", pull=-1)
        line = await rig.compared(bad, "--against", 0, model="first")
        require("is worse" in line, line)
        await rig.cli("init", "--from", f"first:{bad}", "--name", "second")
        await rig.cli("adopt", f"first:{bad}" if CONTROL else "second:0", "--name", "main", "--yes")
        done = await rig.cli("release", 1, "--name", "main", check=False)
        after = loss((await rig.shipped("main"))[1])
        if not done.status:
            raise Bug(f"'{line}' It shipped unasked, and the loss went from {before:.3f} to {after:.3f}")
        require("worse" in done.err, done.err)
    return "it asked"


run(case)
