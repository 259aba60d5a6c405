"""Lets blobs use a long link, and leaves room on a full one for the ledger's packets.

Reno and CUBIC halve their rate at every lost packet, which between sites leaves a few MB/s. BBR ignores loss,
so many connections that meet on one link lose a tenth of all packets, etcd's among them. So blobs go by BBR,
under a limit on their rate that falls only when a link shows that it is full.
"""

import functools
import logging
import math
import socket
import struct
import threading
import time
from typing import NamedTuple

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
SPAN_BYTES, BEST_KEPT, LEAST_OF_BEST, LASTING_TICKS = 1e6, 0.9, 0.85, 15
"""On a thin link a tick holds a few packets, and one time-out looks like a collapse. A connection that is cut
for it loses its share to its neighbour, and goes on losing packets. So the limit stays near the best rate
over a span of bytes, which fades with each span, and with each tick once a link has stayed full."""
UNLIMITED_FROM_BYTES_PER_S = 2e9
_SO_MAX_PACING_RATE = 47
_TCP_INFO = struct.Struct("=68x I 48x Q 20x I 16x Q 24x Q Q")
"""Of Linux's `tcp_info`, since 4.19."""


class Counts(NamedTuple):
    round_trip_us: int = 0
    acknowledged_bytes: int = 0
    least_round_trip_us: int = 0
    busy_us: int = 0
    sent_bytes: int = 0
    resent_bytes: int = 0


def counts_of(connection: socket.socket) -> Counts:
    return Counts(
        *_TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
    )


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


class _Pacer:
    """Watches from a thread of its own, since the kernel goes on sending after the sender has moved on."""

    def __init__(self) -> None:
        self.limits: dict[socket.socket, Limit] = {}
        threading.Thread(target=self._run, name="blob-pacer", daemon=True).start()

    def _run(self) -> None:
        while True:
            time.sleep(TICK_S)
            for connection, limit in self.limits.copy().items():
                try:
                    before = limit.rate
                    limit.observe(counts_of(connection))
                    if limit.rate != before:
                        rate = struct.pack("=Q", int(min(limit.rate, 2**64 - 1)))
                        connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)
                except (OSError, struct.error):
                    del self.limits[connection]  # It was closed.


_pacer = functools.cache(_Pacer)


def pace(connection: socket.socket, is_burst: bool = False) -> None:
    """For a connection that will send blobs, until it is closed.

    In a burst many begin together and all are waited for. So the last must claim the link as the others end.
    """
    if is_loopback(connection.getpeername()[0]):
        return
    try:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    except OSError:
        _warn_of_no_bbr()
    else:
        _pacer().limits.setdefault(connection, Limit(is_burst))


@functools.cache
def _warn_of_no_bbr() -> None:
    logs.event(log, "no_bbr", logging.WARNING, advice="between sites, run `modprobe tcp_bbr` on this host")
