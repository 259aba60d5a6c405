"""The door of a link, in one direction. It reads no clock.

Invariant: it shuts only while the transfers that count hold more bytes than it has lately moved in the
allowed time, and even then it lets one in now and then. It reads no commit's time.
"""

import math
from collections import OrderedDict, deque
from dataclasses import dataclass
from statistics import fmean
from typing import Self

from layerfold.aggregator.admission.callers import FEW, Callers

_STEADY, _JUMP = 0.75, 4
_LEAST_ALLOWED_S = 4.0
_TRIAL_S = 2.0
_IDLE_SHARE = 1 / 8
"""Of the best rate that the link has shown."""
_KEPT_A_PHONE = 0.9
"""Of that rate, for each phone that is invited and does not show it again. Time alone disproves nothing."""


@dataclass(eq=False, slots=True)
class Transfer:
    """It counts against its link until it is closed."""

    link: "Link | None"
    size_bytes: int
    began_s: float
    owner: object
    caller: str | None
    trial_after_s: float | None
    """If it came through a shut door, when the one before it was let in."""
    has_finished: bool = False
    """Set this once all of its bytes have moved, so that its time says what the link can do."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if link := self.link:
            self.link = None
            link.note_closed(self)


class Link:
    """One direction of the phones' traffic. It holds no more bytes than it moves in `allowed_s`.

    Slow phones look the same as a full link, so it experiments. With newcomers kept out, a full link moves
    bytes as fast as before. If the rate changes instead, phones set the pace, and are allowed twice their
    time. And a shut door still lets single transfers in. One that ends quickly shows that those which it
    overtook are slow by themselves, and they no longer count.

    Where models share it, it is never full for one that holds less than its even part. Nor do a heavy
    caller's transfers count against a light one. If the phones are behind that same address, the link is not
    full while it moves a small part of what it has shown that it can.
    """

    def __init__(self) -> None:
        self.allowed_s = _LEAST_ALLOWED_S
        self._transfers = OrderedDict[Transfer, None]()
        """Those that count, the oldest first."""
        self._open_bytes, self._trials, self._by_owner = 0, 0, dict[object, int]()
        self._most_bytes, self._slow_phones_s = math.inf, 0.0
        self._looks_when_full = deque[tuple[float, int]](maxlen=FEW * FEW)
        self._let_in_s = -math.inf
        self.callers, self._by_caller = Callers(), dict[str, tuple[int, int]]()
        """How many of each one's transfers count, and their bytes."""
        self._heavy_count = self._heavy_bytes = 0
        self._best_bytes_per_s = self._bytes_per_s = 0.0
        self._now_s = self._step_s = self._moved_bytes = self._byte_seconds = self._seconds = 0.0

    def plan(self, allowed_s: float) -> None:
        """A round's last phones are its slowest, so what they showed is forgotten."""
        self._most_bytes, self._trials = math.inf, 0
        self.allow(allowed_s)

    def allow(self, allowed_s: float) -> None:
        self.allowed_s = max(_LEAST_ALLOWED_S, allowed_s)

    @property
    def main_owner(self) -> object:
        return max(self._by_owner, key=self._by_owner.__getitem__, default=None)

    def is_hardly_used_by(self, owner: object) -> bool:
        return self._is_under_part_of(self._open_bytes / 2, owner)

    def _is_under_part_of(self, size_bytes: float, owner: object) -> bool:
        owners = len(self._by_owner) + (owner not in self._by_owner)
        return owners > 1 and self._by_owner.get(owner, 0) * owners < size_bytes

    def holds(self, times_its_limit: float, owner: object = None, caller: str | None = None) -> bool:
        """Trials come quickly until they are half of the transfers. More would sink a small, full link."""
        wait_s = _TRIAL_S if 2 * self._trials < len(self._transfers) else self.allowed_s / 2
        is_shut = self._is_crowded(times_its_limit, caller) and self._now_s < self._let_in_s + wait_s
        return is_shut and not self._is_under_part_of(self._most_bytes, owner)

    def _is_crowded(self, times_its_limit: float, caller: str | None) -> bool:
        count, size_bytes = len(self._transfers), self._open_bytes
        if caller is not None and not self.callers.is_heavy(caller):
            count, size_bytes = count - self._heavy_count, size_bytes - self._heavy_bytes
        if count < FEW or size_bytes < times_its_limit * self._most_bytes:
            return False
        is_idle = self._bytes_per_s < _IDLE_SHARE * self._best_bytes_per_s
        return not (is_idle and caller and self.callers.is_proxy(caller))

    def expect(self, phone: object, caller: str) -> None:
        """That phone was invited."""
        if self.callers.note_phone(phone, caller):
            self._best_bytes_per_s *= _KEPT_A_PHONE

    def carrying(self, size_bytes: int, owner: object = None, caller: str | None = None) -> Transfer:
        self._trials += (is_trial := self._is_crowded(1, caller))
        transfer = Transfer(
            self, size_bytes, self._now_s, owner, caller, self._let_in_s if is_trial else None
        )
        self._transfers[transfer], self._let_in_s = None, self._now_s
        self._count(owner, size_bytes)
        self._count_for_its_caller(transfer, opened=1, counted=1)
        return transfer

    def note_closed(self, transfer: Transfer) -> None:
        self._forget(transfer)
        self._count_for_its_caller(transfer, opened=-1)
        if transfer.has_finished:
            self._excuse_those_overtaken_by(transfer)
        elif transfer.trial_after_s is not None and self._let_in_s == transfer.began_s:
            # It showed nothing, so another may try.
            self._let_in_s, self._trials = transfer.trial_after_s, max(0, self._trials - 1)

    def _forget(self, transfer: Transfer) -> None:
        if transfer in self._transfers:
            del self._transfers[transfer]
            self._count(transfer.owner, -transfer.size_bytes)
            self._count_for_its_caller(transfer, counted=-1)

    def _count_for_its_caller(self, transfer: Transfer, opened: int = 0, counted: int = 0) -> None:
        if (caller := transfer.caller) is None:
            return
        count, size_bytes = self._by_caller.pop(caller, (0, 0))
        if self.callers.is_heavy(caller):
            self._heavy_count, self._heavy_bytes = self._heavy_count - count, self._heavy_bytes - size_bytes
        self.callers.count(caller, opened)
        count, size_bytes = count + counted, size_bytes + counted * transfer.size_bytes
        if self.callers.is_heavy(caller):
            self._heavy_count, self._heavy_bytes = self._heavy_count + count, self._heavy_bytes + size_bytes
        if count:
            self._by_caller[caller] = count, size_bytes

    def _count(self, owner: object, more_bytes: int) -> None:
        self._open_bytes += more_bytes
        if held_bytes := self._by_owner.pop(owner, 0) + more_bytes:
            self._by_owner[owner] = held_bytes

    def _excuse_those_overtaken_by(self, quick: Transfer) -> None:
        """A far smaller one shows nothing, since a socket's buffer may have taken much of it."""
        took_s = self._now_s + self._step_s - quick.began_s
        while slow := next(iter(self._transfers), None):
            needs_s = took_s * max(1.0, slow.size_bytes / max(1, quick.size_bytes))
            is_overtaken = needs_s <= self.allowed_s / 2 and self._now_s - slow.began_s > _JUMP * needs_s
            if not is_overtaken or slow.size_bytes > FEW * quick.size_bytes:
                return
            self._forget(slow)
            self._trials = 0

    def observe(self, moved_bytes: float, seconds: float) -> None:
        self._moved_bytes += moved_bytes
        self._best_bytes_per_s = max(self._best_bytes_per_s, moved_bytes / max(1.0, seconds))
        self._byte_seconds += self._open_bytes * seconds
        self._seconds, self._now_s, self._step_s = self._seconds + seconds, self._now_s + seconds, seconds
        if self._seconds >= self.allowed_s / FEW:
            self._judge(self._moved_bytes / self._seconds, self._byte_seconds / max(1, self._moved_bytes))
            self._moved_bytes = self._byte_seconds = self._seconds = 0.0

    def _judge(self, rate: float, transfer_s: float) -> None:
        looks, count, self._bytes_per_s = self._looks_when_full, len(self._transfers), rate
        was_bound = self._open_bytes >= self._most_bytes
        if (was_bound and transfer_s > _STEADY * self._slow_phones_s) or not count:
            self._slow_phones_s = 0.0
        if transfer_s < _STEADY * self.allowed_s or self._slow_phones_s or not count:
            looks.clear()
        elif looks or (was_bound and count >= FEW):
            looks.append((rate + 1, count))
            rates, opens = zip(*looks, strict=True)
            change = (lately := fmean(rates[-2:])) / fmean(rates)
            # Sockets' buffers make the rate jump, so a small change counts only if their number changed too.
            has_fallen = change < _STEADY and count < _STEADY * max(opens)
            has_risen = rates[0] < _STEADY * lately and opens[0] < _STEADY * count
            if has_fallen or has_risen or count < FEW or not 1 / _JUMP < change < _JUMP:
                self._slow_phones_s = 2 * self._open_bytes / lately
        allowed_s = max(self.allowed_s, self._slow_phones_s)
        # A link that is not crowded shows only a part of what it can move.
        is_crowded = count >= FEW and transfer_s > _STEADY * allowed_s
        self._most_bytes = max(rate * allowed_s, 0 if is_crowded else self._most_bytes)
