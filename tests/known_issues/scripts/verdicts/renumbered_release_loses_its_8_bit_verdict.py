"""Weights that are worse in 8 bits ship in 8 bits unasked under a second number, if the first is the release.

With `--control` they are released under the number that was compared.
"""

import numpy as np
from tests.known_issues.rigs.shipping import CONTROL, SIDE, Bug, Rig, loss, require, run, say


async def case(folder):
    async with Rig(folder) as rig:
        weights = np.random.default_rng(0).normal(0.7, 0.05, (SIDE, SIDE)).astype("f4")
        await rig.load(weights=weights)
        await rig.rounds(1, pull=-1)
        await rig.cli("release", 0)
        line = await rig.compared(1, "--precision", "int8")
        require("is worse" in line, line)
        await rig.cli("release", 1, "--yes")
        await rig.cli("revert", 1, "--yes")
        number = 1 if CONTROL else (await rig.operator.version()).version
        done = await rig.cli("release", number, "--precision", "int8", check=False)
        say("phones have a loss of", loss((await rig.shipped())[1]))
        if not done.status:
            raise Bug(f"{line} Version {number} has those weights, and shipped in 8 bits unasked")
    return "it asked"


run(case)
