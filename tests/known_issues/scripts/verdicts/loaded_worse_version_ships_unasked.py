"""An experiment is loaded from a checkpoint. Its phones find that version 0 worse than the main model's
latest. It is adopted, and released unasked.

With `--control` the same weights are compared as the experiment's version 1.
"""

import numpy as np

from tests.known_issues.rigs.shipping import CONTROL, SIDE, Bug, Rig, loss, require, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load(name="main")
        await rig.rounds(2, "main")
        await rig.cli("release", 1, "--name", "main")
        before = loss((await rig.shipped("main"))[1])
        await rig.load(name="trial", weights=np.full((SIDE, SIDE), -1, "f4"))
        if CONTROL:
            await rig.cli("end-round", "--name", "trial")
        line = await rig.compared(int(CONTROL), "--against", "main:latest", model="trial")
        require("is worse" in line, line)
        await rig.cli("adopt", f"trial:{int(CONTROL)}", "--name", "main", "--yes")
        done = await rig.cli("release", 3, "--name", "main", check=False)
        after = loss((await rig.shipped("main"))[1])
        if not done.status:
            raise Bug(f"'{line}' It shipped unasked, and the loss went from {before:.3f} to {after:.3f}")
        require("worse" in done.err, done.err)
    return "it asked"


run(case)
