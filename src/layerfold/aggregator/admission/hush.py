"""Tells an outage of the phones' network from phones that have vanished. It reads no clock.

Phones vanish one by one. If those that only check in have stopped too, none could have uploaded either.
See journal/bugs/a-returning-fleet-was-replaced.md.
"""

import math

_MISSED_CHECK_INS = 20
"""So many fail to come by chance once in 500 million."""
_MEMORY_S = 15.0


class Hush:
    """Of one round."""

    def __init__(self, served_s: float) -> None:
        self.check_ins = 0
        """At this server, since the last look."""
        self._usual_per_s = self._quiet_s = self._past_s = 0.0
        self._news = 0
        self._looked_s = served_s

    def total_s(self, news: int, served_s: float) -> float:
        """How much of the round's time served was an outage. `news` changes when any server hears a phone."""
        seconds = max(0.0, served_s - self._looked_s)
        if not self.check_ins and news == self._news:
            self._quiet_s += seconds
        elif seconds:
            self._past_s, self._quiet_s, seconds = self._so_far_s, 0.0, seconds + self._chance_s
            self._usual_per_s += (1 - math.exp(-seconds / _MEMORY_S)) * (
                self.check_ins / seconds - self._usual_per_s
            )
        self.check_ins = 0
        self._news = news
        self._looked_s = served_s
        return self._so_far_s

    @property
    def _chance_s(self) -> float:
        """The present silence, if it may be chance."""
        return self._quiet_s if self._quiet_s * self._usual_per_s < _MISSED_CHECK_INS else 0.0

    @property
    def _so_far_s(self) -> float:
        return self._past_s + self._quiet_s - self._chance_s
