"""When a phone should check in next.

Nothing can call a phone, so a surge is filled only from those that come anyway. The fleet is therefore told
to come at a steady rate, a few times what rounds use: each phone waits the fleet's size over that rate.
When too few come, as at night or after the goal was raised, some are told to come for the next round.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from layerfold.aggregator.admission import timetable
from layerfold.aggregator.admission.lots import Luck
from layerfold.protocol.settings import RoundSettings

_RESERVE = 1.75
"""Check-ins for each invitation, while a round invites on schedule."""
LEEWAY = 0.1
"""A phone may come this much sooner or later. One that always comes sooner does no harm."""
_LEAST_PER_S = 20.0
"""So few cost next to nothing, and keep a small fleet ready for rounds that take seconds."""
_LONGEST_S = 2 * 86_400.0
_CHANCES_A_SPREAD = 20
_NEEDED_VISITS = 3
"""In a round. With one, a phone of rare reach often came while the round invited nobody, or skipped it."""


def waits_s(away: Mapping[str, float], per_s: float, max_share: float) -> tuple[float, dict[str, float]]:
    """The usual mean wait, and the longer ones of makers that would otherwise come beyond their share.

    A maker that invents phones thus lengthens only its own wait.
    """
    most_per_s = per_s * max(max_share, 1 / max(1, len(away)))
    left, longer = sum(away.values()), {}
    for maker, count in sorted(away.items(), key=lambda item: -item[1])[:-1]:
        if count / most_per_s <= left / per_s or per_s <= most_per_s:
            break
        longer[maker] = min(_LONGEST_S, count / most_per_s)
        left, per_s = left - count, per_s - most_per_s
    return min(_LONGEST_S, left / per_s), longer


class Recall(NamedTuple):
    """The rule for one window."""

    usual_s: float = 0.0
    longer_s: Mapping[str, float] = {}
    least_s: float = 1.0
    round_s: float = math.inf
    supply: float = 1.0
    """Check-ins, as a share of those wanted."""

    @classmethod
    def plan(
        cls,
        settings: RoundSettings,
        away: Mapping[str, float],
        arriving_per_s: float,
        last_round_s: float,
        window_s: float,
        models: int = 1,
    ) -> "Recall":
        spread_s = timetable.spread_s(settings)
        round_s = min(last_round_s, settings.deadline_s, spread_s + settings.phone_s)
        over_s = max(spread_s, min(settings.phone_s, round_s) / 2, 1.0)
        per_s = max(_LEAST_PER_S / models, _RESERVE * settings.goal / settings.return_rate / over_s)
        usual_s, longer_s = waits_s(away, per_s, settings.max_maker_share)
        return cls(
            usual_s, longer_s, max(window_s, spread_s / _CHANCES_A_SPREAD), round_s, arriving_per_s / per_s
        )

    def wait_s(self, maker: str, luck: Luck, is_needed: bool) -> float:
        """As many phones a second as are lacking are called back for the next round, and any that is needed.

        The spread keeps phones from coming in waves, or always at the same time of day.
        """
        mean_s = self.longer_s.get(maker, self.usual_s)
        if is_needed or luck.recall * self.supply < 1 - self.supply:
            mean_s = min(mean_s, self.round_s / (_NEEDED_VISITS if is_needed else 1))
        return max(self.least_s, mean_s) * (0.5 + luck.wait)
