"""The step to which a round's packed updates of one layer are rounded. See journal/one-grid.md.

It follows the layer's typical value, and not its norm. In real layers a few columns hold nearly all of the
norm, and the optimiser brings the others back to full size.
"""

import math

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.layout import Layer
from layerfold.protocol.weights import Floats, split

GRID_BITS = 5
"""A usual update's typical value is 16 to 32 steps."""
QUIET = 8
"""The typical value is at most so many times any tensor's own, which therefore keeps 2 to 4 steps."""
UNKNOWN_EVENNESS = 0.5
LEAST_EVENNESS = 1e-6
"""The grid is then finer than the bits that an update keeps with none."""
_SAMPLE = np.arange(16_384, dtype=np.int64) * 2_654_435_761
_TENSOR_SAMPLE = _SAMPLE[:1024]


def evenness(layer: Layer, mean: Floats) -> float:
    """The typical magnitude over the root mean square. 0 if it cannot tell.

    A tensor's zeros may be values that were rounded away, so the more it has, the quieter it counts.
    """
    squares = float(np.einsum("i,i", mean, mean, dtype=np.float64))
    if not 0 < squares < math.inf:
        return 0.0
    tensors = (tensor.ravel() for tensor in split(layer, mean).values() if tensor.size)
    quietest = min(math.prod(_median_and_share(tensor, _TENSOR_SAMPLE)) for tensor in tensors)
    typical = min(_median_and_share(mean, _SAMPLE)[0], QUIET * quietest)
    return float(f"{min(1.0, max(LEAST_EVENNESS, typical / math.sqrt(squares / len(mean)))):.2g}")


def _median_and_share(values: Floats, places: NDArray[np.int64]) -> tuple[float, float]:
    """Of a sample's magnitudes that are not 0."""
    sample = np.abs(values[places % len(values)] if len(values) > len(places) else values)
    left = sample[sample > 0]
    return (float(np.median(left)), len(left) / len(sample)) if len(left) else (0.0, 0.0)


def exponent(usual_norm: float, usual_weight: float, size: int, last_evenness: float) -> int:
    usual_value = usual_weight * usual_norm / math.sqrt(max(1, size))
    return math.frexp(usual_value * (last_evenness or UNKNOWN_EVENNESS))[1] - GRID_BITS
