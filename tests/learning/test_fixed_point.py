"""The kernel and the running sums against tensors.md's arithmetic, done naively in Python integers."""

import json
import math
from pathlib import Path
from typing import get_args

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerfold.learning import _kernel, fixed_point
from layerfold.learning.sums import RunningSum, SumPart
from layerfold.learning.total import Total
from layerfold.protocol import codes, names, tensors
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.update import UpdateFormat, Wire
from layerfold.sim.chaos.checker import arithmetic
from tests.kit.bodies import encode_update

LAYOUT = Layout((Layer("l", (TensorSpec("w", (9, 11)), TensorSpec("b", (5,)))),))
SIZE = LAYOUT.layers[0].size


def scaled(body, weight, clip, layout=LAYOUT):
    return fixed_point.scale(0, UpdateFormat(layout, 1).parse(body).layers[0], weight, clip)


def naive(body, weight, clip):
    file = tensors.view(body)
    scale = np.float32(float(file.metadata.get("scale.0", "1")))
    pieces = [file.tensors[name].array().reshape(-1).astype(np.float32) * scale for name in ("w", "b")]
    squares = 0.0
    for piece in pieces:
        lanes, tensor = [0.0] * 32, 0.0
        for j, value in enumerate(piece.tolist()):
            lanes[j % 32] += value * value
        for lane in lanes:
            tensor += lane
        squares += tensor
    norm = math.sqrt(squares)
    if norm == 0:
        return norm, [0] * SIZE
    factor, unit = weight * min(1, clip / norm), math.frexp(clip)[1] - 40
    e = max(unit, math.frexp(factor * norm / math.sqrt(SIZE))[1] - 15)
    return norm, [int(v) << e - unit for v in np.rint(np.concatenate(pieces) * np.float32(factor * 2.0**-e))]


def total_of(updates, size=SIZE, commit_every=3):
    """Fold as an aggregator does: only copies of what `parts` hands over are kept."""
    running, stored = RunningSum(size), {}
    for start in range(0, len(updates), commit_every):
        running.add(*updates[start : start + commit_every])
        stored |= {
            n: SumPart(memoryview(bytes(p.data)), p.dtype, p.shift) for n, p in running.parts().items()
        }
    total = Total(size)
    for part in stored.values():
        total.add(part)
    return total, len(stored)


def digest_of(totals):
    return names.digest(b"".join((total % 2**64).to_bytes(8, "little") for total in totals))


@st.composite
def bodies(draw):
    values = np.random.default_rng(draw(st.integers(0, 2**32))).standard_normal(SIZE)
    values[draw(st.integers(0, SIZE)) :] = 0
    values *= 10.0 ** draw(st.sampled_from([-42, -20, -6, -3, -1, 0, 1, 5, 37]))
    return encode_update(LAYOUT, {0: values}, 1, draw(st.sampled_from(["float32", "bfloat16", "int8"])))


@settings(max_examples=150)
@given(
    st.lists(st.tuples(bodies(), st.sampled_from([1, 7, 1000, 2**20])), min_size=1, max_size=25),
    st.sampled_from([1e-12, 0.3, 1.0, 1e12]),
)
def test_totals_follow_the_protocol_in_any_order(uploads, clip):
    updates = [scaled(body, weight, clip) for body, weight in uploads]
    norms, rounded = zip(*(naive(body, weight, clip) for body, weight in uploads), strict=True)
    assert [update.counted.norm for update in updates] == list(norms)
    expected = digest_of(map(sum, zip(*rounded, strict=True)))
    assert total_of(updates)[0].digest() == expected
    assert total_of(updates[::-1], commit_every=1)[0].digest() == expected
    assert total_of(updates, commit_every=25)[0].digest() == expected


@pytest.fixture(params=[0, 256, 512])
def vector_bits(request):
    if _kernel.limit_vectors(request.param) == request.param:
        yield
        _kernel.limit_vectors(512)
    else:
        _kernel.limit_vectors(512)
        pytest.skip("this processor lacks the instructions")


def any_groups(size, rng):
    """Not only what our encoder makes: every code, negative scales, and rubbish after the last value."""
    groups = rng.integers(0, 256, codes.int4_shape(size), np.uint8)
    scales = rng.standard_normal((len(groups), 1)) * rng.choice([0, 1e-40, 1e-3, 1], (len(groups), 1))
    groups[:, :2] = scales.astype(tensors.DTYPES["BF16"]).view(np.uint8)
    return groups


def with_any_factors(groups, shape, rng):
    factors = rng.standard_normal(shape[-1]) * rng.choice([0, 1e-30, 1, 50], shape[-1])
    return np.append(groups, factors.astype(tensors.DTYPES["BF16"]).view(np.uint8))


def packed_body(groups):
    return tensors.encode({"w": groups}, {"examples": "1"})


def test_many_updates_of_mixed_types_fold_together_across_blocks(vector_bits):
    shapes = {"w": (17, 61), "tall": (70, 15), "none": (0,), "b": (128,), "one": (1,), "c": (160,)}
    layout = Layout((Layer("l", tuple(TensorSpec(*each) for each in shapes.items())),))
    rng, size = np.random.default_rng(0), layout.layers[0].size
    bodies = [encode_update(layout, {0: rng.standard_normal(size)}, 1, wire) for wire in get_args(Wire) * 7]
    for _ in range(60):
        groups = {name: any_groups(math.prod(shape), rng) for name, shape in shapes.items()}
        for name in rng.choice(list(shapes), 3, replace=False):
            groups[name] = with_any_factors(groups[name], shapes[name], rng)
        bodies.append(tensors.encode(groups, {"examples": "1"}))
    updates, expected = [scaled(body, 3, 1.0, layout) for body in bodies], np.zeros(size, np.int64)
    for body, update in zip(bodies, updates, strict=True):
        sent = arithmetic.read_body(layout, body).layers[0]
        rounded = np.rint(np.concatenate(sent) * np.float32(update.counted.multiplier)).astype(np.int64)
        assert update.counted.norm == arithmetic.norm(sent) and update.peak >= np.abs(rounded).max()
        expected += rounded << update.counted.shift
    for commit_every in 1, 9, len(updates):
        assert total_of(updates, size, commit_every)[0].digest() == digest_of(expected.tolist())


@pytest.mark.parametrize("group", [0, 9])
@pytest.mark.parametrize(
    ("scale", "byte", "is_finite"),
    [
        (np.nan, 0x88, False),
        (np.inf, 0x88, False),
        (1e38, 0x80, False),
        (3e38, 0x88, True),
        (1e30, 0x88, True),
    ],
)
def test_a_packed_update_is_judged_by_its_values_and_not_its_scales(
    vector_bits, group, scale, byte, is_finite
):
    layout = Layout((Layer("l", (TensorSpec("w", (300,)),)),))
    groups = codes.encode_int4(np.ones(300, np.float32))
    groups[group] = [*np.array([scale], tensors.DTYPES["BF16"]).view(np.uint8), *[byte] * 16]
    if is_finite:
        total, _ = total_of([scaled(packed_body(groups), 1, 100.0, layout)] * 3, 300)
        mean = total.mean(fixed_point.unit_exponent(100.0), 3)
        assert mean == pytest.approx(codes.decode_int4(groups, (300,)), abs=1e-4)
    else:
        with pytest.raises(Refusal) as refused:
            scaled(packed_body(groups), 1, 1.0, layout)
        assert refused.value.reason is Reason.NOT_FINITE


@pytest.mark.parametrize("column", [0, 299])
@pytest.mark.parametrize("factor", [np.nan, np.inf, 3e38])
def test_a_factor_that_makes_a_value_not_finite_is_refused(vector_bits, column, factor):
    factors = np.ones(300, tensors.DTYPES["BF16"])
    factors[column] = factor
    body = packed_body(np.append(codes.encode_int4(np.full(300, 2, np.float32)), factors.view(np.uint8)))
    with pytest.raises(Refusal) as refused:
        scaled(body, 1, 1.0, Layout((Layer("l", (TensorSpec("w", (300,)),)),)))
    assert refused.value.reason is Reason.NOT_FINITE


def test_the_heaviest_updates_carry_into_a_third_part_instead_of_overflowing():
    values = np.zeros(SIZE)
    values[0] = -0.999
    body = encode_update(LAYOUT, {0: values}, 1)
    total, parts = total_of([scaled(body, 2**20, 0.9999)] * 200)
    exact = [200 * value for value in naive(body, 2**20, 0.9999)[1]]
    assert exact[0] < -(2**64) and parts == 3
    assert total.digest() == digest_of(exact)
    assert total.mean(fixed_point.unit_exponent(0.9999), 200 * 2**20) == pytest.approx(values, abs=1e-4)


@pytest.mark.parametrize("norm", [1e-4, 1e-2, 1.0])
def test_the_mean_is_within_1e_4_of_float64_however_far_below_the_clip(norm):
    rng, size, clip = np.random.default_rng(1), 100_000, 100.0
    layout = Layout((Layer("l", (TensorSpec("w", (size,)),)),))
    deltas = rng.standard_t(3, (100, size)) * rng.lognormal(0, 1, (100, 1)) * norm / math.sqrt(size)
    deltas, weights = deltas.astype(np.float32), rng.integers(1, 500, 100)
    updates = [
        scaled(encode_update(layout, {0: delta}, 1), int(weight), clip, layout)
        for delta, weight in zip(deltas, weights, strict=True)
    ]
    mean = total_of(updates, size)[0].mean(fixed_point.unit_exponent(clip), int(weights.sum()))
    exact = np.average(deltas.astype(np.float64), axis=0, weights=weights)
    assert np.linalg.norm(mean - exact) < 1e-4 * np.linalg.norm(exact)


@pytest.mark.parametrize("wire", ["float32", "bfloat16"])
@pytest.mark.parametrize("position", [0, 40, SIZE - 1])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_a_value_that_is_not_finite_is_refused(wire, position, value):
    values = np.ones(SIZE)
    values[position] = value
    with pytest.raises(Refusal) as refused:
        scaled(encode_update(LAYOUT, {0: values}, 1, wire), 1, 1.0)
    assert refused.value.reason is Reason.NOT_FINITE


def test_the_documented_vectors_hold():
    vectors = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())["arithmetic"]
    layout = Layout((Layer("l", (TensorSpec("w", (3,)),)),))
    updates = []
    for vector in vectors["updates"]:
        header = vector["header"].encode()
        body = len(header).to_bytes(8, "little") + header + bytes.fromhex(vector["data"])
        assert names.digest(body) == vector["digest"]
        updates.append(scaled(body, vector["weight"], vectors["clip"], layout))
        counted = updates[-1].counted
        assert [counted.norm, counted.multiplier, counted.shift] == [
            vector[k] for k in ("norm", "multiplier", "shift")
        ]
    total, _ = total_of(updates, 3)
    assert total.digest() == digest_of(vectors["total"]) == vectors["total_hash"]
    weight = sum(vector["weight"] for vector in vectors["updates"])
    assert total.mean(vectors["unit_exponent"], weight).tolist() == vectors["mean"]
