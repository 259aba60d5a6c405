"""Rules for long runs that lost. Each says what to put it in place of."""

import numpy as np

from layerfold.learning import leans, optimiser
from layerfold.privacy import steps as private_steps

_cap = private_steps._cap


def whiten_both_sides(state, mean, ahead, steps):
    """For `optimiser._orthogonalise_evenly`: Shampoo, with each side estimated after whitening the other."""
    left, right = state.get("roots") or map(np.eye, mean.shape)
    for side, whitened in ("left", mean @ right), ("right", (left @ mean).T):
        state[side] = 0.98 * state.get(side, 0) + 0.02 * whitened @ whitened.T / np.square(whitened).sum()
    if steps < 20 or steps % 5 == 0:
        state["roots"] = [
            vectors * (values / values.mean() + 0.01 + 1 / steps) ** -0.5 @ vectors.T
            for values, vectors in map(np.linalg.eigh, (state["left"], state["right"]))
        ]
    direction = state["roots"][0] @ ahead @ state["roots"][1]
    return direction * 0.9 * min(mean.shape) ** 0.5 / np.linalg.norm(direction)


def orthogonalise_adam(ratio):
    """For the head's matrix, after Adam."""
    direction = ratio.T.copy()
    optimiser._orthogonalise(direction)
    return direction.T * np.linalg.norm(ratio) / np.linalg.norm(direction)


def cap_evenly(strip, most=np.inf):
    """For `privacy.steps._cap`. It diverged on pythia-70m, also with a `most` of 2."""
    excess = np.maximum(np.linalg.norm(strip, axis=0) / (0.1 * (1 + len(strip) ** 0.5)), 1)
    strip /= excess
    _cap(strip)
    strip /= np.minimum(excess, most)


def coherence(trace, direction, steps):
    """For `steering.plenty`: how much of a step's squared length persists in the trace."""
    return (trace @ trace) / (direction @ direction) / (1 - 0.99**steps) ** 2


def schedule_free(weights, lead, step, steps, near=0.9):
    """For adding `step` and keeping an average: phones train from a point that is nearly the average.

    Returns the next weights and the next `lead`, which starts at zero.
    """
    share, ahead = 16 / (steps + 16), lead + step
    return weights + share * ahead + (1 - near) * ((1 - share) * ahead - lead), (1 - share) * ahead


def median_votes(means, voters):
    """For the mean's own agreement in `optimiser._agreement`, from the means of `leans.Pushes.of`."""
    return leans._median(means, voters)


def credits_by_layer(remembered, variances):
    """For `votes._steering_credits`, with a number for each maker and layer."""
    usual = leans._median(np.abs(remembered), variances > 0)
    bounds = np.maximum(0.005, 5 * usual) + 4 * np.sqrt(variances)
    return (bounds / np.maximum(np.abs(remembered), bounds)) ** 2
