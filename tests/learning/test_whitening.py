"""Blocks with enough text for their width divide their steps by the covariances of their noise."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.server import Server
from layerfold.learning import covariances, optimiser, whitening
from layerfold.learning.policy import Policy
from layerfold.learning.rates import Rule
from layerfold.learning.state import decode_state, initial_state
from layerfold.protocol import weights
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.sim.chaos.checker.optimisers import Optimiser
from layerfold.support import threads
from tests.audit import formats


def layer_of(*shapes, kind="block"):
    return Layer("layer", tuple(TensorSpec(f"t{i}", shape) for i, shape in enumerate(shapes)), kind)


def normal(size, seed=0):
    return np.random.default_rng(seed).standard_normal(size, np.float32)


def step(layer, mean, state, steps, share=1.0, damping=1.0):
    """From weights of zero, so the new weights are the step. The state goes through its file."""
    rule = Rule(1.0, damping=damping, whitening=share)
    taken = optimiser.step(LearningSettings(), layer, np.zeros_like(mean), mean, state, steps, rule)
    return taken.weights, weights.decode_state(weights.encode_file(optimiser.stored(taken.state)))


class Regression:
    """Phones fit one matrix. Its inputs, and the errors at its outputs, are strong in a few directions."""

    def __init__(self, phones=48):
        rng, self._phones = np.random.default_rng(0), phones
        self._outputs, self._inputs = (
            np.linalg.qr(rng.standard_normal((side, side)))[0] / np.arange(1, side + 1) ** 0.8
            for side in (16, 48)
        )
        self._best, self._rng = 0.3 * rng.standard_normal((16, 48)), rng
        self.server = Server(
            Layout((layer_of((16, 48)),)), [np.zeros(768, np.float32)], RoundSettings(quorum=2)
        )

    def _errors(self, flat):
        return self._outputs.T @ (self._best - flat.reshape(16, 48)) @ self._inputs

    def loss(self, flat):
        return np.sum(self._errors(flat) ** 2) / np.sum(self._errors(0 * flat) ** 2)

    def play(self, rounds):
        """After each round: the loss of the weights, and of what ships."""
        server, losses = self.server, []
        for _ in range(rounds):
            x = self._rng.standard_normal((self._phones, 48, 4))
            dy = self._errors(server.weights[0]) @ x + 0.03 * self._rng.standard_normal((self._phones, 16, 4))
            deltas = 1e-5 * (self._outputs @ dy) @ (self._inputs @ x).mT
            sent = deltas.reshape(self._phones, -1).astype(np.float32)
            server.close([server.count(f"m{i % 4}", Profile(1), 1, {0: each}) for i, each in enumerate(sent)])
            losses.append((self.loss(server.weights[0]), self.loss(server.shipped[0])))
        return np.array(losses)


def as_in_0_6_0(monkeypatch):
    monkeypatch.setattr(whitening, "is_affordable", lambda _: False)


def test_it_learns_what_lies_in_faint_directions_far_sooner_than_muon(monkeypatch):
    whitened = Regression().play(40)
    as_in_0_6_0(monkeypatch)
    assert whitened[-1, 1] < 0.5 * Regression().play(40)[-1, 1]


@pytest.mark.parametrize("rounds", [20, 200])
def test_a_cluster_of_0_6_0_takes_it_up_with_no_jump_in_its_loss(monkeypatch, rounds):
    with monkeypatch.context() as old:
        as_in_0_6_0(old)
        before = (course := Regression()).play(rounds)
    stored = msgspec.json.encode(course.server.state).replace(b',"whitening":0.0', b"")
    assert b"whitening" not in stored and set(course.server.optimiser_states[0]) == {"momentum", "trace"}
    course.server.state = decode_state(stored)
    course.server.open()
    after = course.play(100)
    assert course.server.state.paces[0].whitening == 1
    assert after[:, 1].max() <= before[-1, 1] + 0.002 and after[:, 0].max() <= before[-10:, 0].max() + 0.01
    assert after[-1, 1] < before[-1, 1]


def test_after_a_revert_it_begins_again_as_the_covariances_form():
    (course := Regression()).play(60)
    course.server.optimiser_states, course.server.steps = [{}], [0]
    course.play(1)
    assert course.server.state.paces[0].whitening == 0.1


def test_thin_rounds_step_bit_for_bit_as_in_0_6_0(monkeypatch):
    thin = Regression(phones=4).play(60)
    as_in_0_6_0(monkeypatch)
    assert np.array_equal(thin, Regression(phones=4).play(60))


@pytest.mark.parametrize(("examples", "share"), [(0, 0), (392, 0), (784, 0.5), (1176, 1), (5000, 1)])
def test_a_tallow_block_chooses_by_its_examples_for_its_width(examples, share):
    assert whitening.most_share(shapes.layout().layers[0], examples) == share


def test_a_trained_blocks_share_moves_slowly_both_ways():
    assert [whitening.next_share(0.5, 500, *each) for each in ((0, 0), (1, 0.9), (1, -0.5))] == [
        0.4,
        0.4,
        0.6,
    ]


@pytest.mark.parametrize(
    "layer",
    [layer_of((8, 16), kind="head"), layer_of((768, 3072)), layer_of((4, 400)), layer_of((9,), (), (0, 3))],
    ids=["a head", "too wide", "too much state", "no matrix"],
)
def test_some_layers_are_never_whitened(layer):
    assert whitening.most_share(layer, 10**6) == whitening.stored_values(layer) == 0


@pytest.mark.parametrize(("signal", "share"), [(1, 0), (0, 1)])
def test_means_that_repeat_each_other_are_left_to_muon(signal, share):
    server = Server(Layout((layer_of((16, 32)),)), [np.zeros(512, np.float32)], RoundSettings(quorum=2))
    for number in range(6):
        deltas = signal + normal((60, 512), number)
        server.close([server.count("a", Profile(1), 1, {0: each}) for each in deltas])
    assert server.state.paces[0].whitening == share


@pytest.mark.parametrize(("phones", "reach", "is_even"), [(2500, 0, True), (96, 0, False), (2500, 12, False)])
def test_coverage_is_even_from_the_start_if_all_blocks_are_reached_and_can_be_whitened(
    phones, reach, is_even
):
    layout = Layout(tuple(replace(layer_of((64, 256)), name=f"l{index}") for index in range(24)))
    counted = tuple(CountedLayer(index, 1.0, 1, 0.0, 0) for index in range(20, 24))
    receipts = [
        Receipt(1, f"m{i % 3}", "", "", 1, Profile(4, reach * (i % 2)), counted) for i in range(phones)
    ]
    settings = RoundSettings(quorum=2)
    state = Policy(initial_state(layout), layout, settings).advance(receipts, {})
    targets = Policy(state, layout, settings).targets(receipts)
    assert (targets[12] > 0.9 * targets[23]) == is_even


@pytest.mark.parametrize("side", [2, 96, 97, 300])
def test_a_factor_divides_by_the_covariance_and_its_ridge(side):
    samples, given = normal((side, 40)), normal((side, 5), 1)
    stored = np.empty(covariances.stored_values(side), np.float32)
    covariances.blend(stored, np.zeros_like(stored), 0.9, samples)
    whole = samples.astype(float) @ samples.T
    due = np.linalg.solve(whole + 0.05 * whole.diagonal().mean() * np.eye(side), given)
    assert np.linalg.norm(covariances.Factor(stored, side, 0.05).divide(given) - due) < 1e-4 * np.linalg.norm(
        due
    )


@pytest.mark.parametrize("scale", [1e-30, 1.0, 1e15])
def test_both_checkers_follow_every_share_through_zeros_and_sudden_falls(scale):
    layer, state, audited = layer_of((6, 10), (100, 30), (7,), (), (2, 3, 4)), {}, {}
    checker, zeros = Optimiser({"optimiser": "muon"}, layer), np.zeros(layer.size, np.float32)
    for steps, share in enumerate(np.resize([1, 1, 1, 0.5, 0.02, 1, 1, 1, 1, 1, 0], 70).tolist()):
        mean = normal(layer.size, steps) * np.float32(scale * (0.01 if steps % 5 == 4 else 1))
        mean[: steps % 7 * 30], damping = 0, 0.1 if steps % 3 else 1
        moved, state = step(layer, mean, state, steps, share, damping)
        assert checker.explains(zeros, moved, mean, 1.0, damping, share)
        described = msgspec.to_builtins(layer)
        due, audited = formats.direction("muon", described, mean, audited, steps + 1, damping, 1, 1, share)
        assert np.linalg.norm(moved - due) < 1e-3 * np.linalg.norm(due)
    assert not checker.explains(zeros, step(layer, mean, state, 70, 0.99)[0], mean, 1.0, 1.0, 1.0)


def test_the_checker_allows_the_servers_shares_and_none_beyond_a_limit():
    """The means are noise, then repeat each other, then come from too few phones, and then are noise."""
    layer, shares = layer_of((16, 32)), []
    server = Server(Layout((layer,)), [np.zeros(512, np.float32)], RoundSettings(quorum=2))
    checker = Optimiser({"optimiser": "muon"}, layer)
    for number, (phones, signal) in enumerate(np.repeat([(60, 0), (60, 1), (8, 0), (60, 0)], 20, axis=0)):
        deltas = signal + normal((phones, 512), number) * np.float32(phones / 60) ** 0.5
        server.receipts = [server.count("a", Profile(1), 1, {0: each.astype(np.float32)}) for each in deltas]
        old, mean, [rule] = server.weights[0].copy(), server.means()[0], server.rules()
        server.close(server.receipts)
        shares.append(share := server.state.paces[0].whitening)
        checker.shrink(rule.shrinking, rule.rising)
        assert checker.allows_share(share, mean, phones), number
        assert not (number > 1 and checker.allows_share(share + 0.05, mean, phones)), number
        assert checker.explains(old, server.weights[0], mean, server.rates[0], rule.damping, share), number
    assert shares[19::20] == [1, 0, 0, 1] and not checker.allows_share(0.8, mean, 60)


@pytest.mark.parametrize("layer", [layer_of((8, 16), kind="head"), layer_of((4, 400)), layer_of((9,))])
def test_the_checker_allows_no_share_on_a_layer_that_is_never_whitened(layer):
    checker, mean = Optimiser({"optimiser": "muon"}, layer), normal(layer.size)
    assert checker.allows_share(0, mean, 10**6) and not checker.allows_share(0.01, mean, 10**6)


def test_an_expert_that_gets_no_more_tokens_rests():
    layer, (first, second) = layer_of((32, 16)), normal((2, 4, 128))
    second[1] = 0
    moved = step(layer, second.ravel(), step(layer, first.ravel(), {}, 0)[1], 1)[0].reshape(4, 128)
    assert not moved[1].any() and np.linalg.norm(moved[[0, 2, 3]], axis=1).min() > 0.05


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_mean_that_is_not_finite_keeps_the_weights_and_drops_the_state(value):
    layer, mean = layer_of((6, 10)), normal(60)
    state = step(layer, mean, {}, 0)[1]
    mean[3] = value
    moved, state = step(layer, mean, state, 1)
    assert not moved.any() and state == {}


def test_it_changes_none_of_its_arguments_and_threads_change_no_bit(monkeypatch):
    layer, found = layer_of((130, 300), (300, 130), (99,)), []
    mean, state = normal(layer.size), step(layer, normal(layer.size, 1), {}, 0)[1]
    before = [each.copy() for each in (mean, *state.values())]
    for least_bytes in 0, np.inf:
        monkeypatch.setattr(threads, "_WORTH_THREADS_BYTES", least_bytes)
        found.append(step(layer, mean, state, 1, 0.5)[0])
    assert np.array_equal(*found) and all(map(np.array_equal, before, (mean, *state.values())))
