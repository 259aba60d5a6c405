"""The door of commits: uploads are let in at the rate that keeps a commit short. It reads no clock.

A phone waits for the commit under way and then for its own. So the rate is what commits have been storing,
times the root of how much longer they could take. The root keeps it from swinging, since an upload that is
let in now reaches a commit only seconds later.
"""

import math
from collections import deque
from dataclasses import dataclass

from layerfold.aggregator.settings import AggregatorSettings

_AIM_S = 1.1
"""For a commit. Heavy commits come early, so that keeps storage busy, and nearly every wait under 5 s."""
_OVER_FIXED, _OVER_OTHERS, _OF_INTERVAL, _LEAST_AIM_S = 1.4, 2, 0.6, 0.9
_STALLED_AIMS, _AMPLE = 1.3, 2
_BURST_S, _LEAST_PER_S = 0.5, 0.05
_KEPT = 0.75
"""Each commit weighs so much less than the next."""
_RUN, _FAR_FEWER, _NO_QUICKER = 4, 0.6, 0.75
_TOGETHER_S, _IDLE_S = 0.1, 4.0


@dataclass
class _Commit:
    """As its receipts show it. It began when it was due, or when its last update arrived."""

    began_s: float
    ended_s: float
    updates: int = 0

    @property
    def seconds(self) -> float:
        return max(0.01, self.ended_s - self.began_s)


class Commits:
    def __init__(self, settings: AggregatorSettings) -> None:
        self._settings, self._interval_s = settings, settings.commit_interval_s
        self.spacing_s = math.inf
        """The usual time between commits, if they come early."""
        self._waiting: dict[object, float] = {}
        self._recent = deque[_Commit](maxlen=_RUN)
        self._earlier = 0.0, 0.0, 0.0
        """Of all commits but the last, faded: updates, the time covered, and updates times seconds."""
        self._per_s, self._credit, self._credited_s = math.inf, 0.0, 0.0
        self._usual_s, self._ended_s = 0.0, -math.inf
        self._fixed_s = self.others_s = 0.0
        """What a commit takes however small it is, and what the other servers' take. 0 if unknown."""

    def usual_s(self, now_s: float) -> float:
        """What a commit has taken here of late, or 0 if there was none."""
        return self._usual_s if now_s < self._ended_s + _IDLE_S else 0.0

    def _aim_s(self) -> float:
        """It is shorter while other servers are quick, since steering phones to them is then free."""
        aim_s = min(max(_AIM_S, _OVER_FIXED * self._fixed_s), _OVER_OTHERS * (self.others_s or math.inf))
        return max(aim_s, _LEAST_AIM_S, _OF_INTERVAL * self._interval_s)

    def has_room(self, seniority: float, now_s: float) -> bool:
        """A phone may run ahead of the rate by `seniority` bursts, so the first in line gets in first."""
        aim_s, waited_s = self._aim_s(), now_s - next(iter(self._waiting.values()), now_s)
        if waited_s > max(aim_s, self._interval_s) + _STALLED_AIMS * aim_s:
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

    def answered(self, upload: object, is_counted: bool, now_s: float) -> None:
        arrived_s, settings = self._waiting.pop(upload), self._settings
        if not is_counted:
            return
        if now_s > self._ended_s + _TOGETHER_S:
            self._next_commit(now_s)
        last = self._recent[-1]
        last.updates, last.began_s = last.updates + 1, max(last.began_s, arrived_s)
        self._ended_s, self._interval_s = now_s, settings.commit_interval_s
        if self._interval_s and last.updates >= settings.busy_updates:
            self._interval_s = max(self._interval_s, settings.busy_commit_interval_s)
        updates, covered_s, update_seconds = self._with_last()
        self._usual_s = update_seconds / updates
        room = self._aim_s() / self._usual_s
        # Commits that are quick because few phones came are no sign that fewer could.
        least_per_s = self._per_s if room > _AMPLE and self._per_s < math.inf else _LEAST_PER_S
        self._per_s = max(least_per_s, updates / covered_s * math.sqrt(room))

    def _with_last(self) -> tuple[float, float, float]:
        (updates, covered_s, update_seconds), last = self._earlier, self._recent[-1]
        return (
            _KEPT * updates + last.updates,
            _KEPT * covered_s + max(last.seconds, min(self._interval_s, self.spacing_s)),
            _KEPT * update_seconds + last.updates * last.seconds,
        )

    def _next_commit(self, now_s: float) -> None:
        recent, began_s = self._recent, self._ended_s
        if recent:
            self._earlier = self._with_last()
            due_s = recent[-1].began_s + min(self._interval_s, self.spacing_s)
            began_s = max(began_s, due_s) if due_s < now_s else began_s
            self._fixed_s = min(self._fixed_s, recent[-1].seconds)
        if len(recent) == _RUN and recent[-1].updates <= max(1, _FAR_FEWER * recent[0].updates):
            quickest_s = min(one.seconds for one in recent)
            if quickest_s > _NO_QUICKER * recent[0].seconds:  # As between sites: fewer phones do not help.
                self._fixed_s = quickest_s
        recent.append(_Commit(began_s, now_s))
