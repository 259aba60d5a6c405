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

from layerfold.masks import _native, body
from layerfold.protocol.names import Bytes
from layerfold.support import xxh3

_LANES = 8
BYTES = 2 * _LANES
_PLANE_BYTES = 64
"""Codes lie in groups of 512, each a plane for each bit."""
_GROUPS = 61
"""Codes are first folded into so many groups. It is a prime, so that pages which swap seldom meet there."""
_NO_HASH = 0, 0


class Held(NamedTuple):
    """What a cell must hold."""

    phones: int = 0
    check: bytes = bytes(BYTES)
    """Empty if release 0.5.0 counted one of them."""

    def is_met_by(self, codes: Iterable[Bytes], bits: int, others: Iterable[bytes] = ()) -> bool:
        """`others` are the checks of the rest of its codes."""
        return not self.check or self.check == added([*others, *(of(each, bits) for each in codes)], bits)


@functools.cache
def _subsets() -> bytes:
    """Each lane adds up a random half of the codes, and the first adds up all."""
    drawn = blake3(b"layerfold checks 1").digest((_LANES - 1) * _GROUPS * _PLANE_BYTES)
    return b"\xff" * _GROUPS * _PLANE_BYTES + drawn


def of(codes: Bytes, bits: int) -> bytes:
    _native.check(found := bytearray(BYTES), codes, _subsets(), bits, _NO_HASH, _NO_HASH)
    return bytes(found)


class Reading(NamedTuple):
    """What one pass over a masked body gives."""

    upload: body.Upload
    digest: str
    """The body's XXH3-128, in hex."""
    checksums: bytes
    """Of its layers' codes, as a phone states them."""
    checks: dict[int, bytes]
    """By layer."""


def read(data: Bytes, upload: body.Upload, bits: int) -> Reading:
    """The upload's codes are the end of `data`, in order."""
    codes = upload.codes
    checksums = b""
    found = {}
    with xxh3.Hashing(data) as whole:
        whole.update(bytes(data[: len(data) - sum(map(len, codes.values()))]))
        for layer, own in codes.items():
            with xxh3.ShortHashing(own) as short:
                _native.check(
                    check := bytearray(BYTES), own, _subsets(), bits, whole.native[:2], short.native[:2]
                )
                checksums += short.intdigest().to_bytes(body.CHECKSUM_BYTES, "little")
            found[layer] = bytes(check)
        return Reading(upload, whole.hexdigest(), checksums, found)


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
