"""Tells an event loop of its peers and lanes, at once or in batches.

A request that wakes a quiet loop finds cold caches, and costs several times what the next one does. In a
batch, requests share that cost. The loop's other sockets and its timers never wait for a batch.
"""

import asyncio
import select
from collections.abc import Callable

from layerfold.support.sharing import next_tick_s

_MOST_EVENTS = 128
"""In one turn of the loop. With so many the caches are warm anyway, so batches end."""
_MOST_TURNS = 32


class Hearing:
    def __init__(self) -> None:
        self._loop, self._poller = asyncio.get_running_loop(), select.epoll()
        self._callbacks: dict[int, Callable[[], None]] = {}
        self._every_s = 0.0
        self._next_batch: asyncio.TimerHandle | None = None
        self._loop.add_reader(self._poller, self._hear)

    @property
    def is_in_batches(self) -> bool:
        return self._next_batch is not None

    def add(self, fd: int, on_readable: Callable[[], None]) -> None:
        """`on_readable` may also be called when there is nothing to read."""
        self._poller.register(fd, select.EPOLLIN)
        self._callbacks[fd] = on_readable

    def remove(self, fd: int) -> None:
        if self._callbacks.pop(fd, None):
            self._poller.unregister(fd)

    def batch(self, every_s: float) -> None:
        """0 hears everything at once."""
        self._every_s = every_s
        if every_s and not self._next_batch:
            self._loop.remove_reader(self._poller)
            self._next_batch = self._loop.call_at(next_tick_s(every_s), self._hear)
        elif self._next_batch and not every_s:
            self._next_batch.cancel()
            self._next_batch = None
            self._loop.add_reader(self._poller, self._hear)

    def hear_all(self) -> None:
        """Now, whatever batch is due."""
        for _ in range(_MOST_TURNS):
            if self._tell(self._poller.poll(0, _MOST_EVENTS)) < _MOST_EVENTS:
                return

    def close(self) -> None:
        self.batch(0)
        self._callbacks.clear()
        self._loop.remove_reader(self._poller)
        self._poller.close()

    def _hear(self) -> None:
        events = self._poller.poll(0, _MOST_EVENTS)
        if self._next_batch:
            self._next_batch = self._loop.call_at(next_tick_s(self._every_s), self._hear)
            if len(events) == _MOST_EVENTS:
                self.batch(0)
        self._tell(events)

    def _tell(self, events: list[tuple[int, int]]) -> int:
        for fd, _ in events:
            if on_readable := self._callbacks.get(fd):
                on_readable()
        return len(events)
