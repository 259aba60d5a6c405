"""Has the models on one server commit and poll at the same moments, so that they can share their calls."""

import math
import random

_POLLS_AFTER_COMMITS = 0.1
"""Of a period. A model that commits needs no poll, and by then it knows."""


class Rhythm:
    """One model's place in it."""

    def __init__(self, period_s: float, beside: "Rhythm | None" = None) -> None:
        self._period_s = period_s
        self._playing: set[Rhythm] = beside._playing if beside else set()
        self._phase: float = beside._phase if beside else random.SystemRandom().random()
        """Or the servers on one machine would all commit at once."""

    def play(self, is_playing: bool) -> None:
        """Only a model does that is awake, and whose phones would not feel the wait."""
        (self._playing.add if is_playing and self._period_s else self._playing.discard)(self)

    @property
    def has_company(self) -> bool:
        return self in self._playing and len(self._playing) > 1

    def commit_at_s(self, last_s: float, interval_s: float, since_s: float) -> float:
        """For updates that have waited `since_s`. One that is due much sooner than usual keeps no time."""
        if not self.has_company or interval_s < self._period_s / 2:
            return last_s + interval_s
        earliest_s = max(since_s, last_s + self._period_s / 4)
        return (math.ceil(earliest_s / self._period_s - self._phase) + self._phase) * self._period_s

    def poll_in_s(self, most_s: float, now_s: float) -> float:
        if not self.has_company or most_s < self._period_s:
            return most_s
        early_s = (now_s + most_s - (self._phase + _POLLS_AFTER_COMMITS) * self._period_s) % self._period_s
        return most_s - early_s * (early_s < self._period_s * (1 - 2 * _POLLS_AFTER_COMMITS))
