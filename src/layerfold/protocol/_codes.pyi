import numpy as np
from numpy.typing import NDArray

def pack(
    groups: NDArray[np.uint8],
    values: NDArray[np.float32],
    bits: int,
    seed: int = ...,
    stakes: NDArray[np.float32] = ...,
    /,
) -> bool:
    """Fill `groups` with 4 or 8 bits, or 6 on grids that `seed` draws. False for a value past 2^123.

    6 bits need `stakes`: how much an error counts in each column, and then the first 64 again.
    """

def unpack6(values: NDArray[np.float32], groups: NDArray[np.generic], /) -> None: ...
def unpack8(values: NDArray[np.float32], groups: NDArray[np.generic], /) -> None: ...
