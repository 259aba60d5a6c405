"""Keeps blobs durable until the ledger names them, while storage nodes come and go.

A node that starts raises the storage epoch, and copies only what the ledger names by then. So a transaction
that names a blob compares the epoch, and the blob must have been seen to be durable in that epoch.
"""

from collections.abc import Awaitable, Callable, Collection, Mapping

from layerfold.aggregator.state.view import View
from layerfold.protocol.names import Bytes
from layerfold.storage.interfaces import Blobs
from layerfold.support.tasks import each


async def top_up(
    blobs: Blobs,
    names: Collection[str],
    view: View,
    load: Callable[[str], Awaitable[Bytes | None]],
    at_once: int,
) -> bool:
    """Store again those that this epoch left short. False if `load` had none for some."""

    async def store(name: str) -> bool:
        if (data := await load(name)) is not None:
            await blobs.put({name: data}, view.storage)
        return data is not None

    return not names or all(await each(await blobs.short_of_copies(names, view.storage), store, at_once))


class DurableBlobs:
    def __init__(self, blobs: Blobs, contents: Mapping[str, Bytes]) -> None:
        self._blobs, self._contents = blobs, contents
        self.epochs: set[int] = set()
        """Those in which they were all durable."""

    async def store(self, view: View) -> None:
        if not self.epochs and self._contents:
            await self._blobs.put(self._contents, view.storage)
        elif view.epoch not in self.epochs:
            await top_up(self._blobs, self._contents, view, self._load, at_once=64)
        self.epochs.add(view.epoch)

    async def _load(self, name: str) -> Bytes:
        return self._contents[name]
