"""The running covariance of one side of a matrix, and division by it.

A covariance is stored as the panels of its lower triangle: each is `PANEL` columns wide, and runs from the
diagonal down. Nearly all the work is then products of float32 matrices. NumPy's own routines would work in
float64, and have no triangular solve.
"""

from collections.abc import Iterator

import numpy as np

from layerfold.protocol.weights import Floats
from layerfold.support.pages import recycled_array

PANEL = 96
"""This is part of the stored state's format."""


def stored_values(side: int) -> int:
    return sum((side - first) * min(PANEL, side - first) for first in range(0, side, PANEL))


def _panels(stored: Floats, side: int) -> Iterator[tuple[slice, Floats]]:
    """Each one's columns, and a view of it."""
    for first in range(0, side, PANEL):
        width = min(PANEL, side - first)
        size = (side - first) * width
        yield slice(first, first + width), stored[:size].reshape(-1, width)
        stored = stored[size:]


def blend(into: Floats, old: Floats, keep: float, samples: Floats) -> None:
    """Stores `keep` times the old covariance, plus the products of the rows of `samples` with each other."""
    side = len(samples)
    for (columns, new), (_, last) in zip(_panels(into, side), _panels(old, side), strict=True):
        np.matmul(samples[columns.start :], samples[columns].T, out=new)
        new += np.float32(keep) * last


class Factor:
    """The Cholesky factor F of a stored covariance plus a ridge. Its methods change their matrix in place.

    The ridge is given as a share of the mean eigenvalue, or of 1 for a covariance of zeros.
    """

    def __init__(self, stored: Floats, side: int, ridge: float) -> None:
        ridge *= sum(float(panel.trace()) for _, panel in _panels(stored, side)) / side or 1.0
        self._lower = lower = recycled_array(side * side, np.float32).reshape(side, side)
        self._inverses: list[tuple[slice, Floats]] = []
        for columns, panel in _panels(stored, side):
            first = columns.start
            width = panel.shape[1]
            left = panel - lower[first:, :first] @ lower[columns, :first].T
            corner = np.linalg.cholesky(left[:width] + ridge * np.eye(width))
            inverse = np.linalg.inv(corner).astype(np.float32)
            np.matmul(left[width:], inverse.T, out=lower[columns.stop :, columns])
            self._inverses.append((columns, inverse))

    def whiten(self, matrix: Floats) -> Floats:
        """F⁻¹ times it."""
        for rows, inverse in self._inverses:
            matrix[rows] = inverse @ (matrix[rows] - self._lower[rows, : rows.start] @ matrix[: rows.start])
        return matrix

    def divide(self, matrix: Floats) -> Floats:
        """(F Fᵀ)⁻¹ times it."""
        self.whiten(matrix)
        for rows, inverse in reversed(self._inverses):
            matrix[rows] = inverse.T @ (matrix[rows] - self._lower[rows.stop :, rows].T @ matrix[rows.stop :])
        return matrix
