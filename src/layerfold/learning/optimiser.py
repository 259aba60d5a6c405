"""The server's step on one layer. `docs/learning.md` states the arithmetic."""

import contextlib
import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import ml_dtypes
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from layerfold.learning import probe
from layerfold.learning.rates import SEARCH_STEPS, SMALLEST_RATE, Rule, trace_decay
from layerfold.learning.sums import blocks
from layerfold.protocol.layout import Layer
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.pace import Pace
from layerfold.protocol.weights import Floats, split
from layerfold.support.pages import recycled_array

MOMENTUM = 0.9
MUON_MOMENTUM = (0.8, 0.95)
"""In the search a short memory lets feedback see an overshoot sooner. Later a long one evens out noise."""
LONGEST_MEMORY = 4.0
"""Of Muon's momentum, in the round's means. A mean of means is usually shorter than one."""
AVERAGE_FROM_LAST = 8
"""The average is mostly of the last eighth of the steps."""
LONGEST_AVERAGE = 256
"""In steps, so that what is shipped keeps up with the phones' text."""
VARIANCE_DECAY = 0.99
ADAM_FLOOR = 0.03
"""Of the layer's typical spread. A fixed epsilon would make the step depend on the phones' rate."""
ADAM_EPSILON = 1e-15
NEWTON_SCHULZ = (3.4445, -4.7750, 2.0315)
NEWTON_SCHULZ_STEPS = 5
VECTOR_NORM = 0.25
"""Gains and biases learn best with shorter steps than matrices."""
QUIET_COLUMN = 0.01
"""Of the mean column's squared length. Shorter ones are not brought up to the others."""
MAX_STRIP_ROWS = 512
"""Taller matrices are orthogonalised in strips, which keeps the cost linear in the model's size."""
_FLOAT32_RANK = 32
"""float32 errs by about the same length on any strip, which is too much of a step with fewer directions."""
_FLOAT32_RANGE = 1e40
"""Beyond this squared norm, or its inverse, the gains come near the ends of float32."""


class Step(NamedTuple):
    weights: Floats
    state: dict[str, Floats]
    rate: float
    pace: Pace | None


def step(
    settings: LearningSettings,
    layer: Layer,
    weights: Floats,
    mean: Floats,
    state: Mapping[str, Floats],
    steps: int,
    rule: Rule,
) -> Step:
    """The layer's next weights and state, and the rate that it took. No argument is changed.

    `mean` is the round's mean delta, and `steps` the number of earlier steps on this layer. State that
    is missing starts from zero, so the optimiser may change between rounds. A step that would not be
    finite keeps the weights and drops the state.
    """
    with np.errstate(all="ignore"), contextlib.suppress(np.linalg.LinAlgError):
        state = state if rule.shrinking == 1 else _shrunk(state, rule.shrinking)
        remembered = _borne_out(layer, mean, state) if method(settings, layer) == "muon" else state
        mean = mean if rule.damping == 1 else mean * np.float32(rule.damping)
        remembered = remembered if rule.rising == 1 else _risen(remembered, mean, steps, rule.rising)
        moved, kept = _direction(settings, layer, mean, remembered, steps)
        rate, pace = rule.factor, None
        if rule.pace:
            trace = state.get("trace") if rule.pace.steps else None
            pace = rule.after(_agreement(mean, trace, *rule.believed), _swing(mean, state.get("momentum")))
            rate *= pace.rate
            kept["trace"] = _blend(trace, moved, trace_decay(pace))
            pace = replace(pace, probe=probe.take(layer, kept["trace"]))
        rate = max(rate, SMALLEST_RATE)
        moved *= np.float32(rate)
        moved += weights
        if all(np.isfinite(values).all() for values in (moved, *kept.values())):
            return Step(moved, kept, rate, pace)
    return Step(weights.copy(), {}, 0.0, rule.pace)


def averaged(settings: LearningSettings, average: Floats, weights: Floats, steps: int) -> Floats | None:
    """The weights to ship after a step that gave `weights`, or None while those are the best.

    `average` is what was to be shipped before, and `steps` the number of earlier steps.
    """
    if settings.optimiser == "mean" or steps < SEARCH_STEPS:
        return None
    length = min(LONGEST_AVERAGE, 1 + (steps + 1 - SEARCH_STEPS) / AVERAGE_FROM_LAST)
    blended = _blend(average, weights, 1 - 1 / length)
    np.copyto(blended, weights, where=average == weights)  # Rounding must not move a constant.
    return blended


def stored(state: Mapping[str, Floats]) -> dict[str, NDArray[np.generic]]:
    """The trace only steers the rate, so half its bits do. That is a quarter of Muon's state."""
    return {
        name: each.astype(ml_dtypes.bfloat16) if name == "trace" else each for name, each in state.items()
    }


def method(settings: LearningSettings, layer: Layer) -> str:
    """Muon suits hidden matrices only: a head's rows belong to words of very different frequency."""
    return "adam" if (settings.optimiser, layer.kind) == ("muon", "head") else settings.optimiser


def product(one: Floats, other: Floats) -> float:
    """In float64, in which no product of two float32 values vanishes or overflows."""
    return sum(float(one[block].astype(np.float64) @ other[block]) for block in blocks(len(one)))


def _agreement(mean: Floats, trace: Floats | None, least: float, most: float) -> float:
    if trace is None or not (length := math.sqrt(product(trace, trace))):
        return 0.0
    agreement = min(max(product(mean, trace), least * length), most * length)
    return agreement if math.isfinite(agreement) else 0.0


def _swing(mean: Floats, momentum: Floats | None) -> float:
    if momentum is None:
        return 0.0
    lengths = math.sqrt(product(mean, mean)) * math.sqrt(product(momentum, momentum))
    return -product(mean, momentum) / lengths if 0 < lengths < math.inf else 0.0


def _shrunk(state: Mapping[str, Floats], factor: float) -> Mapping[str, Floats]:
    """Old momentum would drown the new means, and then old variance would all but stop the layer."""
    powers = {"momentum": 1, "variance": 2}
    return {name: values * np.float32(factor ** powers.get(name, 0)) for name, values in state.items()}


def _risen(state: Mapping[str, Floats], mean: Floats, steps: int, most: float) -> Mapping[str, Floats]:
    """Old variance would make Adam's steps several times too long. Only the means show if phones obeyed."""
    if "variance" not in state or not (known := float(state["variance"].sum(dtype=np.float64))):
        return state
    factor = min(most * most, product(mean, mean) * (1 - VARIANCE_DECAY**steps) / known)
    return {**state, "variance": (state["variance"] * np.float64(max(1.0, factor))).astype(np.float32)}


def _borne_out(layer: Layer, mean: Floats, state: Mapping[str, Floats]) -> Mapping[str, Floats]:
    """The state without the momentum that phones no longer ask for.

    Orthogonalising undoes a momentum's decay, so an expert that gets no more tokens would move for ever.
    """
    if "momentum" not in state:
        return state
    momentum = np.positive(state["momentum"], out=recycled_array(len(mean), np.float32))
    for old, new in zip(strips(layer, momentum), strips(layer, mean), strict=True):
        is_asked = new != 0
        old[~is_asked.any(axis=1)] = 0
        old[:, ~is_asked.any(axis=0)] = 0
        length, asked = (math.sqrt(np.einsum("ij,ij", each, each, dtype=np.float64)) for each in (old, new))
        if length > LONGEST_MEMORY * asked:
            old *= np.float64(LONGEST_MEMORY * asked / length)
    return {"momentum": momentum}


def _direction(
    settings: LearningSettings, layer: Layer, mean: Floats, state: Mapping[str, Floats], steps: int
) -> tuple[Floats, dict[str, Floats]]:
    if settings.optimiser == "mean":
        return mean.copy(), {}
    keep = _muon_momentum(steps) if method(settings, layer) == "muon" else MOMENTUM
    momentum = _blend(state.get("momentum"), mean, keep)
    if method(settings, layer) == "adam":
        variance = _blend(state.get("variance"), mean * mean, VARIANCE_DECAY)
        spread = np.sqrt(variance / np.float32(1 - VARIANCE_DECAY ** (steps + 1)))
        spread += np.float32(ADAM_FLOOR * spread.sum() / max(1, len(spread)) + ADAM_EPSILON)
        # Momentum inherited from another optimiser has no variance to match, and could be any size.
        ratio = np.clip(momentum / np.float32(1 - MOMENTUM ** (steps + 1)) / spread, -3, 3)
        return ratio, {"momentum": momentum, "variance": variance}
    ahead = _blend(momentum, mean, keep)
    if settings.optimiser == "muon":
        for strip in strips(layer, ahead):
            (_orthogonalise if steps < SEARCH_STEPS else _orthogonalise_evenly)(strip)
    return ahead, {"momentum": momentum}


def _muon_momentum(steps: int) -> float:
    early, late = MUON_MOMENTUM
    return min(late, 1 - (1 - early) * min(1, SEARCH_STEPS / (steps + 1)))


def _blend(old: Floats | None, new: Floats, keep: float) -> Floats:
    blended = np.multiply(new, np.float32(1 - keep), out=recycled_array(len(new), np.float32))
    if old is not None:
        for block in blocks(len(old)):
            blended[block] += old[block] * np.float32(keep)
    return blended


def strips(layer: Layer, flat: Floats) -> Iterator[Floats]:
    """Views of each tensor as matrices that are no taller than they are wide."""
    for tensor in split(layer, flat).values():
        if tensor.size:
            matrix = tensor.reshape(next((length for length in tensor.shape if length > 1), 1), -1)
            wide = matrix if matrix.shape[0] <= matrix.shape[1] else matrix.T
            yield from np.array_split(wide, -(-len(wide) // MAX_STRIP_ROWS))


def _orthogonalise(strip: Floats) -> None:
    """Bring every singular value near 1, in place. A vector is only rescaled."""
    # float32 would lose the small singular values when it squares them.
    x: NDArray[np.floating] = strip.astype(np.float64)
    gram = x @ x.T
    if not 0 < gram.trace() < np.inf:
        return
    if len(x) == 1:
        strip[:] = x * (VECTOR_NORM / np.sqrt(gram))
        return
    squares, vectors = np.linalg.eigh(gram)
    gains = _newton_schulz_gains(squares)
    root = vectors * np.sqrt(gains)
    if squares @ gains**2 >= _FLOAT32_RANK and 1 / _FLOAT32_RANGE < gram.trace() < _FLOAT32_RANGE:
        x, root = strip, root.astype(np.float32)
    strip[:] = root @ root.T @ x


def _orthogonalise_evenly(strip: Floats) -> None:
    """Muon evens out only a matrix's shorter side. This also slows the busy neurons on its longer one."""
    squares = np.einsum("ij,ij->j", strip, strip, dtype=np.float64)
    if len(strip) == 1 or not 0 < squares.sum() < np.inf:
        return _orthogonalise(strip)
    gains = ((squares / squares.mean() + QUIET_COLUMN) ** -0.5).astype(np.float32)
    strip *= gains
    _orthogonalise(strip)
    squares = np.einsum("ij,ij->j", strip, strip)
    strip *= gains * np.sqrt(squares.sum() / (squares @ gains**2))


def _newton_schulz_gains(squares: NDArray[np.float64]) -> NDArray[np.float64]:
    """What the iteration multiplies each singular value by, given their squares.

    That is all it does to a matrix. Applying the gains takes two products of the matrix's size, where
    iterating on it takes ten.
    """
    a, b, c = NEWTON_SCHULZ
    gains = np.full_like(squares, squares.sum() ** -0.5)
    for _ in range(NEWTON_SCHULZ_STEPS):
        now = squares * gains**2
        gains *= a + b * now + c * now**2
    return gains
