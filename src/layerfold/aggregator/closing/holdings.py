"""What the ledger says that one incarnation has committed, and where that lies."""

from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from layerfold.aggregator.counting import backlog
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.view import round_in
from layerfold.errors import Unavailable
from layerfold.migrations import old_holdings
from layerfold.protocol import names, receipt_table, records
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Count, Share
from layerfold.storage import paging
from layerfold.storage.interfaces import Ledger, Snapshot, Span, under


class Holding(NamedTuple):
    owner: str
    counted: list[Count]
    """What its receipts add up to, by layer."""
    shares: dict[int, Share]
    logs: dict[int, list[str]]
    """By commit. Only format 2 cut one into several blobs."""
    log_revisions: dict[str, int]

    def share(self, layer: int) -> Share:
        return self.shares.get(layer) or Share(self.owner, layer, 0, Count(), ())

    def is_owed(self, layer: int, log_sequence: int) -> bool:
        return backlog.is_owed(self.share(layer).through, log_sequence)


def stored_sums(share: Share) -> list[tuple[list[records.Part], range]]:
    """What its owner stored and what a replay added, each with the commits that it stands for."""
    own = [part for part in share.parts if names.sequence_of(part.name) != names.REPLAY_SEQUENCE]
    first_replayed = 1 + max((names.sequence_of(part.name) for part in own), default=0)
    added = [part for part in share.parts if part not in own]
    return [(own, range(first_replayed)), (added, range(first_replayed, share.through + 1))]


async def _read(ledger: Ledger, book: Book, *prefixes: str) -> Snapshot:
    snapshot = await ledger.read(records.ROUND, *map(under, prefixes))
    if round_in(snapshot).number != book.number:
        raise Unavailable(f"round {book.number} is published")
    return snapshot


async def read(ledger: Ledger, book: Book, owner: str) -> Holding:
    keys = (prefix + owner for prefix in (records.COUNTED, records.SUMS, records.LOG, records.LOST))
    seen = await _read(ledger, book, *keys)
    revisions = {key: entry.revision for key, entry in seen.entries.items() if key.startswith(records.LOG)}
    if (counted := seen.decoded(records.COUNTED + owner, list[Count])) is None:
        committed = await commits(ledger, book, owner)
        return Holding(owner, *old_holdings.read(seen, owner, committed, len(book.base.layers)), revisions)
    slots = seen.decoded_under(f"{records.SUMS}{owner}/", list[Share]).values()
    logs = {int(key): one for key, one in seen.decoded_under(f"{records.LOG}{owner}/", list[str]).items()}
    return Holding(owner, counted, {share.layer: share for slot in slots for share in slot}, logs, revisions)


OF_THE_SEAL: list[str | Span] = [
    records.ROUND,
    *map(under, (records.SEQUENCE, records.COUNTED, records.REDUCED)),
]
"""All that a reducer must read before it begins."""


async def counted_by_owner(ledger: Ledger, book: Book, seen: Snapshot) -> dict[str, list[Count]]:
    """Of every incarnation that has committed anything. `seen` has `OF_THE_SEAL`, from after the seal."""
    if round_in(seen).number != book.number:
        raise Unavailable(f"round {book.number} is published")
    counted = seen.decoded_under(records.COUNTED, list[Count])
    return {
        owner: counted.get(owner) or (await read(ledger, book, owner)).counted
        for owner in sorted(seen.decoded_under(records.SEQUENCE, int))
    }


async def commits(ledger: Ledger, book: Book, owner: str) -> dict[int, Table]:
    prefix = records.commit_key(book.number, owner, 0).removesuffix("0")
    entries = (await _read(ledger, book, prefix)).entries
    keys = (key for key in entries if key.startswith(prefix))
    return {int(key.removeprefix(prefix)): receipt_table.decode(entries[key].value) for key in keys}


async def counts_by_commit(ledger: Ledger, book: Book, owner: str) -> dict[int, dict[int, Count]]:
    """Layer -> commit -> what its receipts add up to."""
    found = defaultdict[int, dict[int, Count]](dict)
    for sequence, receipts in (await commits(ledger, book, owner)).items():
        for one in (one for receipt in receipts for one in receipt.layers):
            found[one.layer][sequence] = found[one.layer].get(sequence, Count()) + Count(1, one.weight)
    return found


async def with_logs(ledger: Ledger, owners: Collection[str]) -> list[str]:
    prefixes = await paging.in_use(ledger, (records.LOG + owner for owner in owners))
    return sorted(prefix.removeprefix(records.LOG) for prefix in prefixes)
