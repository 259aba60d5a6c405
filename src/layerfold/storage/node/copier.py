"""Takes a new version's files from another node, when their writer says so: `storage/client/relay.py`."""

import asyncio
import concurrent.futures
import threading
from functools import partial

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.storage import messages
from layerfold.storage.client.blobs import BlobClient
from layerfold.storage.client.peers import Peers
from layerfold.storage.node.refill import write_whole
from layerfold.storage.node.state import NodeState
from layerfold.support.tasks import each

_BATCHES_AT_ONCE = 8
"""Each is in memory whole."""
_FILES_AT_ONCE = 3
_TURN_S, _FETCH_S = 10.0, 600.0
"""After a refusal the writer sends the bytes itself."""


class Copier:
    def __init__(self, state: NodeState, peers: Peers) -> None:
        self._state, self._loop = state, asyncio.get_running_loop()
        self._blobs = BlobClient(peers, without=state.settings.url)
        self._room = threading.Semaphore(_BATCHES_AT_ONCE)

    def copy(self, asked: messages.Copying) -> None:
        """On the thread of its request. It returns once they are on the disk."""
        state = self._state
        if len(asked.blobs) > messages.MAX_BATCH_BLOBS:
            raise LayerfoldError(f"a copy may have up to {messages.MAX_BATCH_BLOBS} blobs")
        if not state.takes_writes:
            raise Unavailable(state.info().detail)
        if not self._room.acquire(timeout=_TURN_S):
            raise Unavailable("it is busy with other copies")
        try:
            fetching = each(asked.blobs, partial(self._blobs.get, likely_at=asked.source), _FILES_AT_ONCE)
            fetched = asyncio.run_coroutine_threadsafe(fetching, self._loop)
            try:
                batch = dict(zip(asked.blobs, fetched.result(_FETCH_S), strict=True))
            except (TimeoutError, concurrent.futures.CancelledError):  # An OSError would pass for the disk's.
                fetched.cancel()
                raise Unavailable("it could not fetch them in time") from None
            with state.metrics.write_seconds.time():
                write_whole(state.disk, batch)
        finally:
            self._room.release()
        state.metrics.stored_bytes.inc(sum(map(len, batch.values())))
        state.stored(batch)
