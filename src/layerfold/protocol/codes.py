"""The packed codes of `tensors.md`: 4 bits a value for uploads, 6 to train from, and 8 for a release.

A packed tensor is an array of bytes with one row for each group of its values.
"""

import math

import ml_dtypes
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from layerfold.protocol import _codes

Floats = NDArray[np.float32]
Groups = NDArray[np.uint8]

_FEWEST_PACKED = 1024
_FEWEST_FACTORED_ROWS = 64
"""With so many, the factors add 6% to a matrix's bytes."""
_LARGEST_FACTOR = 2.0**110


def int4_shape(size: int) -> tuple[int, int]:
    return -(-size // 32), 18


def factored_shape(shape: tuple[int, ...]) -> tuple[int]:
    """The 4-bit groups, and then a bfloat16 for each column."""
    return (math.prod(int4_shape(math.prod(shape))) + 2 * math.prod(shape[-1:]),)


def int6_shape(size: int) -> tuple[int, int]:
    return -(-size // 64), 52


def is_worth_packing(shape: tuple[int, ...]) -> bool:
    """Vectors and small matrices are few of a model's bytes, and each of their values matters more."""
    size = math.prod(shape)
    return size >= _FEWEST_PACKED and size > max(shape)


def is_worth_factoring(shape: tuple[int, ...]) -> bool:
    return math.prod(shape[:-1]) >= _FEWEST_FACTORED_ROWS


def encode_int4(delta: Floats) -> Groups | None:
    """Round to the nearest. None if a value is not finite, or nearly so.

    Rounding at random would have no bias, but its larger noise costs more (journal/packed-codes.md).
    """
    delta = np.require(delta, np.float32, ["C", "A"])
    groups = np.empty(int4_shape(delta.size), np.uint8)
    return groups if _codes.pack(groups, delta, 4) else None


def encode_factored(delta: Floats) -> Groups | None:
    """`encode_int4` with every column brought to one size first, if the matrix has the rows to pay for that.

    Otherwise a large activation's column sets each group's scale, and drowns the others
    (journal/column-factors.md).
    """
    rows = delta.reshape(-1, delta.shape[-1])
    if not is_worth_factoring(delta.shape):
        return encode_int4(delta)
    sizes = np.sqrt(np.einsum("ij,ij->j", rows, rows, dtype=np.float64) / len(rows))
    if not sizes.max() < _LARGEST_FACTOR:
        return None
    factors = sizes.astype(ml_dtypes.bfloat16)
    groups = encode_int4(np.divide(rows, np.where(factors, factors.astype(np.float32), 1), dtype=np.float32))
    return None if groups is None else np.concatenate([groups.reshape(-1), factors.view(np.uint8)])


def decode_int4(groups: NDArray[np.generic], shape: tuple[int, ...]) -> Floats:
    """For checks and studies. The servers fold the groups as they are."""
    if groups.ndim == 1:
        groups, factors = np.split(groups, [math.prod(int4_shape(math.prod(shape)))])
        plain = decode_int4(groups.reshape(-1, 18), shape)
        plain *= factors.view(ml_dtypes.bfloat16).astype(np.float32).reshape(shape[-1:])
        return plain
    codes = groups[:, 2:].view(np.uint8)
    values = np.concatenate([codes & 15, codes >> 4], axis=1, dtype=np.float32)
    values -= 8
    values *= groups[:, :2].copy().view(ml_dtypes.bfloat16).astype(np.float32)
    return values.reshape(-1)[: math.prod(shape)].reshape(shape)


def encode_int6(weights: Floats, version: int, name: str, momentum: Floats | None = None) -> Groups | None:
    """Round to a grid that each version shifts. None if a value is not finite, or nearly so.

    On a fixed grid, phones would not see a weight move until it had crossed a whole step. Of a few shifted
    grids, each group takes the one that best fits the columns in which `momentum` is large: those carry the
    large activations, which magnify an error.
    """
    weights = np.require(weights, np.float32, ["C", "A"])
    groups, seed = np.empty(int6_shape(weights.size), np.uint8), xxh3_64_intdigest(name.encode(), version)
    return groups if _codes.pack(groups, weights, 6, seed & 0xFFFF_FFFF, _stakes(momentum)) else None


def _stakes(momentum: Floats | None) -> Floats:
    """By column, and round again for the length of a group. With all zeros, the first grid is taken."""
    rows = np.zeros((1, 1), np.float32) if momentum is None else momentum.reshape(-1, momentum.shape[-1])
    squares = np.einsum("ij,ij->j", rows, rows, dtype=np.float64)
    return np.resize(squares / (squares.max() or 1), len(squares) + 64).astype(np.float32)


def decode_int6(groups: NDArray[np.generic], shape: tuple[int, ...], into: Floats | None = None) -> Floats:
    weights = np.empty(shape, np.float32) if into is None else into
    _codes.unpack6(weights, groups)
    return weights


def encode_int8(weights: Floats) -> NDArray[np.int8] | None:
    """Round to the nearest. None if a value is not finite, or nearly so."""
    weights = np.require(weights, np.float32, ["C", "A"])
    groups = np.empty((-(-weights.size // 32), 34), np.uint8)
    return groups.view(np.int8) if _codes.pack(groups, weights, 8) else None


def decode_int8(groups: NDArray[np.generic], into: Floats) -> None:
    _codes.unpack8(into, groups)
