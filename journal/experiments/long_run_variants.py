"""Rules for long runs that lost. Each says what to put it in place of."""

import numpy as np

from layerfold.learning import leans, optimiser

_orthogonalise = optimiser._orthogonalise


def orthogonalise_even_columns(strip):
    """For `optimiser._orthogonalise`."""
    columns = np.square(strip, dtype=np.float64).sum(axis=0)
    if len(strip) > 1 and columns.any():
        strip /= np.sqrt(columns / columns.mean() + 0.01)
    _orthogonalise(strip)


def schedule_free(weights, lead, step, steps, near=0.9):
    """For adding `step` and keeping an average: phones train from a point that is nearly the average.

    Returns the next weights and the next `lead`, which starts at zero.
    """
    share, ahead = 16 / (steps + 16), lead + step
    return weights + share * ahead + (1 - near) * ((1 - share) * ahead - lead), (1 - share) * ahead


def median_votes(means, voters):
    """For the votes of `leans.Pushes.of`."""
    return leans._median(means, voters)


def credits_by_layer(remembered, variances):
    """For `votes._steering_credits`, with a number for each maker and layer."""
    usual = leans._median(np.abs(remembered), variances > 0)
    bounds = np.maximum(0.005, 5 * usual) + 4 * np.sqrt(variances)
    return (bounds / np.maximum(np.abs(remembered), bounds)) ** 2
