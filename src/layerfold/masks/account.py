"""What one phone has spent over all models, by its own count. No I/O.

The cluster's account assumes that a phone rests between its turns. An operator that lies can invite it in
every round, or begin one period after another, and only the phone can know. Without masks the phone must
take the operator's word, so a model that had such a round costs its whole budget.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from layerfold.errors import LayerfoldError
from layerfold.masks.terms import Round, Schedule
from layerfold.privacy import accounting, gaussian, noised_scores

_ROUNDING = 1e-9
"""A saved rho may come from another machine's logarithm."""


class Turn(Struct, frozen=True, array_like=True):
    body: str
    """The terms' hash, the phone's name and the layers. Of bodies alike in these only one opens on each
    layer, so a second costs nothing. Any others can all be opened."""
    place: Annotated[int, Meta(ge=0)]
    schedule: Schedule
    model: str = ""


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
    rows = sum(count**2 for count in Counter(places).values())  # Those of one place may share their noise.
    scores = rows * (plan.score_grain * noised_scores.BOUND) ** 2
    return (shifts**2 + scores) / (2 * gaussian.VARIANCE)


def rho(turns: Sequence[Turn]) -> float:
    places = defaultdict[Schedule, list[int]](list)
    for turn in turns:
        places[turn.schedule].append(turn.place)
    return sum(_rho(plan, sorted(own)) for plan, own in places.items())


def turn(round: Round, model: str, phone: str, layers: Sequence[int]) -> Turn:
    budget = round.terms.budget
    assert budget
    return Turn(f"{round.digest.hex()} {phone} {sorted(set(layers))}", budget.place, budget.schedule, model)


def is_within(turns: Sequence[Turn], budgets: Mapping[str, float], most_rho: float) -> bool:
    """`budgets` has the rho of each model that had a round without masks, which covers its turns too.

    The operator writes the models' names, so the turns must also fit by themselves.
    """
    others = rho([one for one in turns if one.model not in budgets])
    return max(rho(turns), others + sum(budgets.values()) * (1 - _ROUNDING)) <= most_rho


def read(saved: str | bytes) -> list[Turn]:
    try:
        return msgspec.json.decode(saved, type=list[Turn])
    except (ValueError, RecursionError) as error:
        raise LayerfoldError(f"the phone's saved turns cannot be read: {error}") from None
