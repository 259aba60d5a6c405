"""Cuts a blob into pieces, names them, and joins them again.

A piece is stored as `BLOB~K-NUMBER-SIZE.HASH`, so it verifies itself as a blob does, and a sweep judges it by
its blob's name. At k = 1 the piece is the blob, under its own name.
"""

import contextlib
import functools
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.storage.coding.rule import MAX_PIECES
from layerfold.support import xxh3

_PIECE = re.compile(r"([^~]+)~([0-9]{1,3})-([0-9]{1,3})-([0-9]{1,15})\.[0-9a-f]{32}")
_LONGEST_FILE_NAME = 255


class Piece(NamedTuple):
    blob: str
    k: int
    number: int
    blob_bytes: int


def parse(name: str) -> Piece | None:
    if found := _PIECE.fullmatch(name):
        piece = Piece(found[1], int(found[2]), int(found[3]), int(found[4]))
        return piece if 1 < piece.k <= MAX_PIECES and piece.number < MAX_PIECES else None
    return None


def blob_of(stored: str) -> str:
    """From the name of a piece or of a whole blob."""
    return stored.partition("~")[0]


def parse_blob(stored: str) -> names.VersionFileName | names.SumName | None:
    """None unless it is the name of a blob or of a blob's piece."""
    return _parse_blob(stored) if len(stored) <= _LONGEST_FILE_NAME else None


@functools.lru_cache(256)
def _parse_blob(stored: str) -> names.VersionFileName | names.SumName | None:
    """A node asks several times for each write."""
    piece = parse(stored)
    return names.parse_stored(piece.blob if piece else stored)


def cut(blob: str, data: names.Bytes, k: int, numbers: Sequence[int]) -> list[tuple[str, memoryview]]:
    """The name and bytes of each of these pieces. The first k are views of `data`. Frees the GIL."""
    whole = memoryview(data).cast("B")
    if k == 1:
        return [(blob, whole)] * len(numbers)
    # These import NumPy, which is slow, and most commands never get here.
    from layerfold.storage.coding import _strips, isal, proof
    from layerfold.support.pages import recycled_buffer

    row_bytes = -(-len(whole) // k)
    coded = tuple(number for number in numbers if number >= k)
    parity = recycled_buffer(len(coded) * row_bytes)
    rows = {number: whole[number * row_bytes :][:row_bytes] for number in range(k)}
    rows |= {number: parity[place * row_bytes :][:row_bytes] for place, number in enumerate(coded)}
    with contextlib.ExitStack() as stack:
        hashes = {number: stack.enter_context(xxh3.Hashing(rows[number])) for number in numbers}
        states = tuple(hashes[number].native[1] if number in hashes else 0 for number in rows)
        folds = _strips.code(*isal.encoder(k, coded), k, tuple(rows.values()), xxh3.update_address(), states)
        if not proof.is_parity(folds, k, coded):
            raise Unavailable(f"the parity of {blob} came out wrong: test this host's memory")
        return [
            (f"{blob}~{k}-{number}-{len(whole)}.{hashes[number].hexdigest()}", rows[number])
            for number in numbers
        ]


def lacking(stored: Iterable[str]) -> int:
    """How many more pieces a reader of one blob needs at least, if it has these."""
    by_k = defaultdict(set)
    for name in stored:
        if not (piece := parse(name)):
            return 0
        by_k[piece.k].add(piece.number)
    return max(0, min((k - len(numbers) for k, numbers in by_k.items()), default=1))


def join(blob: str, stored: Mapping[str, names.Bytes]) -> names.Bytes | None:
    """The blob, checked against its name, or None if these do not give it. Each must match its own name."""
    if blob in stored:
        return stored[blob]
    import numpy as np

    from layerfold.storage.coding import isal
    from layerfold.support.pages import recycled_array

    cuts: dict[tuple[int, int], dict[int, isal.Row]] = defaultdict(dict)
    for name, data in stored.items():
        if (piece := parse(name)) and len(data) == _piece_bytes(piece):
            cuts[piece.k, piece.blob_bytes][piece.number] = np.frombuffer(data, np.uint8)
    for (k, size_bytes), found in cuts.items():
        if len(found) >= k:
            numbers, row_bytes = sorted(found)[:k], -(-size_bytes // k)
            whole = recycled_array(k * row_bytes, np.uint8)
            rows, absent = whole.reshape(k, row_bytes), [row for row in range(k) if row not in found]
            for row in found.keys() & range(k):
                rows[row, : len(found[row])] = found[row]
            isal.decode([found[number] for number in numbers], numbers, absent, [rows[row] for row in absent])
            if names.matches(blob, whole.data[:size_bytes]):
                return whole.data[:size_bytes]
    return None


def _piece_bytes(piece: Piece) -> int:
    row_bytes = -(-piece.blob_bytes // piece.k)
    if piece.number >= piece.k:
        return row_bytes
    return max(0, min(row_bytes, piece.blob_bytes - piece.number * row_bytes))
