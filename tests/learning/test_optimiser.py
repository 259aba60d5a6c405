from dataclasses import replace

import numpy as np
import pytest
from msgspec import to_builtins

from layerfold.learning import optimiser
from layerfold.learning.policy import Policy
from layerfold.learning.rates import Rule
from layerfold.learning.state import initial_state
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import encode_layer, view_layer
from layerfold.sim.chaos.checker.optimisers import Optimiser
from layerfold.support import threads
from tests.audit import formats

OPTIMISERS = ["mean", "momentum", "adam", "muon"]


def layer_of(*shapes, kind="block"):
    return Layer("layer", tuple(TensorSpec(f"t{i}", shape) for i, shape in enumerate(shapes)), kind)


def normal(size, seed=0):
    return np.random.default_rng(seed).standard_normal(size, np.float32)


def step(*arguments):
    """The weights and the state after a step at a fixed rate."""
    return optimiser.step(*arguments[:-1], Rule(arguments[-1]))[:2]


def first_move(name, layer, mean, steps=0):
    return step(LearningSettings(optimiser=name), layer, np.zeros_like(mean), mean, {}, steps, 1.0)[0]


def test_mean_adds_the_rate_times_the_mean_bit_for_bit():
    weights, mean = normal(60, 1), normal(60, 2)
    moved, state = step(LearningSettings(optimiser="mean"), layer_of((6, 10)), weights, mean, {}, 7, 0.3)
    assert moved.tobytes() == (weights + np.float32(0.3) * mean).tobytes()
    assert state == {}


def test_adams_step_does_not_depend_on_the_size_of_the_deltas():
    small, large = (first_move("adam", layer_of((60,)), normal(60) * np.float32(size)) for size in (1e-9, 1))
    np.testing.assert_allclose(small, large, rtol=1e-3)


def test_adam_without_its_floor_matches_pytorch(monkeypatch):
    monkeypatch.setattr(optimiser, "ADAM_FLOOR", 0)
    torch = pytest.importorskip("torch")
    weights, state = normal(60), {}
    twin = torch.tensor(weights)
    adam = torch.optim.Adam([twin], lr=0.1, betas=(0.9, 0.99), eps=1e-8)
    for steps in range(6):
        mean = normal(60, steps + 1)
        weights, state = step(
            LearningSettings(optimiser="adam"), layer_of((60,)), weights, mean, state, steps, 0.1
        )
        twin.grad = torch.tensor(-mean)
        adam.step()
    np.testing.assert_allclose(weights, twin.numpy(), atol=1e-5)


@pytest.mark.parametrize("shape", [(16, 48), (48, 16), (1, 16, 3, 16)])
@pytest.mark.parametrize("scale", [1e-30, 1.0, 1e30])
def test_muon_keeps_the_singular_vectors_and_evens_out_the_values(shape, scale):
    rows = 48 if shape[0] == 48 else 16
    left, _, right = np.linalg.svd(normal(768).reshape(rows, -1), full_matrices=False)
    mean = (left * np.geomspace(1, 0.02, 16) @ right * scale).astype(np.float32).ravel()
    inner = left.T @ first_move("muon", layer_of(shape), mean).reshape(rows, -1) @ right.T
    assert np.all((np.diag(inner) > 0.6) & (np.diag(inner) < 1.25))
    np.testing.assert_allclose(inner, np.diag(np.diag(inner)), atol=1e-3)


def iterated(matrix):
    """The five steps as docs/reference/formulas.md states them, in float64."""
    x = matrix.astype(np.float64)
    x /= np.linalg.norm(x)
    for _ in range(5):
        gram = x @ x.T
        x = 3.4445 * x + (-4.7750 * gram + 2.0315 * gram @ gram) @ x
    return x


def hard_matrices(rows, columns):
    left, right = (np.linalg.qr(normal((side, rows), side))[0] for side in (rows, columns))
    ranks = np.arange(1, rows + 1)
    spectra = [1 / ranks, 1 / ranks**2, np.geomspace(1, 1e-8, rows)]
    spectra += [np.where(ranks <= rank, 1, floor) for rank in (1, 40) for floor in (0, 1e-4, 1e-3, 1e-2)]
    yield from (left * values @ right.T for values in spectra)
    yield from (1 + noise * normal((rows, columns)) for noise in (0, 1e-3, 0.01, 0.1))
    yield normal((rows, columns)) * (ranks % 2)[:, None]


@pytest.mark.parametrize("shape", [(2, 3), (32, 128), (100, 100), (200, 1500)])
def test_muon_equals_the_iteration_on_low_rank_and_ill_conditioned_matrices(shape):
    for matrix in hard_matrices(*shape):
        for stored in matrix.astype(np.float32), matrix.astype(np.float32).T:
            moved, wanted = first_move("muon", layer_of(stored.shape), stored.ravel()), iterated(stored)
            assert np.linalg.norm(moved - wanted.ravel()) < 3e-4 * np.linalg.norm(wanted)


@pytest.mark.parametrize("scale", [1e-30, 1.0, 1e30])
def test_after_the_search_busy_neurons_move_less_and_the_step_is_as_long(scale):
    busy = normal((16, 64)) * np.float32([5] * 8 + [1] * 55 + [0]) * np.float32(scale)
    for mean in busy, busy.T:
        arguments = LearningSettings(), layer_of(mean.shape), np.zeros(1024, np.float32), mean.ravel(), {}
        early, late = (step(*arguments, steps, 1.0)[0].reshape(mean.shape) for steps in (49, 50))
        early, late = (np.linalg.norm(each, axis=mean.shape.index(16)) for each in (early, late))
        assert early[:8].min() > early[8:].max() and late[:8].max() < late[8:63].min() and late[63] == 0
        assert np.linalg.norm(late) == pytest.approx(np.linalg.norm(early), rel=0.15)


def test_muon_takes_a_large_matrix_in_strips():
    mean = normal(514 * 600)
    strips = first_move("muon", layer_of((257, 600), (257, 600)), mean)
    np.testing.assert_allclose(first_move("muon", layer_of((514, 600)), mean), strips, atol=1e-6)


def test_muon_leaves_the_head_to_adam():
    head, mean = layer_of((6, 10), kind="head"), normal(60)
    assert np.array_equal(first_move("muon", head, mean), first_move("adam", head, mean))


@pytest.mark.parametrize("late", [0, 60])
@pytest.mark.parametrize("name", OPTIMISERS)
def test_every_tensor_moves_with_its_mean_whatever_its_rank(name, late):
    layer = layer_of((), (0, 4), (5,), (1, 1), (3, 1), (2, 3, 4), (4, 4))
    mean = normal(layer.size)
    mean[-16:] = 0
    moved = first_move(name, layer, mean, late)
    for start, end in [(0, 1), (1, 6), (6, 7), (7, 10), (10, 34)]:
        assert moved[start:end] @ mean[start:end] > 0
    assert not moved[-16:].any()


@pytest.mark.parametrize("late", [0, 60])
@pytest.mark.parametrize("name", OPTIMISERS)
def test_a_step_changes_none_of_its_arguments(name, late):
    weights, mean, momentum, variance = arrays = np.abs(normal((4, 60)))
    before = arrays.copy()
    state = {"momentum": momentum, "variance": variance}
    moved, kept = step(
        LearningSettings(optimiser=name), layer_of((6, 10)), weights, mean, state, 3 + late, 0.1
    )
    assert np.array_equal(arrays, before)
    assert {each.dtype for each in (moved, *kept.values())} == {np.dtype(np.float32)}


@pytest.mark.parametrize("late", [0, 60])
@pytest.mark.parametrize("name", OPTIMISERS)
@pytest.mark.parametrize(("value", "rate"), [(np.nan, 1.0), (np.inf, 1.0), (1e30, 1e60)])
def test_a_step_that_is_not_finite_keeps_the_weights(name, value, rate, late):
    weights, mean = normal(60), np.full(60, value, np.float32)
    moved, state = step(LearningSettings(optimiser=name), layer_of((6, 10)), weights, mean, {}, late, rate)
    assert np.array_equal(moved, weights)
    assert state == {}


def test_switching_to_adam_with_inherited_momentum_takes_a_bounded_step():
    zeros, state = np.zeros(60, np.float32), {"momentum": normal(60)}
    moved, _ = step(LearningSettings(optimiser="adam"), layer_of((60,)), zeros, zeros, state, 500, 0.01)
    assert 0 < np.abs(moved).max() <= 0.0301


def test_the_average_of_a_constant_is_that_constant():
    average = constant = np.append(normal(1000), np.finfo(np.float32).min)
    for steps in range(50, 100):
        average = optimiser.averaged(average, constant, steps + 1)
    assert average.tobytes() == constant.tobytes()


def second_move(layer, first, second, steps):
    zeros = np.zeros(layer.size, np.float32)
    state = step(LearningSettings(), layer, zeros, first.ravel(), {}, steps, 1.0)[1]
    return step(LearningSettings(), layer, zeros, second.ravel(), state, steps + 1, 1.0)[0]


@pytest.mark.parametrize("steps", [5, 500])
@pytest.mark.parametrize("shapes", [[(8, 16)] * 4, [(4, 8, 16)], [(32, 16)], [(8, 64)], [(512,)]])
def test_an_expert_that_gets_no_more_tokens_rests_however_the_experts_are_stored(shapes, steps):
    first, second = normal((2, 4, 128))
    second[1] = 0
    moved = second_move(layer_of(*shapes), first, second, steps).reshape(4, 128)
    assert np.abs(moved[1]).max() < 1e-7 and np.linalg.norm(moved[[0, 2, 3]], axis=1).min() > 0.05


def test_the_memory_of_far_larger_deltas_does_not_steer_for_long():
    layer, zeros = layer_of((16, 64)), np.zeros(1024, np.float32)
    state = {"momentum": 1000 * normal(1024, 1)}
    for steps in range(500, 540):
        moved, state = step(LearningSettings(), layer, zeros, normal(1024), state, steps, 1.0)
    assert moved @ normal(1024) > 0.7 * np.linalg.norm(moved) * np.linalg.norm(normal(1024))


def test_both_checkers_follow_the_step_through_zeros_and_sudden_falls():
    layer, state, audited = layer_of((6, 10), (10, 6), (7,), (2, 3, 4)), {}, {}
    checker, zeros = Optimiser({"optimiser": "muon"}, layer), np.zeros(layer.size, np.float32)
    for steps in range(70):
        mean = normal(layer.size, steps) * np.float32(0.01 if steps % 5 == 4 else 1)
        mean[: steps % 7 * 22], damping = 0, 0.1 if steps % 3 else 1
        moved, state = optimiser.step(
            LearningSettings(), layer, zeros, mean, state, steps, Rule(1.0, damping=damping)
        )[:2]
        assert checker.explains(zeros, moved, mean, 1.0, damping)
        due, audited = formats.direction("muon", to_builtins(layer), mean, audited, steps + 1, damping)
        assert np.linalg.norm(moved - due) < 1e-3 * np.linalg.norm(due)


def weights_after(name, rates, below_q_in=None, sent=None, clip_factor=0):
    layer, learning = layer_of((8, 8)), LearningSettings(optimiser=name, clip_factor=clip_factor)
    layout, checker = Layout((layer,)), Optimiser({"optimiser": name}, layer)
    state, weights, memory, audited, steps = initial_state(layout), np.zeros(64, "f4"), {}, {}, 0
    for number, rate in enumerate(rates):
        policy = Policy(state, layout, RoundSettings(recipe=RecipeSettings(rate=rate), learning=learning))
        counted = CountedLayer(0, 8 * (sent or rate), 1, 0.0, 0)
        receipts = [Receipt(number, "a", "", "", 1, Profile(1), (counted,))] * 5
        mean = normal(64, number) * np.float32(min(sent or rate, policy.clip(0) / 8))
        [rule], pace = policy.rules(receipts), None
        if number != below_q_in:
            memory["private_momentum"], old = normal(64), weights  # As after a private round.
            fixed = replace(rule, least=0.01, most=0.01, calm=0.01)
            weights, memory, took, pace = optimiser.step(learning, layer, old, mean, memory, steps, fixed)
            steps += 1
            checker.shrink(rule.shrinking, rule.rising)
            assert checker.explains(old, weights, mean, took, 1, pace.whitening)
            due, audited = formats.direction(
                name, to_builtins(layer), mean, audited, steps, 1, rule.shrinking, rule.rising, pace.whitening
            )
            np.testing.assert_allclose(weights - old, took * due, atol=1e-5)
        state = policy.advance(receipts, {0: pace})
    return weights


@pytest.mark.parametrize("name", ["adam", "muon"])
@pytest.mark.parametrize("below_q_in", [None, 10], ids=["at once", "after a round below Q"])
def test_lowering_the_phones_rate_leaves_the_steps_as_they_would_have_been(name, below_q_in):
    lowered = weights_after(name, [1e-3] * 10 + [3e-5] * 10, below_q_in)
    np.testing.assert_allclose(lowered, weights_after(name, [1e-3] * 20, below_q_in), atol=1e-5)


@pytest.mark.parametrize("name", ["adam", "muon"])
@pytest.mark.parametrize("below_q_in", [None, 10], ids=["at once", "after a round below Q"])
def test_under_the_default_clip_a_fall_changes_no_step_and_a_rise_lengthens_none(name, below_q_in):
    def moved(first, then):
        after, start = (weights_after(name, [first] * 10 + [then] * n, below_q_in, None, 3) for n in (10, 0))
        return after - start

    np.testing.assert_allclose(moved(1e-3, 3e-5), moved(1e-3, 1e-3), atol=1e-5)
    # Adam's variance keeps up with the climbing clip, and its momentum lags.
    assert 0.4 < np.linalg.norm(moved(3e-5, 1e-3)) / np.linalg.norm(moved(3e-5, 3e-5)) < 1.4


@pytest.mark.parametrize("sent", [None, 3e-5], ids=["phones obey", "phones keep their rate"])
@pytest.mark.parametrize("before", [[3e-5] * 99 + [3e-8], [3e-5] * 95 + [3e-6] * 5, [1e-6] * 100])
def test_raising_the_phones_rate_leaves_adams_steps_about_as_long(before, sent):
    def moved(rates):
        after, start = (weights_after("adam", rates + [3e-5] * more, sent=sent) for more in (10, 0))
        return np.linalg.norm(after - start)

    assert 0.6 < moved(before) / moved([3e-5] * 100) < 1.4


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("first", [1.0, np.inf])
def test_threads_change_no_bit_of_a_step_or_its_files(monkeypatch, first):
    layer, results = layer_of((40, 4500), (4500, 40), (530, 520), (99,)), []
    old, mean = normal(layer.size, 1), normal(layer.size, 2)
    mean[0] = first
    for least_bytes in 0, np.inf:
        monkeypatch.setattr(threads, "_WORTH_THREADS_BYTES", least_bytes)
        new, state = step(LearningSettings(), layer, old, mean, {"momentum": old}, 60, 0.1)
        files, data = encode_layer(1, layer, new, state.get("momentum"), old)
        assert view_layer(layer, data[files.average.name]).tobytes() == old.tobytes()
        results.append(files)
    assert results[0] == results[1]


def test_a_strip_that_is_taken_in_parts_steps_as_the_checker_says():
    layer, settings = layer_of((40, 4500), (4500, 3), (5000,)), LearningSettings()
    moved = first_move("muon", layer, mean := normal(layer.size))
    assert Optimiser(to_builtins(settings), layer).explains(np.zeros_like(mean), moved, mean, 1.0)
