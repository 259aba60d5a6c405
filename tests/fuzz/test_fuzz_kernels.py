"""Seeded odd sizes and hostile bytes, through the C that packs, measures and folds."""

import contextlib
import math
import os

import numpy as np
import pytest
from xxhash import xxh3_128

from layerfold.learning import _kernel, _passes, fixed_point
from layerfold.learning.sums import OwnSum, RunningSum, Summed, squeezed, unsqueezed
from layerfold.learning.total import Total
from layerfold.protocol import _codes, codes
from layerfold.protocol.layer_values import Adjoining, Forms, forms_of, pieces_of
from layerfold.protocol.reasons import Refusal
from layerfold.support.xxh3 import Hashing

RUNS = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 40))
NO_PROBE = b"", b"", b""


def odd_size(rng):
    return int(rng.choice([1, 31, 32, 33, 127, 128, 129, 511, 513, rng.integers(1, 3000)]))


def tensor(rng, size):
    """In any wire type, and not aligned."""
    kind, magnitude = rng.integers(4), 10.0 ** rng.uniform(-45, 37)
    if kind == 0:
        groups = rng.integers(0, 256, codes.int4_shape(size), np.uint8)
        if rng.random() < 0.8:  # finite scales
            groups[:, 1] = groups[:, 1] & 0x80 | rng.integers(0, 127)
        columns = rng.choice([0, 0, 1, size, math.gcd(size, 96)])
        factors = (rng.standard_normal(columns).astype("f4").view("u4") >> 16).astype("u2")
        return memoryview(groups.tobytes() + factors.tobytes()), size, None
    values = (rng.standard_normal(size) * (rng.random(size) < rng.choice([0.01, 1])) * magnitude).astype("f4")
    data = [values.tobytes(), (values.view("u4") >> 16).astype("u2").tobytes(), rng.bytes(size)][kind - 1]
    return memoryview(b"x" + data)[1:], size, magnitude if kind == 3 else 1.0


def digest_of(sums, size):
    total = Total(size)
    for part in (part for running in sums for part in running.parts().values()):
        total.add(part)
    return total.digest()


def total_of(batches, size):
    sums = [RunningSum(size) for _ in batches]
    for running, batch in zip(sums, batches, strict=True):
        running.add(*batch)
    return digest_of(sums, size)


@np.errstate(all="ignore")
def test_every_width_of_vector_folds_to_the_same_total():
    for seed in range(RUNS):
        rng, updates, totals = np.random.default_rng(seed), [], set()
        sizes, clip = [odd_size(rng), odd_size(rng)], 10.0 ** rng.uniform(-8, 4)
        for _ in range(rng.integers(1, 20)):
            with contextlib.suppress(Refusal):
                values = [tensor(rng, size) for size in sizes]
                updates.append(fixed_point.scale(0, values, int(rng.integers(1, 2**20)), clip))
        for bits in (0, 256, 512):
            _kernel.limit_vectors(bits)
            totals |= {total_of([updates], sum(sizes)), total_of([[one] for one in updates], sum(sizes))}
        assert len(totals) == 1, seed


@pytest.mark.parametrize("many", [False, True])
@np.errstate(all="ignore")
def test_a_commits_own_sum_is_the_total_of_its_updates_at_every_width_of_vector(many):
    whole = 0
    for seed in range(2 * RUNS):
        rng, updates = np.random.default_rng(seed), []
        sizes = [odd_size(rng) * int(rng.choice([1, 1, 24, 96])) for _ in range(3)]
        for _ in range(rng.integers(2, 12)):
            with contextlib.suppress(Refusal):
                values = [tensor(rng, size) for size in sizes]
                unscaled = fixed_point.Unscaled(0, values, int(rng.integers(1, 64)), 1e-8, None, -34)
                updates += fixed_point.scale_each([unscaled])
        for bits in (0, 256, 512):
            _kernel.limit_vectors(bits)
            live, own, replayed = RunningSum(sum(sizes), seed % 2), OwnSum(many), RunningSum(sum(sizes))
            for running in (live, replayed):
                running.add(*updates[:1])
            live.add(*updates[1:4], own=own)
            live.add(*updates[4:], own=own)
            live.settle(own)
            assert digest_of([live], sum(sizes)) == (wanted := total_of([updates], sum(sizes))), seed
            if not own.has_overflowed:
                replayed.add_summed(Summed(0, 0, 0, own.shift, own.peak, own.data))
                assert digest_of([replayed], sum(sizes)) == wanted, seed
                whole += own.peak > 0
    assert whole > 3 * RUNS


@np.errstate(all="ignore")
def test_measuring_hashes_the_whole_body_wherever_its_tensors_lie():
    for seed in range(RUNS):
        rng = np.random.default_rng(seed)
        apart = [tensor(rng, odd_size(rng) * int(rng.choice([1, 40]))) for _ in range(rng.integers(1, 6))]
        pieces = [rng.bytes(rng.integers(300)) + data for data, _, _ in apart]
        body, ends = memoryview(b"".join(pieces) + rng.bytes(seed % 3)), np.cumsum(list(map(len, pieces)))
        inside = [(body[end - len(one[0]) : end], *one[1:]) for one, end in zip(apart, ends, strict=True)]
        mixed = [[*inside, apart[0]][at] for at in rng.permutation(len(inside) + 1)]
        with Hashing(body) as first, Hashing(body[1:]) as second:
            layers = (mixed, *NO_PROBE, first.native), (apart, *NO_PROBE), (inside, *NO_PROBE, second.native)
            found = _kernel.examine(layers)
            assert [first.hexdigest(), second.hexdigest()] == [
                xxh3_128(body[at:]).hexdigest() for at in (0, 1)
            ]
        assert repr(found) == repr(_kernel.examine(tuple(one[:4] for one in layers))), seed


@np.errstate(all="ignore")
def test_tensors_that_adjoin_count_as_a_list_of_them_does():
    for seed in range(RUNS):
        rng = np.random.default_rng(seed)
        apart = [tensor(rng, odd_size(rng)) for _ in range(rng.integers(1, 6))]
        data, forms = memoryview(b"".join(pieces_of(apart))), Forms(forms_of(apart))
        joined = Adjoining(data, forms)
        assert joined == apart
        assert repr(_kernel.examine(((joined, *NO_PROBE),))) == repr(_kernel.examine(((apart, *NO_PROBE),)))
        with contextlib.suppress(Refusal):
            totals = {total_of([[fixed_point.scale(0, one, 3, 1.0)]], forms.size) for one in (joined, apart)}
            assert len(totals) == 1, seed
        for wrong in data[1:], memoryview(bytes(data) + b"x"):
            with pytest.raises(ValueError, match="bad size"):
                _kernel.measure(Adjoining(wrong, forms))


def test_a_second_sum_that_is_malformed_is_refused():
    rng, size = np.random.default_rng(0), 9000
    terms, into = [([(bytes(4 * size), size, 1.0)], 1.0, 0)], bytearray(5 * size)
    sound = bytes(squeezed(rng.integers(-99, 99, size, np.int32).data.cast("B")))
    for before in (sound[:-1], sound + b"\1", sound[1:], rng.bytes(len(sound))):
        with pytest.raises(ValueError, match="not a squeezed sum"):
            _kernel.fold(np.zeros(size, np.int32), terms, (before, 0, 0, 0, into))
        with pytest.raises(ValueError, match="not a squeezed sum"):
            _kernel.unsqueeze(before, bytearray(4 * size), 0)
        with pytest.raises(ValueError, match="not a squeezed sum"):
            _kernel.growth(np.zeros(size, np.int32), before, 0, 0, into)
    for second in (
        (sound, 31, 0, 0, into),
        (sound, 0, -31, 0, into),
        (b"", 0, 0, 33, into),
        (b"", 0, 0, 0, into[:99]),
    ):
        with pytest.raises(ValueError, match=r"bad shift|too little room"):
            _kernel.fold(np.zeros(size, np.int32), terms, second)


@np.errstate(all="ignore")
def test_every_width_of_vector_gives_the_same_norm_however_far_apart_the_scales_are():
    for seed in range(10 * RUNS):
        rng = np.random.default_rng(seed)
        groups = rng.integers(0, 256, codes.int4_shape(size := odd_size(rng) * rng.choice([1, 9])), np.uint8)
        lowest, span = rng.choice([0, 100 << 7, 235 << 7]), rng.integers(1, 21 << 7)
        scales = (lowest + rng.integers(0, span, len(groups))) * (rng.random(len(groups)) < 0.9)
        groups[:, 0], groups[:, 1] = scales & 255, groups[:, 1] & 0x80 | scales >> 8
        found = []
        for bits in (0, 256, 512):
            _kernel.limit_vectors(bits)
            found.append(_kernel.measure([(groups.tobytes(), size, None)]))
        np.testing.assert_equal([squares for squares, _ in found], [found[0][0]] * 3, str(seed))
        assert not any(peak < found[0][1] for _, peak in found), seed


@np.errstate(all="ignore")
def test_a_probe_reads_only_its_layer():
    for seed in range(RUNS):
        rng = np.random.default_rng(seed)
        values = [tensor(rng, odd_size(rng)) for _ in range(3)]
        runs = rng.integers(0, rng.choice([4, 200, 2**32]), rng.integers(50), np.uint32)
        for each in runs, np.sort(runs):
            signs = rng.bytes(4 * len(runs))
            [(_, _, found, typical)] = _kernel.examine(((values, each, signs, signs[::-1]),))
            together = _kernel.examine(((values, *NO_PROBE), (values, each, signs[::-1], signs)))
            np.testing.assert_equal(
                together, [(*_kernel.measure(values), one, typical) for one in ((0, 0), found[::-1])]
            )
            assert not np.any(np.abs(found) > 32 * len(runs) * 1.001 * _kernel.measure(values)[0] ** 0.5)
    for lengths in (4, 8), (8, 4):
        with pytest.raises(ValueError, match="bad lengths"):
            _kernel.examine(((values, np.zeros(2, np.uint32), *map(bytes, lengths)),))
    for second in (values, b"", b"1234", b""), (values, b"", b"", None), ([None], *NO_PROBE), None:
        with pytest.raises((ValueError, TypeError)):
            _kernel.examine(((values, *NO_PROBE), second, (values, *NO_PROBE)))


@np.errstate(all="ignore")
def test_the_codes_take_any_bits():
    for seed in range(RUNS):
        rng = np.random.default_rng(seed)
        size = odd_size(rng)
        bits, finite = (
            np.frombuffer(rng.bytes(4 * size), "f4"),
            rng.random(size, "f4") * 2 ** rng.uniform(-149, 99),
        )
        momentum = rng.random((2, odd_size(rng)), "f4") if seed % 2 else None
        for weights in (bits, finite):
            four, six = codes.encode_int4(weights), codes.encode_int6(weights, seed, "w", momentum)
            assert weights is bits or (four.shape, six.shape) == (
                codes.int4_shape(size),
                codes.int6_shape(size),
            )
        assert codes.decode_int6(rng.integers(0, 256, codes.int6_shape(size), np.uint8), (size,)).size == size
        groups, values = rng.integers(0, 256, (-(-size // 32), 34), np.uint8), np.empty(size, "f4")
        assert (codes.encode_int8(bits) is None) >= (not np.isfinite(bits).all())
        codes.decode_int8(groups, values)
        with pytest.raises(ValueError):
            codes.decode_int8(groups[1:], values)


@np.errstate(all="ignore")
def test_the_closes_passes_match_numpy_at_any_size_and_address():
    for seed in range(RUNS):
        rng = np.random.default_rng(seed)
        rows, columns, shift = int(rng.integers(1, 5)), odd_size(rng), int(rng.integers(64))
        one, other = np.frombuffer(
            b"x" + rng.random((2, rows * columns), "f4").tobytes(), "f4", offset=1
        ).reshape(2, -1)
        assert _passes.product(one, other) == pytest.approx(one.astype(float) @ other)
        _passes.squares(one.reshape(rows, -1)[::-1], by_row := np.empty(rows), by_column := np.zeros(columns))
        squares = one.reshape(rows, -1)[::-1].astype(float) ** 2
        assert np.allclose(by_row, squares.sum(1)) and np.allclose(by_column, squares.sum(0))
        _passes.blend(mixed := np.empty_like(one), one, other, 0.25, seed % 2)
        assert np.allclose(mixed, one / 4 + other * 0.75)
        words = np.frombuffer(rng.bytes(1 + one.nbytes), "i4", offset=1)
        _passes.add_shifted(total := np.ones(len(words), "i8"), words, shift)
        assert np.array_equal(total, 1 + (words.astype("i8") << shift))
        for call, *unfit in (
            (_passes.product, one, other[1:]),
            (_passes.squares, one.reshape(rows, -1), by_row, by_column[1:]),
            (_passes.squares, one, by_row, by_column),
            (_passes.blend, mixed[1:], one, other, 0.25, False),
            (_passes.add_shifted, total[1:], words, shift),
            (_passes.add_shifted, total, words, int(rng.choice([-1, 64]))),
        ):
            with pytest.raises(ValueError, match="do not fit"):
                call(*unfit)


@pytest.mark.parametrize("count", [-1, 33, 2**62, 2**63 - 1])
def test_a_count_that_does_not_fit_the_bytes_is_refused(count):
    with pytest.raises(ValueError):
        _kernel.measure([(b"x" * 18, count, None)])
    with pytest.raises(ValueError):
        _codes.pack(bytearray(18), bytes(4 * (33 + count % 999)), 4, 0)


def test_a_squeezed_sum_comes_back_exactly_and_other_bytes_do_no_harm():
    for seed in range(RUNS):
        rng = np.random.default_rng(seed)
        for bits in range(32):
            values = rng.integers(-(1 << bits), 1 << bits, odd_size(rng), np.int32)
            values[rng.integers(len(values))] = rng.choice([-(1 << bits), (1 << bits) - 1])
            plain = values.data.cast("B")
            data = squeezed(plain)
            assert len(data) <= -(-len(values) // 256) * (1 + 32 * (bits + 1))
            assert unsqueezed(data, len(plain)) == plain
        for wrong in data[:-1], memoryview(bytes(data) + b"\1"), memoryview(b""):
            with pytest.raises(ValueError, match="not a squeezed sum"):
                unsqueezed(wrong, len(plain))
        with contextlib.suppress(ValueError):
            unsqueezed(rng.integers(0, 35, odd_size(rng), np.uint8).data, odd_size(rng))
    with pytest.raises(ValueError, match="too little room"):
        _kernel.squeeze(plain, memoryview(bytearray(len(plain))))
