"""The stages of a phone's trip that this server can see. Each lets in only what it can finish in time.

A phone that is kept out has sent nothing, and goes to another server or tries again. What is kept out tells
admission to invite fewer. Nothing here reads a clock.
"""

import contextlib
import math
from collections import deque
from collections.abc import Iterator
from statistics import fmean

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.records import Limit
from layerfold.protocol.settings import RoundSettings

_FEW = 8
"""So many transfers are always let in."""
_TRANSFER_SHARE = 0.25
"""Of `phone_s`, for a download or an upload on average."""
_STEADY, _JUMP = 0.75, 4
_LEAST_SLACK_S, _LONGEST_WAIT_S = 1.0, 4.0
"""A receipt may take this much more than the time between commits, or up to that if no server is quick."""
_NEAR_THE_BEST = 1.4
_FIXED_PARTS, _MOST_SLACK_S = 2.5, 3.0
_RETRY_S = 2.5
"""A download that was kept out is told to come back after 2 s."""
_TOGETHER_S = 0.1
_FADING = 0.02
_OPENING, _CLOSING = 0.2, 0.7
"""How far a receipt moves the window, as a multiple of the share by which its wait was off."""


class Link:
    """One direction of the phones' traffic. It holds no more bytes than it moves in `allowed_s`.

    Slow phones look the same as a full link, until newcomers are kept out. A full link then moves bytes as
    fast as before. If the rate changes instead, phones set the pace, and are allowed twice their time.
    """

    def __init__(self) -> None:
        self.allowed_s = _LONGEST_WAIT_S
        self._open = self._open_bytes = 0
        self._most_bytes, self._slow_phones_s = math.inf, 0.0
        self._looks_when_full = deque[tuple[float, int]](maxlen=_FEW * _FEW)
        self._let_in_s = deque([-math.inf], maxlen=_FEW)
        self._now_s = self._moved_bytes = self._byte_seconds = self._seconds = 0.0

    def plan(self, allowed_s: float) -> None:
        """A round's last phones are its slowest, so what they showed is forgotten."""
        self.allowed_s, self._most_bytes = allowed_s, math.inf

    @property
    def is_full(self) -> bool:
        """A few are let in now and then whatever is open, or peers that trickle could shut it for good."""
        is_crowded = self._open >= _FEW and self._open_bytes >= self._most_bytes
        return is_crowded and self._now_s < self._let_in_s[0] + self.allowed_s / _TRANSFER_SHARE

    @contextlib.contextmanager
    def carrying(self, size_bytes: int) -> Iterator[None]:
        self._open, self._open_bytes = self._open + 1, self._open_bytes + size_bytes
        self._let_in_s.append(self._now_s)
        try:
            yield
        finally:
            self._open, self._open_bytes = self._open - 1, self._open_bytes - size_bytes

    def observe(self, moved_bytes: float, seconds: float) -> None:
        self._moved_bytes += moved_bytes
        self._byte_seconds += self._open_bytes * seconds
        self._seconds, self._now_s = self._seconds + seconds, self._now_s + seconds
        if self._seconds >= self.allowed_s / _FEW:
            self._judge(self._moved_bytes / self._seconds, self._byte_seconds / max(1, self._moved_bytes))
            self._moved_bytes = self._byte_seconds = self._seconds = 0.0

    def _judge(self, rate: float, transfer_s: float) -> None:
        looks, was_bound = self._looks_when_full, self._open_bytes >= self._most_bytes
        if (was_bound and transfer_s > _STEADY * self._slow_phones_s) or not self._open:
            self._slow_phones_s = 0.0
        if transfer_s < _STEADY * self.allowed_s or self._slow_phones_s or not self._open:
            looks.clear()
        elif looks or (was_bound and self._open >= _FEW):
            looks.append((rate + 1, self._open))
            rates, opens = zip(*looks, strict=True)
            change = (lately := fmean(rates[-2:])) / fmean(rates)
            # Sockets' buffers make the rate jump, so a small fall counts only once transfers have left.
            has_fallen = change < _STEADY and self._open < _STEADY * max(opens)
            if has_fallen or self._open < _FEW or not 1 / _JUMP < change < _JUMP:
                self._slow_phones_s = 2 * self._open_bytes / lately
        allowed_s = max(self.allowed_s, self._slow_phones_s)
        # A link that is not crowded shows only a part of what it can move.
        is_crowded = self._open >= _FEW and transfer_s > _STEADY * allowed_s
        self._most_bytes = max(rate * allowed_s, 0 if is_crowded else self._most_bytes)


class Commits:
    """From a last byte to its receipt. The window of open uploads follows the wait that they end in."""

    def __init__(self, settings: AggregatorSettings) -> None:
        self._settings = settings
        self.open, self._used, self._window = 0, 0.0, math.inf
        self._waiting: dict[object, float] = {}
        self.receipt_s = 0.0
        """The longest wait of late. It fades with each receipt, and sooner if those are rare."""
        self.kept_out_s = self._ended_s = self._busy_s = -math.inf
        self._lone_waits_s, self._least_waits_s = deque[float](maxlen=_FEW), deque[float](maxlen=2 * _FEW)
        self.quickest_s = 0.0
        """What the quicker of the last commits took. The very quickest may have been a duplicate's."""
        self._others_s = 0.0, 0.0

    def receipt_to_tell_s(self, now_s: float) -> float:
        """A server has no room to offer if it keeps phones out, and shows none while it is idle."""
        if now_s < self.kept_out_s + _LONGEST_WAIT_S:
            return max(self.receipt_s, _LONGEST_WAIT_S)
        return self.receipt_s if now_s < self._ended_s + _LONGEST_WAIT_S else 0.0

    def hear(self, receipt_s: float, quickest_s: float) -> None:
        """The best of the other servers."""
        self._others_s = receipt_s, quickest_s

    def allowed_s(self, now_s: float) -> float:
        settings, (best_s, others_quickest_s) = self._settings, self._others_s
        interval_s = settings.commit_interval_s
        if interval_s and now_s < self._busy_s + _LONGEST_WAIT_S:
            interval_s = max(interval_s, settings.busy_commit_interval_s)
        # Fewer phones would not shorten the fixed part of a commit. A lone one shows that part for certain.
        fixed_s = min(others_quickest_s or math.inf, self.quickest_s or others_quickest_s)
        lone_s = min(others_quickest_s or math.inf, min(self._lone_waits_s, default=0.0))
        least_s = interval_s + max(_LEAST_SLACK_S, min(_MOST_SLACK_S, _FIXED_PARTS * fixed_s), 2 * lone_s)
        return max(least_s, min(_LONGEST_WAIT_S, _NEAR_THE_BEST * (best_s or math.inf)))

    def is_full(self, now_s: float) -> bool:
        """A window below one lets a single phone in, for that share of the time."""
        if now_s - next(iter(self._waiting.values()), now_s) > (allowed_s := self.allowed_s(now_s)):
            return True
        rest_s = max(0.0, 1 / self._window - 1) * allowed_s
        return self.open + 1 > max(1, self._window) or now_s < self._ended_s + rest_s

    def arrived(self, upload: object, now_s: float) -> bool:
        """Its last byte has. Return whether it can have a commit to itself, at once."""
        self._waiting[upload] = now_s
        self._used += (self.open - self._used) * (1 if self.open > self._used else 1 / _FEW)
        if len(self._waiting) >= self._settings.busy_updates:
            self._busy_s = now_s
        return len(self._waiting) == 1 and now_s >= self._ended_s + self._settings.commit_interval_s

    def answered(self, upload: object, was_alone: bool, is_counted: bool, now_s: float) -> None:
        wait_s = max(0.001, now_s - self._waiting.pop(upload))
        if not is_counted:
            return
        fading = max(_FADING, min(1.0, (now_s - self._ended_s) / _LONGEST_WAIT_S / _FEW))
        self.receipt_s = max(wait_s, self.receipt_s + fading * (wait_s - self.receipt_s))
        least = self._least_waits_s  # One for each commit, whose receipts go out together.
        least.append(min(wait_s, least.pop()) if now_s < self._ended_s + _TOGETHER_S else wait_s)
        self.quickest_s = sorted(least)[len(least) // _FEW]
        self._ended_s = now_s
        if was_alone:
            self._lone_waits_s.append(wait_s)
        self._move_window(wait_s, self.allowed_s(now_s))

    def _move_window(self, wait_s: float, allowed_s: float) -> None:
        """One stall cuts it once, however many phones it held up and however long it is recalled."""
        window, room = self._window, min(2.0, allowed_s / self.receipt_s - 1)
        if room > 0:
            window += _OPENING * room * min(1.0, window)
        elif wait_s > 2 * allowed_s:
            window = min(window, self._used * 2 * allowed_s / wait_s)
        elif wait_s > allowed_s / 2:
            window = min(window, self._used + 1)
            window += _CLOSING * max(room, allowed_s / wait_s / 2 - 1) * min(1.0, window)
        self._window = max(1 / _FEW, window)


class Upload:
    """One that was let in, until its answer."""

    def __init__(self, load: "Load", size_bytes: int) -> None:
        self._load, self._was_alone = load, False
        self._sending: contextlib.ExitStack | None = contextlib.ExitStack()
        self._sending.enter_context(load.uploads.carrying(size_bytes))
        load.commits.open += 1

    def arrived(self, now_s: float) -> None:
        assert self._sending
        self._sending.close()
        self._sending, self._was_alone = None, self._load.commits.arrived(self, now_s)

    def end(self, is_counted: bool, now_s: float) -> None:
        load = self._load
        if self._sending:
            self._sending.close()
        else:
            load.commits.answered(self, self._was_alone, is_counted, now_s)
        load.commits.open -= 1
        load.counted += is_counted


class Load:
    def __init__(self, settings: AggregatorSettings) -> None:
        self.downloads, self.uploads, self.commits = Link(), Link(), Commits(settings)
        self.is_paced = False
        """If not, the operator has asked for the cohort at once, and uploads are taken as they come."""
        self.let_in = self.kept_out = self.counted = 0
        """Running totals of uploads."""
        self.kept_out_by: Limit = "uploads"
        self._download_kept_out_s = -math.inf
        self.trouble: str | None = None
        """What is wrong with this machine, if phones should go to another."""

    def plan(self, settings: RoundSettings) -> None:
        self.is_paced = bool(settings.invite_s)
        allowed_s = max(_LONGEST_WAIT_S, settings.phone_s * _TRANSFER_SHARE)
        self.downloads.plan(allowed_s)
        self.uploads.plan(allowed_s)

    def observe(self, sent_bytes: float, received_bytes: float, seconds: float) -> None:
        """What the phones' transfers have moved since the last call."""
        self.downloads.observe(sent_bytes, seconds)
        self.uploads.observe(received_bytes, seconds)

    def has_room_for_download(self, now_s: float, threads_are_behind: bool = False) -> bool:
        if is_full := threads_are_behind or self.downloads.is_full:
            self._download_kept_out_s = now_s
        return not is_full

    def downloads_wait(self, now_s: float) -> bool:
        return self.downloads.is_full or now_s < self._download_kept_out_s + _RETRY_S

    def has_room_for_upload(self, now_s: float) -> bool:
        if self.is_paced and self.uploads.is_full:
            self.keep_out("uploads")
        elif self.is_paced and self.commits.is_full(now_s):
            self.keep_out("commits")
            self.commits.kept_out_s = now_s
        else:
            return True
        return False

    def keep_out(self, by: Limit) -> None:
        self.kept_out, self.kept_out_by = self.kept_out + 1, by

    def let_upload_in(self, size_bytes: int) -> Upload:
        self.let_in += 1
        return Upload(self, size_bytes)
