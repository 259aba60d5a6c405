"""Checks parity as it is made, since otherwise nothing reads it until a minority of the nodes is lost.

The code is linear, byte by byte. So when _strips.c folds each row onto itself by XOR, the short rows must be
related as the long ones are. That is worked out here from the code's definition, without the encoder.
"""

import functools

import numpy as np

from layerfold.storage.coding.isal import Row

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


@functools.lru_cache(64)
def _factors(k: int, numbers: tuple[int, ...]) -> Row:
    return _inverses()[np.bitwise_xor.outer(numbers, np.arange(k))][:, :, None]


def is_parity(folds: bytes, k: int, numbers: tuple[int, ...]) -> bool:
    """Piece i is the sum of data row j over (i XOR j). `folds` has the k rows' and then those pieces'."""
    if not numbers:
        return True
    rows = np.frombuffer(folds, np.uint8).reshape(k + len(numbers), -1)
    terms = _products()[_factors(k, numbers), rows[:k]]
    return np.array_equal(np.bitwise_xor.reduce(terms, axis=1), rows[k:])
