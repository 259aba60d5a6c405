"""The private step on a quadratic loss, whose scale it is not told."""

import numpy as np
import pytest

from layerfold.privacy import accounting, steps
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.pace import Pace
from layerfold.protocol.privacy import Budget

LAYER = Layer("l", (TensorSpec("w", (40, 100)), TensorSpec("b", (40,))))
PERIOD = accounting.plan(Budget(epsilon=8, rounds=200), None, Layout((LAYER,)), 1)


def train(pull, places=range(200)):
    rng, weights, state, pace = np.random.default_rng(0), np.zeros(LAYER.size, np.float32), {}, None
    noise = rng.standard_normal((200, LAYER.size), np.float32)
    noise[1:] -= noise[:-1] * np.float32(PERIOD.decay / 1024)
    for place in places:
        weights, state, _, pace = steps.step(
            PERIOD, place, LAYER, weights, pull(weights) + noise[place], state, pace
        )
    return weights, pace


@pytest.mark.parametrize("scale", [0.001, 0.03, 1])
def test_the_rate_is_found_for_any_scale_of_weights(scale):
    best = np.random.default_rng(1).normal(0, scale, LAYER.size).astype(np.float32)
    weights, _ = train(lambda weights: (best - weights) / scale)
    assert np.linalg.norm(weights - best) < 0.3 * np.linalg.norm(best)


@pytest.mark.parametrize("places", [range(200), range(7, 200, 2)])
def test_noise_alone_does_not_raise_the_rate(places):
    """Also for a layer that often misses its quorum, whose noise is then not taken back."""
    _, pace = train(np.zeros_like, places)
    assert steps.FIRST_RATE / 20 < pace.rate < 20 * steps.FIRST_RATE


def moves_by_column(state, pace):
    noised = np.random.default_rng(0).standard_normal(LAYER.size, np.float32)
    noised[:4000:100] *= 20
    moved = steps.step(PERIOD, 50, LAYER, np.zeros_like(noised), noised, state, pace)
    return np.linalg.norm(moved.weights[:4000].reshape(40, 100), axis=0) / moved.rate, moved


def test_a_neuron_that_stands_out_of_the_noise_is_slowed_and_the_others_are_not():
    columns, first = moves_by_column({}, None)
    assert columns[0] < 0.1 and np.median(columns) == pytest.approx(0.1 * 40**0.5, rel=0.05)
    assert moves_by_column(first.state, first.pace)[0][0] < 0.1


def test_a_period_that_the_last_release_began_keeps_its_step():
    state, pace = {"private_momentum": np.zeros(LAYER.size, np.float32)}, Pace(0.01, 1.0, 50)
    for _ in range(2):
        columns, (_, state, _, pace) = moves_by_column(state, pace)
        assert columns[0] > 1.5
