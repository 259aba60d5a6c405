"""The door of commits: uploads are let in at the rate that keeps a commit short. It reads no clock.

A phone waits for the commit under way and then for its own. So the rate is what commits have been storing,
times the root of how much longer they could take. The root keeps it from swinging, since an upload that is
let in now reaches a commit only seconds later.
"""

import math

from layerfold.aggregator.counting.speed import CommitSpeed

_AIM_S = 1.3
"""For a commit. Heavy commits come early, so that keeps storage busy, and nearly every wait under 5 s."""
_OVER_FIXED, _OVER_OTHERS, _OF_INTERVAL, _LEAST_AIM_S = 1.4, 2, 0.6, 0.9
_STALLED_AIMS, _LATE, _AMPLE = 1.3, 1.5, 2
_BURST_S, _LEAST_PER_S = 0.5, 0.05
_IDLE_S = 4.0


class Commits:
    def __init__(self, speed: CommitSpeed) -> None:
        self.speed = speed
        self._waiting: dict[object, float] = {}
        self._per_s, self._credit, self._credited_s = math.inf, 0.0, 0.0
        self.others_s = 0.0
        """What the other servers' commits take, or 0 if that is unknown."""

    def usual_s(self, now_s: float) -> float:
        """What a commit has taken here of late, or 0 if there was none."""
        return self.speed.usual_s if now_s < self.speed.ended_s + _IDLE_S else 0.0

    def _aim_s(self) -> float:
        """It is shorter while other servers are quick, since steering phones to them is then free."""
        speed = self.speed
        aim_s = min(max(_AIM_S, _OVER_FIXED * speed.fixed_s), _OVER_OTHERS * (self.others_s or math.inf))
        return max(aim_s, _LEAST_AIM_S, _OF_INTERVAL * speed.interval_s)

    def _first_s(self) -> float:
        return next(iter(self._waiting.values()), math.inf)

    def were_late(self, since_s: float, now_s: float) -> bool:
        """One that is a little over the aim only because it is large is for this door to mend."""
        speed, aim_s = self.speed, self._aim_s()
        is_slow = speed.last_bytes_per_s * _LATE < (speed.bytes_per_s or math.inf)
        if speed.ended_s > since_s and speed.last_s > aim_s * (1 if is_slow else _LATE):
            return True
        return now_s - max(self._first_s(), speed.ended_s, speed.due_s + speed.interval_s) > _LATE * aim_s

    def has_room(self, seniority: float, now_s: float) -> bool:
        """A phone may run ahead of the rate by `seniority` bursts, so the first in line gets in first."""
        aim_s = self._aim_s()
        if now_s - self._first_s() > max(aim_s, self.speed.interval_s) + _STALLED_AIMS * aim_s:
            return False
        if self._per_s == math.inf:
            return True
        burst = 1 + self._per_s * _BURST_S
        self._credit = min(burst, self._credit + self._per_s * (now_s - self._credited_s))
        self._credited_s = now_s
        return self._credit + seniority * burst >= 1

    def let_in(self) -> None:
        self._credit -= self._per_s < math.inf

    def arrived(self, upload: object, now_s: float) -> None:
        """Its last byte has."""
        self._waiting[upload] = now_s

    def answered(self, upload: object, is_counted: bool) -> None:
        del self._waiting[upload]
        if is_counted and self.speed.usual_s:
            room = self._aim_s() / self.speed.usual_s
            # Commits that are quick because few phones came are no sign that fewer could.
            least_per_s = self._per_s if room > _AMPLE and self._per_s < math.inf else _LEAST_PER_S
            self._per_s = max(least_per_s, self.speed.updates_per_s * math.sqrt(room))
