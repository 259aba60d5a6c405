"""Where releases are in 8 bits, plain `compare` calls a worse version better, and it ships in 8 bits unasked.

With `--control` the first release is in float32.
"""

import numpy as np
from tests.known_issues.rigs.shipping import CONTROL, SIDE, Bug, Rig, loss, require, run


async def case(folder):
    async with Rig(folder) as rig:
        weights = np.random.default_rng(0).normal(0.7, 0.1, (SIDE, SIDE)).astype("f4")
        weights[:, 0] = 25  # One large weight in each row.
        await rig.load("learning.optimiser=mean", weights=weights)
        await rig.rounds(1, pull=-0.008)
        await rig.cli("release", 0, "--precision", "average" if CONTROL else "int8")
        old, new = [loss(await rig.weights(number)) for number in (0, 1)]
        require(new > old, "version 1 is no worse in float32")
        before, line = loss((await rig.shipped())[1]), await rig.compared(1)
        done = await rig.cli("release", 1, "--precision", "int8", check=False)
        if (after := loss((await rig.shipped())[1])) > before:
            raise Bug(f"'{line}' float32: {old:.4f} to {new:.4f}. Shipped: {before:.4f} to {after:.4f}")
    return f"'{line}' `release` exited {done.status}"


run(case)
