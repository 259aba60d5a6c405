"""Takes out of an opened mean the rows and columns that hold nothing but its rounding.

The rotation spreads rounding over the whole layer. Where no phone trained, Adam or Muon would make a whole
step of it.
"""

import math

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.layout import Layer
from layerfold.protocol.weights import Floats, split

_CHANCE_DEVIATIONS = 6.0
_LEAST_SHARE = 1e-3
"""Of the layer's own size. At many bits, the values that phones cut leave more than their rounding does."""


def _level(values: int, deviations: float) -> float:
    """A quantile of the mean of so many squared normal values, by Wilson and Hilferty's cube."""
    spread = 2 / (9 * values)
    return float((1 - spread + deviations * math.sqrt(spread)) ** 3)


def _trained(energies: Floats, values: int) -> NDArray[np.bool_]:
    """Of lines with these mean squares. The faint ones count too, if nearly all are above the median."""
    is_loud = energies > _level(values, _CHANCE_DEVIATIONS)
    faint = energies[~is_loud]
    by_chance = max(0.75 * len(faint), (len(faint) + _CHANCE_DEVIATIONS * math.sqrt(len(faint))) / 2)
    return is_loud | bool(np.count_nonzero(faint > _level(values, 0)) > by_chance)


def remove(layer: Layer, mean: Floats, deviation: float) -> None:
    """In place. `deviation` is that of each value's rounding. A vector is one row."""
    typical = math.sqrt(np.einsum("i,i", mean, mean, dtype=np.float64) / len(mean))
    if (unit := math.hypot(deviation, _LEAST_SHARE * typical)) < np.finfo(np.float32).tiny:
        return
    for tensor in (each for each in split(layer, mean).values() if each.size):
        sides = [side for side in tensor.shape if side > 1]
        matrix = tensor.reshape(sides[0] if len(sides) > 1 else 1, -1)
        squares = np.square(matrix / np.float32(unit))
        rows = _trained(squares.mean(axis=1), matrix.shape[1])
        matrix[~rows] = 0
        if len(matrix) > 1 and (kept := int(rows.sum())):
            matrix[:, ~_trained(squares.sum(axis=0, where=rows[:, None]) / kept, kept)] = 0
