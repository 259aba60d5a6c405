"""One layer through a private period, given the pull of its phones in deviations of the noise."""

import numpy as np

from layerfold.privacy import accounting, steps
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.privacy import Budget

LAYER = Layer("l", (TensorSpec("w", (40, 100)), TensorSpec("b", (40,))))
PERIOD = accounting.plan(Budget(epsilon=8, rounds=200), None, Layout((LAYER,)), 1)


def train(pull, places=range(200), is_faint=False, seed=0):
    rng, weights, state, pace = np.random.default_rng(seed), np.zeros(LAYER.size, np.float32), {}, None
    noise = rng.standard_normal((200, LAYER.size), np.float32)
    noise[1:] -= noise[:-1] * np.float32(PERIOD.decay / 1024)
    for place in places:
        weights, state, _, pace = steps.step(
            PERIOD, place, LAYER, weights, pull(weights) + noise[place], state, pace, is_faint
        )
    return weights, pace
