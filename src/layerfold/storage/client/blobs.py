"""The client of the blob store."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Collection, Mapping

from layerfold.errors import Lost, Missing, Unavailable
from layerfold.protocol import names
from layerfold.protocol.operator import NodeHealth
from layerfold.protocol.records import StorageMap
from layerfold.storage import messages
from layerfold.storage.client.health import health
from layerfold.storage.client.peer import PATIENCE_S, Peer, Transfer, best_first
from layerfold.storage.client.peers import Peers
from layerfold.storage.client.spread import LOOK_EVERY_S, Spread
from layerfold.storage.client.transfer import Absent, Damaged, SurelyAbsent

NAMES_PER_DELETE = 2000

_Fetch = asyncio.Task[names.Bytes]


class BlobClient:
    def __init__(self, peers: Peers, without: str | None = None) -> None:
        self._peers = peers
        self._without = without

    def use(self, storage: StorageMap) -> None:
        self._peers.use(storage)

    async def put(self, blobs: Mapping[str, names.Bytes], storage: StorageMap) -> None:
        self._peers.sound()
        await Spread(blobs, [self._peers.at(url) for url in storage.nodes.values()]).run()

    async def short_of_copies(self, names: Collection[str], storage: StorageMap) -> list[str]:
        async def ask(peer: Peer) -> list[str]:
            with contextlib.suppress(Unavailable):
                return await self._peers.call(peer.url + messages.HELD, list(names), list[str], PATIENCE_S)
            return []

        copies, enough = Counter[str](), messages.majority(len(storage.nodes))
        asking = [asyncio.create_task(ask(self._peers.at(url))) for url in storage.nodes.values()]
        try:
            for answer in asyncio.as_completed(asking):
                copies.update(set(await answer))
                if all(copies[name] >= enough for name in names):
                    break
        finally:
            for task in asking:
                task.cancel()
        return [name for name in names if copies[name] < enough]

    async def get(self, name: str) -> names.Bytes:
        if names.parse(name) is None:
            raise Missing(f"not a blob's name: {name[:200]!r}")
        sources = self._sources()
        untried = set(sources)
        asked: dict[_Fetch, Transfer] = {}
        failures: dict[str, Unavailable] = {}
        try:
            while untried or asked:
                if untried and all([transfer.notice_if_late(sources) for transfer in asked.values()]):
                    untried.remove(peer := best_first(untried)[0])
                    transfer = peer.begin()
                    asked[asyncio.create_task(self._get_from(transfer, name))] = transfer
                done, _ = await asyncio.wait(asked, timeout=LOOK_EVERY_S, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    transfer = asked.pop(task)
                    transfer.peer.end(transfer, finished=not task.exception())
                    try:
                        return task.result()
                    except Unavailable as error:
                        # A traceback would make a cycle with this frame, which keeps the blob in memory.
                        failures[transfer.peer.url] = error.with_traceback(None)
        finally:
            for task, transfer in asked.items():
                task.cancel()
                transfer.peer.end(transfer, finished=False)
            await asyncio.gather(*asked, return_exceptions=True)
        reasons = "; ".join(f"{url}: {error}" for url, error in failures.items())
        raise self._verdict(failures.values())(f"no storage node gave {name} ({reasons})")

    async def get_small(self, wanted: list[str]) -> dict[str, bytes]:
        """Those of the small ones that one node has. A request for each would cost more than its bytes."""
        found = {}
        for peer in self._sources()[:1]:
            try:
                found = await self._peers.call(
                    peer.url + messages.SMALL, wanted, dict[str, bytes], PATIENCE_S
                )
            except Unavailable:
                peer.failed()
        return {name: data for name, data in found.items() if names.matches(name, data)}

    async def delete(self, names: Collection[str]) -> None:
        listed = list(names)
        await asyncio.gather(
            *(
                self._tell(peer, messages.DELETE, listed[start : start + NAMES_PER_DELETE])
                for peer in map(self._peers.at, self._peers.urls)
                for start in range(0, len(listed), NAMES_PER_DELETE)
                if not peer.avoided
            )
        )

    async def health(self) -> list[NodeHealth]:
        return await health(self._peers)

    def _sources(self) -> list[Peer]:
        self._peers.sound()
        return best_first(self._peers.at(url) for url in self._peers.urls if url != self._without)

    def _verdict(self, failures: Collection[Unavailable]) -> type[Unavailable]:
        count = len(self._peers.nodes)  # 0 if the URLs may be only some of the nodes.
        if count and all(isinstance(failure, Absent | Damaged) for failure in failures):
            return Lost
        sure = sum(isinstance(failure, SurelyAbsent) for failure in failures)
        return Missing if sure >= messages.majority(len(self._peers.urls)) else Unavailable

    async def _get_from(self, transfer: Transfer, name: str) -> names.Bytes:
        def on_size(size_bytes: int) -> None:
            transfer.size_bytes = size_bytes

        peer = transfer.peer
        try:
            return await peer.link.get(name, on_size)
        except Absent:
            raise
        except Damaged:
            await self._tell(peer, messages.CHECK, [name])
            raise
        except Unavailable:
            peer.failed()
            raise

    async def _tell(self, peer: Peer, path: str, listed: list[str]) -> None:
        with contextlib.suppress(Unavailable):
            await self._peers.call(peer.url + path, listed, bool, PATIENCE_S)
