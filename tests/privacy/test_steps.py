"""The private step on a quadratic loss, whose scale it is not told."""

import numpy as np
import pytest

from layerfold.privacy import steps
from tests.kit.private_steps import LAYER, rebound, train


@pytest.mark.parametrize("scale", [0.001, 0.03, 1])
def test_the_rate_is_found_for_any_scale_of_weights(scale):
    best = np.random.default_rng(1).normal(0, scale, LAYER.size).astype(np.float32)
    weights, _ = train(lambda weights: (best - weights) / scale)
    assert np.linalg.norm(weights - best) < 0.3 * np.linalg.norm(best)


@pytest.mark.parametrize("scale", [1e-5, 2e-5])
@pytest.mark.parametrize("is_faint", [False, True])
def test_the_first_steps_do_not_take_a_very_steep_layer_above_its_start(scale, is_faint):
    best, distances = np.random.default_rng(1).normal(0, scale, LAYER.size).astype(np.float32), []

    def pull(weights):
        distances.append(np.linalg.norm(best - weights))
        return (best - weights) / scale / (3 if is_faint else 1)

    train(pull, is_faint=is_faint)
    assert max(distances[1:]) < distances[0]


@pytest.mark.parametrize("places", [range(200), range(7, 200, 2)])
def test_noise_alone_does_not_raise_the_rate(places):
    """Also for a layer that often misses its quorum, whose noise is then not taken back."""
    _, pace = train(np.zeros_like, places)
    assert steps.FIRST_RATE / 20 < pace.rate < 20 * steps.FIRST_RATE


def test_chance_does_not_hold_back_the_search_of_a_faint_layer():
    pull = np.random.default_rng(99).normal(0, 0.15, LAYER.size).astype(np.float32)

    def lowest(is_faint):
        return min(train(lambda _: pull, range(12), is_faint, seed)[1].rate for seed in range(10))

    assert lowest(True) == pytest.approx(steps.FIRST_RATE * np.exp(11 * steps.MOST_RISE))
    assert lowest(False) < lowest(True) / 3


@pytest.mark.parametrize("how", [{}, {"places": range(7, 200, 2)}, {"restarts": (9, 30, 33)}], ids=str)
def test_the_makers_noise_alone_does_not_raise_the_rate_at_all(how):
    assert train(np.zeros_like, is_faint=True, **how)[1].rate == steps.FIRST_RATE


def test_a_faint_layer_whose_signal_comes_late_still_has_its_search():
    best, places = np.random.default_rng(1).normal(0, 0.3, LAYER.size).astype(np.float32), iter(range(200))
    weights, _ = train(lambda weights: (best - weights) * (next(places) >= 60), is_faint=True)
    assert np.linalg.norm(weights - best) < 0.3 * np.linalg.norm(best)


@pytest.mark.parametrize("scale", [1e-5, 1e-4, 1e-3])
def test_momentum_does_not_carry_the_search_on_past_an_overshoot(scale):
    assert rebound(scale) < 0.15


@pytest.mark.parametrize("scale", [10 ** (power / 2) for power in range(-11, 1)])
def test_releases_give_back_under_a_tenth_of_the_loss_that_their_period_began_with(scale):
    assert rebound(scale, is_shipped=True) < 0.1


def test_a_layer_that_makes_up_for_its_wait_speeds_up_no_faster_than_any_other():
    pull, rates = np.random.default_rng(99).normal(0, 0.08, LAYER.size).astype(np.float32), []
    _, pace = train(lambda _: pull, range(30), is_faint=True, on_rate=rates.append)
    assert rates[3] == pytest.approx(steps.FIRST_RATE) and pace.steps == 30
    assert np.diff(np.log(rates)).max() == pytest.approx(steps.MOST_RISE)
