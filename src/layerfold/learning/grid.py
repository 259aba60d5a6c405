"""The step to which a round's packed updates of one layer are rounded. See journal/one-grid.md.

It follows the layer's typical value, and not its norm. In real layers a few columns hold nearly all of the
norm, and the optimiser brings the others back to full size.
"""

import math

import numpy as np

from layerfold.protocol.weights import Floats

GRID_BITS = 5
"""A usual update's typical value is 16 to 32 steps."""
UNKNOWN_EVENNESS = 0.5
_SAMPLE = np.arange(16_384, dtype=np.int64) * 2_654_435_761


def evenness(mean: Floats) -> float:
    """The median magnitude of the values that are not 0, over the root mean square. 0 if it cannot tell."""
    sample = np.abs(mean[_SAMPLE % len(mean)] if len(mean) > len(_SAMPLE) else mean)
    squares = float(np.einsum("i,i", mean, mean, dtype=np.float64))
    if not (sample.any() and squares < math.inf):
        return 0.0
    return float(f"{min(1.0, float(np.median(sample[sample > 0])) / math.sqrt(squares / len(mean))):.2g}")


def exponent(usual_norm: float, usual_weight: float, size: int, last_evenness: float) -> int:
    usual_value = usual_weight * usual_norm / math.sqrt(max(1, size))
    return math.frexp(usual_value * (last_evenness or UNKNOWN_EVENNESS))[1] - GRID_BITS
