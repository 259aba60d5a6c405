import numpy as np
from numpy.typing import NDArray

def measure(data: memoryview, width: int, scale: float, /) -> tuple[float, float]:
    """Return the sum of squares and the largest magnitude."""

def fold(
    into: NDArray[np.int32], data: memoryview, width: int, scale: float, multiplier: float, shift: int, /
) -> None:
    """Add `rint(value * multiplier) << shift`. The caller rules out overflow."""
