"""How fast this server's commits go, for admission, early commits and the close. It reads no clock."""

import math
from collections import deque
from typing import NamedTuple

from layerfold.aggregator.settings import AggregatorSettings

_ENOUGH_BYTES, _RECENT_BYTES = 200e6, 2e9
_KEPT = 0.75
"""Each commit weighs so much less than the next."""
_RUN, _FAR_FEWER, _NO_QUICKER = 4, 0.6, 0.75


class Commit(NamedTuple):
    seconds: float
    """From when it was due."""
    updates: int


class CommitSpeed:
    def __init__(self, settings: AggregatorSettings) -> None:
        self._settings = settings
        self.last_stored = 0.0, 0
        """How many seconds the last commit took to store, and how many bytes."""
        self._stored_s = self._stored_bytes = 0.0

        self.interval_s = settings.commit_interval_s
        """Between commits of the last one's size, unless they come early."""
        self.due_s = self.ended_s = -math.inf
        self.fixed_s = 0.0
        """What a commit takes however small it is, or 0 if that is unknown."""
        self._recent = deque[Commit](maxlen=_RUN)
        self._updates = self._covered_s = self._update_seconds = 0.0

    @property
    def bytes_per_s(self) -> int:
        """Or 0, until enough have been stored to tell."""
        is_clear = self._stored_bytes >= _ENOUGH_BYTES and self._stored_s
        return round(self._stored_bytes / self._stored_s) if is_clear else 0

    @property
    def last_bytes_per_s(self) -> float:
        return self.last_stored[1] / (self.last_stored[0] or math.inf)

    @property
    def last_s(self) -> float:
        return self._recent[-1].seconds if self._recent else 0.0

    @property
    def usual_s(self) -> float:
        """What the commit of a recent update took."""
        return self._update_seconds / self._updates if self._updates else 0.0

    @property
    def updates_per_s(self) -> float:
        """Time in which no commit was due does not count."""
        return self._updates / self._covered_s if self._updates else 0.0

    def stored(self, seconds: float, size_bytes: int) -> None:
        kept, self.last_stored = math.exp(-size_bytes / _RECENT_BYTES), (seconds, size_bytes)
        self._stored_s = kept * self._stored_s + seconds
        self._stored_bytes = kept * self._stored_bytes + size_bytes

    def counted(self, updates: int, due_s: float, now_s: float) -> None:
        """For a commit in an open round. A close slows every commit, which says nothing of the next round."""
        settings, recent, seconds = self._settings, self._recent, max(0.01, now_s - due_s)
        self.interval_s = settings.commit_interval_s
        if self.interval_s and updates >= settings.busy_updates:
            self.interval_s = max(self.interval_s, settings.busy_commit_interval_s)
        self._updates = _KEPT * self._updates + updates
        self._covered_s = _KEPT * self._covered_s + max(seconds, min(self.interval_s, due_s - self.due_s))
        self._update_seconds = _KEPT * self._update_seconds + updates * seconds
        self.due_s, self.ended_s, self.fixed_s = due_s, now_s, min(self.fixed_s, seconds)
        recent.append(Commit(seconds, updates))
        if len(recent) == _RUN and updates <= max(1, _FAR_FEWER * recent[0].updates):
            quickest_s = min(one.seconds for one in recent)
            if quickest_s > _NO_QUICKER * recent[0].seconds:  # As between sites: fewer phones do not help.
                self.fixed_s = quickest_s
