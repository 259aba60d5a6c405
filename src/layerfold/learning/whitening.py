"""Divides a block's step by the covariances of its noise, on both sides of each matrix, as KL-Shampoo does.

The noise is largest where the loss curves most, so this is close to Newton's step. It moves far along faint
directions, and so pays only where a round has enough text to tell those from noise. Thinner rounds keep
Muon. `docs/reference/formulas.md` states the arithmetic, and `journal/whitening.md` has the measurements.
"""

import math
from collections.abc import Iterator
from functools import partial

import numpy as np

from layerfold.learning import covariances
from layerfold.learning._passes import product
from layerfold.protocol.layout import Layer
from layerfold.protocol.weights import Floats, split
from layerfold.support.pages import recycled_array
from layerfold.support.threads import side_by_side

EXAMPLES_A_WIDTH = (1.0, 3.0)
"""A block's examples in a round over its width, at which whitening begins and at which it is complete."""
SHARE_BY_STEADINESS = (-0.95, -0.75, 0.3, 0.6), (0, 1, 1, 0)
"""The most share, by a mean's cosine with the momentum. One that repeats or reverses it is no noise."""
LEAST_CHANGE = 0.1
"""A share may move so far in any step. That leaves covariances time to form, and a rate to follow."""
DECAY = 0.95
RIDGE = 0.05
"""Of the mean eigenvalue. Fainter directions hold little but the rounding of phones' uploads."""
LENGTH = 2.7
"""Over the root of the shorter side. That is three times Muon's, and the same rate then suits both."""
VECTOR_LENGTH = 0.75
LONGEST_SIDE = 2048
"""The work grows as its cube."""
MOST_SQUARES_A_WEIGHT = 5
"""The squares of a layer's sides, of which about half are stored. A usual block has under 4."""


def most_share(layer: Layer, examples: float) -> float:
    """How much of the layer's step may be whitened, if it usually has so many examples."""
    if not is_affordable(layer):
        return 0.0
    return float(np.interp(examples / max(rows for rows, _ in _shapes(layer)), EXAMPLES_A_WIDTH, (0, 1)))


def next_share(last: float, steps: int, most: float, steadiness: float) -> float:
    """Muon takes the first step, and those on means that are nearly all signal. It follows them sooner."""
    if not steps:
        return 0.0
    wanted = min(most, float(np.interp(steadiness, *SHARE_BY_STEADINESS)))
    change = max(LEAST_CHANGE, 1 / (steps + 1))
    return round(min(max(wanted, last - change), last + change), 3)


def is_affordable(layer: Layer) -> bool:
    sides = [side for shape in _shapes(layer) for side in shape]
    return (
        layer.kind == "block"
        and 0 < max(sides, default=0) <= LONGEST_SIDE
        and sum(side * side for side in sides) <= MOST_SQUARES_A_WEIGHT * layer.size
    )


def stored_values(layer: Layer) -> int:
    """In its covariances, if it is ever whitened."""
    return sum(_sizes(layer)) if is_affordable(layer) else 0


def whiten(layer: Layer, ahead: Floats, mean: Floats, momentum: Floats | None, old: Floats | None) -> Floats:
    """Turns `ahead` into the step, in place, and returns the next covariances.

    `momentum` is from before this round. What `mean` shares with it is no noise, and must not be slowed.
    """
    ends = np.cumsum(_sizes(layer))
    noise = (
        mean if momentum is None else np.subtract(mean, momentum, out=recycled_array(len(mean), np.float32))
    )
    new = recycled_array(int(ends[-1]), np.float32)
    olds, news = (np.split(each, ends[:-1]) for each in (np.zeros_like(new) if old is None else old, new))
    parts = zip(
        _matrices(layer, ahead),
        _matrices(layer, noise),
        olds[::2],
        olds[1::2],
        news[::2],
        news[1::2],
        strict=True,
    )
    side_by_side([partial(_whiten, *each) for each in parts], ahead.nbytes)
    for vector in wide_views(layer, ahead):
        if len(vector) == 1:
            vector[:] = _of_length(vector, VECTOR_LENGTH)
    return new


def _whiten(
    ahead: Floats, noise: Floats, old_rows: Floats, old_columns: Floats, rows: Floats, columns: Floats
) -> None:
    height = len(ahead)
    noise = _of_length(noise, 1.0)
    # Each side is measured after whitening the other, or a few strong directions would be all that it saw.
    right = _observed(
        columns, old_columns, covariances.Factor(old_rows, height, RIDGE).whiten(noise.copy()).T
    )
    left = _observed(rows, old_rows, right.whiten(noise.T.copy()).T)
    step = left.divide(right.divide(_of_length(ahead.T, 1.0)).T)
    step[~ahead.any(axis=1)] = step[:, ~ahead.any(axis=0)] = 0  # An expert that gets no tokens rests.
    ahead[:] = _of_length(step, LENGTH * math.sqrt(height))


def _observed(into: Floats, old: Floats, samples: Floats) -> covariances.Factor:
    """Every round has the same size here, so no outsized one or new `recipe.rate` leaves a mark."""
    side = len(samples)
    covariances.blend(into, old, DECAY, _of_length(samples, math.sqrt((1 - DECAY) * side)))
    return covariances.Factor(into, side, RIDGE)


def _of_length(matrix: Floats, length: float) -> Floats:
    """A copy with contiguous rows. Zeros stay."""
    scaled = recycled_array(matrix.size, np.float32).reshape(matrix.shape)
    scaled[:] = matrix
    found = math.sqrt(product(scaled.ravel(), scaled.ravel()))
    root = np.float32(math.sqrt(length / found) if found else 0)  # The whole factor may be beyond float32.
    scaled *= root
    scaled *= root
    return scaled


def _shapes(layer: Layer) -> list[tuple[int, int]]:
    """Of its matrices, each with its shorter side first."""
    heights = (next((length for length in each.shape if length > 1), 1) for each in layer.tensors)
    sides = (sorted((rows, each.size // rows)) for rows, each in zip(heights, layer.tensors, strict=True))
    return [(rows, columns) for rows, columns in sides if rows > 1]


def _sizes(layer: Layer) -> list[int]:
    return [covariances.stored_values(side) for shape in _shapes(layer) for side in shape]


def _matrices(layer: Layer, flat: Floats) -> Iterator[Floats]:
    return (each for each in wide_views(layer, flat) if len(each) > 1)


def wide_views(layer: Layer, flat: Floats) -> Iterator[Floats]:
    """Each tensor that has values, as a matrix that is no taller than it is wide."""
    for tensor in split(layer, flat).values():
        if tensor.size:
            matrix = tensor.reshape(next((length for length in tensor.shape if length > 1), 1), -1)
            yield matrix if matrix.shape[0] <= matrix.shape[1] else matrix.T
