"""Empties plain sockets in threads, so that the event loop neither copies bodies nor wakes for them."""

import asyncio
import concurrent.futures
import contextlib
import os
import socket
import time
from typing import Protocol

from layerfold.aggregator import _receive

WAKE_BYTES = 2 << 20
"""A slow link delivers a few packets at a time. The kernel gathers this much before it wakes us."""
_THREADS = 256


class Sink(Protocol):
    """Where a body goes. One thread at a time uses it."""

    total_bytes: int
    held_bytes: int

    def space(self) -> memoryview:
        """For the next bytes. It never reaches past the body's end."""

    def took(self, piece: memoryview) -> None:
        """The start of that space has been filled. This may block."""


class Drains:
    def __init__(self) -> None:
        self._threads = concurrent.futures.ThreadPoolExecutor(_THREADS, "drain")
        self.free = _THREADS

    async def drain(self, descriptor: int, sink: Sink, patience_s: float) -> bool:
        """Read until the sink is full or the patience is over. False if the connection ended."""
        self.free -= 1
        work = self._threads.submit(_drain, descriptor, sink, patience_s)
        try:
            return await asyncio.wrap_future(work)
        finally:
            self.free += 1
            if not (work.cancel() or work.done()):
                # The sink's memory is about to be lent to another upload, so the thread must stop first.
                with contextlib.suppress(OSError), socket.socket(fileno=os.dup(descriptor)) as connection:
                    connection.shutdown(socket.SHUT_RDWR)
                concurrent.futures.wait([work])


def _drain(descriptor: int, sink: Sink, patience_s: float) -> bool:
    deadline_s, is_open = time.monotonic() + patience_s, True
    while is_open and (space := sink.space()) and (left_s := deadline_s - time.monotonic()) > 0:
        count, is_open = _receive.receive(descriptor, space, WAKE_BYTES, left_s)
        sink.took(space[:count])
    return is_open
