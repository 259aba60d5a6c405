from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.layer_values import Values

# A layer is a list or an `Adjoining`.

def measure(tensors: Sequence[Values], /) -> tuple[float, float]:
    """Return the sum of squares and a bound on the magnitudes that is no more than the norm."""

def fold(
    total: NDArray[np.int32],
    updates: list[tuple[Sequence[Values], float, int]],
    second: tuple[memoryview, int, int, int, memoryview] = ...,
    /,
) -> int:
    """Add `rint(value * multiplier) << shift` for each of 1 to 32 updates. The caller rules out overflow.

    `second` is a squeezed sum or no bytes, its shift, the shift of what is added now, the least bits a value,
    and where to squeeze the two together. Return the bytes used there.
    """

_Examined = tuple[Sequence[Values], NDArray[np.uint32] | bytes, bytes, bytes]
_Hashing = tuple[int, int, bytes | bytearray | memoryview]

def examine(
    layers: tuple[_Examined | tuple[*_Examined, _Hashing], ...], /
) -> list[tuple[float, float, tuple[float, float], float]]:
    """For each layer, its runs and two sets of signs: what `measure` gives, two products, a typical value.

    A product is the sum of these rising runs of 32 values, each negated where its bit of the signs is set.
    A body's first layer may bring the addresses of a hash's update function and its state, and the body,
    which that function then gets whole.
    """

def squeeze(plain: memoryview, into: memoryview, /) -> int:
    """Write 32-bit integers with only the bits that each run of them needs. Return the bytes used."""

def growth(
    total: NDArray[np.int32], before: memoryview, shift: int, least_bits: int, into: memoryview, /
) -> int:
    """Squeeze `(total - before) >> shift`, where `before` is squeezed. Return the bytes used."""

def unsqueeze(squeezed: memoryview, plain: memoryview, shift: int = ..., /) -> None:
    """With a shift, the values are added to those of `plain`."""

def limit_vectors(most_bits: int, /) -> int:
    """For tests and timings: return how wide the loops for packed tensors now are. 0 is the plain ones."""
