"""How long a round has been served. Its deadline and its schedule go by this."""

import math

_SLACK_S = 5.0
"""Clocks that differ by less are left alone, since the leader's reading takes time to arrive."""


class RoundClock:
    """It stands still while rounds are paused. One that ran on unaware is set back to the leader's."""

    def __init__(self, age_s: float, now_s: float) -> None:
        self._age_s, self._at_s, self._is_running = age_s, now_s, True
        self._heard_s, self._wound_until_s = age_s, math.inf

    def elapsed_s(self, now_s: float) -> float:
        return self._age_s + max(0.0, min(now_s, self._wound_until_s) - self._at_s) * self._is_running

    def wind(self, next_look_s: float, now_s: float) -> None:
        """It stops if the next look at the ledger is overdue: a frozen or cut-off server serves nobody."""
        self._age_s, self._at_s = self.elapsed_s(now_s), now_s
        self._wound_until_s = now_s + next_look_s + _SLACK_S

    def follow(self, leaders_s: float, is_paused: bool, now_s: float, was_absent: bool = False) -> None:
        """A reading that has not changed may be a dead leader's, and is trusted only after an absence."""
        age_s = self.elapsed_s(now_s)
        if (was_absent or leaders_s != self._heard_s) and abs(age_s - leaders_s) > _SLACK_S:
            age_s = leaders_s
        self._age_s, self._at_s, self._is_running, self._heard_s = age_s, now_s, not is_paused, leaders_s
