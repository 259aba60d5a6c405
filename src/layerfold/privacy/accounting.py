"""From a budget to a plan, and from rounds to what is spent. `journal/privacy-accounting.md` has the proof.

Round t releases its total plus `z[t] - floor(λ z[t-1])`. Whoever knows all else can work back to each `z[t]`,
shifted by the one phone's updates so far, each faded by λ a round. Those shifts are integers, so each round
is a discrete Gaussian mechanism, and rho is the sum of their squares over twice the variance.
"""

import math

import numpy as np
from msgspec import convert
from msgspec.structs import asdict
from numpy.typing import NDArray

from layerfold.privacy.gaussian import VARIANCE
from layerfold.protocol.layout import Layout
from layerfold.protocol.privacy import Budget, Period, Spending

DECAY_ONE = 1024
LEAST_LEFT = 0.01
"""Of the budget. A period on less would be nearly all noise."""
_NORM_BITS = 20
"""Rounding then costs a layer under 1% of its norm, and thousands of updates fit a 32-bit sum."""
_MARGIN = 1e-5
"""Aggregators plan a period each for itself, and their logarithms may differ in the last bit."""
_LAST_BITS = 1e-9
_SAMPLER_DELTA = 1e-3
"""The share of delta that covers the rounding of the sampler's table."""
_ORDERS = 1 + np.geomspace(0.05, 20_000, 8192)


def _conversion(delta: float) -> NDArray[np.float64]:
    """Canonne, Kamath and Steinke's bound: at each Rényi order, epsilon is order × rho plus this."""
    log_delta = math.log(delta * (1 - _SAMPLER_DELTA))
    terms: NDArray[np.float64] = np.log1p(-1 / _ORDERS) - (log_delta + np.log(_ORDERS)) / (_ORDERS - 1)
    return terms


def epsilon_of(rho: float, delta: float) -> float:
    return max(0.0, float((_ORDERS * rho + _conversion(delta)).min())) if rho else 0.0


def rho_of(epsilon: float, delta: float) -> float:
    return max(0.0, float(((epsilon - _conversion(delta)) / _ORDERS).max())) if epsilon else 0.0


def sensitivity(rounds: int, gap: int, decay: float) -> float:
    """The norm of all the shifts, for updates of norm 1. The worst phone comes first, then every `gap`."""
    squares = shift = 0.0
    for turn in range(0, rounds, gap):
        shift = shift * decay**gap + 1
        squares += shift**2 * (1 - decay ** (2 * min(gap, rounds - turn))) / (1 - decay**2)
    return math.sqrt(squares)


def flooring(values: int, rounds: int, decay: float) -> float:
    """The floor moves each value's shift by less than 1 a round."""
    return math.sqrt(values * rounds) / (1 - decay)


def spent_rho(period: Period, rounds: int) -> float:
    decay = period.decay / DECAY_ONE
    shifts = (period.norm << period.shift) * sensitivity(rounds, period.gap, decay)
    training = (shifts + flooring(period.values, rounds, decay)) ** 2 / (2 * VARIANCE)
    return period.rho_before + training + period.score_rho * math.ceil(rounds / period.gap)


def round_rho(period: Period) -> float:
    """The most that any one round of the period costs."""
    decay = period.decay / DECAY_ONE
    shift = (period.norm << period.shift) / (1 - decay**period.gap) + flooring(period.values, 1, decay)
    return shift**2 / (2 * VARIANCE) + period.score_rho


def score_gain(period: Period, bound: int) -> int:
    """What to multiply a sum by before its noise, if one phone's norm in it is at most `bound`."""
    return math.floor(math.sqrt(2 * VARIANCE * period.score_rho) * (1 - 2.0**-20) / bound)


def rho_before(budget: Budget, spent: Spending | None) -> float:
    return max(spent.rho if spent else 0.0, rho_of(budget.spent_at_least, budget.delta))


def rho_left(budget: Budget, spent: Spending | None) -> float:
    """0 once too little is left for a period."""
    whole = rho_of(budget.epsilon, budget.delta)
    left = whole * (1 - _MARGIN) - rho_before(budget, spent)
    return 0.0 if left < LEAST_LEFT * whole else left


def _goes_on(spent: Spending, budget: Budget) -> bool:
    """Not if more has been declared since, for its period was planned on what was left before."""
    if not (spent.period and spent.period.budget == budget and spent.rounds < budget.rounds):
        return False
    return spent.rho <= spent_rho(spent.period, spent.rounds) * (1 + _LAST_BITS)


def gap_of(budget: Budget) -> int:
    """The fewest rounds from one of a phone's turns to its next."""
    return math.ceil(budget.rounds / budget.turns)


def plan(budget: Budget, spent: Spending | None, layout: Layout, version: int) -> Period | None:
    """The period that the round of `version` is in, after `spent`. None if the budget is spent."""
    budget = convert(asdict(budget), Budget)
    if spent and _goes_on(spent, budget):
        return spent.period
    left = rho_left(budget, spent)
    gap = gap_of(budget)
    if not left:
        return None
    # Taking back more leaves less noise in the weights, but a phone's update then shows for longer.
    decay = math.floor(DECAY_ONE * (1 - 1 / math.sqrt(gap * min(3, budget.turns)))) if gap > 1 else 0
    first_layer = max(0, len(layout.layers) - budget.layers)
    values = sum(layer.size for layer in layout.layers[first_layer:])
    shifts = math.sqrt(2 * VARIANCE * left * (1 - budget.scores_share))
    shifts -= flooring(values, budget.rounds, decay / DECAY_ONE)
    norm = math.floor(shifts / sensitivity(budget.rounds, gap, decay / DECAY_ONE))
    if norm < 1:
        return None
    shift = max(0, norm.bit_length() - _NORM_BITS)
    return Period(
        budget=budget,
        first_version=version,
        first_layer=first_layer,
        gap=gap,
        decay=decay,
        norm=norm >> shift,
        shift=shift,
        values=values,
        rho_before=rho_before(budget, spent),
        score_rho=left * budget.scores_share / math.ceil(budget.rounds / gap),
    )


def spending(rho: float, delta: float, private_since: int | None) -> Spending:
    return Spending(epsilon=epsilon_of(rho, delta), delta=delta, rho=rho, private_since=private_since)


def after_plain_round(spent: Spending | None) -> Spending | None:
    """What was spent is remembered, in case privacy is switched on again."""
    return spent and spending(spent.rho, spent.delta, None)
