"""How fast this server's commits go, for admission and the close. It reads no clock."""

import math
from collections import deque
from typing import NamedTuple

_ENOUGH_BYTES, _RECENT_BYTES = 200e6, 2e9
_RECENT_COMMITS, _REMEMBERED_COMMITS = 4, 32
_CHANGED, _NOTICED_S = 4, 1.0
"""A commit of so many times the longest one remembered shows that storage has changed, unless it is short."""
FULL_OF_SUMS = 0.45
"""A log of every layer's own sum, with its part of a checkpoint, as a share of the running sums."""


class Commit(NamedTuple):
    updates: int
    fullness: float
    """Its bytes, as a share of the most that a commit of any number of updates stores."""
    seconds: float
    """From when it was due."""
    ended_s: float

    @property
    def per_s(self) -> float:
        return self.updates / self.seconds


class CommitSpeed:
    def __init__(self) -> None:
        self.last, self.recent = Commit(0, 0.0, 0.0, -math.inf), list[Commit]()
        self.remembered = deque[Commit](maxlen=_REMEMBERED_COMMITS)
        """Since storage last turned slow."""
        self.usual_s = 0.0
        """What the commit of a recent update took."""
        self.last_stored = 0.0, 0
        """How many seconds the last commit took to store, and how many bytes."""
        self._stored_s = self._stored_bytes = 0.0

    @property
    def bytes_per_s(self) -> int:
        """Or 0, until enough have been stored to tell."""
        is_clear = self._stored_bytes >= _ENOUGH_BYTES and self._stored_s
        return round(self._stored_bytes / self._stored_s) if is_clear else 0

    def have_all_taken_at_most(self, seconds: float) -> bool:
        """Of the recent commits, once there are enough to tell."""
        return len(self.recent) == _RECENT_COMMITS and all(one.seconds <= seconds for one in self.recent)

    def stored(self, seconds: float, size_bytes: int) -> None:
        kept, self.last_stored = math.exp(-size_bytes / _RECENT_BYTES), (seconds, size_bytes)
        self._stored_s = kept * self._stored_s + seconds
        self._stored_bytes = kept * self._stored_bytes + size_bytes

    def counted(self, updates: int, share_of_sums: float, due_s: float, now_s: float) -> None:
        """For a commit in an open round. A close slows every commit, which says nothing of the next round."""
        fullness = min(1.0, share_of_sums / FULL_OF_SUMS)
        self.last = last = Commit(updates, fullness, max(0.01, now_s - due_s), now_s)
        longest_s = max((one.seconds for one in self.remembered), default=0.0)
        if len(self.recent) == _RECENT_COMMITS and last.seconds > max(_NOTICED_S, _CHANGED * longest_s):
            self.remembered.clear()
        self.remembered.append(last)
        self.recent = recent = list(self.remembered)[-_RECENT_COMMITS:]
        self.usual_s = sum(one.seconds * one.updates for one in recent) / sum(one.updates for one in recent)
