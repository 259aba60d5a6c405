"""Gets whole copies of a batch to every node, while the writer sends only one. The nodes copy each other's.

A node answers a copy as it does a write: once the bytes match their names and are on its disk. So this
changes who sends the bytes, and nothing of when a write is done: journal/relayed-versions.md.
"""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Awaitable, Callable, Sequence

from layerfold.errors import Unavailable
from layerfold.storage.client.peer import Peer, Transfer
from layerfold.support.sharing import spawn

Copy = Callable[[Peer, Peer], Awaitable[object]]
"""Has the first node fetch the batch from the second, and store it."""
Send = Callable[[], Awaitable[None]]

_LEAST_NODES = 4
"""With fewer, the writer sends three copies at most, and no node has to read its disk for another."""
_COPIES_AT_ONCE = 2
"""From each node that has the batch, so those triple with each hop."""
_DISK_BYTES_PER_S = 250e6
"""About what a node stores while it also reads for others."""


def is_worthwhile(peers: Sequence[Peer]) -> bool:
    """Not if the writer's link can keep every disk busy. The hops then only add their reads and waits."""
    link_bytes_per_s = statistics.median_low(peer.link.bytes_per_s for peer in peers)
    return len(peers) >= _LEAST_NODES and link_bytes_per_s < len(peers) * _DISK_BYTES_PER_S


class Relay:
    def __init__(self, copy: Copy, patience_s: float, on_sent: Callable[[], object]) -> None:
        """A hop should take less than `patience_s`. `on_sent` is called whenever a node has the batch."""
        self._copy, self._patience_s, self._on_sent = copy, patience_s, on_sent
        self._proven: list[Peer] = []
        """Another node has copied the batch from each of these."""
        self._is_sent = False
        self._sources = asyncio.Queue[Peer | None]()
        """Each may send one copy now. None is the writer itself."""
        self._sources.put_nowait(None)
        self._waiting = 0
        self._spares = 1
        self._timer: asyncio.TimerHandle | None = None

    async def put(self, transfer: Transfer, send: Send) -> None:
        """`send` writes it from here. Nodes are served in the order of these calls."""
        source = await self._next_source(transfer)
        hops = [spawn(self._hop(transfer.peer, source, send))]
        try:
            await asyncio.wait(hops, timeout=self._patience_s)
            if source and not (
                hops[0].done() or source in self._proven
            ):  # It may be cut off from the others.
                hops.append(spawn(self._hop_again(transfer, send)))
            (await asyncio.wait(hops, return_when=asyncio.FIRST_COMPLETED))[0].pop().result()
        finally:
            while hops:  # An error refers to this frame, and that cycle would keep the batch.
                hops.pop().cancel()
        self._is_sent = True
        self._on_sent()
        for _ in range(_COPIES_AT_ONCE):
            self._sources.put_nowait(transfer.peer)

    async def _next_source(self, transfer: Transfer) -> Peer | None:
        """A node is judged by its own hop alone, so its time begins afresh."""
        self._waiting += 1
        self._timer = self._timer or self._look_later()
        transfer.began_s = time.monotonic()
        try:
            return await self._sources.get()
        finally:
            self._waiting -= 1
            transfer.began_s = time.monotonic()

    async def _hop_again(self, transfer: Transfer, send: Send) -> None:
        await self._hop(transfer.peer, await self._next_source(transfer), send)

    async def _hop(self, peer: Peer, source: Peer | None, send: Send) -> None:
        """A node may reach no other, and still take the writer's own bytes."""
        if source:
            with contextlib.suppress(Unavailable):
                await self._copy(peer, source)
                self._proven.append(source)
                return self._sources.put_nowait(source)
        try:
            await send()
        except Unavailable:
            if not self._is_sent:
                self._sources.put_nowait(None)
            raise

    def _add_sources(self) -> None:
        """Silent nodes may hold every one. The waits double, in case it is the link that is slow."""
        self._timer = None
        if self._waiting:
            for _ in range(self._spares):
                self._sources.put_nowait(self._proven[-1] if self._proven else None)
            self._patience_s *= 2
            self._spares *= 2
            self._timer = self._look_later()

    def _look_later(self) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(self._patience_s, self._add_sources)
