"""Cauchy Reed-Solomon by ISA-L, which pyeclib's wheel carries. pyeclib's own calls copy, and hold the GIL.

Not ISA-L's Vandermonde matrix: some choices of its rows cannot be inverted.
"""

import ctypes
import functools
from collections.abc import Sequence
from importlib import metadata

import numpy as np
from numpy.typing import NDArray

from layerfold.errors import LayerfoldError
from layerfold.storage.coding.rule import MAX_PIECES

Row = NDArray[np.uint8]

_TABLE_BYTES = 32
_STRIPE_BYTES = 1 << 30
"""The library takes a length as a C int."""


@functools.cache
def _library() -> ctypes.CDLL:
    for file in metadata.files("pyeclib") or ():
        if file.name.startswith("libisal"):
            return ctypes.CDLL(str(file.locate()))
    raise LayerfoldError("pyeclib was built without ISA-L: `pip install --only-binary pyeclib pyeclib`")


def crc32c(data: bytes, checksum: int) -> int:
    """Going on from `checksum`. etcd's log has these."""
    found: int = _library().crc32_iscsi(data, len(data), ctypes.c_uint(checksum ^ 0xFFFFFFFF))
    return ~found & 0xFFFFFFFF


def _at(array: Row) -> ctypes.c_void_p:
    return ctypes.c_void_p(array.ctypes.data)


@functools.cache
def _generator(k: int) -> Row:
    """Row i makes piece i. The first k pieces are the data, and any k pieces rebuild it."""
    matrix = np.zeros((MAX_PIECES, k), np.uint8)
    _library().gf_gen_cauchy1_matrix(_at(matrix), MAX_PIECES, k)
    return matrix


@functools.lru_cache(64)
def encoder(k: int, numbers: tuple[int, ...]) -> tuple[int, bytes]:
    """The address of the function that writes the pieces with these numbers, and its tables."""
    address = ctypes.cast(_library().ec_encode_data, ctypes.c_void_p).value or 0
    return address, _tables(_generator(k)[list(numbers)]).tobytes()


def _tables(matrix: Row) -> Row:
    tables = np.empty(_TABLE_BYTES * matrix.size, np.uint8)
    _library().ec_init_tables(*reversed(matrix.shape), _at(matrix), _at(tables))
    return tables


def decode(pieces: Sequence[Row], numbers: Sequence[int], wanted: Sequence[int], into: Sequence[Row]) -> None:
    """From k pieces and their numbers, write the `wanted` rows of the data."""
    if not wanted:
        return
    k = len(pieces)
    chosen, inverse = _generator(k)[list(numbers)], np.zeros((k, k), np.uint8)
    if _library().gf_invert_matrix(_at(chosen), _at(inverse), k):
        raise ValueError(f"pieces {numbers} are not distinct")
    _multiply(_tables(inverse[list(wanted)]), pieces, into)


def _multiply(tables: Row, sources: Sequence[Row], targets: Sequence[Row]) -> None:
    shape = len(sources), len(targets)

    def run(inputs: Sequence[Row], start: int) -> None:
        outputs = [target[start:] for target in targets]
        pointers = [(ctypes.c_void_p * len(rows))(*map(_at, rows)) for rows in (inputs, outputs)]
        _library().ec_encode_data(len(inputs[0]), *shape, _at(tables), *pointers)

    common = min(map(len, [*sources, *targets]))
    for start in range(0, common, _STRIPE_BYTES):
        run([source[start : min(common, start + _STRIPE_BYTES)] for source in sources], start)
    if rest := len(targets[0]) - common:
        padded = np.zeros((len(sources), rest), np.uint8)
        for row, source in zip(padded, sources, strict=True):
            row[: len(source) - common] = source[common:]
        run(list(padded), common)
