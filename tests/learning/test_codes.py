"""The packed codes against naive twins in NumPy, and what learning needs of them."""

import json
import math
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
from xxhash import xxh3_64_intdigest

from layerfold.learning import fixed_point
from layerfold.protocol import codes, tensors, weights
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.update import UpdateFormat
from layerfold.sim import totals
from layerfold.sim.chaos.checker import arithmetic

SIZES = [1, 31, 64, 513, 1024, 5000]


def documented(code):
    """A vector of the protocol, as a layer of one tensor and a file of it."""
    vector = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())["packed"][code]
    groups = np.frombuffer(bytes.fromhex(vector["data"]), np.uint8)
    groups = groups.reshape({"int4": (-1, 18), "factored": -1, "int6": (-1, 52)}[code])
    layer = Layer("l", (TensorSpec("w", tuple(vector["shape"])),))
    return vector, layer, tensors.encode({"w": groups}, {"examples": "1"})


def test_the_documented_vectors_hold_for_the_product_and_the_checker():
    for code in "factored", "int4":
        vector, layer, body = documented(code)
        sent, values = UpdateFormat(Layout((layer,)), 1).parse(body).layers[0], vector["values"]
        assert fixed_point.scale(0, sent, 1, 1.0).counted.norm == vector["norm"] == math.hypot(*values)
        assert totals.sent_values(Layout((layer,)), body, 0).tolist() == values
        assert arithmetic.read_body(Layout((layer,)), body).layers[0][0].tolist() == values
    assert codes.encode_int4(np.pad(np.float32(vector["values"]), (0, 30))).tobytes().hex() == vector["data"]
    vector, layer, file = documented("int6")
    assert weights.decode_layer(layer, file).tolist() == vector["values"]
    assert arithmetic.read_weights(layer, file).tolist() == vector["values"]


def test_a_layers_6_bit_file_keeps_what_it_cannot_pack_and_the_checker_sees_a_wrong_code():
    shapes = {"w": (50, 100), "vector": (1, 2000), "small": (9, 9), "huge": (40, 40), "none": (0, 3)}
    layer = Layer("l", tuple(TensorSpec(*each) for each in shapes.items()))
    flat = varied(layer.size)
    flat[:64], flat[-1] = np.linspace(-1, 1, 64), -3e38
    files, data = weights.encode_layer(7, layer, flat)
    file = bytearray(data[files.int6.name])
    stored = tensors.view(file).tensors
    assert [name for name in shapes if stored[name].dtype != "F32"] == ["w"]
    assert arithmetic.is_6_bit_copy(layer, bytes(file), flat)
    stored["w"].data[9] ^= 2
    assert not arithmetic.is_6_bit_copy(layer, bytes(file), flat)


def test_a_head_is_never_packed():
    layer = Layer("head", (TensorSpec("w", (50, 100)), TensorSpec("b", (50,))), "head")
    files, data = weights.encode_layer(7, layer, flat := varied(layer.size))
    file = bytes(data[files.int6.name])
    assert [tensor.dtype for tensor in tensors.view(file).tensors.values()] == ["BF16", "F32"]
    assert arithmetic.is_6_bit_copy(layer, file, flat)
    np.testing.assert_equal(weights.decode_layer(layer, file), arithmetic.read_weights(layer, file))


def varied(size, seed=0):
    """Groups that are zero, constant, far from zero, subnormal and huge, among ordinary ones."""
    rng = np.random.default_rng(seed)
    groups = -(-size // 64)
    spread = rng.choice([0, 1e-44, 1e-39, 1e-4, 1e-4, 1, 1, 1e35], (groups, 1))
    values = rng.standard_t(3, (groups, 64)).clip(-50, 50) * spread + rng.choice([0, 0, 1, -300], (groups, 1))
    return values.astype(np.float32).reshape(-1)[:size]


def grouped(values, size):
    return np.pad(values, (0, -len(values) % size), "edge").reshape(-1, size)


def draws(seed, count):
    x = np.arange(count, dtype=np.uint32) + np.uint32(seed % 2**32)
    x = (x ^ x >> 16) * np.uint32(0x85EBCA6B)
    x = (x ^ x >> 13) * np.uint32(0xC2B2AE35)
    return x ^ x >> 16


def bfloat16(values, carry):
    return ((values.view(np.uint32) + carry) & 0xFFFF0000).view(np.float32)


def as_bytes(values):
    return values.astype(ml_dtypes.bfloat16).view(np.uint8)


def twin_int4(values):
    x = grouped(values, 32)
    above, below = x.max(1, keepdims=True), -x.min(1, keepdims=True)
    scale = np.maximum(np.maximum(above, below) / 8, np.minimum(above, below) / 7.5)
    scale = np.where(above > below, -1, 1).astype(np.float32) * bfloat16(np.abs(scale), 0xFFFF)
    q = (x / np.where(scale, scale, 1) + 8.5).clip(0, 15).astype(np.uint8)
    return np.hstack([as_bytes(scale), q[:, :16] | q[:, 16:] << 4]), (q - np.float32(8)) * scale


def twin_int6(values, version, name, momentum):
    w = grouped(values, 64)
    low, high = w.min(1, keepdims=True), w.max(1, keepdims=True)
    finest = np.maximum((high - low) / 63, np.abs(w).max(1, keepdims=True) / 128)
    drawn = draws(8 * xxh3_64_intdigest(name.encode(), version), 8 * len(w)).reshape(-1, 8)
    shifts = (np.float32(drawn >> 16) + 0.5) / 65536 - 0.5
    stretches = 1 + np.float32(65536 * np.arange(8) + drawn % 65536) / 2**22
    steps = bfloat16(finest * stretches, 0xFFFF)
    leasts = bfloat16((low + high) / 2 + (shifts - 31.5) * steps, 0x8000)
    squares = np.square(momentum, dtype=np.float64).sum(0)
    stakes, errors = np.resize(np.float32(squares / (squares.max() or 1)), w.shape), np.zeros_like(steps)
    with np.errstate(all="ignore"):
        for j in range(64):
            place = (w[:, [j]] - leasts) * (1 / steps)
            errors += stakes[:, [j]] * (place - np.rint(place)) * (place - np.rint(place))
    errors *= stretches * stretches
    best = np.zeros((len(w), 1), int)
    for grid in range(8):
        best[errors[:, [grid]] < np.take_along_axis(errors, best, 1)] = grid
    step, least = np.take_along_axis(steps, best, 1), np.take_along_axis(leasts, best, 1)
    q = ((w - least) / np.where(step, step, 1) + 0.5).clip(0, 63).astype(np.uint8)
    spare = np.hstack([q[:, 48:] >> 2 * third & 3 for third in range(3)])
    return np.hstack([as_bytes(step), as_bytes(least), q[:, :48] | spare << 6]), least + q * step, finest


@pytest.mark.parametrize("size", SIZES)
def test_int4_is_its_twin_and_within_half_a_step(size):
    values = varied(size, size)
    groups, decoded = twin_int4(values)
    np.testing.assert_equal(codes.encode_int4(values), groups)
    np.testing.assert_equal(codes.decode_int4(groups, (size,)), decoded.reshape(-1)[:size])
    x = grouped(values, 32)
    assert (np.abs(decoded - x) <= np.abs(x).max(1, keepdims=True) / 14.8 + 2**-133).all()


@pytest.mark.parametrize("columns", [0, 7, 100])
@pytest.mark.parametrize("size", SIZES)
def test_int6_is_its_twin_and_within_a_step(size, columns):
    values, momentum = varied(size, size), varied(3 * columns, 1).reshape(3, -1) if columns else None
    groups, decoded, step = twin_int6(values, 2**52 + size, "w", momentum if columns else np.zeros((1, 1)))
    np.testing.assert_equal(codes.decode_int6(groups, (size,)), decoded.reshape(-1)[:size])
    # Which of two zeros is a group's least makes no difference.
    ours = codes.encode_int6(values, 2**52 + size, "w", momentum)
    np.testing.assert_equal(ours[:, [0, 1, *range(4, 52)]], groups[:, [0, 1, *range(4, 52)]])
    np.testing.assert_equal(codes.decode_int6(ours, (size,)), decoded.reshape(-1)[:size])
    assert (np.abs(decoded - grouped(values, 64)) <= 1.01 * step + 2**-133).all()


def test_int4_has_a_small_error_and_no_bias_on_noisy_deltas():
    delta = np.random.default_rng(0).standard_normal((10_000, 32), np.float32) + np.float32(0.02)
    error = codes.decode_int4(codes.encode_int4(delta), delta.shape) - delta
    assert error.std() < 0.09 and abs(error.mean()) < 0.0005


def test_with_factors_a_large_column_drowns_no_other():
    delta = np.random.default_rng(0).standard_normal((2, 100, 50), np.float32)
    delta *= np.resize(np.float32([1e20, 1, 1e-30, 0, 1]), 50)
    decoded = codes.decode_int4(codes.encode_factored(delta), delta.shape)
    errors, sizes = (np.square(each, dtype=np.float64).sum((0, 1)) for each in (decoded - delta, delta))
    assert (errors <= 0.1**2 * sizes).all()
    np.testing.assert_equal(codes.encode_factored(delta[0, :63]), codes.encode_int4(delta[0, :63]))


@pytest.mark.parametrize("size_bytes", [36, 38, 68, 72, 104])
def test_any_other_number_of_factors_is_refused(size_bytes):
    body = tensors.encode({"w": np.zeros(size_bytes, np.uint8)}, {"examples": "1"})
    with pytest.raises(Refusal, match=r"not \(2, 18\) or \(70,\)"):
        UpdateFormat(Layout((documented("factored")[1],)), 1).parse(body)


def test_most_of_int6s_error_averages_out_over_versions():
    weights = np.random.default_rng(0).standard_normal((16, 64), np.float32)
    errors = [codes.decode_int6(codes.encode_int6(weights, v, "w"), (16, 64)) - weights for v in range(400)]
    assert np.std(np.mean(errors, 0)) < np.std(errors) / 6


def test_a_layers_6_bit_file_is_most_exact_where_its_momentum_is_large():
    layer = Layer("l", (TensorSpec("b", (40,)), TensorSpec("w", (200, 100))))
    flat, momentum = np.random.default_rng(0).standard_normal((2, layer.size), np.float32)
    weights.split(layer, momentum)["w"][:, 17] *= 50

    def errors(*given):
        files, data = weights.encode_layer(7, layer, flat, *given)
        return weights.split(layer, weights.decode_layer(layer, data[files.int6.name]) - flat)["w"]

    assert errors(momentum)[:, 17].std() < errors()[:, 17].std() / 4
    assert errors(momentum).std() < 1.1 * errors().std()


def test_zeros_stay_zeros():
    zeros = np.zeros((40, 30), np.float32)
    assert not codes.decode_int4(codes.encode_int4(zeros), zeros.shape).any()
    assert not codes.decode_int6(codes.encode_int6(zeros, 1, "w"), zeros.shape).any()


@pytest.mark.parametrize("position", [0, 1099])
@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf, -3e38])
def test_a_value_that_could_overflow_is_not_packed(position, value):
    values = np.ones(1100, np.float32)
    values[position] = value
    assert codes.encode_int4(values) is None and codes.encode_int6(values, 1, "w") is None
    assert codes.encode_factored(values.reshape(100, 11)) is None


@pytest.mark.parametrize("size", SIZES)
def test_8_bits_are_laid_out_as_documented_and_off_by_half_a_step_at_most(size):
    groups, decoded = codes.encode_int8(values := varied(size)), np.empty(size, np.float32)
    codes.decode_int8(groups, decoded)
    scales = groups[:, :2].copy().view(ml_dtypes.bfloat16).astype(np.float32)
    np.testing.assert_equal(decoded, (groups[:, 2:] * scales).reshape(-1)[:size])
    peaks = np.maximum.reduceat(np.abs(values, dtype=float), np.arange(0, size, 32)).repeat(32)[:size]
    assert (np.abs(decoded - values) <= peaks / 250 + 2.0**-133).all()
    assert codes.encode_int8(np.append(values, np.float32("nan"))) is None
