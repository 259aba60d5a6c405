"""A version is found worse, a new model begins with it (`init --from`), and that releases it unasked.

With `--control` the new model takes the same version with `adopt`.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, require, run, same


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load(name="trial")
        good = await rig.rounds(1, "trial")
        bad = await rig.rounds(2, "trial", pull=-1)
        line = await rig.compared(bad, "--against", good, model="trial")
        require("is worse" in line, line)
        await rig.cli("init", "--from", f"trial:{good if CONTROL else bad}", "--name", "main")
        if CONTROL:
            await rig.cli("adopt", f"trial:{bad}", "--name", "main", "--yes")
        number = (await rig.operator_of("main").version()).version
        done = await rig.cli("release", number, "--name", "main", check=False)
        if not done.status and same((await rig.shipped("main"))[1], await rig.weights(bad, "trial")):
            raise Bug(f"'{line}' Its copy shipped those weights unasked")
        require("worse" in done.err, done.err)
    return "it asked"


run(case)
