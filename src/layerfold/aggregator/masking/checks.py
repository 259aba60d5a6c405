"""A short check of some codes that adds as they do: a sum's is the sum of its updates', whatever those hold.

Each update's is taken as it arrives, and committed with its receipt. So a sum that does not match was
spoiled by a server, and never by a phone. `journal/checks-of-masked-sums.md` says what it can miss.
"""

import functools
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from layerfold.masks import arithmetic
from layerfold.protocol.names import Bytes

_LANES = 8
BYTES = 2 * _LANES
_PLANE_BYTES = 64
"""Codes lie in groups of 512, each a plane for each bit."""
_GROUPS, _HALVINGS = 61, 3
"""Codes are first folded into so many groups. It is a prime, so that pages which swap seldom meet there."""


class Held(NamedTuple):
    """What a cell must hold."""

    phones: int = 0
    check: bytes = bytes(BYTES)
    """Empty if release 0.5.0 counted one of them."""

    def is_met_by(self, codes: Iterable[Bytes], bits: int) -> bool:
        return not self.check or self.check == added((of(each, bits) for each in codes), bits)


@functools.cache
def _subsets() -> NDArray[np.uint64]:
    """Each lane adds up a random half of the codes, and the first adds up all."""
    drawn = blake3(b"layerfold checks 1").digest((_LANES - 1) * _GROUPS * _PLANE_BYTES)
    return np.frombuffer(b"\xff" * _GROUPS * _PLANE_BYTES + drawn, np.uint64).reshape(_LANES, 1, -1)


def of(codes: Bytes, bits: int) -> bytes:
    rest, short_bytes = memoryview(codes), _GROUPS * _PLANE_BYTES * bits
    width_bytes = short_bytes << min(_HALVINGS, (len(rest) // short_bytes // 2).bit_length())
    total = memoryview(bytearray(width_bytes))
    for at in range(0, len(rest), width_bytes):
        arithmetic.fold(total[: len(rest) - at], rest[at : at + width_bytes], bits)
    while (width_bytes := width_bytes // 2) >= short_bytes:
        arithmetic.fold(total[:width_bytes], total[width_bytes : 2 * width_bytes], bits)
    groups = np.frombuffer(total[: min(short_bytes, len(rest))], np.uint64).reshape(
        -1, bits, _PLANE_BYTES // 8
    )
    planes = groups.transpose(1, 0, 2).reshape(bits, -1)
    ones = np.bitwise_count(planes & _subsets()[..., : planes.shape[1]]).sum(axis=2, dtype=np.uint32)
    return _wrapped(ones @ (1 << np.arange(bits)), bits)


def added(checks: Iterable[bytes], bits: int) -> bytes:
    """Empty if one of them is."""
    if not all(listed := list(checks)):
        return b""
    return _wrapped(np.frombuffer(b"".join(listed), "<u2").reshape(-1, _LANES).sum(axis=0), bits)


def together(cells: Iterable[Held], bits: int) -> Held:
    listed = list(cells)
    return Held(sum(one.phones for one in listed), added((one.check for one in listed), bits))


def _wrapped(lanes: NDArray[np.integer], bits: int) -> bytes:
    return (lanes % (1 << bits)).astype("<u2").tobytes()
