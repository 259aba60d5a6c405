"""Seeded odd sizes and hostile bytes, through the masks' C and their parsers, beside a naive twin."""

import contextlib
import os

import numpy as np
import pytest

from layerfold.errors import LayerfoldError
from layerfold.holder.shelf import Shelf
from layerfold.masks import _native, body
from layerfold.masks.terms import Round
from layerfold.protocol.reasons import Refusal
from tests.kit import masks_twin as twin
from tests.kit.masked import Operator, Parties

RUNS = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 40))


def hostile(rng, count, kind):
    """Any bits, or only those at the edges."""
    edges = np.array([0, 1, -1, 2**31 - 1, -(2**31), twin.Q // 2, -(twin.Q // 2), twin.Q << 8]).astype("i4")
    words = count * np.dtype(kind).itemsize // 4
    if rng.random() < 0.5:
        return np.frombuffer(rng.bytes(4 * words), kind).copy()
    return rng.choice(rng.choice(edges, rng.integers(1, 5)), words).view(kind)


def unaligned(data):
    return memoryview(bytearray(b"x" + bytes(data)))[1:]


@pytest.mark.parametrize("seed", range(RUNS // 4))
def test_masking_and_opening_match_the_twin_whatever_the_words(seed):
    rng = np.random.default_rng(seed)
    bits, count = 8 + seed % 9, 512 * int(rng.choice([1, 31, 32, 33]))
    public, key = hostile(rng, -(-count // 16_384) * 16_384, "i4"), hostile(rng, 1024, "i4")
    plain, random = hostile(rng, count, "i4"), hostile(rng, count, "u8").tobytes()
    codes, opened = unaligned(bytes(count // 8 * bits)), np.empty(count, "f4")
    _native.mask(codes, plain, public, key, unaligned(random), bits)
    assert codes == twin.mask(plain, public >> 8, key, random, bits)

    other = hostile(rng, len(codes), "u1").tobytes()
    expected = twin.packed((twin.unpacked(codes, bits) + twin.unpacked(other, bits)) % 2**bits, bits)
    _native.fold(codes, unaligned(other), bits)
    assert codes == expected
    squares = _native.unmask(opened, codes, public, key, bits)
    assert np.array_equal(opened, twin.unmask(expected, public >> 8, key, bits))
    assert squares == pytest.approx(np.sum(opened.astype(float) ** 2), rel=1e-5)


@pytest.mark.parametrize("seed", range(RUNS))
def test_any_floats_give_a_finite_vector_within_the_clip(seed):
    rng = np.random.default_rng(seed)
    rows, columns = rng.integers(1, 90, 2)
    values, clip = hostile(rng, rows * columns, "f4"), rng.choice([0, 10.0 ** rng.uniform(-12, 12)])
    if seed % 2:
        values = (rng.standard_normal(len(values)) * 10.0 ** rng.uniform(-25, 20)).astype("f4")
    kept = np.where((np.abs(values) >= 2.0**-60) & (np.abs(values) < 2.0**60), values, 0).astype(float)
    squares, out = _native.squares(values), np.zeros(8192, "f4")
    assert squares == pytest.approx(kept @ kept, rel=1e-12, abs=0)
    if squares:
        assert abs(_native.log_norm(squares) - 128 * np.log2(squares)) <= 2
    if clip:
        assert _native.clipped_norm(squares, clip) == pytest.approx(
            2**40 * min(1, squares**0.5 / clip), rel=4e-6, abs=1
        )
    out[: len(values)] = values
    _native.scale(out, _native.shrink(squares, clip))
    assert np.linalg.norm(out.astype(float)) <= 1
    assert np.allclose(out[: len(values)], kept / (max(squares**0.5, clip) or 1), rtol=2e-6, atol=1e-17)

    factor, plain = np.float32(2.0 ** rng.uniform(-20, 60)), np.empty(len(values), "i4")
    _native.rounded(plain, values, factor, limit := 2.0 ** rng.choice([10, 30]))
    assert np.array_equal(plain, np.rint(np.clip(kept.astype("f4") * factor, -limit, limit)))


@pytest.mark.parametrize("seed", range(RUNS))
def test_interpolation_and_sums_match_the_twin(seed):
    rng = np.random.default_rng(seed)
    points, words = rng.permutation(16).tolist(), rng.integers(1, 40)
    known = {point: hostile(rng, words, "u8") for point in points[1 : rng.integers(2, 17)]}
    rows, out = unaligned(b"".join(row.tobytes() for row in known.values())), np.empty(words, "u8")
    _native.interpolate(out, rows, bytes(known), points[0])
    assert out.tolist() == twin.interpolate(known, points[0])
    _native.add_rows(out, rows)
    assert out.tolist() == [
        sum(int(x) & twin.FIELD for x in each) % twin.FIELD for each in zip(*known.values(), strict=True)
    ]


@pytest.mark.parametrize("seed", range(RUNS))
def test_buffers_that_do_not_fit_are_refused(seed):
    rng = np.random.default_rng(seed)
    calls = {
        _native.rotate: [16_384, 1024, True],
        _native.rounded: [40, 40, 1.0, 1.0],
        _native.draw_public: [40, 80],
        _native.draw_key: [4096, 8192],
        _native.mask: [640, 2048, 65_536, 4096, 4096, (10,)],
        _native.unmask: [2048, 640, 65_536, 4096, (10,)],
        _native.fold: [640, 640, (10,)],
        lambda *given: _native.check(*given, (0, 0), (0, 0)): [16, 640, 8 * 61 * 64, (10,)],
        _native.pack_key: [171 * 8, 4096, (10,)],
        _native.interpolate: [16, 32, 2, (3,)],
    }
    for call, shape in calls.items():
        given = [np.zeros(x, "u1") if type(x) is int else x[0] if type(x) is tuple else x for x in shape]
        call(*given)
        at = rng.choice([at for at, each in enumerate(shape) if type(each) is int])
        given[at] = np.zeros(max(0, shape[at] + rng.choice([-64, -4, -1, 1, 4, 512])), "u1")
        with pytest.raises(ValueError, match="do not fit"):
            call(*given)
    with pytest.raises(ValueError, match="do not fit"):
        _native.scale(bytearray(47), 1.0)
    with pytest.raises(ValueError, match="do not fit"):
        _native.fold(bytearray(64 * 7 * 17), bytes(64 * 7 * 17), int(rng.choice([-1, 0, 7, 17])))


@pytest.fixture(scope="module")
def operator():
    parties = Parties()
    return Operator(parties, parties.round()).play("acme", 1, score=(1, 0, 0))


def spoiled(rng, data, within):
    data = bytearray(data)
    for at in rng.choice(int(rng.choice([60, within])), rng.integers(1, 4), replace=False):
        data[at] ^= int(rng.integers(1, 256))
    return bytes(data[: rng.integers(len(data))] if rng.random() < 0.2 else data)


@pytest.mark.parametrize("seed", range(RUNS))
def test_no_change_to_an_envelope_passes_a_server_or_a_holder(operator, seed):
    rng, parties, (sent,) = np.random.default_rng(seed), operator.parties, operator.sent.values()
    whole, head = sent.upload.envelope.obj, sent.upload.head
    for _ in range(20):
        with pytest.raises(Refusal):
            body.check(
                operator.round, spoiled(rng, whole, head.envelope_bytes), "acme", "p0", parties.makers, {}
            )
        part = head.part(whole, position := int(rng.integers(9)))
        with pytest.raises(Refusal):
            shelf = Shelf(operator.round, position, parties.box_keys[position])
            shelf.hear(spoiled(rng, part, len(part)), parties.makers, {})
        with contextlib.suppress(LayerfoldError):
            other = Round(spoiled(rng, operator.round.data, len(operator.round.data)))
            assert other.digest != operator.round.digest
