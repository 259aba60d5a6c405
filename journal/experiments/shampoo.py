"""KL-Shampoo, which divides a matrix's step by the covariances of its means' rows and columns.

A round's mean is mostly noise, which is largest where the loss curves most. So this is close to Newton's
step, where Muon goes half as far and on one side only. It led on the stand-in and lost on pythia-70m
(journal/better-step.md). `learning_variants.py` runs it as the variant `shampoo`.

With X the momentum ahead, G the mean, both of r rows and c columns, and t the step from 51 on:

    a = max(0.05, 2 / (t - 49)), or 1 while L and R are zero
    S = Gᵀ (L + 0.05 I)⁻¹ G        R = (1 - a) R + a c S / trace(S)
    S = G (R + 0.05 I)⁻¹ Gᵀ        L = (1 - a) L + a r S / trace(S)        with the new R
    D = (L + 0.05 I)⁻¹ X (R + 0.05 I)⁻¹, scaled to a length of 0.9 √r
"""

import math
from collections.abc import Sequence
from unittest import mock

import numpy as np

from layerfold.learning import optimiser, rates
from layerfold.learning._passes import product
from layerfold.protocol.weights import Floats, split
from layerfold.support.pages import recycled_array

DECAY = 0.95
RIDGE = 0.05
"""Of the mean eigenvalue. Fainter directions hold little but the rounding of phones' uploads."""
LENGTH = 0.9
"""Over the root of the shorter side. Muon's steps are as long, so one range of rates suits both."""
LONGEST_SIDE = 2048
"""The work grows as its cube."""
MOST_VALUES_PER_WEIGHT = 5
"""In a layer's covariances, of which half are stored. A usual block has under 4."""
_LAPACK_SIDE = 32
_direction, _borne_out, _floor = optimiser._direction, optimiser._borne_out, rates.floor


def steps_from(first):
    """Patches that whiten blocks' steps once they have taken so many. `recipe.rate` must not change."""

    def direction(settings, layer, mean, state, steps, _share):
        if steps < first or not _suits(layer):
            return _direction(settings, layer, mean, state, steps, 0)
        keep = optimiser._muon_momenta(steps, 0)[0]
        kept = {"momentum": optimiser._blend(state.get("momentum"), mean, keep)}
        ahead, means = optimiser._blend(kept["momentum"], mean, keep), _matrices(layer, mean)
        for name, matrix in _matrices(layer, ahead).items():
            if len(matrix) == 1:
                optimiser._orthogonalise(matrix)
            else:
                key = f"covariances of {name}"
                kept[key] = whiten(matrix, means[name], state.get(key), steps - first)
        return ahead, kept

    def borne_out(layer, mean, state):
        return {**state, **_borne_out(layer, mean, state)}

    return [mock.patch.multiple(optimiser, _direction=direction, _borne_out=borne_out)]


def patches():
    """Feedback overrates a whitened step, so Muon finds the anchors. That step then bears the whole floor."""

    def floor(layer, pace, anchor, plenty):
        return _floor(layer, pace, anchor, 1.0 if _suits(layer) else plenty)

    return [*steps_from(rates.SEARCH_STEPS), mock.patch.object(rates, "floor", floor)]


def _as_matrix(shape):
    rows = next((length for length in shape if length > 1), 1)
    return rows, math.prod(shape) // rows


def _matrices(layer, flat):
    """A view of each tensor that has values, as a matrix that is no taller than it is wide."""
    found = {name: one.reshape(_as_matrix(one.shape)) for name, one in split(layer, flat).items() if one.size}
    return {name: one if one.shape[0] <= one.shape[1] else one.T for name, one in found.items()}


def _suits(layer):
    return layer.kind == "block" and is_affordable([_as_matrix(tensor.shape) for tensor in layer.tensors])


def is_affordable(shapes: Sequence[tuple[int, int]]) -> bool:
    sides = [side for shape in shapes if min(shape) > 1 for side in shape]
    most_values = MOST_VALUES_PER_WEIGHT * sum(rows * columns for rows, columns in shapes)
    return max(sides, default=0) <= LONGEST_SIDE and sum(side * side for side in sides) <= most_values


def whiten(ahead: Floats, mean: Floats, covariances: Floats | None, steps: int) -> Floats:
    """Turns `ahead` into the step, in place. Neither matrix is taller than it is wide.

    Returns the next `covariances`: the lower triangle of the rows', and then that of the columns'.
    """
    of_rows, of_columns = (side * (side + 1) // 2 for side in mean.shape)
    kept = recycled_array(of_rows + of_columns, np.float32)
    kept[:] = 0 if covariances is None else covariances
    if not (mean.any() and ahead.any()):
        ahead[:] = 0
        return kept
    rows, columns, fresh = kept[:of_rows], kept[of_rows:], max(1 - DECAY, 2 / (steps + 2))
    mean = _of_length(mean, 1)
    # Each side is measured after whitening the other, or a few strong directions would be all that it saw.
    right = _observe(columns, (_whitener(rows, len(mean)) @ mean).T, fresh)
    left = _observe(rows, mean @ right.T, fresh)
    step = left.T @ left @ _of_length(ahead, 1) @ right.T @ right
    step[~ahead.any(axis=1)] = step[:, ~ahead.any(axis=0)] = 0  # An expert that gets no tokens rests.
    ahead[:] = _of_length(step, LENGTH * math.sqrt(len(step)))
    return kept


def _of_length(matrix: Floats, length: float) -> Floats:
    flat = matrix.ravel("K")
    factor = np.float64(length) / math.sqrt(product(flat, flat))  # It may be beyond float32.
    scaled: Floats = np.multiply(matrix, factor, out=np.empty_like(matrix))
    return scaled


def _square(side: int) -> Floats:
    return recycled_array(side * side, np.float32).reshape(side, side)


def _observe(triangle: Floats, samples: Floats, fresh: float) -> Floats:
    """Blends in the covariance of the rows, and gives the new whitener.

    Every round has the same size here, so neither an outsized one nor a new `recipe.rate` leaves a mark.
    """
    side, fresh = len(samples), fresh if triangle.any() else 1.0
    samples = _of_length(samples, math.sqrt(fresh * side))
    triangle *= np.float32(1 - fresh)
    triangle += np.matmul(samples, samples.T, out=_square(side))[np.tri(side, dtype=bool)]
    return _whitener(triangle, side)


def _whitener(triangle: Floats, side: int) -> Floats:
    """W, such that WᵀW is the inverse of the covariance with its ridge."""
    (matrix := _square(side)).fill(0)
    matrix[np.tri(side, dtype=bool)] = triangle
    matrix.ravel()[:: side + 1] += np.float32(RIDGE)
    _invert_factor(matrix)
    return matrix


def _invert_factor(matrix: Floats) -> None:
    """Replaces a matrix, of which only the lower triangle is read, by the inverse of its Cholesky factor.

    By halves nearly all the work is float32 products. NumPy's own routines would work in float64.
    """
    if len(matrix) <= _LAPACK_SIDE:
        matrix[:] = np.linalg.inv(np.linalg.cholesky(matrix))
        return
    half = len(matrix) // 2
    first, below, second = matrix[:half, :half], matrix[half:, :half], matrix[half:, half:]
    _invert_factor(first)
    factor = below @ first.T
    second -= factor @ factor.T
    _invert_factor(second)
    np.negative(second @ (factor @ first), out=below)
    matrix[:half, half:] = 0
