"""Threads that each move one transfer's bytes on a plain socket, so that the event loop need not wake."""

import asyncio
import concurrent.futures
import contextlib
import resource
import socket
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

_THREADS = 384


class SocketThreads:
    def __init__(self, name: str) -> None:
        self._threads = concurrent.futures.ThreadPoolExecutor(_THREADS, name)
        self._free = _THREADS
        # The last descriptors are for reaching storage.
        self._ceiling = resource.getrlimit(resource.RLIMIT_NOFILE)[0] * 15 // 16

    async def run(self, transport: asyncio.Transport, work: Callable[[int], T]) -> T | None:
        """Call `work` with a descriptor that stays open whatever the transport does.

        None means that the event loop must do it: under TLS, or for want of a thread or a descriptor.
        If this is cancelled the connection ends, and `work` has stopped by the time that is raised.
        """
        if not self._free or transport.is_closing() or transport.get_extra_info("sslcontext"):
            return None
        with transport.get_extra_info("socket").dup() as connection:
            if connection.fileno() >= self._ceiling:
                return None
            running = self._threads.submit(work, connection.fileno())
            self._free -= 1
            try:
                return await asyncio.wrap_future(running)
            finally:
                self._free += 1
                if not (running.cancel() or running.done()):
                    with contextlib.suppress(OSError):
                        connection.shutdown(socket.SHUT_RDWR)
                    concurrent.futures.wait([running])
