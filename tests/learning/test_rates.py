"""The rate that finds itself, on noisy quadratic losses whose best rates lie far apart."""

import dataclasses

import numpy as np
import pytest

from benchmarks.server import Server
from layerfold.learning.optimiser import step, stored
from layerfold.learning.rates import Rule, range_of
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.pace import Pace
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import decode_state, encode_file

LAYOUT = Layout((Layer("only", (TensorSpec("w", (8, 8)),)),))
WITH_FEEDBACK = ["momentum", "adam", "muon"]


def server_with(**learning):
    settings = RoundSettings(quorum=1, learning=LearningSettings(**learning))
    return Server(LAYOUT, [np.zeros(64, np.float32)], settings)


def descend(server, best, rounds, noise=0.3):
    """The loss after each round, as a share of the first."""
    rng, weights, losses = np.random.default_rng(0), server.weights[0], []
    distance = np.linalg.norm(best - weights)
    for _ in range(rounds):
        delta = (best - weights) / distance + noise * rng.standard_normal(64, np.float32) / 8
        server.close([server.count("a", Profile(1), 1, {0: np.float32(0.01) * delta})])
        losses.append((np.linalg.norm(best - weights) / distance) ** 2)
    return np.array(losses)


def goal(size, seed=1):
    return size * np.random.default_rng(seed).standard_normal(64, np.float32)


@pytest.mark.parametrize("optimiser", WITH_FEEDBACK)
@pytest.mark.parametrize("size", [0.01, 0.3])
def test_one_default_suits_near_and_far_minima_and_never_makes_either_worse(optimiser, size):
    losses = descend(server_with(optimiser=optimiser), goal(size), 100)
    assert losses.max() <= 1 and losses[-1] < 0.05


@pytest.mark.parametrize("size", [0.003, 0.01, 0.03])
def test_one_steep_direction_of_a_wide_layer_does_not_set_the_loss_swinging(size):
    """Pre-trained models have such. Its steps cancel in the trace, while the others still ask for more."""
    rng, steepness = np.random.default_rng(0), np.repeat(np.float32([1000] + [1] * 31), 1536)
    layout = Layout((Layer("wide", (TensorSpec("w", (32, 1536)),)),))
    server = Server(layout, [np.zeros_like(steepness)], RoundSettings(quorum=1))
    best, losses = size * rng.standard_normal(len(steepness), np.float32) / steepness, []
    for _ in range(30):
        delta = steepness * (best - server.weights[0]) + size * rng.standard_normal(len(best), np.float32)
        server.close([server.count("a", Profile(1), 1, {0: np.float32(0.001) * delta})])
        losses.append(steepness @ (best - server.weights[0]) ** 2 / (steepness @ best**2))
    assert (losses - np.minimum.accumulate(losses)).max() < 0.1 and losses[-1] < 0.3


def test_means_that_swing_on_purpose_take_the_rate_no_lower_than_the_first():
    server, first = server_with(), range_of("muon", LAYOUT.layers[0]).first
    descend(server, goal(1), 3)
    assert server.rates[0] > 3 * first
    swung = np.where(np.arange(64) < 8, goal(1, seed=2), 0)
    for sign in (1, -1) * 10:
        delta = np.float32(0.001) * (goal(1) + 30 * sign * swung)
        server.close([server.count("a", Profile(1), 1, {0: delta})])
    assert first / 2 < server.rates[0] < 2 * first


@pytest.mark.parametrize(("believed", "sign"), [((0, 9), 0), ((-9, 9), -1), ((-9, 0), -1)])
def test_makers_samples_bound_the_means_own_agreement_and_never_replace_it(believed, sign):
    state, rule = {"trace": goal(1)}, Rule(1, Pace(0.01, 1e-9, 5), believed=believed)
    taken = step(LearningSettings(), LAYOUT.layers[0], goal(0), -goal(0.1), state, 5, rule)
    assert np.sign(taken.rate - 0.01) == sign


@pytest.mark.parametrize("optimiser", WITH_FEEDBACK)
def test_the_rate_falls_when_nothing_is_left_to_learn_and_rises_again_when_the_text_changes(optimiser):
    server = server_with(optimiser=optimiser)
    descend(server, goal(0.01), 400)
    settled = server.rates[0]
    descend(server, goal(0.3, seed=2), 10)
    assert server.rates[0] < settled * 5
    assert descend(server, goal(0.3, seed=2), 200)[-1] < 0.05


def test_deep_in_the_noise_the_rate_keeps_its_floor_and_the_average_beats_the_weights():
    server, best = server_with(), goal(0.1)
    descend(server, best, 50, noise=1)
    anchor = server.state.paces[0].anchor
    descend(server, best, 400, noise=1)
    assert server.state.paces[0].anchor == anchor and server.rates[0] >= 0.7 * anchor > 0
    assert np.linalg.norm(server.shipped[0] - best) < np.linalg.norm(server.weights[0] - best) / 1.5


def test_storing_the_state_between_rounds_hardly_changes_the_rate(monkeypatch):
    def through_a_file(*arguments):
        taken = step(*arguments)
        return taken._replace(state=decode_state(encode_file(stored(taken.state))))

    exact, rounded = server_with(), server_with()
    descend(exact, goal(1), 60)
    monkeypatch.setattr("layerfold.learning.optimiser.step", through_a_file)
    descend(rounded, goal(1), 60)
    assert rounded.rates == pytest.approx(exact.rates, rel=0.1)


def test_the_rate_setting_is_not_undone():
    server = server_with(rate=0.01)
    descend(server, goal(100), 100)
    assert server.rates[0] == pytest.approx(0.01 * range_of("muon", LAYOUT.layers[0]).most)


def test_means_whose_squares_vanish_in_float32_are_not_taken_for_a_swing():
    layer = Layer("wide", (TensorSpec("w", (64, 49152)),))
    momentum, mean = np.full(layer.size, 1e-19, np.float32), np.full(layer.size, 2.4e-23, np.float32)
    mean[0] *= 1.25
    rule, settings = Rule(1, Pace(0.01, 1.0, 2), calm=0.0), LearningSettings(optimiser="momentum")
    rates = [
        step(settings, layer, 0 * mean, sign * mean, {"momentum": 10 * momentum}, 2, rule).rate
        for sign in (1, -1)
    ]
    assert rates == pytest.approx([0.01, 0.01 * np.exp(0.2 - 1)], rel=1e-3)


def test_the_floor_gives_way_to_a_strong_swing_but_not_to_noise():
    rule, rates = Rule(1, Pace(0.05, 1.0, 200, 0.05), least=0.05, calm=0.002), []
    for swing in [0.4] * 5 + [0.9] * 12 + [0.4] * 20:
        rule = dataclasses.replace(rule, pace=rule.after(-1.0, swing))
        rates.append(rule.pace.rate)
    assert rates[4:6] == pytest.approx([0.05, 0.05 * np.exp(-0.3)])
    assert min(rates) == 0.002 and rates[-1] == 0.05
