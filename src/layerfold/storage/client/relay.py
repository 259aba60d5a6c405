"""Gets whole copies of a batch to every node, while the writer sends only one. The nodes copy each other's.

A node answers a copy as it does a write: once the bytes match their names and are on its disk. So this
changes who sends the bytes, and nothing of when a write is done: journal/relayed-versions.md.
"""

import asyncio
import contextlib
import math
import statistics
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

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
_MEMORY = 0.97
"""For each batch. A node that joins is first for a few batches, and not until it has caught up."""
_DISK_BYTES_PER_S = 250e6
"""About what a node stores while it also reads for others."""
_FAR_S = 0.005
"""A node whose round trip is this much longer than the nearest one's is in another site."""


def is_worthwhile(peers: Sequence[Peer]) -> bool:
    """Not if the writer's link can keep every disk busy. The hops then only add their reads and waits."""
    link_bytes_per_s = statistics.median_low(peer.link.bytes_per_s for peer in peers)
    return len(peers) >= _LEAST_NODES and link_bytes_per_s < len(peers) * _DISK_BYTES_PER_S


def far_among(peers: Sequence[Peer], size_bytes: int) -> dict[Peer, float]:
    """For `Relay`: those outside the nearest site that has a sound node, and those never reached."""
    known_s = [peer.link.distance_s for peer in peers if peer.is_trusted and peer.link.distance_s]
    if not known_s:
        return {}
    far = (peer for peer in peers if not 0 < peer.link.distance_s < min(known_s) + _FAR_S)
    return {peer: peer.journey_s(size_bytes) for peer in far}


def in_turn(peers: Sequence[Peer]) -> list[Peer]:
    """The first nodes send most, so those that have lately sent least lead. One on trial comes last."""
    order = sorted(peers, key=lambda peer: (not peer.is_trusted, peer.relayed))
    for place, peer in enumerate(order, 1):
        peer.relayed = _MEMORY * peer.relayed + math.log(len(order) / place)  # As the hops that are left.
    return order


class Relay:
    """The batch leaves the writer's site once, since a connection between sites is several times slower."""

    def __init__(
        self, copy: Copy, patience_s: float, on_sent: Callable[[], object], far: Mapping[Peer, float]
    ) -> None:
        """A hop should take less than `patience_s`. `on_sent` is called whenever a node has the batch.

        `far` has the nodes of other sites, and the seconds that the distance adds for each.
        """
        self._on_sent, self._far_peers = on_sent, far
        journey_s = max(far.values(), default=0.0)
        self._near = _Tree(copy, patience_s)
        self._far = _Tree(copy, patience_s + journey_s)
        self._near.begin(None)

    async def put(self, transfer: Transfer, send: Send) -> None:
        """`send` writes it from here. Nodes are served in the order of these calls."""
        await (self._far if transfer.peer in self._far_peers else self._near).put(transfer, send)
        self._on_sent()
        self._far.begin(transfer.peer)


class _Tree:
    """Nodes that copy the batch from each other, once the first has had it from outside."""

    def __init__(self, copy: Copy, patience_s: float) -> None:
        self._copy, self._patience_s = copy, patience_s
        self._longest_patience_s = 2 * patience_s
        """Half of many nodes may be silent, and longer waits would add up to more than their timeouts."""
        self._has_begun = False
        self._outsider: Peer | None = None
        self._proven: list[Peer] = []
        """Each has the batch, and is known to reach another node."""
        self._is_sent = False
        self._sources = asyncio.Queue[Peer | None]()
        """Each may send one copy now. None is the writer itself."""
        self._waiting = 0
        self._spares = 1
        self._timer: asyncio.TimerHandle | None = None

    def begin(self, outsider: Peer | None) -> None:
        """The first copy may come from there, unless the wait for that was given up."""
        if not self._has_begun:
            self._has_begun = True
            self._outsider = outsider
            self._sources.put_nowait(outsider)
            if self._timer:
                self._timer.cancel()
                self._timer = self._look_later()

    async def put(self, transfer: Transfer, send: Send) -> None:
        source = await self._next_source(transfer)
        hops = [spawn(self._hop(transfer, source, send))]
        try:
            await asyncio.wait(hops, timeout=self._patience_s)
            if source and not (
                hops[0].done() or source in self._proven
            ):  # It may be cut off from the others.
                hops.append(spawn(self._hop_again(transfer, source, send)))
            (await asyncio.wait(hops, return_when=asyncio.FIRST_COMPLETED))[0].pop().result()
        finally:
            while hops:  # An error refers to this frame, and that cycle would keep the batch.
                hops.pop().cancel()
        self._is_sent = True
        for _ in range(_COPIES_AT_ONCE):
            self._sources.put_nowait(transfer.peer)

    async def _next_source(self, transfer: Transfer) -> Peer | None:
        """A node is judged by its own hop alone, so its time begins afresh."""
        self._waiting += 1
        self._timer = self._timer or self._look_later()
        transfer.began_s = time.monotonic()
        transfer.is_waiting = True
        try:
            return await self._sources.get()
        finally:
            self._waiting -= 1
            transfer.waited_s += time.monotonic() - transfer.began_s
            transfer.began_s, transfer.is_waiting = time.monotonic(), False

    async def _hop_again(self, transfer: Transfer, doubted: Peer, send: Send) -> None:
        source = await self._next_source(transfer)
        await self._hop(transfer, None if source is doubted else source, send)

    async def _hop(self, transfer: Transfer, source: Peer | None, send: Send) -> None:
        """A node may reach no other, and still take the writer's own bytes. Its time then begins afresh."""
        if source:
            with contextlib.suppress(Unavailable):
                await self._copy(transfer.peer, source)
                if source is self._outsider:
                    return self._proven.append(transfer.peer)
                self._proven.append(source)
                return self._sources.put_nowait(source)
            transfer.began_s = time.monotonic()
        try:
            await send()
        except Unavailable:
            if not self._is_sent:
                self._sources.put_nowait(None)
            raise

    def _add_sources(self) -> None:
        """Silent nodes may hold every one. The wait doubles, in case it is the link that is slow."""
        self._timer = None
        if self._waiting:
            self._has_begun = True
            for _ in range(self._spares):
                self._sources.put_nowait(self._proven[-1] if self._proven else None)
            self._patience_s = min(2 * self._patience_s, self._longest_patience_s)
            self._spares *= 2
            self._timer = self._look_later()

    def _look_later(self) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(self._patience_s, self._add_sources)
