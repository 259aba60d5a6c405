"""The rule against brute force, and the code against every choice of pieces."""

import ctypes
import itertools
import os
import random

import numpy as np
import pytest

from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.storage.coding import isal, pieces, proof, rule
from layerfold.storage.coding.held_pieces import Census
from tests.storage.rig import a_sum


def survives(holding, k, lost, sparing=None):
    """The rule's twin. `holding` has each node's set of piece numbers."""
    return all(
        len(set().union(*(held for node, held in enumerate(holding) if node not in gone))) >= k
        for gone in itertools.combinations(range(len(holding)), max(0, lost))
        if sparing not in gone
    )


def placements(count):
    for k in range(1, count // 2 + 2):
        for counts in itertools.combinations_with_replacement(range(k + 1), count):
            yield k, counts, [{(node, i) for i in range(held)} for node, held in enumerate(counts)]


@pytest.mark.parametrize("count", range(1, 9))
def test_the_rule_is_exact_and_outlasts_one_change_of_the_nodes(count):
    for k, counts, holding in placements(count):
        assert rule.is_durable(counts[::-1], k) == survives(holding, k, count // 2)
        parts = [rule.does_its_part(counts[i], counts[:i] + counts[i + 1 :], k) for i in range(count)]
        assert parts == [survives(holding, k, count // 2, sparing=i) for i in range(count)]
        assert rule.is_durable(counts, k) == (sum(parts) > count // 2) == all(parts)
        if rule.is_durable(counts, k):
            assert survives([*holding, set()], k, count // 2)
            fewer = (holding[:i] + holding[i + 1 :] for i in range(count))
            assert count == 1 or all(survives(rest, k, (count - 2) // 2) for rest in fewer)


def test_whole_copies_need_a_majority():
    for count in range(1, 56):
        enough = [held for held in range(count + 1) if rule.is_durable([1] * held + [0] * (count - held), 1)]
        assert enough[0] == count // 2 + 1


def test_one_piece_a_node_is_enough_and_any_majority_can_make_up_for_the_rest():
    assert [rule.choose_k(count, count) for count in (1, 2, 3, 5, 7, 9, 15, 55)] == [1, 1, 2, 3, 4, 4, 7, 25]
    for count in range(1, 56):
        for usable in range(count // 2 + 1, count + 1):
            counts = {node: int(node < usable) for node in range(count)}
            assert not rule.top_up(counts, range(usable), rule.choose_k(usable, count))
        k, counts = rule.choose_k(count, count), dict.fromkeys(range(count), 0)
        plan = rule.top_up(counts, range(count // 2 + 1), k)
        assert rule.is_durable([plan.count(node) for node in counts], k)
        assert not rule.is_durable([plan[:-1].count(node) for node in counts], k)


def test_a_census_never_counts_a_piece_twice_or_mixes_two_cuts():
    rng, blob, durable = random.Random(1), a_sum(b""), 0
    for _ in range(3000):
        count = rng.randint(1, 6)
        census, whole = Census(range(count)), {node for node in range(count) if rng.random() < 0.15}
        cuts = {k: [set(rng.sample(range(9), rng.randint(0, 3))) for _ in range(count)] for k in (2, 3)}
        for node in range(count):
            census.add(node, [f"{blob}~{k}-{n}-9.{'0' * 32}" for k in cuts for n in cuts[k][node]])
            census.add(node, [blob] * (node in whole))
        held = {k: [set(range(k)) if n in whole else cuts[k][n] for n in range(count)] for k in cuts}
        durable += census.is_durable(blob)
        assert census.is_durable(blob) <= any(survives(held[k], k, count // 2) for k in held)
        assert census.does_its_part(0, blob) <= any(survives(held[k], k, count // 2, 0) for k in held)
        assert census.is_durable(blob) >= (len(whole) > count // 2)
    assert 500 < durable < 2500


@pytest.mark.parametrize("size", [0, 1, 5, 63, 4097, 100_003])
@pytest.mark.parametrize("k", [2, 3, 4])
def test_any_k_pieces_give_the_blob_and_fewer_do_not(size, k):
    blob = a_sum(data := os.urandom(size))
    cut = pieces.cut(blob, data, k, [*range(k + 3), 254])
    for chosen in map(dict, itertools.combinations(cut, k)):
        assert (pieces.lacking(chosen), pieces.join(blob, chosen)) == (0, data)
        chosen.popitem()
        assert (pieces.lacking(chosen), pieces.join(blob, chosen)) == (1, None)


@pytest.mark.parametrize("size", [2999, 93_695, 93_696, 93_697, 93_698, 93_699, 187_394, 1_000_000])
@pytest.mark.parametrize("count", [5, 6])
def test_strips_make_the_pieces_that_the_code_defines(size, count):
    """Five rows have strips of 31,232 bytes."""
    blob, row_bytes = a_sum(data := os.urandom(size)), -(-size // 3)
    rows = np.frombuffer(data.ljust(3 * row_bytes, b"\0"), np.uint8).reshape(3, -1)
    cut = pieces.cut(blob, data, 3, range(count))
    assert b"".join(piece for _, piece in cut[:3]) == data and all(names.matches(*piece) for piece in cut)
    for number in range(3, count):
        terms = [proof._products()[proof._inverses()[number ^ row], rows[row]] for row in range(3)]
        assert cut[number][1] == np.bitwise_xor.reduce(terms).tobytes()
    assert pieces.cut(blob, data, 3, [1, 4]) == [cut[1], cut[4]]


def test_the_widest_code_decodes_from_any_pieces():
    rng, blob = random.Random(2), a_sum(data := os.urandom(10_001))
    cut = pieces.cut(blob, data, 25, range(rule.MAX_PIECES))
    assert all(pieces.join(blob, dict(rng.sample(cut, 25))) == data for _ in range(100))


def test_stored_pieces_keep_their_bytes():
    """These are on disks, so no change of library may alter them."""
    cut = pieces.cut(a_sum(b"layerfold!"), b"layerfold!", 3, [0, 2, 3, 4, 254])
    assert [bytes(data).hex() for _, data in cut] == ["6c617965", "6421", "79c66515", "e4c0b142", "58848219"]
    assert pieces.parse(cut[2][0]) == (a_sum(b"layerfold!"), 3, 3, 10)


def test_pieces_of_other_bytes_or_another_cut_give_nothing():
    blob = a_sum(data := os.urandom(999))
    assert pieces.join(blob, dict(pieces.cut(blob, os.urandom(999), 2, [0, 3]))) is None
    assert pieces.join(blob, dict(pieces.cut(blob, data, 2, [0]) + pieces.cut(blob, data, 3, [1, 2]))) is None


@pytest.mark.parametrize("k", [2, 7])
@pytest.mark.parametrize("size", [70_001, 124_928, 218_624, 9 << 20])
@pytest.mark.parametrize("wrong", [slice(0, 1), slice(-1, None), slice(5, None, 4096)])
@pytest.mark.parametrize("is_once", [False, True])
def test_wrong_parity_is_never_given_a_name(monkeypatch, k, size, wrong, is_once):
    """The encoder is wrong in its first call, or alike in each. Some sizes make an even number of calls."""
    word, rows = ctypes.c_int, ctypes.POINTER(ctypes.c_void_p)
    encoding, calls = ctypes.CFUNCTYPE(None, word, word, word, ctypes.c_void_p, rows, rows), itertools.count()
    (address, tables), data = isal.encoder(k, tuple(range(k, 2 * k))), random.Random(0).randbytes(size)

    @encoding
    def faulty(size_bytes, sources, targets, tables, given, into):
        encoding(address)(size_bytes, sources, targets, tables, given, into)
        if not (is_once and next(calls)):
            np.frombuffer((ctypes.c_uint8 * size_bytes).from_address(into[targets - 1]), np.uint8)[wrong] ^= 4

    assert len(pieces.cut(a_sum(data), data, k, range(2 * k))) == 2 * k
    monkeypatch.setattr(isal, "encoder", lambda *_: (ctypes.cast(faulty, ctypes.c_void_p).value, tables))
    with pytest.raises(Unavailable, match="parity"):
        pieces.cut(a_sum(data), data, k, range(2 * k))
