"""Checks parity as it is made, since otherwise nothing reads it until a minority of the nodes is lost.

The code is linear, byte by byte. So if each row is folded onto itself by XOR, the short rows must be related
as the long ones are. That is worked out here from the code's definition, with no help from the encoder.
"""

import functools
from collections.abc import Sequence

import numpy as np

from layerfold.storage.coding.isal import Row

FOLD_WORDS = 61
"""A prime, so that a fault which repeats with a vector's or a page's length does not cancel itself."""
_FOLD_BYTES = 8 * FOLD_WORDS
_STEP_BYTES = 8 * _FOLD_BYTES
"""NumPy reduces long rows faster."""
_POLYNOMIAL = 0x11D


@functools.cache
def _products() -> Row:
    """The multiplication table of GF(256)."""
    table, doubled, factors = np.zeros((256, 256), np.uint8), np.arange(256), np.arange(256)
    for bit in range(8):
        table ^= np.outer(doubled, factors >> bit & 1).astype(np.uint8)
        doubled = doubled << 1 ^ (doubled >> 7) * _POLYNOMIAL
    return table


@functools.cache
def _inverses() -> Row:
    return np.array(np.argmax(_products() == 1, axis=1), np.uint8)


def _folded(row: Row) -> Row:
    """As bytes, since a row may begin anywhere, and NumPy copies words that are not aligned."""
    whole_bytes = len(row) - len(row) % _STEP_BYTES
    step = np.bitwise_xor.reduce(row[:whole_bytes].reshape(-1, _STEP_BYTES))
    step[: len(row) - whole_bytes] ^= row[whole_bytes:]
    folded: Row = np.bitwise_xor.reduce(step.reshape(-1, _FOLD_BYTES))
    return folded


def is_parity(data: Sequence[Row], numbers: Sequence[int], parity: Sequence[Row]) -> bool:
    """Piece i is the sum of data row j over (i XOR j). A short row of `data` counts as ending in zeros."""
    if not numbers:
        return True
    factors = _inverses()[np.bitwise_xor.outer(numbers, np.arange(len(data)))]
    terms = _products()[factors[:, :, None], np.stack(list(map(_folded, data)))]
    return np.array_equal(np.bitwise_xor.reduce(terms, axis=1), np.stack(list(map(_folded, parity))))
