"""A head under Adam on a noisy quadratic, while `recipe.rate` changes for a time. Run it from the root.

It prints the head's mean step, over that of an undisturbed run, in spans of rounds after the change back.
"""

import numpy as np
from msgspec.structs import replace

from benchmarks.server import Server
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings

SIZE, RATE, BACK = 1024, 3e-5, 200
LAYOUT = Layout((Layer("head", (TensorSpec("w", (32, 32)),), kind="head"),))


def run(seed, factor, rounds, obeyed=True, start=1.0):
    rng, settings = np.random.default_rng(seed), RoundSettings()
    best, server = (
        rng.standard_normal(SIZE, np.float32) / 10,
        Server(LAYOUT, [np.zeros(SIZE, "f4")], settings),
    )
    steps, losses = [], []
    for number in range(BACK + 100):
        rate = RATE * (factor if BACK - rounds <= number < BACK else start)
        server.settings = replace(settings, recipe=replace(settings.recipe, rate=rate))
        server.open()
        before = server.weights[0].copy()
        deltas = (best - before + rng.standard_normal((30, SIZE), np.float32)) * (rate if obeyed else RATE)
        server.close([server.count(f"m{i % 3}", Profile(1), 9, {0: one}) for i, one in enumerate(deltas)])
        steps.append(np.linalg.norm(server.weights[0] - before))
        losses.append(np.square(server.weights[0] - best).sum())
    spans = [(BACK, BACK + 5), (BACK + 5, BACK + 20), (BACK + 20, BACK + 100)]
    return np.array([[np.mean(each[slice(*span)]) for span in spans] for each in (steps, losses)])


for case in [
    (0.1, 1),
    (1e-3, 1),
    (1e-3, 5),
    (1 / 30, BACK),
    (1e-3, 1, False),
    (1 / 30, BACK, False),
    (30, 1),
]:
    ratios = np.mean([run(seed, *case) / run(seed, 1, 0) for seed in range(3)], axis=0)
    print(case, "steps", ratios[0].round(2), "excess loss", ratios[1].round(2))
