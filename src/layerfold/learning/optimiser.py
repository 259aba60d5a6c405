"""The server's step on one layer. `docs/reference/formulas.md` states the arithmetic."""

import contextlib
import math
from collections.abc import Iterator, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from layerfold.learning import _passes, probe, whitening
from layerfold.learning._passes import product as product
from layerfold.learning.rates import MOST_TRACE_GROWTH, SEARCH_STEPS, SMALLEST_RATE, Rule, trace_decay
from layerfold.protocol.layout import Layer
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.pace import Pace
from layerfold.protocol.weights import Floats, halved
from layerfold.support.pages import Number, recycled_array
from layerfold.support.threads import side_by_side

MOMENTUM = 0.9
MUON_MOMENTUM = (0.8, 0.95)
"""In the search a short memory lets feedback see an overshoot sooner. Later a long one evens out noise."""
WHITENED_FORGETTING, WHITENED_MOMENTUM = 5, 0.99
"""A whitened step remembers about the last fifth of the steps, since faint directions take long to show."""
WHITENED_NOW = 0.25
"""The round's own mean in a whitened step. It keeps steep directions from swinging on so long a memory."""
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
_COLUMNS_AT_ONCE = 2048
"""Of a strip, so that a thread's memory does not grow with the model."""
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
        remembered = _borne_out(layer, mean, state) if method(settings.optimiser, layer) == "muon" else state
        mean = mean if rule.damping == 1 else mean * np.float32(rule.damping)
        remembered = remembered if rule.rising == 1 else _risen(remembered, mean, steps, rule.rising)
        swing = _swing(mean, recent_of(state))
        share = rule.whitening
        if rule.pace:
            last = rule.pace.whitening if "covariances" in state else 0.0  # A revert drops those.
            share = whitening.next_share(last, rule.pace.steps, share, -swing)
        moved, kept = _direction(settings, layer, mean, remembered, steps, share)
        del remembered
        rate, pace = rule.factor, None
        if rule.pace:
            trace = state.get("trace") if rule.pace.steps > rule.pace.resumed_at else None
            if trace is not None and rule.is_linear and rule.rescaling != 1:
                trace = trace * np.float32(min(rule.rescaling, MOST_TRACE_GROWTH))
            pace = rule.after(_agreement(mean, trace, *rule.believed), swing)
            rate *= pace.rate * (_warmth(pace, steps) if "variance" in kept else 1.0)
            kept["trace"] = _blend(trace, moved, trace_decay(pace))
            recent = kept.get("recent", kept["momentum"])
            pace = replace(pace, probe=probe.take(layer, kept["trace"], mean, recent), whitening=share)
        rate = max(rate, SMALLEST_RATE)
        moved *= np.float32(rate)
        moved += weights
        if all(math.isfinite(product(values, values)) for values in (moved, *kept.values())):
            return Step(moved, kept, rate, pace)
    return Step(weights.copy(), {}, 0.0, rule.pace)


def age_after(age: int, pace: Pace | None) -> int:
    """The count that sets the length of a layer's average, after a step that gave `pace`.

    It goes with the weights and their rate, and not with the optimiser's state. A search that begins anew
    moves too fast for an old average, and an average that was dropped begins short again.
    """
    return min(pace.steps, max(age, SEARCH_STEPS) + 1) if pace else 0


def averaged(average: Floats, weights: Floats, age: int) -> Floats | None:
    """The weights to ship after a step that gave `weights`, or None while those are the best.

    `average` is what was to be shipped before, and `age` is the layer's new one.
    """
    if age <= SEARCH_STEPS:
        return None
    length = min(LONGEST_AVERAGE, 1 + (age - SEARCH_STEPS) / AVERAGE_FROM_LAST)
    blended = recycled_array(len(weights), np.float32)
    _passes.blend(blended, average, weights, 1 - 1 / length, True)  # Rounding must not move a constant.
    return blended


def stored(state: Mapping[str, Floats]) -> dict[str, NDArray[np.generic]]:
    """What only steers the rate needs half its bits. That saves a quarter of Muon's state."""
    return {name: halved(each) if name in ("trace", "recent") else each for name, each in state.items()}


def recent_of(state: Mapping[str, Floats]) -> Floats | None:
    """The momentum that shows swings. A whitened step's is too long for that, so Muon's is kept too."""
    return state.get("recent", state.get("momentum"))


def method(optimiser: str, layer: Layer) -> str:
    """Muon suits hidden matrices only: a head's rows belong to words of very different frequency."""
    return "adam" if (optimiser, layer.kind) == ("muon", "head") else optimiser


def _squares(strip: Floats) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The squared lengths of its rows, and of its columns."""
    by_row, by_column = np.zeros(len(strip)), np.zeros(strip.shape[1])
    if strip[0].flags.contiguous:
        _passes.squares(strip, by_row, by_column)
    else:
        _passes.squares(strip.T, by_column, by_row)
    return by_row, by_column


def _room_like(strip: Floats, dtype: type[Number]) -> NDArray[Number]:
    return recycled_array(strip.size, dtype).reshape(
        strip.shape, order="C" if strip[0].flags.contiguous else "F"
    )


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
    powers = {"momentum": 1, "recent": 1, "variance": 2}
    return {
        name: values * np.float32(factor ** powers[name]) if name in powers else values
        for name, values in state.items()
    }


def _risen(state: Mapping[str, Floats], mean: Floats, steps: int, most: float) -> Mapping[str, Floats]:
    """Old variance would make Adam's steps several times too long. The mean says how far it must grow."""
    if "variance" not in state or not (known := float(state["variance"].sum(dtype=np.float64))):
        return state
    factor = min(most * most, product(mean, mean) * (1 - VARIANCE_DECAY**steps) / known)
    return {**state, "variance": (state["variance"] * np.float64(max(1.0, factor))).astype(np.float32)}


def _warmth(pace: Pace, steps: int) -> float:
    """Adam corrects its variance by all the layer's steps. One that began again later is still too small."""
    fresh = min(pace.steps - pace.resumed_at, steps + 1) if pace.resumed_at else steps + 1
    return math.sqrt((1 - VARIANCE_DECAY**fresh) / (1 - VARIANCE_DECAY ** (steps + 1)))


def _borne_out(layer: Layer, mean: Floats, state: Mapping[str, Floats]) -> Mapping[str, Floats]:
    """The state without the momentum that phones no longer ask for.

    Orthogonalising undoes a momentum's decay, so an expert that gets no more tokens would move for ever.
    """
    if "momentum" not in state:
        return state
    momentum = np.positive(state["momentum"], out=recycled_array(len(mean), np.float32))
    for old, new in zip(strips(layer, momentum), strips(layer, mean), strict=True):
        by_row, by_column = _squares(new)
        old[by_row == 0] = old[:, by_column == 0] = 0
        length, asked = math.sqrt(_squares(old)[0].sum()), math.sqrt(by_row.sum())
        if length > LONGEST_MEMORY * asked:
            old *= np.float64(LONGEST_MEMORY * asked / length)
    return {**state, "momentum": momentum}


def _direction(
    settings: LearningSettings,
    layer: Layer,
    mean: Floats,
    state: Mapping[str, Floats],
    steps: int,
    share: float,
) -> tuple[Floats, dict[str, Floats]]:
    if settings.optimiser == "mean":
        return mean.copy(), {}
    if method(settings.optimiser, layer) == "muon":
        return _muon(layer, mean, state, steps, share)
    momentum = _blend(state.get("momentum"), mean, MOMENTUM)
    if settings.optimiser == "momentum":
        return _blend(momentum, mean, MOMENTUM), {"momentum": momentum}
    spread, ratio = (recycled_array(len(mean), np.float32) for _ in range(2))
    variance = _blend(state.get("variance"), np.square(mean, out=spread), VARIANCE_DECAY)
    np.sqrt(np.divide(variance, np.float32(1 - VARIANCE_DECAY ** (steps + 1)), out=spread), out=spread)
    spread += np.float32(ADAM_FLOOR * spread.sum() / max(1, len(spread)) + ADAM_EPSILON)
    # Momentum inherited from another optimiser has no variance to match, and could be any size.
    np.divide(momentum, np.float32(1 - MOMENTUM ** (steps + 1)), out=ratio)
    np.clip(np.divide(ratio, spread, out=ratio), -3, 3, out=ratio)
    return ratio, {"momentum": momentum, "variance": variance}


def _muon(
    layer: Layer, mean: Floats, state: Mapping[str, Floats], steps: int, share: float
) -> tuple[Floats, dict[str, Floats]]:
    """That `share` of the step is whitened, and the rest is orthogonalised."""
    keep, keep_ahead = _muon_momenta(steps, share)
    kept = {"momentum": _blend(state.get("momentum"), mean, keep)}
    ahead = _blend(kept["momentum"], mean, keep_ahead)
    plain = np.positive(ahead, out=recycled_array(len(mean), np.float32)) if 0 < share < 1 else ahead
    if share:
        kept["recent"] = _blend(recent_of(state), mean, _muon_momenta(steps, 0.0)[0])
        kept["covariances"] = whitening.whiten(
            layer, ahead, mean, state.get("momentum"), state.get("covariances")
        )
    if share < 1:
        work = _orthogonalise if steps < SEARCH_STEPS else _orthogonalise_evenly
        side_by_side([partial(work, strip) for strip in strips(layer, plain)], plain.nbytes)
    return _blend(ahead, plain, share) if 0 < share < 1 else ahead, kept


def _muon_momenta(steps: int, share: float) -> tuple[float, float]:
    """What the momentum keeps of itself, and how much of the step it then is."""
    early, late = MUON_MOMENTUM
    plain = min(late, 1 - (1 - early) * min(1, SEARCH_STEPS / (steps + 1)))
    whitened = min(WHITENED_MOMENTUM, max(early, 1 - WHITENED_FORGETTING / (steps + 1)))
    return plain + share * (whitened - plain), plain + share * (1 - WHITENED_NOW - plain)


def _blend(old: Floats | None, new: Floats, keep: float) -> Floats:
    blended = recycled_array(len(new), np.float32)
    if old is None:
        return np.multiply(new, np.float32(1 - keep), out=blended)
    _passes.blend(blended, old, new, keep, False)
    return blended


def strips(layer: Layer, flat: Floats) -> Iterator[Floats]:
    """Views of each tensor as matrices that are no taller than they are wide."""
    for wide in whitening.wide_views(layer, flat):
        yield from np.array_split(wide, -(-len(wide) // MAX_STRIP_ROWS))


def _orthogonalise(strip: Floats) -> None:
    """Bring every singular value near 1, in place. A vector is only rescaled."""
    parts, gram = (
        np.array_split(strip, -(-strip.shape[1] // _COLUMNS_AT_ONCE), 1),
        np.zeros((len(strip),) * 2),
    )
    for part in parts:  # float32 would lose the small singular values when it squares them.
        (wide := _room_like(part, np.float64))[:] = part
        gram += wide @ wide.T
    if not 0 < gram.trace() < np.inf:
        return
    if len(strip) == 1:
        strip[:] = strip * (VECTOR_NORM / np.sqrt(gram))
        return
    squares, vectors = np.linalg.eigh(gram)
    gains = _newton_schulz_gains(squares)
    root = vectors * np.sqrt(gains)
    if squares @ gains**2 >= _FLOAT32_RANK and 1 / _FLOAT32_RANGE < gram.trace() < _FLOAT32_RANGE:
        root = root.astype(np.float32)
    mixing = root @ root.T
    for part in parts:
        part[:] = np.matmul(mixing, part, out=_room_like(part, np.float32))


def _orthogonalise_evenly(strip: Floats) -> None:
    """Muon evens out only a matrix's shorter side. This also slows the busy neurons on its longer one."""
    squares = _squares(strip)[1]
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
