"""The stages of a phone's trip that this server can see. Each lets in only what it can finish in time.

A phone that is kept out has sent nothing, and goes to another server or tries again. What is kept out tells
admission to invite fewer. Nothing here reads a clock.
"""

import contextlib
import math
from collections import Counter, OrderedDict, deque
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import fmean

from layerfold.aggregator.admission.commits import Commits
from layerfold.aggregator.admission.headroom import Headroom
from layerfold.aggregator.counting.speed import CommitSpeed
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.records import Limit
from layerfold.protocol.settings import RoundSettings

_FEW = 8
"""So many transfers are always let in."""
_TRANSFER_SHARE = 0.25
"""Of `phone_s`, for a download or an upload on average."""
_STEADY, _JUMP = 0.75, 4
_LEAST_ALLOWED_S = 4.0
_TRIAL_S = 2.0
_RESENDS_SENIORITY, _RESENDS_BYTES = 4.0, 1.5
"""Any phone can say that it was cut off, so that takes it only so far past the doors."""
_RETRY_S = 2.5
"""A download that was kept out is told to come back after 2 s."""


@dataclass(eq=False)
class Transfer:
    size_bytes: int
    began_s: float
    has_finished: bool = False
    """Set this once all of its bytes have moved, so that its time says what the link can do."""


class Link:
    """One direction of the phones' traffic. It holds no more bytes than it moves in `allowed_s`.

    Slow phones look the same as a full link, so it experiments. With newcomers kept out, a full link moves
    bytes as fast as before. If the rate changes instead, phones set the pace, and are allowed twice their
    time. And a shut door still lets single transfers in. One that ends quickly shows that those which it
    overtook are slow by themselves, and they no longer count.
    """

    def __init__(self) -> None:
        self.allowed_s = _LEAST_ALLOWED_S
        self._transfers = OrderedDict[Transfer, None]()
        """Those that count, the oldest first."""
        self._open_bytes, self._trials = 0, 0
        self._most_bytes, self._slow_phones_s = math.inf, 0.0
        self._looks_when_full = deque[tuple[float, int]](maxlen=_FEW * _FEW)
        self._let_in_s = -math.inf
        self._now_s = self._step_s = self._moved_bytes = self._byte_seconds = self._seconds = 0.0

    def plan(self, allowed_s: float) -> None:
        """A round's last phones are its slowest, so what they showed is forgotten."""
        self.allowed_s, self._most_bytes, self._trials = allowed_s, math.inf, 0

    @property
    def is_full(self) -> bool:
        return self.holds(1)

    def holds(self, times_its_limit: float) -> bool:
        """Trials come quickly until they are half of the transfers. More would sink a small, full link."""
        wait_s = _TRIAL_S if 2 * self._trials < len(self._transfers) else self.allowed_s / 2
        return self._is_crowded(times_its_limit) and self._now_s < self._let_in_s + wait_s

    def _is_crowded(self, times_its_limit: float = 1) -> bool:
        return len(self._transfers) >= _FEW and self._open_bytes >= times_its_limit * self._most_bytes

    @contextlib.contextmanager
    def carrying(self, size_bytes: int) -> Iterator[Transfer]:
        self._trials += self._is_crowded()
        self._transfers[transfer := Transfer(size_bytes, self._now_s)] = None
        self._open_bytes, self._let_in_s = self._open_bytes + size_bytes, self._now_s
        try:
            yield transfer
        finally:
            self._forget(transfer)
            if transfer.has_finished:
                self._excuse_those_overtaken_by(transfer)

    def _forget(self, transfer: Transfer) -> None:
        if transfer in self._transfers:
            del self._transfers[transfer]
            self._open_bytes -= transfer.size_bytes

    def _excuse_those_overtaken_by(self, quick: Transfer) -> None:
        """A far smaller one shows nothing, since a socket's buffer may have taken much of it."""
        took_s = self._now_s + self._step_s - quick.began_s
        while slow := next(iter(self._transfers), None):
            needs_s = took_s * max(1.0, slow.size_bytes / max(1, quick.size_bytes))
            is_overtaken = needs_s <= self.allowed_s / 2 and self._now_s - slow.began_s > _JUMP * needs_s
            if not is_overtaken or slow.size_bytes > _FEW * quick.size_bytes:
                return
            self._forget(slow)
            self._trials = 0

    def observe(self, moved_bytes: float, seconds: float) -> None:
        self._moved_bytes += moved_bytes
        self._byte_seconds += self._open_bytes * seconds
        self._seconds, self._now_s, self._step_s = self._seconds + seconds, self._now_s + seconds, seconds
        if self._seconds >= self.allowed_s / _FEW:
            self._judge(self._moved_bytes / self._seconds, self._byte_seconds / max(1, self._moved_bytes))
            self._moved_bytes = self._byte_seconds = self._seconds = 0.0

    def _judge(self, rate: float, transfer_s: float) -> None:
        looks, count = self._looks_when_full, len(self._transfers)
        was_bound = self._open_bytes >= self._most_bytes
        if (was_bound and transfer_s > _STEADY * self._slow_phones_s) or not count:
            self._slow_phones_s = 0.0
        if transfer_s < _STEADY * self.allowed_s or self._slow_phones_s or not count:
            looks.clear()
        elif looks or (was_bound and count >= _FEW):
            looks.append((rate + 1, count))
            rates, opens = zip(*looks, strict=True)
            change = (lately := fmean(rates[-2:])) / fmean(rates)
            # Sockets' buffers make the rate jump, so a small change counts only if their number changed too.
            has_fallen = change < _STEADY and count < _STEADY * max(opens)
            has_risen = rates[0] < _STEADY * lately and opens[0] < _STEADY * count
            if has_fallen or has_risen or count < _FEW or not 1 / _JUMP < change < _JUMP:
                self._slow_phones_s = 2 * self._open_bytes / lately
        allowed_s = max(self.allowed_s, self._slow_phones_s)
        # A link that is not crowded shows only a part of what it can move.
        is_crowded = count >= _FEW and transfer_s > _STEADY * allowed_s
        self._most_bytes = max(rate * allowed_s, 0 if is_crowded else self._most_bytes)


class Upload:
    """One that was let in, until its answer."""

    def __init__(self, load: "Load", size_bytes: int) -> None:
        """`size_bytes` are those that are still to come."""
        self._load = load
        self._sending: contextlib.ExitStack | None = contextlib.ExitStack()
        self._transfer = self._sending.enter_context(load.uploads.carrying(size_bytes))
        load.commits.let_in()

    @property
    def has_arrived(self) -> bool:
        return self._sending is None

    def arrived(self, now_s: float) -> None:
        assert self._sending
        self._transfer.has_finished = True
        self._sending.close()
        self._sending = None
        self._load.commits.arrived(self, now_s)

    def end(self, is_counted: bool) -> None:
        load = self._load
        if self._sending:
            self._sending.close()
        else:
            load.commits.answered(self, is_counted)
        load.counted += is_counted


class Load:
    def __init__(self, settings: AggregatorSettings) -> None:
        self.downloads, self.uploads, self.commits = Link(), Link(), Commits(CommitSpeed(settings))
        self.headroom = Headroom()
        self.has_cdn = settings.has_cdn
        """Then no server sees the downloads."""
        self.is_paced = False
        """If not, the operator has asked for the cohort at once, and uploads are taken as they come."""
        self.let_in = self.kept_out = self.counted = 0
        """Running totals of uploads."""
        self.refusals = Counter[str]()
        """By reason, since the process started."""
        self.kept_out_by: Limit = "uploads"
        self._download_kept_out_s = -math.inf
        self._line = deque[float](maxlen=_FEW * _FEW)
        """When the last phones that were kept out had been invited."""

    def plan(self, settings: RoundSettings) -> None:
        self.is_paced = bool(settings.invite_s)
        allowed_s = max(_LEAST_ALLOWED_S, settings.phone_s * _TRANSFER_SHARE)
        self.downloads.plan(allowed_s)
        self.uploads.plan(allowed_s)
        self._line.clear()

    def observe(self, sent_bytes: float, received_bytes: float, seconds: float, now_s: float) -> None:
        """What the phones' transfers have moved since the last call."""
        self.downloads.observe(sent_bytes, seconds)
        self.uploads.observe(received_bytes, seconds)
        is_late = self.is_paced and self.commits.were_late(now_s - seconds, now_s)
        self.headroom.observe(sent_bytes / seconds, self.commits.speed.last_bytes_per_s, is_late, seconds)

    def has_room_for_download(self, now_s: float, threads_are_behind: bool = False) -> bool:
        if is_full := threads_are_behind or self.downloads.is_full:
            self._download_kept_out_s = now_s
        return not is_full

    def downloads_wait(self, now_s: float) -> bool:
        return self.downloads.is_full or now_s < self._download_kept_out_s + _RETRY_S

    def has_room_for_upload(self, invited_s: float, was_begun: bool, now_s: float) -> bool:
        """A phone that was cut off goes in first, and the others by the time of their invitations."""
        if not self.is_paced:
            return True
        if self.uploads.holds(_RESENDS_BYTES if was_begun else 1):
            self.keep_out("uploads")
        elif not self.commits.has_room(
            _RESENDS_SENIORITY if was_begun else self._seniority(invited_s), now_s
        ):
            self.keep_out("commits")
        else:
            return True
        self._line.append(invited_s)
        return False

    def _seniority(self, invited_s: float) -> float:
        """From 0 for the last phone in the line to 1 for the first, and up to 2 for one before that."""
        first_s, last_s = min(self._line, default=invited_s), max(self._line, default=invited_s)
        return min(2.0, max(0.0, last_s - invited_s) / max(1.0, last_s - first_s))

    def keep_out(self, by: Limit) -> None:
        self.kept_out, self.kept_out_by = self.kept_out + 1, by

    def let_upload_in(self, size_bytes: int) -> Upload:
        self.let_in += 1
        return Upload(self, size_bytes)
