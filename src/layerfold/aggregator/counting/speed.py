"""How fast this server's commits go, for admission and the close. It reads no clock."""

import math
import statistics
from collections import deque
from collections.abc import Collection, Sequence
from typing import NamedTuple

_ENOUGH_BYTES, _RECENT_BYTES = 200e6, 2e9
_RECENT_COMMITS, _ALIKE = 4, 1.2
_REMEMBERED_COMMITS, _ENOUGH_TO_COMPARE, _ENOUGH_TO_BE_SURE = 32, 4, 8
_LOOSELY, _HARDLY = 0.5, 0.3
"""Correlations of commits' times with their updates."""
_JITTER_S = 0.1
_LEAST_FLAT_S = 2.5
"""Shorter commits are alike too if they only queue behind those of other servers."""
_LONGER, _CHEAPER, _MUCH_LARGER = 1.1, 1.4, 4
FULL_OF_SUMS = 0.45
"""A log of every layer's own sum, with its part of a checkpoint, as a share of the running sums."""


class Commit(NamedTuple):
    updates: int
    fullness: float
    """Its bytes, as a share of the most that a commit of any number of updates stores."""
    seconds: float
    """From when it was due."""
    ended_s: float


def _correlation(counts: Sequence[int], seconds: Sequence[float]) -> float:
    return statistics.correlation(counts, seconds) if len(set(counts)) > 1 < len(set(seconds)) else 0.0


def _of_no_update_s(counts: Sequence[int], seconds: Sequence[float]) -> float:
    """By the line through them. The quickest commit may have been only lucky."""
    return max(0.0, statistics.linear_regression(counts, seconds).intercept)


def _rests_on_one(commits: Collection[Commit]) -> bool:
    """Whether only the largest makes time seem to grow. A ration would never put that to the test again."""
    counts, _, seconds, _ = zip(*sorted(commits)[:-1], strict=True)
    is_sure = len(counts) >= _ENOUGH_TO_BE_SURE and max(counts) >= _MUCH_LARGER * min(counts)
    return is_sure and _correlation(counts, seconds) <= _LOOSELY


class CommitSpeed:
    def __init__(self) -> None:
        self.recent = deque[Commit](maxlen=_RECENT_COMMITS)
        self.fixed_s = 0.0
        """What a commit takes however small it is: the quickest since about the last of one update."""
        self.unexplained_s = 0.0
        """The part of a commit's mean time that its size does not explain."""
        self._remembered = deque[Commit](maxlen=_REMEMBERED_COMMITS)
        self.is_flat = False
        """The recent commits took the same time, though some had twice the updates of others."""
        self.is_linear = False
        """Time grows with updates though bytes do not, as on a busy processor, so size gains nothing."""
        self.grows_elsewhere = False
        """Small commits that queue behind such a server's take the same time whatever they hold."""
        self._cheap: dict[int, float] = {}
        """The seconds for one update, by the size of each full commit that was nearly the cheapest."""
        self._have_swollen = False
        self.last_stored = 0.0, 0
        """How many seconds the last commit took to store, and how many bytes."""
        self._stored_s = self._stored_bytes = 0.0

    @property
    def last(self) -> Commit:
        return self.recent[-1] if self.recent else Commit(0, 0.0, 0.0, -math.inf)

    @property
    def grows(self) -> bool:
        """Whether two full commits of unlike sizes were as cheap for each update, or three have swollen."""
        return bool(self._cheap) and (max(self._cheap) > _CHEAPER * min(self._cheap) or self._have_swollen)

    @property
    def _are_swelling(self) -> bool:
        """Three in a row grew longer, and no cheaper. Commits behind other servers' never look cheap."""
        three = list(self.recent)[-3:]
        if len(three) < 3 or any(one.fullness < 1 for one in three):
            return False
        first, second, last = three
        is_no_cheaper = _ALIKE * last.seconds / last.updates > first.seconds / first.updates
        are_longer = _LONGER * first.seconds < second.seconds < last.seconds / _LONGER
        return are_longer and is_no_cheaper and last.updates > _CHEAPER * first.updates

    @property
    def update_s(self) -> float:
        """What each took in the last two commits, behind other servers' too. 0 unless the last was full."""
        two = list(self.recent)[-2:]
        return sum(one.seconds for one in two) / sum(one.updates for one in two) if self._cheap else 0.0

    def most_within(self, seconds: float) -> float:
        """The updates in a commit of that length, by the recent ones that took about as long as the last.

        All of the difference in their times is put down to their sizes.
        """
        last_s = self.last.seconds
        alike = (one for one in self.recent if last_s / _ALIKE < one.seconds < last_s * _ALIKE)
        counts, _, took_s, _ = zip(*alike, strict=True)
        more = (max(counts) - min(counts)) * (seconds - max(took_s)) / (max(took_s) - min(took_s) + _JITTER_S)
        return float(min(max(counts) + more, max(counts) * max(2, max(counts) / min(counts))))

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
        are_alike &= not self.grows_elsewhere
        self.is_flat = min(seconds) > _LEAST_FLAT_S and are_alike and max(counts) >= 2 * min(counts)
        self._compare_remembered()
        if fullness < 1 or self.is_flat:
            self._cheap = {}
            self.is_linear = False
            self._have_swollen = False
        else:
            self._compare_full(updates, self.last.seconds / updates)

    def _compare_remembered(self) -> None:
        """Between sites, or behind other models, the quickest commit was only a lucky one."""
        self._remembered.append(self.last)
        counts, _, seconds, _ = zip(*self._remembered, strict=True)
        correlation = _correlation(counts, seconds)
        mean_s = statistics.fmean(seconds)
        if len(counts) >= _ENOUGH_TO_COMPARE:
            is_unexplained = correlation <= _LOOSELY or _rests_on_one(self._remembered)
            self.unexplained_s = mean_s if is_unexplained else _of_no_update_s(counts, seconds)
        is_sure = len(counts) >= _ENOUGH_TO_BE_SURE and max(counts) >= _MUCH_LARGER * min(counts)
        if is_sure and correlation <= _HARDLY and not self.grows_elsewhere:
            self.is_flat |= mean_s > _LEAST_FLAT_S

    def _compare_full(self, updates: int, update_s: float) -> None:
        """With the cheapest, since any other may have queued behind another server's."""
        is_no_cheaper = _CHEAPER * update_s >= min(self._cheap.values(), default=math.inf)
        self.is_linear &= is_no_cheaper
        self._have_swollen = is_no_cheaper and (self._have_swollen or self._are_swelling)
        known = self._cheap | {updates: min(update_s, self._cheap.get(updates, math.inf))}
        dearest_s = _CHEAPER * min(known.values())
        self._cheap = {size: each_s for size, each_s in known.items() if each_s < dearest_s}
        self.is_linear |= updates >= _MUCH_LARGER * min(self._cheap)
