"""One layer through a private period, given the pull of its phones in deviations of the noise."""

import numpy as np

from layerfold.learning import optimiser
from layerfold.privacy import accounting, steps
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.privacy import Budget

LAYER = Layer("l", (TensorSpec("w", (40, 100)), TensorSpec("b", (40,))))
PERIOD = accounting.plan(Budget(epsilon=8, rounds=200), None, Layout((LAYER,)), 1)


def train(pull, places=range(200), is_faint=False, seed=0, restarts=(), on_rate=float):
    """At the places in `restarts`, no noise is taken back."""
    rng, weights, state, pace = np.random.default_rng(seed), np.zeros(LAYER.size, np.float32), {}, None
    noise = rng.standard_normal((200, LAYER.size), np.float32)
    noise[1:] -= noise[:-1] * np.float32(PERIOD.decay / 1024) * ~np.isin(range(1, 200), restarts)[:, None]
    for place in places:
        weights, state, rate, pace = steps.step(
            PERIOD, place, LAYER, weights, pull(weights) + noise[place], state, pace, is_faint
        )
        on_rate(rate)
    return weights, pace


def rebound(scale, is_shipped=False):
    """The most that a quadratic loss stands above its best so far, as a share of its start.

    That is the loss of the weights, or of the average that `is_shipped`.
    """
    best = np.random.default_rng(1).normal(0, scale, LAYER.size).astype(np.float32)
    scored, losses = None, []

    def pull(weights):
        nonlocal scored
        is_averaged = is_shipped and losses
        scored = (
            optimiser.averaged(scored, weights, steps.age(PERIOD, len(losses) - 1))
            if is_averaged
            else weights
        )
        losses.append(np.square(best - scored).sum())
        return (best - weights) / scale

    train(pull)
    return (losses - np.minimum.accumulate(losses)).max() / losses[0]
