"""The door of commits. It reads no clock, and judges only by the last few commits.

A commit's bytes have a ceiling, however many updates it holds. So slow storage makes commits longer and each
update cheaper, and the door stays open as long as a full commit would be bearable. Only past that does it
ration uploads, to the rate that keeps commits short. See journal/longer-commits-first.md.
"""

import itertools
import math
from statistics import fmean

from layerfold.aggregator.counting.speed import Commit, CommitSpeed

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
