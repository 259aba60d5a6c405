"""The client of the blob store."""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Awaitable, Collection, Mapping, Sequence
from dataclasses import dataclass

from layerfold.errors import Missing, NoRoom, Unavailable
from layerfold.protocol import names
from layerfold.protocol.operator import NodeHealth
from layerfold.protocol.records import StorageMap
from layerfold.storage import messages, roles
from layerfold.storage.client import relay
from layerfold.storage.client.gather import Gather
from layerfold.storage.client.health import health
from layerfold.storage.client.peer import PATIENCE_S, REQUEST_BYTES, Peer, best_first
from layerfold.storage.client.peers import Peers
from layerfold.storage.client.spread import BATCHES_AT_ONCE, LATE, Batch, Paces, batched, spread
from layerfold.storage.coding.held_pieces import Census
from layerfold.support.sharing import shielded, spawn
from layerfold.support.tasks import each

NAMES_PER_REQUEST = 2000
DELETE_WITHIN_S = 3.0
"""Longer than a commit's interval."""
_COPY_S, _SLOWEST_COPY_BYTES_PER_S = 15.0, 2e6


@dataclass
class _Waiting:
    """Files of versions that have no lane yet."""

    batch: Batch
    peers: Sequence[Peer]
    stored: asyncio.Task[None]
    callers: int = 0


def _fit_one_request(peers: Sequence[Peer], *batches: Batch) -> bool:
    """A node passes a batch on only once it has all of it, so each hop of a relay takes a batch's time."""
    most_bytes = min(messages.SHARED_BYTES, REQUEST_BYTES if relay.is_worthwhile(peers) else math.inf)
    sizes_bytes = [len(data) for batch in batches for data in batch.values()]
    return len(sizes_bytes) <= messages.MAX_BATCH_BLOBS and sum(sizes_bytes) <= most_bytes


class BlobClient:
    def __init__(self, peers: Peers, without: str | None = None, *, is_restoring: bool = False) -> None:
        self._peers = peers
        self._without = without
        self._lanes, self._paces = asyncio.Semaphore(BATCHES_AT_ONCE), Paces()
        self._version_lanes, self._version_paces = asyncio.Semaphore(BATCHES_AT_ONCE), Paces()
        """Apart, so that no commit queues behind the dozens of batches of a close."""
        self._waiting: _Waiting | None = None
        self._is_restoring = is_restoring

    def use(self, storage: StorageMap) -> None:
        self._peers.use(storage)

    async def put(self, blobs: Mapping[str, names.Bytes], storage: StorageMap) -> None:
        async def store(job: tuple[Batch, bool]) -> None:
            batch, is_large = job
            if (is_for_each := self._is_for_each(batch, storage)) and is_large:
                return await self._put_with_others(batch, peers)
            async with self._lanes if is_large else contextlib.nullcontext():
                await spread(batch, peers, is_large, self._paces, is_for_each)

        self._peers.tell_apart(storage)
        self._peers.sound()
        peers, jobs = [self._peers.at(url) for url in storage.nodes.values()], list(batched(blobs))
        await each(jobs, store, min(len(jobs), 2 * BATCHES_AT_ONCE))

    async def _put_with_others(self, batch: Batch, peers: Sequence[Peer]) -> None:
        """Small layers that wait for a lane share it. Each would hold it for a round trip and a sync."""
        waiting = self._waiting
        if not (waiting and waiting.peers == peers and _fit_one_request(peers, waiting.batch, batch)):
            gathered = Batch()
            waiting = self._waiting = _Waiting(gathered, peers, spawn(self._put_on_each(gathered, peers)))
        waiting.batch.update(batch)
        waiting.callers += 1
        try:
            await shielded(waiting.stored)
        except NoRoom:
            if len(waiting.batch) == len(batch):
                raise
            await self._put_on_each(batch, peers)  # The nodes may have refused only another's.
        finally:
            waiting.callers -= 1
            if not waiting.callers:
                waiting.stored.cancel()
                self._close(waiting.batch)

    def _close(self, batch: Batch) -> None:
        """To any more blobs."""
        if self._waiting and self._waiting.batch is batch:
            self._waiting = None

    async def _put_on_each(self, batch: Batch, peers: Sequence[Peer]) -> None:
        """The batch's lane is free again once the nodes can copy the batch from each other."""
        await self._version_lanes.acquire()
        self._close(batch)
        size_bytes = sum(map(len, batch.values()))
        paces = self._version_paces
        passing_on, hop_s = None, max(PATIENCE_S, LATE * paces.usual_s(size_bytes))

        def copy(to: Peer, source: Peer) -> Awaitable[bool]:
            limit_s = _COPY_S + size_bytes / _SLOWEST_COPY_BYTES_PER_S
            asked = messages.Copying(list(batch), source.url, size_bytes, hop_s)
            return self._peers.call(to.url + messages.COPY, asked, bool, limit_s)

        free_lane = functools.cache(self._version_lanes.release)
        try:
            if relay.is_worthwhile(peers):
                passing_on = relay.Relay(copy, hop_s, free_lane, relay.far_among(peers, size_bytes))
            await spread(batch, peers, True, paces, True, passing_on)
        finally:
            free_lane()

    def _is_for_each(self, batch: Batch, storage: StorageMap) -> bool:
        """A rescue may need every version from any one disk."""
        if self._is_restoring and len(storage.nodes) > roles.MOST_WITH_LEDGER:
            return False  # The backup still has them, and one link must carry them all.
        return any(isinstance(names.parse_stored(name), names.VersionFileName) for name in batch)

    async def short_of_copies(self, names: Collection[str], storage: StorageMap) -> list[str]:
        census = await self.census(names, storage, PATIENCE_S)
        return [name for name in names if not census.is_durable(name)]

    async def census(self, blobs: Collection[str], storage: StorageMap, patience_s: float) -> Census[str]:
        """What the nodes vouch for. It waits for no more of them once every blob is durable."""

        async def ask(node: str, url: str) -> None:
            with contextlib.suppress(Unavailable):
                for start in range(0, len(listed), NAMES_PER_REQUEST):
                    some = listed[start : start + NAMES_PER_REQUEST]
                    census.add(node, await self._peers.call(url + messages.HELD, some, list[str], patience_s))

        self._peers.tell_apart(storage)
        census, listed = Census(storage.nodes), list(blobs)
        asking = [asyncio.create_task(ask(node, url)) for node, url in storage.nodes.items()]
        try:
            for answer in asyncio.as_completed(asking):
                await answer
                if all(map(census.is_durable, blobs)):
                    break
        finally:
            for task in asking:
                task.cancel()
        return census

    async def get(
        self,
        name: str,
        likely_at: str | None = None,
        retired: Collection[str] = (),
        *,
        may_not_exist: bool = False,
    ) -> names.Bytes:
        """`likely_at` is the URL of a node that may well have it whole. The `retired` are asked too."""
        if names.parse_stored(name) is None:
            raise Missing(f"not a blob's name: {name[:200]!r}")
        self._peers.sound()
        # Until the list has been read, the URLs may be only some of the nodes.
        sources, are_all = list(map(self._peers.at, self._peers.urls)), bool(self._peers.nodes)
        also = list(map(self._peers.at, retired))
        gather = Gather(name, sources, are_all, lambda peer: self._tell(peer, messages.CHECK, [name]), also)
        return await gather.run(
            next((peer for peer in sources if peer.url == likely_at), None), may_not_exist
        )

    async def get_small(self, wanted: list[str]) -> dict[str, bytes]:
        """Those of the small ones that one node has. A request for each would cost more than its bytes."""
        found = {}
        for peer in best_first(self._peers.at(url) for url in self._peers.urls if url != self._without)[:1]:
            try:
                found = await self._peers.call(
                    peer.url + messages.SMALL, wanted, dict[str, bytes], PATIENCE_S
                )
            except Unavailable as error:
                peer.failed(str(error))
        return {name: data for name, data in found.items() if names.matches(name, data)}

    async def delete(self, names: Collection[str]) -> None:
        """The names go with the next write to each node, or by themselves if none comes."""
        peers = list(map(self._peers.at, self._peers.urls))

        async def send_the_rest() -> None:
            await asyncio.sleep(DELETE_WITHIN_S)
            able = (peer for peer in peers if peer.doomed and not peer.avoided)
            await asyncio.gather(*(self._tell(peer, messages.DELETE, peer.take_doomed()) for peer in able))

        for peer in peers:
            peer.doomed.extend(names)
        if self._peers.deleting:
            self._peers.deleting.cancel()
        self._peers.deleting = asyncio.create_task(send_the_rest())

    async def health(self) -> list[NodeHealth]:
        return await health(self._peers)

    def unproven_s(self) -> float:
        known_s = sorted(self._peers.at(url).could_write_s for url in self._peers.urls)
        return time.monotonic() - known_s[-messages.majority(len(known_s))]

    async def _tell(self, peer: Peer, path: str, listed: list[str]) -> None:
        with contextlib.suppress(Unavailable):
            await self._peers.call(peer.url + path, listed, bool, PATIENCE_S)
