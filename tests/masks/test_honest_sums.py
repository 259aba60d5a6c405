"""Whatever honest phones send, their bucket opens, and its sum is within its rounding."""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerfold.masks import arithmetic, lengths, rounding
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.masking import MOST_PHONES, MaskSettings
from tests.kit.masked import Operator, Parties

PARTIES = Parties(1, ["acme"])
LAYER = Layer("l", (TensorSpec("a", (96, 64)), TensorSpec("b", (96, 64)), TensorSpec("c", (64,))))


def delta_of(rng, shape, kind):
    values = rng.standard_normal(shape)
    values[1:] *= kind not in ("row", "value")
    values[:, 1:] *= kind not in ("column", "value")
    return values.ravel() / np.linalg.norm(values)


@settings(max_examples=120)
@given(
    phones=st.sampled_from([10, 73]) | st.integers(10, 73),
    agreement=st.sampled_from([0, 1]) | st.floats(0, 1),
    norm_octaves=st.floats(-30, 30),
    spread_octaves=st.floats(0, 8),
    clip_octaves=st.floats(-8, 20),
    bits=st.sampled_from([11, 12, 16]),
    shape=st.sampled_from([(1, 1), (3, 2), (64, 64), (130, 151)]),
    kind=st.sampled_from(["dense", "row", "column", "value"]),
    seed=st.integers(0, 2**32),
)
def test_no_honest_bucket_is_dropped_or_wraps(
    phones, agreement, norm_octaves, spread_octaves, clip_octaves, bits, shape, kind, seed
):
    """The terms carry nothing from earlier rounds or from the recipe but the clip."""
    layout, rng = Layout((Layer("l", (TensorSpec("w", shape),)),)), np.random.default_rng(seed)
    clip = min(2.0 ** (norm_octaves + clip_octaves), 1e12)
    round = PARTIES.round(layout=layout, clip=clip, bits=bits, most_phones=74, most_examples=100)
    operator, common = Operator(PARTIES, round, layout, aggregators=1), delta_of(rng, shape, kind)
    for at in range(phones):
        delta = agreement**0.5 * common + 1.001 * (1 - agreement) ** 0.5 * delta_of(rng, shape, kind)
        norm = 2.0 ** (norm_octaves + rng.uniform(-1, 1) * spread_octaves)
        deltas = {0: (delta * norm / np.linalg.norm(delta)).astype("f4")}
        sender = PARTIES.sender("acme", f"p{at}", int(rng.choice([1, 100])))
        operator.count("acme", f"p{at}", operator.body("acme", f"p{at}", deltas, sender=sender), deltas)
    opened = operator.open(0)["acme"]
    assert [(one.fate, one.bucket.size) for one in opened.buckets] == [("opened", phones)]
    off, values = np.linalg.norm(opened.total - (due := operator.due(0, opened))), math.prod(shape)
    # One wrapped value would be a fourteenth of a full bucket's length. Those that phones cut leave far less.
    assert off <= math.sqrt(opened.rounding) * (math.sqrt(values) + 7) + 0.04 * np.linalg.norm(due)


@pytest.mark.parametrize("most_phones", [9, 74, 91, 92, 1000, 1462, 2400, 10_000])
def test_a_full_bucket_at_its_largest_values_stays_within_the_codes(most_phones):
    bits, most = lengths.fitted(MaskSettings(bits=8, least_phones=3, most_phones=most_phones))
    assert most == min(most_phones, 2792)
    assert lengths.usual_steps(bits, most) >= (
        lengths.DUE_STEPS if most <= MOST_PHONES else lengths.LEAST_STEPS
    )
    assert bits == 8 or lengths.usual_steps(bits - 1, most) < lengths.DUE_STEPS
    frame = arithmetic.Frame(bytes(32), 0, LAYER, b"", bits)
    plain = frame.prepare(np.ones(LAYER.size, "f4"), 1e9, lengths.most_steps(bits, most))
    largest_error = 60
    peak_steps = most * ((np.abs(plain).max() + largest_error) / frame.step + 0.5)
    assert peak_steps <= lengths.peak_steps(bits, most, most) < 2 ** (bits - 1)


def cleaned(true):
    mean = (true + np.random.default_rng(0).standard_normal(LAYER.size)).astype("f4")
    rounding.remove(LAYER, mean, 1.0)
    return mean


def test_tensors_rows_and_columns_that_nobody_trained_stay_zero():
    matrix = 3 * np.random.default_rng(1).standard_normal((96, 64))
    matrix[::3] = matrix[:, ::4] = 0
    true = np.append(matrix, np.zeros(97 * 64))
    assert np.array_equal(cleaned(true) != 0, true != 0)


def test_a_tensor_is_kept_if_no_row_stands_out_and_nearly_all_have_something():
    true = np.append(0.6 * np.random.default_rng(1).standard_normal(96 * 64), np.zeros(97 * 64))
    assert np.array_equal(cleaned(true) != 0, true != 0)
