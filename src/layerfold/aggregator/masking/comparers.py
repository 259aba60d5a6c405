"""How many of a maker's phones a masked round without a budget asks to compare two versions. No I/O.

Reports with a comparison and reports without one never share a sum, or the operator could subtract. So a few
phones that come after the last one to be asked would have no bucket, and their scores would be left out.
"""

import math

from layerfold.learning import weighting
from layerfold.learning.state import LearningState

_CHANCE_DEVIATIONS = 4
_MOST_OVER_EXPECTED = 2
"""If far more phones come than were expected, the rest fill a bucket of their own, and need not be asked."""


def expected_phones(state: LearningState, maker: str, goal: int, makers: int) -> float:
    """By the recent rounds, or else by an even share of the goal."""
    recent = {name: sum(one.phones) for name, one in state.coverage.items()}
    if not (total := sum(recent.values())):
        return goal / makers
    rounds = (1 - weighting.MEMORY ** max(1, state.rounds)) / (1 - weighting.MEMORY)
    return recent.get(maker, 0) / total * min(goal, total / rounds)


def most_asked(asked: int, expected: float, least_phones: int) -> int:
    """The operator's number if the other phones will surely fill a bucket, and otherwise all of them."""
    asked = max(asked, 2 * least_phones)
    enough = asked + 2 * least_phones
    surely_enough = enough + _CHANCE_DEVIATIONS * math.sqrt(enough)
    return asked if expected >= surely_enough else math.ceil(_MOST_OVER_EXPECTED * surely_enough)
