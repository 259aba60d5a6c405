"""Whether a budget can teach the model anything. One that cannot is still spent, and for good."""

import math
from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from layerfold.privacy import accounting, gaussian
from layerfold.protocol.layout import Layout
from layerfold.protocol.privacy import DEFAULT_DELTA, Period, Spending
from layerfold.protocol.settings import RoundSettings

LEAST_PHONES_A_DEVIATION = 100
"""A round's updates, end to end, over the deviation of its noise: `journal/useless-budgets.md`."""
_MASKED_DEVIATIONS = 3
"""Each maker adds the whole noise. This is for nine, so that adding one never makes the settings wrong."""


def least_phones(period: Period, is_masked: bool = False) -> int:
    deviation = math.sqrt(gaussian.VARIANCE) * (_MASKED_DEVIATIONS if is_masked else 1)
    return math.ceil(LEAST_PHONES_A_DEVIATION * deviation / (period.norm << period.shift))


def phones_a_round(settings: RoundSettings) -> int:
    """The goal, unless a budget has so many of the fleet rest that fewer are left."""
    if not (settings.budget and settings.fleet):
        return settings.goal
    return max(1, min(settings.goal, settings.fleet // accounting.gap_of(settings.budget)))


def layer_quorum(phones: int, layers: int) -> int:
    """Half of a layer's part of the least round, which no luck of the draw takes a layer below."""
    return math.ceil(phones / layers / 2)


def may_idle(period: Period, place: int, resting: int) -> bool:
    """A fleet that the guard accepts lasts half of the first gap. Sooner, `fleet` must be too low."""
    return resting > 0 and 3 * place >= period.gap


def is_out_of_turns(period: Period, place: int, settings: RoundSettings, resting: int) -> bool:
    """No round can fill before the period moves on."""
    least = least_phones(period, bool(settings.masking))
    return 0 < settings.fleet < resting + least and may_idle(period, place, resting)


def _delta_for(fleet: int) -> float:
    """The default, or else the largest power of ten below one over the fleet."""
    return min(DEFAULT_DELTA, float(f"1e-{len(str(fleet))}"))


def with_delta(settings: RoundSettings, given: Mapping[str, Any]) -> RoundSettings:
    """For a new budget, whose `given` values may name no delta. Later, a change would begin a period."""
    if settings.budget is None or "delta" in given["privacy"]:
        return settings
    return replace(settings, privacy=replace(settings.budget, delta=_delta_for(settings.fleet)))


def objection(settings: RoundSettings, spent: Spending | None, layout: Layout) -> str | None:
    """None also if nothing is left to waste."""
    budget = settings.budget
    if budget is None:
        return None
    if (period := accounting.plan(budget, spent, layout, 0)) is None:
        too_thin = (
            f"This privacy budget is too small to spread over {budget.rounds:,} rounds, so no phone would be "
            "invited. Lower privacy.rounds or privacy.layers, or raise privacy.epsilon."
        )
        return too_thin if accounting.rho_left(budget, spent) else None
    if settings.goal < (least := least_phones(period, bool(settings.masking))):
        return (
            f"The noise of this privacy budget drowns a round of {settings.goal:,} phones, so it would be "
            f"spent for nothing. Raise goal to {least:,} at the very least, or raise privacy.epsilon."
        )
    if not settings.fleet:
        return None
    if (rested := settings.fleet // period.gap) < max(least, settings.goal // 2, settings.quorum):
        return (
            f"For privacy a phone counts once in {period.gap:,} rounds, so a fleet of {settings.fleet:,} "
            f"gives only {rested:,} of a round's {settings.goal:,}. "
            "Lower privacy.rounds or raise privacy.turns."
        )
    if budget.delta * settings.fleet >= 1:
        return (
            f"A privacy.delta of {budget.delta:g} allows one of {settings.fleet:,} phones to be exposed "
            f"outright. Lower it to {_delta_for(settings.fleet):g}."
        )
    return None


def refusal(settings: RoundSettings, spent: Spending | None, layout: Layout) -> str | None:
    """For a cluster that real phones can reach. A trial on loopback is only warned."""
    if settings.simulated_phones:
        return None
    if settings.budget and not settings.fleet:
        return "A privacy budget must suit the fleet: give the number of enrolled phones with --set fleet=N."
    return objection(settings, spent, layout)
