"""What one phone has spent in masked rounds, by its own count. No I/O.

The cluster's account assumes that a phone rests between its turns. An operator that lies can invite it in
every round, or begin one period after another, and only the phone can know.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from layerfold.errors import LayerfoldError
from layerfold.masks.terms import Round, Schedule
from layerfold.privacy import accounting, gaussian, noised_scores


class Turn(Struct, frozen=True, array_like=True):
    terms: str
    """Their hash. Only one of a phone's bodies can be opened under them, so a second costs nothing."""
    place: Annotated[int, Meta(ge=0)]
    schedule: Schedule


def _rho(plan: Schedule, places: Sequence[int]) -> float:
    """As `accounting.spent_rho` to the period's end, for these turns in place of the worst."""
    decay, squares, shift = plan.decay / accounting.DECAY_ONE, 0.0, 0.0
    for place, until in zip(places, [*places[1:], plan.rounds], strict=True):
        fade, shift = decay ** max(0, until - place), shift + 1
        squares += shift**2 * (1 - fade**2) / (1 - decay**2)
        shift *= fade
    # Each turn may be on a chain of noise of its own, with floors of its own.
    floors = accounting.flooring(plan.values * len(places), plan.rounds, decay)
    shifts = plan.length * math.sqrt(squares) + floors
    scores = len(places) * (plan.score_grain * noised_scores.BOUND) ** 2
    return (shifts**2 + scores) / (2 * gaussian.VARIANCE)


def rho(turns: Sequence[Turn]) -> float:
    places = defaultdict[Schedule, list[int]](list)
    for turn in turns:
        places[turn.schedule].append(turn.place)
    return sum(_rho(plan, sorted(own)) for plan, own in places.items())


def with_turn(turns: Sequence[Turn], round: Round) -> list[Turn]:
    budget = round.terms.budget
    assert budget
    return list(dict.fromkeys([*turns, Turn(round.digest.hex(), budget.place, budget.schedule)]))


def read(saved: str | bytes) -> list[Turn]:
    try:
        return msgspec.json.decode(saved, type=list[Turn])
    except msgspec.DecodeError as error:
        raise LayerfoldError(f"the phone's saved turns cannot be read: {error}") from None
