"""The grid saves bits, and no guess that it rests on can lose an update."""

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.learning import fixed_point, grid
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.learning.sums import OwnSum, RunningSum
from layerfold.learning.total import Total
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import CountedLayer, Profile
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import UpdateFormat, encode_update
from layerfold.sim import totals
from layerfold.sim.chaos.checker import arithmetic

LOUD, SIZE = 64 * 64, 5 * 64 * 64
LAYOUT = Layout((Layer("b", (TensorSpec("loud", (64, 64)), TensorSpec("quiet", (256, 64)))),))


def delta(rng, norm=1.0, quiet=1.0):
    values = rng.standard_normal(SIZE, np.float32)
    values[LOUD:] *= quiet
    return values * np.float32(norm / np.linalg.norm(values))


def counted(deltas, wire="factored", settings=None, **known):
    state = replace(initial_state(LAYOUT), median_norms=[1.0], median_examples=24, **known)
    policy, bodies = (
        Policy(state, LAYOUT, settings or RoundSettings()),
        [encode_update(LAYOUT, {0: d}, 1, wire) for d in deltas],
    )
    terms = policy.weight("acme", Profile(2), 0, 24), policy.clip(0), None, policy.grid_exponent(0)
    unscaled = [fixed_point.Unscaled(0, UpdateFormat(LAYOUT, 1).parse(b).layers[0], *terms) for b in bodies]
    return policy, [totals.sent_values(LAYOUT, body, 0) for body in bodies], fixed_point.scale_each(unscaled)


def quiet_error(policy, sent, updates):
    (running := RunningSum(SIZE)).add(*updates)
    total = Total(SIZE)
    for part in running.whole():
        total.add(part)
    mean = total.mean(fixed_point.unit_exponent(policy.clip(0)), sum(one.counted.weight for one in updates))
    exact = np.mean(sent, axis=0, dtype=np.float64)[LOUD:]
    return np.linalg.norm(mean[LOUD:] - exact) / np.linalg.norm(exact), mean


def test_a_plain_mean_keeps_a_tensor_that_is_a_thousand_times_quieter_than_the_rest():
    plain = LearningSettings(optimiser="mean", weights="examples", clip_factor=0, first_clip=10)
    deltas = [delta(np.random.default_rng(0), quiet=1000)]
    policy, [sent], updates = counted(deltas, settings=RoundSettings(learning=plain))
    mean = quiet_error(policy, [sent], updates)[1]
    assert np.linalg.norm((mean - sent)[:LOUD]) < 0.05 * np.linalg.norm(sent[:LOUD])


def test_a_sum_of_many_packed_updates_is_a_fraction_of_their_bodies():
    rng = np.random.default_rng(0)
    policy, sent, updates = counted([delta(rng, rng.lognormal(0, 0.4)) for _ in range(40)])
    assert {one.counted.shift + fixed_point.unit_exponent(policy.clip(0)) for one in updates} == {
        policy.grid_exponent(0)
    }
    (running := RunningSum(SIZE)).add(*updates, own=(own := OwnSum()))
    assert len(own.data) < SIZE * 12 / 8
    assert running.own_bytes(updates) == pytest.approx(len(own.data), rel=0.1)
    assert quiet_error(policy, sent, updates)[0] < 0.015


@pytest.mark.parametrize(("norm", "quiet"), [(1e-6, 1), (1e-2, 1), (1, 1e-3), (2.5, 1e-2)])
def test_an_update_far_below_the_grid_is_not_rounded_away(norm, quiet):
    rng = np.random.default_rng(0)
    assert quiet_error(*counted([delta(rng, norm, quiet) for _ in range(8)]))[0] < 0.15


def test_the_next_grid_follows_a_layers_quiet_values():
    rng = np.random.default_rng(0)
    deltas = [delta(rng, quiet=1e-2) for _ in range(8)]
    first, mean = quiet_error(*counted(deltas))
    second, _ = quiet_error(*counted(deltas, evenness={0: grid.evenness(LAYOUT.layers[0], mean)}))
    assert second < 0.02 < first


@pytest.mark.parametrize("times", [30, 100, 300, 1000])
def test_from_the_second_round_on_the_grid_keeps_a_small_tensor_that_is_far_quieter_than_the_rest(times):
    deltas, known, kept = [delta(np.random.default_rng(0), quiet=times)] * 4, {}, []
    for _ in range(5):
        policy, sent, updates = counted(deltas, evenness=known)
        mean, small = quiet_error(policy, sent, updates)[1], sent[0][:LOUD]
        known = {0: grid.evenness(LAYOUT.layers[0], mean)}
        kept.append(mean[:LOUD] @ small / (small @ small))
    assert kept[1:] == pytest.approx([1] * 4, abs=0.05)


def test_an_update_that_is_not_packed_keeps_its_precision():
    assert quiet_error(*counted([delta(np.random.default_rng(0))], "float32"))[0] < 1e-4


@pytest.mark.parametrize("wire", ["int4", "factored"])
def test_the_checker_finds_the_same_multipliers(wire):
    rng = np.random.default_rng(0)
    deltas = [
        delta(rng, *10 ** rng.uniform(-3, 1, 2)) * (rng.random(SIZE) < 10 ** rng.uniform(-3, 1))
        for _ in range(60)
    ]
    policy, sent, updates = counted(deltas, wire)
    for values, (one, _, _) in zip(sent, updates, strict=True):
        terms = one.weight, policy.clip(0), policy.grid_exponent(0)
        assert arithmetic.multiplier_and_shift(one.norm, values, *terms) == (one.multiplier, one.shift)


@pytest.mark.parametrize("mean", [np.zeros(9, "f"), np.full(9, np.nan, "f"), np.full(9, np.inf, "f")])
def test_a_mean_that_tells_nothing_leaves_the_grid(mean):
    assert grid.evenness(LAYOUT.layers[0], mean) == 0


def spike(place):
    (values := np.zeros(1024, np.float32))[place] = 2**24
    return fixed_point.Scaled(CountedLayer(0, 0.0, 1, 1.0, 0), [(values.data.cast("B"), 1024, 1.0)], 2**24)


@pytest.mark.parametrize(("is_private", "parts"), [(False, 1), (True, 2)])
def test_peaks_that_never_meet_need_no_wide_part_unless_that_would_show(is_private, parts):
    (running := RunningSum(1024, is_private)).add(*map(spike, range(1024)))
    assert len(running.whole()) == parts
    assert (sum(np.frombuffer(part.data, part.dtype) for part in running.whole()) == 2**24).all()


def test_an_own_sum_from_the_running_sums_growth_is_the_one_that_was_folded():
    rng, found = np.random.default_rng(0), set()
    _, _, updates = counted([delta(rng, norm) for norm in (1e-2, *[1] * 70, 1e-4, 1, 1)])
    for is_for_many_folds in False, True:
        (running := RunningSum(SIZE)).add(*updates[:10])
        for some in updates[10:70], updates[70:]:  # The second has a finer update in its middle.
            own = OwnSum(is_for_many_folds)
            running.add(some[0], own=own)
            assert (own.start is not None) == is_for_many_folds
            running.add(*some[1:], own=own)
            running.settle(own)
            found.add((own.shift, own.peak, bytes(own.data), bytes(running.whole()[0].data)))
    assert len(found) == 2


@pytest.mark.parametrize("is_for_many_folds", [False, True])
def test_the_length_of_a_private_sum_does_not_depend_on_its_values(is_for_many_folds):
    sums = OwnSum(is_for_many_folds), OwnSum(is_for_many_folds)
    for own, places in zip(sums, ([0, 0, 0], [0, 300, 600]), strict=True):
        (running := RunningSum(1024, True)).add(*map(spike, places), own=own)
        running.settle(own)
    assert len(sums[0].data) == len(sums[1].data) < 4 * 1024
