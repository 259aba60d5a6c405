"""The door of commits of 0.7.0, with its statistics and its pace, as a rival."""

import itertools, math, statistics
from collections import deque
from collections.abc import Collection, Sequence
from statistics import fmean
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


_LONGEST_S, _NEARLY_LONGEST_S = 8.0, 5.3
"""For a full commit. A phone waits for up to two."""
_FILLING_UPDATES = 32
"""More than these add few bytes to a commit."""
_RATION_S = 0.7
"""What rationed updates may add to the part of a commit that fewer would not shorten."""
_UNLUCKY, _LONGEST_EXCUSED_S = 2, 3.0
"""A commit may take so many times the mean, if fewer updates would not shorten it."""
_WELL_WITHIN = 0.7
_OVER_OTHERS, _QUICK_S = 2, 0.9
"""A server is slow if its commits take so many times the others', and longer than this."""
_STALLED = 1.3
"""Times what a commit should take."""
_OF_INTERVAL = 0.6
"""A commit that takes only this share of the time between two is never too long."""
_BURST_S, _LEAST_PER_S = 0.5, 0.1
_QUICK_RETRIES, _RETRY_GROWTH, _LONGEST_RETRY_S = 2, 1.5, 8.0
_LINE_S = 10.0
"""For so long after a refusal, phones are taken to be waiting outside."""
_DOUBLING_S, _MOST_DOUBLINGS = 4.0, 16
"""A ration that has brought no commit for `_LINE_S` doubles this often. Only a commit corrects it."""


def retry_after_s(times_kept_out: int, was_begun: bool = False) -> float:
    """For a phone that this server has kept out so often in this round, this time included.

    A phone's own waits grow only once it has tried every server, and all of them may pass it on to this one.
    """
    if was_begun:  # It goes ahead of the line.
        return 1.0
    return min(_LONGEST_RETRY_S, _RETRY_GROWTH ** min(max(0, times_kept_out - _QUICK_RETRIES), 16))


class Commits:
    def __init__(self, interval_s: float) -> None:
        self.speed, self._interval_s = CommitSpeed(), interval_s
        self.waiting: dict[object, float] = {}
        """Since when each upload has been waiting for its receipt, the oldest first."""
        self.others_s = math.inf
        """What the other servers' commits take."""
        self._credit, self._credited_s, self._kept_out_s = 0.0, 0.0, -math.inf
        self._line_began_s = -math.inf

    @property
    def usual_s(self) -> float:
        """What the commit of a recent update took."""
        recent = self.speed.recent
        return fmean([one.seconds for one in recent], [one.updates for one in recent]) if recent else 0.0

    @property
    def are_long(self) -> bool:
        """Then receipts have no time to spare."""
        return self.usual_s > _QUICK_S

    def _unless_others_are_quick(self, seconds: float) -> float:
        """Steering phones to them is then free."""
        return min(seconds, max(_QUICK_S, _OVER_OTHERS * self.others_s))

    @property
    def promising(self) -> Commit | None:
        """The later of the last two that shows a full commit to be bearable. One bad commit shuts nothing."""
        if self.speed.is_linear:
            return None
        excused_s = self._excused_s if self.usual_s < _WELL_WITHIN * self._excused_s else 0.0
        for one in itertools.islice(reversed(self.speed.recent), 2):
            share = max(one.fullness, self.speed.is_flat)
            if one.seconds <= self._unless_others_are_quick(max(excused_s, share * _LONGEST_S)):
                return one
        return None

    @property
    def _grow(self) -> bool:
        """In time, with their updates."""
        return self.speed.grows or (self.speed.grows_elsewhere and self.are_long)

    @property
    def _excused_s(self) -> float:
        """A ration aimed below what such commits take would fall until it starved the model."""
        return 0.0 if self._grow else min(_UNLUCKY * self.speed.unexplained_s, _LONGEST_EXCUSED_S)

    @property
    def _proven_room(self) -> float:
        """In updates, for commits that are nearly too long whatever they hold."""
        is_long = self.speed.last.seconds >= _NEARLY_LONGEST_S
        return self.speed.most_within(_LONGEST_S) if is_long and not self._grow else 0.0

    @property
    def have_room_to_grow(self) -> bool:
        if not (promising := self.promising):
            return False
        return promising.seconds < _NEARLY_LONGEST_S or self._proven_room >= 2 * promising.updates

    def _longest_wait_s(self, now_s: float) -> float:
        return now_s - next(iter(self.waiting.values()), now_s)

    def latest_s(self, since_s: float, now_s: float) -> float:
        """The least that the commit under way has taken, or what the last took if it ended since then."""
        last = self.speed.last
        began_s = last.ended_s + max(0.0, self._interval_s - last.seconds)
        return max(min(self._longest_wait_s(now_s), now_s - began_s), last.seconds * (last.ended_s > since_s))

    def admits(self, seniority: float, now_s: float, has_paid: bool = False) -> bool:
        """A phone may run ahead of the rate by `seniority` bursts, so the first in line gets in first.

        It adds to one commit however often it begins. So one that `has_paid` takes no more of the ration.
        """
        if now_s >= self._kept_out_s + _LINE_S:
            self._line_began_s = now_s
        last_s, fixed_s, promising = self.speed.last.seconds, self.speed.fixed_s, self.promising
        aim_s = self._unless_others_are_quick(max(self._excused_s, fixed_s + max(_RATION_S, fixed_s / 2)))
        aim_s = max(aim_s, _OF_INTERVAL * self._interval_s)
        turn_s = max(aim_s, min(promising.seconds + _RATION_S, _NEARLY_LONGEST_S) if promising else 0.0)
        has_stalled = self._longest_wait_s(now_s) > max(turn_s, self._interval_s) + _STALLED * turn_s
        # The next commit fills while this one is under way, so its duration would tell too late.
        has_stalled |= self._grow and len(self.waiting) * self.speed.update_s > _NEARLY_LONGEST_S
        is_slow = last_s > (_LONGEST_S / 2 if promising else aim_s)
        # A line must not come in all at once, even when its cause has gone.
        is_rationed = is_slow or (last_s and now_s < self._kept_out_s + _LINE_S)
        if has_stalled or (
            is_rationed
            and not has_paid
            and not self._takes_credit(self._per_s(aim_s, now_s) * self._doubt(now_s), seniority, now_s)
        ):
            self._kept_out_s = now_s
            return False
        return True

    def _doubt(self, now_s: float) -> float:
        idle_s = 0.0 if self.waiting else now_s - max(self.speed.last.ended_s, self._line_began_s)
        return float(2 ** min(_MOST_DOUBLINGS, max(0.0, idle_s - _LINE_S) / _DOUBLING_S))

    def _per_s(self, aim_s: float, now_s: float) -> float:
        if self.promising:
            # The next commit is then bearable even if every update costs as much as the last ones did.
            latest_s = self.latest_s(-math.inf, now_s)
            most = self.speed.last.updates * _LONGEST_S / latest_s
            most = max(most, _FILLING_UPDATES if latest_s < _NEARLY_LONGEST_S else 1)
            most = max(most, self._proven_room)
            return most / max(latest_s, self._interval_s, _NEARLY_LONGEST_S)
        recent = self.speed.recent
        seconds = recent[0].seconds + sum(
            max(one.seconds, min(self._interval_s, one.ended_s - before.ended_s))
            for before, one in itertools.pairwise(recent)
        )
        stored_per_s = sum(one.updates for one in recent) / seconds
        # The root keeps it from swinging, since an upload reaches a commit seconds after it is let in.
        return max(_LEAST_PER_S, stored_per_s * math.sqrt(aim_s / self.usual_s))

    def _takes_credit(self, per_s: float, seniority: float, now_s: float) -> bool:
        burst = 1 + per_s * _BURST_S
        credit = min(burst, self._credit + per_s * (now_s - self._credited_s))
        is_enough = credit + seniority * burst >= 1
        self._credit, self._credited_s = credit - is_enough, now_s
        return is_enough


_PROBE = 1.5
_CAUTION = 0.4
"""A phone that is kept out tries many times, so the pace falls only with a root of the share let in."""
_MEMORY_S = 15.0


class Pace:
    def __init__(self) -> None:
        self.let_in = self.kept_out = 0.0
        """Uploads since the last look."""
        self.longest_hold_s = self._hold_s = 0.0
        self._in_per_s = self._out_per_s = self._carried_per_s = 0.0

    def lift(self) -> None:
        """The cause of the refusals has gone."""
        self.kept_out, self._hold_s, self._out_per_s = 0, 0.0, 0.0

    def per_s(self, seconds: float) -> float:
        """Phones that should return each second. `seconds` have passed since the last look."""
        news = 1 - math.exp(-seconds / _MEMORY_S)
        self._in_per_s += news * (self.let_in / seconds - self._in_per_s)
        self._out_per_s += news * (self.kept_out / seconds - self._out_per_s)
        self._hold_s = min(
            self.longest_hold_s, max(0.0, self._hold_s + (seconds if self.kept_out else -seconds))
        )
        share_out = self._out_per_s / (self._out_per_s + self._in_per_s + 1 / _MEMORY_S)
        # Only a server with a line shows its limit. One without shows a part of it.
        has_line = self.kept_out and share_out > 1 / 2
        self._carried_per_s = max(self._in_per_s, 0.0 if has_line else self._carried_per_s)
        self.let_in = self.kept_out = 0
        return float(_PROBE * self._carried_per_s * (1 - share_out) ** _CAUTION) if self._hold_s else math.inf
