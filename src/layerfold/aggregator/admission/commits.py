"""The door of commits: a window of uploads. It reads no clock.

Invariant: unless commits are quick, an upload is let in only while fewer wait for receipts than the commits
would store in the allowed wait. One may always wait, so commits go on and correct the window. Fewer updates
cannot shorten the fixed part of a commit, so that part lengthens the allowed wait.
See journal/window-of-commits.md.
"""

import math
from collections import deque
from collections.abc import Sequence
from statistics import fmean

from layerfold.aggregator.counting.speed import Commit, CommitSpeed

_LEAST_WAIT_S, _LONGEST_WAIT_S = 2.5, 18.0
_LONGEST_COMMIT_S = _LONGEST_WAIT_S / 2
_IN_COMMITS, _ROOMY = 4, 2
"""A phone waits for up to two commits, so the window grows if the allowed wait is longer than two."""
_IN_UNEXPLAINED = 10
"""That measure of the fixed part errs far on the low side."""
_SMALLER = 3
"""A commit is small beside one with this many times its updates."""
_LEAST_PLACES, _FIRST_PLACES = 2, 32
_QUICK_S, _LONG_S, _FAR_S = 0.4, 0.9, 1.25
_IN_OTHERS, _SLOW_S = 4, 1.5
"""A server whose commits take so many of the others', and this long, leaves the phones to them."""
_SENIORS_SHARE = 0.2
_LINE_S = 10.0
"""For so long after a refusal, phones are taken to be waiting outside."""
_QUICK_RETRIES, _RETRY_GROWTH, _LONGEST_RETRY_S = 2, 1.5, 8.0


def retry_after_s(times_kept_out: int, was_begun: bool = False) -> float:
    """For a phone that this server has kept out so often in this round, this time included.

    A phone's own waits grow only once it has tried every server, and all of them may pass it on to this one.
    """
    if was_begun:  # It goes ahead of the line.
        return 1.0
    return min(_LONGEST_RETRY_S, _RETRY_GROWTH ** min(max(0, times_kept_out - _QUICK_RETRIES), 16))


def allowed_wait_s(commits: Sequence[Commit], servers: int) -> float:
    """By three signs of what a commit takes however many updates it holds."""
    counts, fullness, seconds, _ = zip(*commits, strict=True)
    # If all were large, the quickest is believed only if distance could explain it.
    has_small = min(counts) <= max(_LEAST_PLACES, max(counts) / _SMALLER)
    quickest_s = min(seconds) * (has_small or min(seconds) < _FAR_S)
    # A commit's bytes have a ceiling, past which more updates are stored for nothing.
    full_s = min((one.seconds / one.fullness for one in commits if 0 < one.fullness < 1), default=math.inf)
    full_s = full_s if full_s <= _LONGEST_COMMIT_S else 0.0
    # Updates take no longer than in the best large commit, but for a queue behind other servers'.
    large = max(counts) / 2
    updates_s = fmean(counts) / max(one.per_s for one in commits if one.updates >= large)
    # Nor do bytes, of which a commit may hold many that earlier updates owe.
    bytes_s = fmean(fullness) * min(
        (one.seconds / one.fullness for one in commits if one.fullness), default=0
    )
    unexplained_s = fmean(seconds) - max(min(servers, 1 + servers / 2) * updates_s, bytes_s)
    wait_s = max(_LEAST_WAIT_S, _IN_COMMITS * max(quickest_s, full_s), _IN_UNEXPLAINED * unexplained_s)
    return min(_LONGEST_WAIT_S, wait_s)


class Commits:
    def __init__(self, interval_s: float) -> None:
        self.speed, self._interval_s = CommitSpeed(), interval_s
        self.waiting: dict[object, float] = {}
        """Since when each upload has been waiting for its receipt, the oldest first."""
        self._coming = deque[float]()
        """When those were let in from a line that no arrival has answered for yet."""
        self._others_s, self._servers, self._line_ends_s = math.inf, 1, -math.inf
        self._sized_by: Commit | None = None
        self._places, self._wait_s = float(_FIRST_PLACES), _LEAST_WAIT_S

    def hear(self, others_s: float, servers: int) -> None:
        """What the other servers' commits take, and how many serve the model, this one included."""
        self._others_s, self._servers, self._sized_by = others_s, servers, None

    @property
    def are_long(self) -> bool:
        """Then receipts have no time to spare."""
        return self.speed.usual_s > _LONG_S

    @property
    def have_room_to_grow(self) -> bool:
        """Then fewer invitations would shorten no wait."""
        self._size()
        are_quick = all(one.seconds < _QUICK_S for one in self.speed.recent[-2:])
        return are_quick or self._wait_s > max(_LEAST_WAIT_S, _ROOMY * self.speed.usual_s)

    def _size(self) -> None:
        if self._sized_by is self.speed.last or not self.speed.remembered:
            return
        self._sized_by, elsewhere_s = self.speed.last, max(_SLOW_S, _IN_OTHERS * self._others_s)
        is_slow = self.speed.usual_s > elsewhere_s
        wait_s = max(self._interval_s, allowed_wait_s(self.speed.remembered, self._servers))
        self._wait_s = elsewhere_s if is_slow else wait_s
        places = max(self.speed.recent[-2:]).per_s * self._wait_s  # Of the one with more updates.
        self._places = places if is_slow else max(places, _LEAST_PLACES)

    def _longest_wait_s(self, now_s: float) -> float:
        return now_s - next(iter(self.waiting.values()), now_s)

    def latest_s(self, since_s: float, now_s: float) -> float:
        """The least that the commit under way has taken, or what the last took if it ended since then."""
        last = self.speed.last
        began_s = last.ended_s + max(0.0, self._interval_s - last.seconds)
        return max(min(self._longest_wait_s(now_s), now_s - began_s), last.seconds * (last.ended_s > since_s))

    def admits(self, seniority: float, now_s: float, is_again: bool = False) -> bool:
        """The window is wider by `seniority`, so that the first in line gets in first.

        A line must not come in all at once, so its uploads hold places before they arrive. They do so only
        for seconds, and not if the phone was let in before, or phones that send nothing could hold them all.
        """
        has_line = now_s < self._line_ends_s
        is_quick = max(self.speed.last.seconds, self._longest_wait_s(now_s) - self._interval_s) < _QUICK_S
        if is_quick and not has_line:
            return True
        self._size()
        while self._coming and self._coming[0] < now_s - _LEAST_WAIT_S:
            self._coming.popleft()
        if len(self.waiting) + len(self._coming) >= self._places * (1 + _SENIORS_SHARE * (seniority - 1)):
            self._line_ends_s = now_s + _LINE_S
            return False
        if has_line and not is_again:
            self._coming.append(now_s)
        return True

    def arrived(self, upload: object, now_s: float) -> None:
        self.waiting[upload] = now_s
        if self._coming:
            self._coming.popleft()
