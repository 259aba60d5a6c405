"""Under the settings for a plain mean, a tensor whose deltas are a 1000th of its neighbour's never moves.

Needs: unshare and ip. A few seconds. "Sums keep full precision down to about a millionth of the clip."
Trigger: the settings of learning.md for a plain mean, a clip of 0.1, and the default uploads. Every phone
sends the same delta. Its quiet tensor has a norm of a 10,000th of the clip. `--control` has float32 uploads.
"""

import numpy as np
from tests.known_issues.rigs.learning import CONTROL, MAKERS, finish, fleet, running

ROUNDS, QUIET, LOUD = 12, "h.0.gate.weight", "h.0.mlp.weight"
PLAIN = {
    "learning.optimiser": "mean",
    "learning.weights": "examples",
    "learning.clip_factor": 0,
    "max_maker_share": 1,
}


async def case():
    rng, shapes = np.random.default_rng(1), {QUIET: (32, 64), LOUD: (128, 64), "h.1.mlp.weight": (128, 64)}
    deltas = {
        name: rng.normal(0, 2.6e-7 if name == QUIET else 2.6e-4, shape).astype(np.float32)
        for name, shape in shapes.items()
    }

    def train(maker, profile, invitation, downloaded):
        layers = downloaded.manifest.layout.layers
        return (
            {
                i: np.concatenate([deltas[t.name].ravel() for t in one.tensors])
                for i, one in enumerate(layers)
            },
            4,
            {},
        )

    async with running() as rig:
        phones, wire = fleet(MAKERS, 2), {"recipe.wire": "float32"} if CONTROL else {}
        start = {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}
        await rig.init(start, {"goal": len(phones), "quorum": 4, "learning.first_clip": 0.1} | PLAIN | wire)
        for _ in range(ROUNDS):
            await rig.round(phones, train)
        now = await rig.weights(ROUNDS)
        quiet, loud = (
            float(np.vdot(now[name], deltas[name]) / np.vdot(deltas[name], deltas[name])) / ROUNDS
            for name in (QUIET, LOUD)
        )
        return quiet < 0.8, (
            f"in {ROUNDS} rounds the quiet tensor got {quiet:.1%} of what phones sent, and its neighbour {loud:.1%}. "
            f"{np.count_nonzero(now[QUIET])} of its {now[QUIET].size} values changed"
        )


finish(case)
