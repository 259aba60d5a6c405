"""The server's step on one layer. `docs/learning.md` states the arithmetic."""

from collections.abc import Mapping

import numpy as np

from layerfold.learning.settings import LearningSettings
from layerfold.protocol.layout import Layer
from layerfold.protocol.weights import Floats

MOMENTUM = 0.9
VARIANCE_DECAY = 0.99
ADAM_EPSILON = 1e-8
NEWTON_SCHULZ = (3.4445, -4.7750, 2.0315)
NEWTON_SCHULZ_STEPS = 5
VECTOR_NORM = 0.25
"""Gains and biases learn best with shorter steps than matrices."""
MAX_STRIP_ROWS = 512
"""Taller matrices are orthogonalised in strips, which keeps the cost linear in the model's size."""


def step(
    settings: LearningSettings,
    layer: Layer,
    weights: Floats,
    mean: Floats,
    state: Mapping[str, Floats],
    steps: int,
    rate: float,
) -> tuple[Floats, dict[str, Floats]]:
    """The layer's next weights and state. No argument is changed.

    `mean` is the round's mean delta, and `steps` the number of earlier steps on this layer. State that
    is missing starts from zero, so the optimiser may change between rounds. A step that would not be
    finite keeps the weights and drops the state.
    """
    with np.errstate(all="ignore"):
        direction, kept = _direction(settings, layer, mean, state, steps)
        moved = direction * np.float32(rate)
        moved += weights
    if all(np.isfinite(values).all() for values in (moved, *kept.values())):
        return moved, kept
    return weights.copy(), {}


def uses_adam(settings: LearningSettings, layer: Layer) -> bool:
    """Muon suits hidden matrices only: a head's rows belong to words of very different frequency."""
    return settings.optimiser == "adam" or (settings.optimiser == "muon" and layer.kind == "head")


def _direction(
    settings: LearningSettings, layer: Layer, mean: Floats, state: Mapping[str, Floats], steps: int
) -> tuple[Floats, dict[str, Floats]]:
    if settings.optimiser == "mean":
        return mean, {}
    momentum = _blend(state.get("momentum"), mean, MOMENTUM)
    if uses_adam(settings, layer):
        variance = _blend(state.get("variance"), mean * mean, VARIANCE_DECAY)
        spread = np.sqrt(variance / np.float32(1 - VARIANCE_DECAY ** (steps + 1))) + np.float32(ADAM_EPSILON)
        # Momentum inherited from another optimiser has no variance to match, and could be any size.
        ratio = np.clip(momentum / np.float32(1 - MOMENTUM ** (steps + 1)) / spread, -3, 3)
        return ratio, {"momentum": momentum, "variance": variance}
    ahead = _blend(momentum, mean, MOMENTUM)
    if settings.optimiser == "muon":
        start = 0
        for tensor in layer.tensors:
            if tensor.size:
                rows = next((length for length in tensor.shape if length > 1), 1)
                _orthogonalise(ahead[start : start + tensor.size].reshape(rows, -1))
            start += tensor.size
    return ahead, {"momentum": momentum}


def _blend(old: Floats | None, new: Floats, keep: float) -> Floats:
    blended = new * np.float32(1 - keep)
    if old is not None:
        blended += old * np.float32(keep)
    return blended


def _orthogonalise(matrix: Floats) -> None:
    """Bring every singular value near 1, in place. A vector is only rescaled."""
    wide = matrix if matrix.shape[0] <= matrix.shape[1] else matrix.T
    a, b, c = NEWTON_SCHULZ
    for strip in np.array_split(wide, -(-len(wide) // MAX_STRIP_ROWS)):
        largest = max(strip.max(), -strip.min())
        if largest == 0:
            continue
        x = strip / largest  # Squares of tiny deltas would underflow.
        x /= np.linalg.norm(x)
        if len(x) == 1:
            x *= VECTOR_NORM
        else:
            for _ in range(NEWTON_SCHULZ_STEPS):
                gram = x @ x.T
                x = a * x + (b * gram + c * (gram @ gram.T)) @ x
        strip[:] = x
