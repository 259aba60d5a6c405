"""The rule against brute force, and the code against every choice of pieces."""

import itertools
import os
import random

import pytest

from layerfold.errors import Unavailable
from layerfold.storage.coding import isal, pieces, rule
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


@pytest.mark.parametrize("size", [2999, 3000, 3001, 3002, 10_000])
def test_strips_make_the_same_pieces(size, monkeypatch):
    blob = a_sum(data := os.urandom(size))
    whole = pieces.cut(blob, data, 3, range(6))
    monkeypatch.setattr(pieces, "_CACHED_BYTES", 0)
    monkeypatch.setattr(pieces, "_LEAST_STRIP_BYTES", 500)
    assert pieces.cut(blob, data, 3, range(6)) == whole
    assert pieces.cut(blob, data, 3, [1, 5]) == [whole[1], whole[5]]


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
@pytest.mark.parametrize("size", [70_001, 9 << 20])
@pytest.mark.parametrize("wrong", [slice(0, 1), slice(-1, None), slice(5, None, 4096)])
def test_wrong_parity_is_never_given_a_name(monkeypatch, k, size, wrong):
    encode, data = isal.encode, random.Random(0).randbytes(size)

    def faulty(rows, numbers, into):
        encode(rows, numbers, into)
        into[-1][wrong] ^= 4

    assert len(pieces.cut(a_sum(data), data, k, range(2 * k))) == 2 * k
    monkeypatch.setattr(isal, "encode", faulty)
    with pytest.raises(Unavailable, match="parity"):
        pieces.cut(a_sum(data), data, k, range(2 * k))
