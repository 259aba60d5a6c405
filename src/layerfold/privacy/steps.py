"""The server's step on a noised total. It sees nothing else of the round, so it costs no privacy.

Each round takes back most of the last one's noise, and that works only while steps are linear in the totals
and the rate changes slowly. So this is plain momentum, but for the few directions that stand out of the
noise. Totals and rates are in deviations of the noise. `journal/private-learning.md` has what lost.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from layerfold.learning.optimiser import Step, product, strips
from layerfold.learning.rates import SEARCH_STEPS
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
_SIGNAL_DEVIATIONS, _EVIDENCE_DECAY = 5.0, 0.98
"""So a faint layer stays at its first step until its totals have shown a signal."""
UPHILL_SHARE = 0.1
"""Of the rate, in the search, while the total clearly points against the momentum: it has overshot."""
SEARCH_ROUNDS = 40
BOOSTS = {"block": 5.0, "head": 2.0}
"""Feedback finds the best rate for the next few rounds. A period ends by fading, so it can bear more."""
AGE_A_ROUND_DONE, AGE_A_ROUND_LEFT = 2, 4
"""The average is of about a quarter of the period so far, and of at most half as many rounds as are left."""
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
    is_waiting = is_uphill = False
    if pace.steps < search:
        if "private_trace" in state:
            # This total takes back noise that the trace and the momentum hold.
            decay = period.decay / DECAY_ONE if state["private_place"] == place - 1 else 0.0
            along, ahead = (
                _Pull.of(noised, state[f"private_{each}"], decay) for each in ("trace", "momentum")
            )
            if is_faint and pace.steps == 1:
                kept["private_evidence"], is_waiting = _weighed(state, along, decay, layer.size)
            if not is_waiting:
                pace = _searched(pace, along, search, place, is_faint)
            is_uphill = ahead.is_against
        kept["private_trace"] = TRACE_DECAY * state.get("private_trace", zeros) + direction
        kept["private_place"] = np.array([place], np.float32)
    rate = pace.rate
    if is_faint:  # The search may be making up for a wait, and momentum cannot follow so fast.
        last = float(state.get("private_rate", [rate])[0])
        pace = replace(pace, rate=min(rate, last)) if is_uphill else pace
        rate = min(pace.rate, last * math.exp(MOST_RISE))
        kept["private_rate"] = np.array([rate], np.float32)
    boost = BOOSTS[layer.kind] ** min(1, max(0, 2 * (pace.steps / search - 1)))
    rate *= (UPHILL_SHARE if is_uphill else boost) * min(1, (rounds - place) / (rounds - search))
    direction *= rate
    direction += weights
    return Step(direction, kept, rate, pace if is_waiting else replace(pace, steps=pace.steps + 1))


def age(period: Period, place: int) -> int:
    """The count that sets the length of the shipped average, after the step at this place.

    The search finds a rate by passing it, and the boost keeps it above what suits the noise. The weights
    therefore wander, and only their average is fit to ship. The period ends by fading, so its last weights
    need none. `journal/bugs/private-releases-shipped-the-overshoot.md` has the measurements.
    """
    done = place + 1
    return SEARCH_STEPS + min(AGE_A_ROUND_DONE * done, AGE_A_ROUND_LEFT * (period.budget.rounds - done))


class _Pull(NamedTuple):
    """Of a total, along earlier steps of that length."""

    agreement: float
    length: float

    @classmethod
    def of(cls, noised: Floats, earlier: Floats, decay: float) -> "_Pull":
        agreement = product(noised, earlier) + decay * _FRESH * len(noised)
        return cls(agreement, math.sqrt(product(earlier, earlier)))

    @property
    def is_against(self) -> bool:
        return self.agreement <= -_CHANCE * self.length


def _weighed(state: Mapping[str, Floats], along: _Pull, decay: float, size: int) -> tuple[Floats, bool]:
    """The sum of recent agreements with its variance, and whether noise alone could have given it.

    Most of their noise cancels in the sum. One that is beyond chance counts only if the last was too, since
    a holder that has just restarted takes nothing back, which looks like a signal.
    """
    total, variance, was_far = map(float, state.get("private_evidence", (0, 0, 0)))
    is_far = abs(along.agreement) > _CHANCE * along.length
    total = _EVIDENCE_DECAY * total + (along.agreement if was_far or not is_far else 0.0)
    fresh = (decay * _FRESH) ** 2 * size + ((1 - decay) * along.length) ** 2
    variance = _EVIDENCE_DECAY**2 * variance + 2 * fresh
    is_noise = total**2 <= _SIGNAL_DEVIATIONS**2 * (variance + along.length**2)
    return np.array([total, variance, is_far], np.float32), is_noise


def _searched(pace: Pace, along: _Pull, search: float, place: int, is_faint: bool) -> Pace:
    is_in_doubt = is_faint and pace.steps <= _DOUBTED_STEPS and not along.is_against
    pace = _after(pace, along.agreement, search, is_in_doubt)
    if is_faint and along.agreement > 0 and pace.steps < place < search:
        # It makes up for a round that it waited.
        return _after(replace(pace, steps=pace.steps + 1), along.agreement, search, is_in_doubt)
    return pace


def _after(pace: Pace, agreement: float, search: float, is_in_doubt: bool) -> Pace:
    square = SQUARE_DECAY * pace.square + (1 - SQUARE_DECAY) * agreement**2
    vote = min(1.0, agreement / math.sqrt(square / (1 - SQUARE_DECAY**pace.steps))) if square else 0.0
    left = 1 - pace.steps / search
    rise = min(MOST_RISE, (1.0 if is_in_doubt else vote) * GAIN * math.sqrt(left / pace.steps))
    return Pace(pace.rate * math.exp(rise), square, pace.steps)


def _cap(strip: Floats) -> None:
    """Cut the singular values, in place, to the largest that noise alone would have."""
    edge = _FRESH * sum(map(math.sqrt, strip.shape))
    squares, vectors = np.linalg.eigh((strip @ strip.T).astype(np.float64) / edge**2)
    over = squares > 1
    directions = vectors[:, over].astype(np.float32)
    strip -= (directions * (1 - squares[over] ** -0.5).astype(np.float32)) @ (directions.T @ strip)
