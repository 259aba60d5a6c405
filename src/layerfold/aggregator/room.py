"""Whether an aggregator could serve a model that is not in the ledger yet."""

from collections.abc import Mapping, Sequence

from layerfold.aggregator import memory
from layerfold.aggregator.schemes.opening import Schemes
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError
from layerfold.holder.client import Holders
from layerfold.protocol.records import STORAGE, Room
from layerfold.storage.interfaces import Blobs, Entry, Ledger, Snapshot
from layerfold.trust.seal import SealKey


async def require(
    rooms: Sequence[Room], ledger: Ledger, blobs: Blobs, seen: Snapshot, puts: Mapping[str, bytes]
) -> None:
    """`puts` would open its first round. Its files are stored."""
    if not rooms:
        return
    entries = {key: Entry(value, seen.revision) for key, value in puts.items()}
    view = View(Snapshot(seen.revision, entries | {STORAGE: seen.entries[STORAGE]}))
    scheme = await Schemes(blobs, SealKey(bytes(32)), ledger, Holders(None)).open(view)
    for room in rooms:
        if why := memory.lack_in(room, Book(view.round, scheme, 0, 0)):
            raise LayerfoldError(f"nothing was loaded. {why}. First raise that on every aggregator")
