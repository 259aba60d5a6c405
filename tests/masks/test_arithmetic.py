import itertools
import json
import re
from pathlib import Path

import numpy as np
import pytest
from blake3 import blake3

from layerfold.errors import LayerfoldError
from layerfold.masks import _native, arithmetic, figures, scales, sharing
from layerfold.masks.arithmetic import Frame, Stream
from tests.kit import masks_twin as twin
from tests.kit.masked import LAYOUT, made_up_delta, native_sources

LOW, HIGH = LAYOUT.layers
VECTORS = json.loads(Path(__file__).with_name("vectors.json").read_text())


def masked(frame, plain, seed=None):
    codes = memoryview(bytearray(arithmetic.code_bytes(frame.values, frame.bits)))
    return codes, frame.mask(codes, plain, seed)


def vector(bits):
    """`vectors.json` says how its inputs are made."""
    delta = np.frombuffer(blake3(b"delta").digest(HIGH.size), "i1").astype("f4") / 1024
    frame = Frame(bytes(range(32)), 1, HIGH, b"", bits)
    codes, key = masked(frame, plain := frame.prepare(delta, 1000.0, 20.0), bytes(32))
    stated = sharing.elements(figures.of_layer(_native.squares(delta), 16.0))
    row = np.concatenate([sharing.Packing(256).pack(key), stated])
    shares = sharing.split([row], {at: bytes([at]) * 32 for at in (7, 8, 0, 1)}, 9)
    found = {"plain": plain, "key": key, "codes": codes, "shares": b"".join(shares)}
    return {name: blake3(bytes(each)).hexdigest(16) for name, each in found.items()}, plain, codes


@pytest.mark.parametrize("bits", [8, 10, 13])
def test_the_fixed_vectors_hold_and_the_twin_makes_their_codes(bits):
    hashes, plain, codes = vector(bits)
    assert hashes == VECTORS[str(bits)]
    seed = blake3(bytes(range(32)) + b"\1\0\0\0", derive_key_context="layerfold masks 1 public").digest()
    public, own = Stream(seed), Stream(bytes(32))
    a = np.frombuffer(public.draws(16_384) + public.draws(16_384), "<u8") % twin.Q
    key = twin.gaussians(own.draws(1024), 20.25)
    assert codes == twin.mask(plain, a, key, own.draws(16_384) + own.draws(4096), bits)


def test_the_gaussians_tables_are_exact_and_every_row_is_read():
    text = (native_sources()[0].parent / "gaussian_tables.h").read_text()
    rows = [row for variance in (20.25, 40.5) for row in twin.tails(variance) if row]
    assert [int(each, 16) for each in re.findall("0x[0-9a-f]+", text)] == rows
    edges = [
        2 * (row - below) + sign for row in twin.tails(20.25) if row for below in (0, 1) for sign in (0, 1)
    ]
    draws, key = np.resize(np.array(edges, "<u8"), 1024).tobytes(), np.empty(1024, "i4")
    _native.draw_key(key, draws)
    assert np.array_equal(key, twin.gaussians(draws, 20.25)) and key.max() == 41 == -key.min()


@pytest.mark.parametrize("runs", [1, 3, 17])
def test_the_rotation_is_the_twins_and_is_undone(runs):
    rng = np.random.default_rng(runs)
    values, signs = rng.standard_normal(4096 * runs, "f4"), rng.bytes(1024 * runs)
    _native.rotate(turned := values.copy(), signs, False)
    assert np.allclose(turned, twin.rotate(values, signs), atol=1e-5)
    _native.rotate(turned, signs, True)
    assert np.allclose(turned, values, atol=1e-5)


def test_one_huge_value_is_spread_over_the_layer():
    values = np.zeros(4096 * 64, "f4")
    values[12_345] = 512
    _native.rotate(values, np.random.default_rng(0).bytes(len(values) // 4), False)
    assert values.std() == pytest.approx(1, rel=1e-3) and np.abs(values).max() < 6


@pytest.mark.parametrize("bits", range(8, 17))
def test_a_sum_opens_with_only_the_cuts_error(bits):
    frame, rng, total = Frame(bytes(32), 0, HIGH, b"", bits), np.random.default_rng(0), None
    plains = [frame.prepare(made_up_delta(rng, HIGH.size), 2.0**bits) for _ in range(20)]
    sent = [masked(frame, plain, bytes([at + 1]) * 32) for at, plain in enumerate(plains)]
    total, opened = bytearray(len(sent[0][0])), np.empty(len(plains[0]), "f4")
    for codes, _ in sent:
        arithmetic.fold(total, codes, bits)
    frame.unmask(opened, total, sum(key for _, key in sent))
    error = (opened - sum(plains)) * 2**bits / twin.Q
    assert error.var() == pytest.approx(arithmetic.cut_variance(20, bits), rel=0.04)
    assert abs(error.mean()) < 0.04


def test_two_maskings_of_zeros_share_no_key_and_look_uniform():
    frame = Frame(bytes(32), 0, HIGH, b"", 8)
    (first, key), (second, other) = (masked(frame, np.zeros(20_480, "i4")) for _ in range(2))
    assert abs(np.corrcoef(key, other)[0, 1]) < 0.2 and key.std() == pytest.approx(4.5, rel=0.15)
    counts = np.bincount((twin.unpacked(first, 8) - twin.unpacked(second, 8)) % 256, minlength=256)
    assert np.sum((counts - 80) ** 2 / 80) < 420


@pytest.mark.parametrize(("phones", "words"), [(256, 171), (265, 205), (4000, 205), (250_000, 256)])
def test_packed_keys_add_up_to_the_largest_sum_that_is_allowed(phones, words):
    packing, rng, edge = sharing.Packing(phones), np.random.default_rng(0), int(31.5 * phones**0.5)
    whole, part = rng.choice([-edge, edge, 0], 1024).astype("i4"), rng.integers(-41, 42, 1024, "i4")
    row = np.frombuffer(
        sharing.add([packing.pack(each).tobytes() for each in (whole - part, part)], words), "u8"
    )
    assert packing.words == words and np.array_equal(packing.unpack(row, phones), whole)
    assert packing.unpack(row, phones // 2) is None


def test_any_five_shares_give_the_row_and_any_four_fit_every_row():
    row, seeds = sharing.elements([5, -7, 2**60]), {at: bytes([at]) * 32 for at in (2, 3, 4, 5)}
    shares = [
        sharing.expand(each, 0, 3) if len(each) == 32 else each for each in sharing.split([row], seeds, 9)
    ]
    for five in itertools.combinations(range(9), 5):
        known = {at + 1: np.frombuffer(shares[at], "u8") for at in five}
        assert twin.interpolate(known, 0) == row.tolist()
        known.popitem()
        assert not set(twin.interpolate(known, 0)) & set(row.tolist())


@pytest.mark.parametrize("gain", [b"\0\0", b"\xc0\x7f", b"\x80\xbf", b"\0\x50", b"\x80\x3f\x80"])
def test_gains_that_could_hide_or_blow_up_a_value_are_refused(gain):
    with pytest.raises(LayerfoldError, match="the scales of low"):
        scales.decode(LOW, gain + b"\x80\x3f" * (scales.line_count(LOW) - 1))
