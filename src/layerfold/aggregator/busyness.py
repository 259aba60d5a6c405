"""The one figure to scale by: the share in use of whatever this server would run out of first.

Slow storage does not raise it, since more aggregators would only store more. See journal/elastic-pool.md.
"""

import math
import os
import time
from typing import NamedTuple

import psutil

from layerfold.aggregator import metrics
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.host import Host
from layerfold.support.clock import now_s
from layerfold.support.sharing import tick

_MEMORY_S = 30.0
"""A close fills a server for a few seconds, and should start no machine."""
_LOOKS_APART_IN_TICKS = 3
_LOOPBACK = "lo"


class Used(NamedTuple):
    """Since some moment in the past."""

    at_s: float
    loop_s: float
    process_s: float
    link_bytes: dict[str, int]
    """By interface and direction."""


class Busyness:
    """No I/O."""

    def __init__(self, first: Used, cores: int, link_gbit_s: float) -> None:
        self._last = first
        self._cores = cores
        self._link_bytes_per_s = link_gbit_s * 1e9 / 8
        self.share = 0.0

    def note(self, used: Used, has_a_queue: bool) -> None:
        """A bridge or a bond counts bytes that an interface has counted, so only the busiest one tells."""
        last = self._last
        self._last = used
        passed_s = used.at_s - last.at_s
        moved_bytes = (total - last.link_bytes.get(way, total) for way, total in used.link_bytes.items())
        busy_s = max(
            used.loop_s - last.loop_s,
            (used.process_s - last.process_s) / self._cores,
            max(moved_bytes, default=0) / self._link_bytes_per_s,
        )
        share = 1.0 if has_a_queue or busy_s >= passed_s else busy_s / passed_s
        self.share = share + (self.share - share) * math.exp(-passed_s / _MEMORY_S)


def _used() -> Used:
    """Call it on the event loop's thread."""
    links = {name: one for name, one in psutil.net_io_counters(pernic=True).items() if name != _LOOPBACK}
    sent = {f"{name} out": one.bytes_sent for name, one in links.items()}
    received = {f"{name} in": one.bytes_recv for name, one in links.items()}
    return Used(now_s(), time.thread_time(), time.process_time(), sent | received)


def _has_a_queue(aggregator: Aggregator) -> bool:
    """Whether it invites fewer phones because their transfers do not fit."""
    state = aggregator.tracker.state
    me = aggregator.me
    told = state.view.traffic.get(me.id) if state and me else None
    return told is not None and told.limit in ("downloads", "uploads")


async def watch(host: Host) -> None:
    busyness = Busyness(_used(), len(os.sched_getaffinity(0)), host.settings.link_gbit_s)
    while True:
        await tick(_LOOKS_APART_IN_TICKS * host.tick_s)
        busyness.note(_used(), any(map(_has_a_queue, host.served.values())))
        metrics.load.set(busyness.share)
