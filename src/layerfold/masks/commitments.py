"""What keeps holders from falsifying a bucket's figures.

A phone signs a Pedersen commitment to each *group* of a row's figures, and shares the random *blinds* that
hide it at the row's end. Holders add up both. Enough holders to open a row include an honest one, so a sum of
commitments that so many give is the true one, and only the true figures fit it.
"""

import functools
import os
from collections.abc import Iterable, Sequence

import numpy as np

from layerfold.masks import _native
from layerfold.masks.sharing import WORD_BYTES, Words

POINT_BYTES = 64
BLINDS, _BLIND_BITS = 10, 40
"""A point is within 2^-74 of uniform, and a million phones' blinds add up within the field."""

Groups = Sequence[Sequence[int]]
"""Places in a row: each group's blinds, and then its figures."""


def grouped(figures: Iterable[Sequence[int]], first_blind: int) -> Groups:
    return [
        [*range(first_blind + BLINDS * at, first_blind + BLINDS * (at + 1)), *places]
        for at, places in enumerate(figures)
    ]


def blinded(row: Words, groups: Groups) -> Words:
    drawn = np.frombuffer(os.urandom(WORD_BYTES * BLINDS * len(groups)), np.uint64)
    return np.concatenate([row, drawn >> np.uint64(64 - _BLIND_BITS)])


@functools.cache
def bases(count: int) -> bytes:
    _native.bases(found := bytearray(POINT_BYTES * count))
    return bytes(found)


def of(row: Words, groups: Groups) -> bytes:
    points = [bytearray(POINT_BYTES) for _ in groups]
    for point, places in zip(points, groups, strict=True):
        _native.commit(point, row[list(places)], bases(len(places)))
    return b"".join(points)


def released(share: bytes, signed: Sequence[bytes], groups: Groups, hides_last: bool) -> bytes:
    """A holder's share of a sum, and the sums of its phones' commitments. A hidden group reads as zeros."""
    row, sums = np.frombuffer(share, np.uint64).copy(), [bytearray(POINT_BYTES) for _ in groups]
    for at, total in enumerate(sums):
        if hides_last and total is sums[-1]:
            row[list(groups[at])], signed = 0, ()
        _native.add_points(total, b"".join(each[POINT_BYTES * at :][:POINT_BYTES] for each in signed))
    return b"".join([row.tobytes(), *sums])
