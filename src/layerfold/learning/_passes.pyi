import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.weights import Floats

def product(one: Floats, other: Floats, /) -> float:
    """In float64, in which no product of two float32 values vanishes or overflows."""

def squares(matrix: Floats, by_row: NDArray[np.float64], by_column: NDArray[np.float64], /) -> None:
    """Set each row's sum of squares, and add each column's. A row's values must lie side by side."""

def blend(into: Floats, old: Floats, new: Floats, keep: float, spares_equals: bool, /) -> None:
    """`old * keep + new * (1 - keep)`. `into` may be either of them."""

def add_shifted(total: NDArray[np.int64], values: NDArray[np.int32], shift: int, /) -> None: ...
