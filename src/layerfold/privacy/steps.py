"""The server's step on a noised total. It sees nothing else of the round, so it costs no privacy.

Each round takes back most of the last one's noise, and that works only while steps are linear in the totals
and the rate changes slowly. So this is plain momentum, but for the few directions that stand out of the
noise. Totals and rates are in deviations of the noise. `journal/private-learning.md` has what lost.
"""

import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from layerfold.learning.optimiser import Step, product, strips
from layerfold.privacy.accounting import DECAY_ONE
from layerfold.protocol.layout import Layer
from layerfold.protocol.pace import Pace
from layerfold.protocol.privacy import Period
from layerfold.protocol.weights import Floats

MOMENTUM, TRACE_DECAY, SQUARE_DECAY = 0.9, 0.95, 0.9
FIRST_RATE, GAIN = 1.5e-5, 1.25
"""Feedback sees an overshoot only after it, so the search starts below what any measured layer can bear."""
MOST_RISE = 0.3
"""Of the rate's log, in a round. Momentum takes several rounds to turn, and a faster rise outruns it."""
_DOUBTED_STEPS, _CHANCE = 12, 5.0
"""In its first steps, a faint layer's rate rises unless the feedback is against that by three deviations of
its noise, which are so many lengths of the trace. The search never makes up for an early fall by chance."""
SEARCH_ROUNDS = 40
BOOSTS = {"block": 5.0, "head": 2.0}
"""Feedback finds the best rate for the next few rounds. A period ends by fading, so it can bear more."""
_FRESH = 1 - MOMENTUM


def step(
    period: Period,
    place: int,
    layer: Layer,
    weights: Floats,
    noised: Floats,
    state: Mapping[str, Floats],
    pace: Pace | None,
    is_faint: bool = False,
) -> Step:
    """A layer with no `pace` has not stepped in this period, so its state is another optimiser's.

    A total `is_faint` if every maker has added its own noise: `journal/holders-noise.md`.
    """
    zeros, state, pace = np.zeros_like(noised), state if pace else {}, pace or Pace(FIRST_RATE)
    momentum = MOMENTUM * state.get("private_momentum", zeros) + _FRESH * noised
    direction, kept = momentum.copy(), {"private_momentum": momentum}
    for strip in strips(layer, direction):
        _cap(strip)
    rounds = period.budget.rounds
    search = max(min(SEARCH_ROUNDS, 2 * rounds / 3), rounds / 10)
    if pace.steps < search:
        if "private_trace" in state:
            agreement = product(noised, state["private_trace"])
            if state["private_place"] == place - 1:  # This total takes back noise that the trace holds.
                agreement += period.decay / DECAY_ONE * _FRESH * layer.size
            is_in_doubt = (
                is_faint
                and pace.steps <= _DOUBTED_STEPS
                and agreement > -_CHANCE * _length(state["private_trace"])
            )
            pace = _after(pace, agreement, 1 - pace.steps / search, is_in_doubt)
        kept["private_trace"] = TRACE_DECAY * state.get("private_trace", zeros) + direction
        kept["private_place"] = np.array([place], np.float32)
    boost = BOOSTS[layer.kind] ** min(1, max(0, 2 * (pace.steps / search - 1)))
    rate = pace.rate * boost * min(1, (rounds - place) / (rounds - search))
    direction *= rate
    direction += weights
    return Step(direction, kept, rate, replace(pace, steps=pace.steps + 1))


def _length(values: Floats) -> float:
    return math.sqrt(product(values, values))


def _after(pace: Pace, agreement: float, left: float, is_in_doubt: bool) -> Pace:
    square = SQUARE_DECAY * pace.square + (1 - SQUARE_DECAY) * agreement**2
    vote = min(1.0, agreement / math.sqrt(square / (1 - SQUARE_DECAY**pace.steps))) if square else 0.0
    rise = min(MOST_RISE, (1.0 if is_in_doubt else vote) * GAIN * math.sqrt(left / pace.steps))
    return Pace(pace.rate * math.exp(rise), square, pace.steps)


def _cap(strip: Floats) -> None:
    """Cut the singular values, in place, to the largest that noise alone would have."""
    edge = _FRESH * sum(map(math.sqrt, strip.shape))
    squares, vectors = np.linalg.eigh((strip @ strip.T).astype(np.float64) / edge**2)
    over = squares > 1
    directions = vectors[:, over].astype(np.float32)
    strip -= (directions * (1 - squares[over] ** -0.5).astype(np.float32)) @ (directions.T @ strip)
