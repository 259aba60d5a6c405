"""Lets blobs use a long link, and leaves room on a full one for the ledger's packets.

Reno and CUBIC halve their rate at every lost packet, which between sites leaves a few MB/s. BBR ignores loss,
so many connections that meet on one link lose a tenth of all packets, etcd's among them. So blobs go by BBR,
under a limit on their rate that falls only when a link shows that it is full.
"""

import contextlib
import functools
import logging
import math
import select
import socket
import struct
import threading
import time
import weakref
from collections.abc import Iterator
from typing import NamedTuple

from layerfold.storage import messages
from layerfold.support import logs
from layerfold.support.tls import is_loopback

log = logging.getLogger(__name__)

TICK_S = 0.2
FULL_LOSS = 0.05
"""Below this, TCP repairs the ledger's packets before anyone misses them."""
LONG_QUEUE_S, SHORT_QUEUE_S = 0.15, 0.03
NEWS_WEIGHT = 0.2
"""Of one tick, in the averages. A short burst of loss is usual when a connection speeds up."""
LEAST_BYTES_PER_S = 250e3
"""Other traffic may be what fills the link, and commits must still get through."""
UNPACEABLE_BYTES_PER_S = 2 * LEAST_BYTES_PER_S
SPAN_BYTES, BEST_KEPT, LEAST_OF_BEST, LASTING_TICKS = 1e6, 0.9, 0.85, 15
"""On a thin link a tick holds a few packets, and one time-out looks like a collapse. A connection that is cut
for it loses its share to its neighbour, and goes on losing packets. So the limit stays near the best rate
over a span of bytes, which fades with each span, and with each tick once a link has stayed full."""
UNLIMITED_FROM_BYTES_PER_S = 2e9
TURN_BYTES = 64 << 10
"""A smaller transfer never waits for a turn."""
_SO_MAX_PACING_RATE = 47
_TCP_INFO = struct.Struct("=68x I 48x Q 20x I 16x Q 24x Q Q")
"""Of Linux's `tcp_info`, since 4.19."""
_RECEIVED, _OUTSTANDING = struct.Struct("=128x Q"), struct.Struct("=24x I 116x I")
"""The latter is the packets in flight, and the bytes not yet sent."""
_DELIVERY_RATE = struct.Struct("=160x Q")


class Counts(NamedTuple):
    round_trip_us: int = 0
    acknowledged_bytes: int = 0
    least_round_trip_us: int = 0
    busy_us: int = 0
    sent_bytes: int = 0
    resent_bytes: int = 0


def _read(connection: socket.socket, fields: struct.Struct) -> tuple[int, ...]:
    """What an old kernel lacks reads as 0."""
    known = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, fields.size)
    return fields.unpack(known.ljust(fields.size, b"\0"))


def counts_of(connection: socket.socket) -> Counts:
    return Counts(*_read(connection, _TCP_INFO))


def received_bytes(connection: socket.socket) -> int:
    return _read(connection, _RECEIVED)[0]


def acknowledged_bytes(connection: socket.socket) -> int:
    return counts_of(connection).acknowledged_bytes


def delivered_bytes_per_s(connection: socket.socket) -> int:
    """In the last round trip. Unlike a write's time, this leaves out the other end's disk."""
    return _read(connection, _DELIVERY_RATE)[0]


def drain(connection: socket.socket, limit_s: float) -> None:
    """Wait until the kernel has delivered what it holds, or the other end speaks or hangs up."""
    (poll := select.poll()).register(connection, select.POLLIN)
    for _ in range(int(limit_s / SHORT_QUEUE_S)):
        if not any(_read(connection, _OUTSTANDING)) or poll.poll(1000 * SHORT_QUEUE_S):
            return


def may_crowd(connection: socket.socket, size_bytes: int) -> bool:
    return size_bytes >= TURN_BYTES and is_far(connection)


class Limit:
    """One connection's, in bytes a second."""

    def __init__(self, is_burst: bool = False) -> None:
        self.rate, self._is_burst = math.inf, is_burst
        self._counts = self._span_began = Counts()
        self._loss = self._queue_s = self._carried = self._best = 0.0
        self._cuts_running = 0

    def observe(self, now: Counts) -> None:
        before, self._counts = self._counts, now
        sent_bytes, busy_s = now.sent_bytes - before.sent_bytes, (now.busy_us - before.busy_us) / 1e6
        self._follow_best(now)
        growth = 1.1
        if sent_bytes and busy_s and self._best:
            loss = (now.resent_bytes - before.resent_bytes) / sent_bytes
            queue_s = (now.round_trip_us - now.least_round_trip_us) / 1e6
            carried = (now.acknowledged_bytes - before.acknowledged_bytes) / busy_s
            self._loss += NEWS_WEIGHT * (min(loss, 3 * FULL_LOSS) - self._loss)
            self._queue_s += NEWS_WEIGHT * (queue_s - self._queue_s)
            self._carried += NEWS_WEIGHT * (carried - self._carried)
            if min(loss, self._loss) > FULL_LOSS or min(queue_s, self._queue_s) > LONG_QUEUE_S:
                self._cuts_running += 1
                self._best *= BEST_KEPT if self._cuts_running > LASTING_TICKS else 1
                cut = 0.8 * min(self.rate, max(carried, self._carried))
                self.rate = max(cut, LEAST_OF_BEST * self._best, LEAST_BYTES_PER_S)
                return
            self._cuts_running = 0
            if self._is_burst and not loss and queue_s < SHORT_QUEUE_S:
                growth = 2.0
        self.rate = growth * self.rate if self.rate < UNLIMITED_FROM_BYTES_PER_S else math.inf

    def _follow_best(self, now: Counts) -> None:
        span_bytes = now.acknowledged_bytes - self._span_began.acknowledged_bytes
        if span_bytes >= SPAN_BYTES and (busy_s := (now.busy_us - self._span_began.busy_us) / 1e6):
            self._best = max(span_bytes / busy_s, self._best * BEST_KEPT ** (span_bytes / SPAN_BYTES))
            self._span_began = now


class Crowding:
    """Whether blobs from one host to another take turns (`node/turns.py`). They do until more is known."""

    def __init__(self) -> None:
        self.word: str | None = messages.LINK_IS_UNKNOWN

    def observe(self, before: Counts, after: Counts, waited_s: float) -> None:
        """Of one transfer, which waited so long for its turn."""
        sent_bytes, busy_s = after.sent_bytes - before.sent_bytes, (after.busy_us - before.busy_us) / 1e6
        queue_s = (after.round_trip_us - after.least_round_trip_us) / 1e6
        is_full = after.resent_bytes - before.resent_bytes > FULL_LOSS * sent_bytes or queue_s > LONG_QUEUE_S
        if is_full and sent_bytes < UNPACEABLE_BYTES_PER_S * busy_s:
            self.word = messages.LINK_WAS_FULL
        elif waited_s > LONG_QUEUE_S + 2 * after.round_trip_us / 1e6:
            has_room = not is_full and queue_s < SHORT_QUEUE_S
            self.word = messages.LINK_WAS_CLEAR if has_room else messages.LINK_IS_UNKNOWN
        else:
            self.word = None

    def doubt(self) -> None:
        self.word = self.word or messages.LINK_IS_UNKNOWN


class _Pacer:
    """Watches from a thread of its own, since the kernel goes on sending after the sender has moved on.

    It sleeps once every connection has gone quiet and is back at its full rate.
    """

    def __init__(self) -> None:
        self._limits = weakref.WeakKeyDictionary[socket.socket, Limit]()
        self._sending, self.watched = set[socket.socket](), set[socket.socket]()
        self._changed = threading.Condition()
        threading.Thread(target=self._run, name="blob-pacer", daemon=True).start()

    @contextlib.contextmanager
    def watching(self, connection: socket.socket, is_burst: bool) -> Iterator[None]:
        with self._changed:
            self._limits.setdefault(connection, Limit(is_burst))
            self._sending.add(connection)
            self.watched.add(connection)
            self._changed.notify()
        try:
            yield
        finally:
            self._sending.discard(connection)

    def _run(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self.watched)
            time.sleep(TICK_S)
            with self._changed:
                self.watched = set(self._sending).union(filter(self._adjust, self.watched))

    def _adjust(self, connection: socket.socket) -> bool:
        """Return whether it needs another look."""
        limit = self._limits[connection]
        try:
            before = limit.rate
            limit.observe(counts_of(connection))
            if limit.rate != before:
                rate = struct.pack("=Q", int(min(limit.rate, 2**64 - 1)))
                connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)
            return limit.rate < math.inf or any(_read(connection, _OUTSTANDING))
        except OSError:
            return False  # It was closed.


_pacer = functools.cache(_Pacer)


def is_far(connection: socket.socket) -> bool:
    return not is_loopback(connection.getpeername()[0])


def paced(connection: socket.socket, is_burst: bool = False) -> contextlib.AbstractContextManager[None]:
    """Round the sending of blobs.

    In a burst many begin together and all are waited for. So the last must claim the link as the others end.
    """
    if is_far(connection):
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
            return _pacer().watching(connection, is_burst)
        except OSError:
            _warn_of_no_bbr()
    return contextlib.nullcontext()


@functools.cache
def _warn_of_no_bbr() -> None:
    logs.event(log, "no_bbr", logging.WARNING, advice="between sites, run `modprobe tcp_bbr` on this host")
