"""A maker's first masked round gives each of its deltas the geometric mean of their lengths.

The manual's settings for a plain mean, with 12 bits. All phones have 4 examples, and all deltas are under the
clip. Half of the phones have little to learn: their deltas are a hundred times shorter, on another topic.
`--control` gives all one length. `--no-masks` turns masks off.
"""

import numpy as np
from tests.known_issues.rigs.masked import CONTROL, NO_MASKS, NORM, PLAIN_MEAN, delta, each, finish, running


async def case():
    async with running() as rig:
        settings = {"goal": 120, **PLAIN_MEAN, "learning.first_clip": 1e-4} | (
            {} if NO_MASKS else {"masks.bits": 12}
        )
        await rig.init({"weight": (64, 128)}, settings)

        def train(maker, index, invitation):
            norm = NORM / 100 if index % 2 and not CONTROL else NORM
            return {layer: delta(8192, norm, 0.3, index % 2) for layer in (0, 1)}, 4

        first, *later = [await rig.round(each(40), train) for _ in range(3)]
        length = np.linalg.norm(first.change(0)) / np.linalg.norm(first.mean(0))
        return first.error(0) > 0.15, (
            f"version 1 moved {length:.2f} times as far as the mean of its updates, at a cosine of {first.cosine(0):.2f}. "
            f"Errors of versions 1 to 3: {[round(one.error(0), 2) for one in (first, *later)]}"
        )


finish(case)
