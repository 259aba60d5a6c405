"""Empties plain sockets in threads, so that the event loop neither copies bodies nor wakes for them."""

import asyncio
import concurrent.futures
import contextlib
import select
import socket
import time
from collections.abc import Iterator
from typing import Protocol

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
                with _socket(descriptor) as connection, contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
                concurrent.futures.wait([work])


@contextlib.contextmanager
def _socket(descriptor: int) -> Iterator[socket.socket]:
    connection = socket.socket(socket.AF_INET, socket.SOCK_STREAM, 0, descriptor)
    try:
        yield connection
    finally:
        connection.detach()


def _drain(descriptor: int, sink: Sink, patience_s: float) -> bool:
    deadline_s, readable, wake_bytes = time.monotonic() + patience_s, select.poll(), 0
    readable.register(descriptor, select.POLLIN)
    with _socket(descriptor) as connection:
        while (space := sink.space()) and (left_s := deadline_s - time.monotonic()) > 0:
            try:
                if wake_bytes != min(WAKE_BYTES, len(space)):
                    wake_bytes = min(WAKE_BYTES, len(space))
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, wake_bytes)
                # After a wait that runs out, take whatever the kernel holds: a trickle is not silence.
                readable.poll(1000 * left_s)
                count = connection.recv_into(space, 0, socket.MSG_DONTWAIT)
            except BlockingIOError:
                continue
            except OSError:
                return False
            if not count:
                return False
            sink.took(space[:count])
    return True
