"""How fast this server's commits go, for admission and the close. It reads no clock."""

import math
from collections import deque
from typing import NamedTuple

_ENOUGH_BYTES, _RECENT_BYTES = 200e6, 2e9
_RECENT_COMMITS, _ALIKE = 4, 1.2
_LEAST_FLAT_S = 2.5
"""Shorter commits are alike too if they only queue behind those of other servers."""
_CHEAPER, _MUCH_LARGER = 1.4, 4
FULL_OF_SUMS = 0.45
"""A log of every layer's own sum, with its part of a checkpoint, as a share of the running sums."""


class Commit(NamedTuple):
    updates: int
    fullness: float
    """Its bytes, as a share of the most that a commit of any number of updates stores."""
    seconds: float
    """From when it was due."""
    ended_s: float


class CommitSpeed:
    def __init__(self) -> None:
        self.recent = deque[Commit](maxlen=_RECENT_COMMITS)
        self.fixed_s = 0.0
        """What a commit takes however small it is: the quickest since about the last of one update."""
        self.is_flat = False
        """The recent commits took the same time, though some had twice the updates of others."""
        self.is_linear = False
        """Time grows with updates though bytes do not, as on a busy processor, so size gains nothing."""
        self._cheap: dict[int, float] = {}
        """The seconds for one update, by the size of each full commit that was nearly the cheapest."""
        self.last_stored = 0.0, 0
        """How many seconds the last commit took to store, and how many bytes."""
        self._stored_s = self._stored_bytes = 0.0

    @property
    def last(self) -> Commit:
        return self.recent[-1] if self.recent else Commit(0, 0.0, 0.0, -math.inf)

    @property
    def update_s(self) -> float:
        """What one more adds to a full commit. It is 0 until two of unlike sizes were as cheap for each."""
        sizes = self._cheap
        return min(sizes.values()) if sizes and max(sizes) > _CHEAPER * min(sizes) else 0.0

    @property
    def bytes_per_s(self) -> int:
        """Or 0, until enough have been stored to tell."""
        is_clear = self._stored_bytes >= _ENOUGH_BYTES and self._stored_s
        return round(self._stored_bytes / self._stored_s) if is_clear else 0

    def stored(self, seconds: float, size_bytes: int) -> None:
        kept, self.last_stored = math.exp(-size_bytes / _RECENT_BYTES), (seconds, size_bytes)
        self._stored_s = kept * self._stored_s + seconds
        self._stored_bytes = kept * self._stored_bytes + size_bytes

    def counted(self, updates: int, share_of_sums: float, due_s: float, now_s: float) -> None:
        """For a commit in an open round. A close slows every commit, which says nothing of the next round."""
        fullness = min(1.0, share_of_sums / FULL_OF_SUMS)
        self.recent.append(Commit(updates, fullness, max(0.01, now_s - due_s), now_s))
        counts, _, seconds, _ = zip(*self.recent, strict=True)
        self.fixed_s = min(*seconds, math.inf if updates == 1 else self.fixed_s or math.inf)
        are_alike = len(seconds) == _RECENT_COMMITS and max(seconds) < _ALIKE * min(seconds)
        self.is_flat = min(seconds) > _LEAST_FLAT_S and are_alike and max(counts) >= 2 * min(counts)
        if fullness < 1 or self.is_flat:
            self._cheap, self.is_linear = {}, False
        else:
            self._compare_full(updates, self.last.seconds / updates)

    def _compare_full(self, updates: int, update_s: float) -> None:
        """With the cheapest, since any other may have queued behind another server's."""
        self.is_linear &= _CHEAPER * update_s >= min(self._cheap.values(), default=math.inf)
        known = self._cheap | {updates: min(update_s, self._cheap.get(updates, math.inf))}
        dearest_s = _CHEAPER * min(known.values())
        self._cheap = {size: each_s for size, each_s in known.items() if each_s < dearest_s}
        self.is_linear |= updates >= _MUCH_LARGER * min(self._cheap)
