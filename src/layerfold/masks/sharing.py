"""Shamir's scheme on rows of words modulo 2^61 - 1. The holder at position p has the value at p + 1.

A row is a packed key, if its slot is a layer, and then figures. Sums of shares are shares of the sum.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from layerfold.masks import _native
from layerfold.masks.arithmetic import DEGREE, KEY_DEVIATION, Ints

FIELD = 2**61 - 1
SEED_BYTES, WORD_BYTES = 32, 8
_ROWS_AT_ONCE = 32
_KEY_ROOM = 7
"""Deviations. One full bucket in 400 million has a key that is larger, and stays shut."""

Words = NDArray[np.uint64]


def _largest_key(phones: int) -> float:
    return _KEY_ROOM * KEY_DEVIATION * math.sqrt(phones)


class Packing:
    """As many of a key's values in each word as leave room for the sum of `most_phones` keys."""

    def __init__(self, most_phones: int) -> None:
        self._digits = 60 // max(10, int(2 * _largest_key(most_phones)).bit_length())
        self.width = 60 // self._digits
        self.words = -(-DEGREE // self._digits)

    def pack(self, key: Ints) -> Words:
        words = np.empty(self.words, np.uint64)
        _native.pack_key(words, key, self.width)
        return words

    def unpack(self, row: Words, phones: int) -> Ints | None:
        """None unless it is as small as a sum of that many keys."""
        shifts, half = np.arange(self._digits) * self.width, 1 << self.width - 1
        raised = signed(row[: self.words]) + int((half << shifts).sum())
        key = ((raised[:, None] >> shifts & 2 * half - 1) - half).reshape(-1)[:DEGREE].astype(np.int32)
        return key if not (raised >> 60).any() and np.abs(key).max() <= _largest_key(phones) else None


def elements(numbers: Iterable[int]) -> Words:
    return np.array([number % FIELD for number in numbers], np.uint64)


def signed(words: Words) -> NDArray[np.int64]:
    return np.where(words > FIELD // 2, words.view(np.int64) - FIELD, words.view(np.int64))


def expand(seed: bytes, place: int, words: int) -> bytes:
    """The share that a seed stands for, of the row that is at `place` in its envelope."""
    return blake3(place.to_bytes(4, "little"), key=seed).digest(WORD_BYTES * words)


def add(rows: Iterable[bytes | memoryview], words: int) -> bytes:
    """A few at a time, so that they stay in the processor's cache."""
    total = np.zeros(words, np.uint64)
    rest = iter(rows)
    while some := list(itertools.islice(rest, _ROWS_AT_ONCE)):
        _native.add_rows(total, b"".join([total.data, *some]))
    return total.tobytes()


def _value_at(point: int, known: Mapping[int, bytes]) -> Words:
    row = np.empty(len(next(iter(known.values()))) // WORD_BYTES, np.uint64)
    _native.interpolate(row, b"".join(known.values()), bytes(known), point)
    return row


def split(rows: Sequence[Words], seeds: Mapping[int, bytes], holders: int) -> list[bytes]:
    """What each holder gets. Any one share more than `seeds` has gives the rows.

    That many shares less one are random anyway, so those holders get only a seed.
    """
    known = {0: b"".join(row.tobytes() for row in rows)}
    for position, seed in seeds.items():
        known[position + 1] = b"".join(expand(seed, place, len(row)) for place, row in enumerate(rows))
    return [seeds.get(position) or _value_at(position + 1, known).tobytes() for position in range(holders)]


class Candidate(NamedTuple):
    row: Words
    backers: frozenset[int]
    """The positions whose shares bear it out."""


def candidates(shares: Mapping[int, bytes], needed: int) -> Iterator[Candidate]:
    """Every row that `needed` of these shares give. If all agree there is one."""
    found: list[frozenset[int]] = []
    for chosen in itertools.combinations(sorted(shares), needed):
        if any(backers.issuperset(chosen) for backers in found):
            continue
        known = {position + 1: shares[position] for position in chosen}
        others = (position for position in shares if position not in chosen)
        agreeing = [each for each in others if _value_at(each + 1, known).tobytes() == shares[each]]
        if agreeing:
            found.append(frozenset([*chosen, *agreeing]))
        yield Candidate(_value_at(0, known), frozenset([*chosen, *agreeing]))
