"""Native threads that move bytes for an event loop, and wake it only when a job is over."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import NamedTuple, cast

from layerfold.support.wire import _wire
from layerfold.support.wire.hearing import Hearing

Parts = Sequence[bytes | bytearray | memoryview]

_SHORT_SHARE = 0.75
_LONGEST_NAP_S = 1.0
_LOOK_S = 0.005


class Job(IntEnum):
    """As in wire.h."""

    RECEIVE = 1
    SEND = 2
    DISCARD = 3


class Figures(NamedTuple):
    lag_s: float
    """The longest that a job has now been waiting for a thread."""
    moved_bytes: int
    refused: int
    gathering_bytes: int
    """How much the kernel may now hold for this lane's links, besides 64 KiB for each send."""


class Lane:
    """When its threads cannot keep up, the job of the lowest rank goes first."""

    def __init__(
        self,
        hearing: Hearing,
        name: str,
        threads: int,
        niceness: int,
        on_news: Callable[[], None] | None = None,
        gathering_bytes: int = 0,
    ) -> None:
        """The kernel holds bytes from and for slow peers, which saves wake-ups: `gathering_bytes` in all."""
        self.native, self._on_news = _wire.Lane(name, threads, niceness, gathering_bytes), on_news
        self._hearing, self._most_gathering_bytes = hearing, gathering_bytes
        hearing.add(self.native.fileno(), self.collect)

    def start(
        self,
        link: _wire.Link,
        job: Job,
        what: Parts | int,
        rank_s: float,
        patience_s: float,
        on_end: Callable[[int], None],
        following_bytes: int = 0,
    ) -> None:
        """`on_end` gets the bytes moved. Until then the link, its socket and the buffers are the lane's."""
        self.native.start(link, job, what, following_bytes, rank_s, patience_s, on_end)

    def limit(self, bytes_per_s: float) -> None:
        """For all its jobs together. They then wait as if the threads could not keep up."""
        self.native.limit(bytes_per_s)

    async def wait_out_nap(self) -> None:
        """Return once no nap holds up what has come so far. In a flood that is not waited for long."""
        since_s = time.monotonic()
        while 0 < self.native.napped_s() <= since_s and time.monotonic() < since_s + _LONGEST_NAP_S:
            await asyncio.sleep(_LOOK_S)

    def figures(self) -> Figures:
        return Figures(*self.native.figures())

    @property
    def is_short(self) -> bool:
        """Of room in the kernel."""
        return self.figures().gathering_bytes > _SHORT_SHARE * self._most_gathering_bytes

    def close(self) -> None:
        self._hearing.remove(self.native.fileno())
        self.native.stop()
        self.collect()

    def collect(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self.native.fileno())
        try:
            while finished := self.native.take_finished():
                cast(Callable[[int], None], finished[0])(finished[1])
        except Exception:
            asyncio.get_running_loop().call_soon(self.collect)  # Only an empty queue brings news.
            raise
        if self._on_news:
            self._on_news()
