"""Takes a new version's files from another node, when their writer says so: `storage/client/relay.py`."""

import asyncio
import concurrent.futures
import random
import time
from collections.abc import Coroutine, Mapping
from typing import Any

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol.names import Bytes
from layerfold.storage import messages
from layerfold.storage.client.blobs import BlobClient
from layerfold.storage.client.peers import Peers
from layerfold.storage.node.refill import write_whole
from layerfold.storage.node.state import NodeState
from layerfold.support.sharing import Memo, spawn
from layerfold.support.tasks import each

_FILES_AT_ONCE = 4
"""Each is in memory whole, and a small batch counts as one. Eight large ones tripled a node's peak."""
_FETCHES_AT_ONCE = 6
"""Of a small batch, whose files would each wait a round trip."""
_TURN_S, _COPY_S = 10.0, 600.0
"""After a refusal the writer sends the bytes itself."""
_DOUBT_SHARE, _ANSWER_SHARE = 0.1, 0.4
"""Of the writer's patience. A node whose packets are dropped must refuse before that is over."""
_NODES_ASKED = 3


class Copier:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state = state
        self._loop = asyncio.get_running_loop()
        self._blobs = BlobClient(peers, without=state.settings.url)
        self._peers = peers
        self._is_alone = Memo[int, bool](lambda _: self._hears_nobody(_TURN_S), 1)
        """By the second."""
        self._room = asyncio.Semaphore(_FILES_AT_ONCE)

    def copy(self, asked: messages.Copying) -> None:
        """On the thread of its request. It returns once they are on the disk."""
        state = self._state
        if len(asked.blobs) > messages.MAX_BATCH_BLOBS:
            raise LayerfoldError(f"a copy may have up to {messages.MAX_BATCH_BLOBS} blobs")
        if not state.takes_writes:
            raise Unavailable(state.info().detail)
        is_small = 0 < asked.size_bytes <= messages.SHARED_BYTES
        groups = [asked.blobs] if is_small else [[name] for name in asked.blobs]
        work = each(groups, lambda some: self._copy_in_turn(some, asked.source), _FILES_AT_ONCE)
        copying = asyncio.run_coroutine_threadsafe(
            self._unless_alone(work, asked.patience_s or _COPY_S), self._loop
        )
        try:
            copying.result(_COPY_S)
        except (TimeoutError, concurrent.futures.CancelledError):  # An OSError would pass for the disk's.
            copying.cancel()
            raise Unavailable(f"it could not copy {asked.blobs[0]} in time") from None

    async def _unless_alone(self, work: Coroutine[Any, Any, object], patience_s: float) -> None:
        tasks: list[asyncio.Task[Any]] = [copying := spawn(work)]
        try:
            if not (await asyncio.wait(tasks, timeout=_DOUBT_SHARE * patience_s))[0]:
                asking = self._is_alone(int(time.monotonic()), lambda _: self._hears_nobody(patience_s))
                tasks.append(is_alone := spawn(asking))
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                if not copying.done() and is_alone.result():
                    raise Unavailable("no other node answers it")
            await copying
        finally:
            for task in tasks:
                task.cancel()

    async def _hears_nobody(self, patience_s: float) -> bool:
        others = [url for url in self._state.nodes.values() if url != self._state.settings.url]
        asked = random.sample(others, min(len(others), _NODES_ASKED))
        return not any(await self._peers.ask(asked, _ANSWER_SHARE * patience_s))

    async def _copy_in_turn(self, names: list[str], source: str) -> None:
        try:
            await asyncio.wait_for(self._room.acquire(), _TURN_S)
        except TimeoutError:
            raise Unavailable("it is busy with other copies") from None
        try:
            fetched = await each(names, lambda name: self._blobs.get(name, source), _FETCHES_AT_ONCE)
            await asyncio.to_thread(self._store, dict(zip(names, fetched, strict=True)))
        finally:
            self._room.release()

    def _store(self, batch: Mapping[str, Bytes]) -> None:
        state = self._state
        with state.metrics.write_seconds.time():
            write_whole(state, batch)
        state.metrics.stored_bytes.inc(sum(map(len, batch.values())))
        state.stored(batch)
