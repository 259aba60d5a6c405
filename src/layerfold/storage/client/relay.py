"""Gets whole copies of a batch to every node, while the writer sends only one. The nodes copy each other's.

A node answers a copy as it does a write: once the bytes match their names and are on its disk. So this
changes who sends the bytes, and nothing of when a write is done: journal/relayed-versions.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from layerfold.errors import Unavailable
from layerfold.storage.client.peer import Peer, Transfer

Copy = Callable[[Peer, Peer], Awaitable[object]]
"""Has the first node fetch the batch from the second, and store it."""

LEAST_NODES = 4
"""With fewer, a second hop costs more time than the bytes that it saves."""
_COPIES_AT_ONCE = 2
"""From each node that has the batch, so those triple with each hop."""


class Relay:
    def __init__(self, copy: Copy, patience_s: float, on_sent: Callable[[], object]) -> None:
        """A hop should take less than `patience_s`. `on_sent` is called whenever a node has the batch."""
        self._copy, self._patience_s, self._on_sent = copy, patience_s, on_sent
        self._holders: list[Peer] = []
        self._sources = asyncio.Queue[Peer | None]()
        """Each may send one copy now. None is the writer itself."""
        self._sources.put_nowait(None)
        self._waiting = 0
        self._spares = 1
        self._timer: asyncio.TimerHandle | None = None

    async def put(self, transfer: Transfer, send: Callable[[], Awaitable[None]]) -> None:
        """`send` writes it from here. Nodes are served in the order of these calls."""
        self._waiting += 1
        self._timer = self._timer or self._look_later()
        try:
            source = await self._sources.get()
        finally:
            self._waiting -= 1
        peer = transfer.peer
        transfer.began_s = time.monotonic()  # A node is judged by its own hop alone.
        try:
            if not (source and await self._is_copied(peer, source)):
                await send()
            self._holders.append(peer)
            self._on_sent()
            for _ in range(_COPIES_AT_ONCE):
                self._sources.put_nowait(peer)
        finally:
            if source or not self._holders:
                self._sources.put_nowait(source)

    async def _is_copied(self, peer: Peer, source: Peer) -> bool:
        """A node may reach no other, and still take the writer's own bytes."""
        with contextlib.suppress(Unavailable):
            await self._copy(peer, source)
            return True
        return False

    def _add_sources(self) -> None:
        """Silent nodes may hold every one. The waits double, in case it is the link that is slow."""
        self._timer = None
        if self._waiting:
            for _ in range(self._spares):
                self._sources.put_nowait(self._holders[-1] if self._holders else None)
            self._patience_s *= 2
            self._spares *= 2
            self._timer = self._look_later()

    def _look_later(self) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(self._patience_s, self._add_sources)
