"""A masked bucket of scores gives its exact sum and sum of squares. With eight phones of its own, the
operator gets both other losses.

It reads only `layerfold scores --json`. `--control` gives the operator seven phones of ten.
"""

import json
import math

import numpy as np
from tests.known_issues.rigs.secrecy import CONTROL, MEAN, main, need, plain_model, refused, running, say

from layerfold.protocol.scores import BASE, Score


def estimates(tree):
    if isinstance(tree, dict) and isinstance(tree.get("loss"), dict) and "phones" in tree:
        yield tree["loss"]
    elif isinstance(tree, dict | list):
        for branch in tree.values() if isinstance(tree, dict) else tree:
            yield from estimates(branch)


async def case(folder):
    rng, own = np.random.default_rng(), 7 if CONTROL else 8
    secret = [rng.uniform(2.5, 3.5), rng.uniform(4.5, 5.5), rng.uniform(6, 7)][: 10 - own]
    async with running(folder) as rig:
        await rig.init(plain_model(folder / "model.safetensors"), *MEAN, "goal=10", "quorum=10")
        for n, loss in enumerate([4.0] * own + secret):
            await rig.send(
                f"p{n}", rng.normal(0, 0.01, 4096).astype("f4"), scores={BASE: Score(loss, 0.2, 0.4)}
            )
        need(await rig.published(1), "the round did not close")
        if not (shown := next(estimates(json.loads(await rig.run("scores", "--json"))), None)):
            return refused("`scores` has no figures")
    total = 10 * shown["mean"] - 8 * 4.0
    squares = (
        9 * 10 * (shown["margin"] / 2.262) ** 2 + 10 * shown["mean"] ** 2 - 8 * 4.0**2
    )  # Student's t for ten.
    apart = math.sqrt(max(0, 2 * squares - total**2))
    found = (total - apart) / 2, (total + apart) / 2
    say(f"shown: {shown}. Worked out: {found}. True: {secret}")
    if all(abs(a - b) < 0.02 for a, b in zip(found, secret)):
        return f"with 8 phones of its own the operator read losses {found[0]:.3f} and {found[1]:.3f}, against {secret[0]:.3f} and {secret[1]:.3f}"


main(case)
