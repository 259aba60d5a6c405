"""Keeps a release away from records of a later format. See journal/rolling-upgrades.md.

A program drops the fields that it does not know whenever it writes a record back. No release writes a new
field until `records.FORMAT` allows it. So it is enough that no program can read anything from then on.
"""

from collections.abc import Callable

from msgspec import UNSET, UnsetType

from layerfold.errors import Fatal
from layerfold.protocol import records
from layerfold.storage import gateway
from layerfold.storage.interfaces import Ledger, Snapshot, Span, Transaction


def stated(seen: Snapshot) -> int:
    """0 before `init`, and in a ledger that release 0.6.0 or an earlier one left."""
    return int(entry.value) if (entry := seen.entries.get(records.FORMAT)) else 0


def to_write(seen: Snapshot) -> int:
    return max(stated(seen), records.OLDEST_WRITTEN_FORMAT)


def in_a_manifest(ledger_format: int) -> int | UnsetType:
    return ledger_format if ledger_format > records.FIRST_ROLLING_FORMAT else UNSET


def require_known(found: int, what: str = "the ledger") -> None:
    if found > records.LEDGER_FORMAT:
        raise Fatal(
            f"{what} has format {found}, and this release reads only up to {records.LEDGER_FORMAT}. "
            "An upgrade has been finished, so use the newer release"
        )


async def of_the_next_round(ledger: Ledger, opened: records.Round) -> int:
    """Call this after reading the config, which has a later format's settings only once that is allowed."""
    if opened.format == records.LEDGER_FORMAT:
        return opened.format
    return max(opened.format, stated(await ledger.read(records.FORMAT)))


def _covers_the_format(key: str | Span) -> bool:
    return key.start <= records.FORMAT < key.end if isinstance(key, Span) else key == records.FORMAT


class CheckedLedger:
    """Every read fails once the ledger's format is later than this release's."""

    def __init__(self, ledger: Ledger, on_format: Callable[[int], None] = lambda found: None) -> None:
        self._ledger = ledger
        self._on_format = on_format

    async def read(self, *keys: str | Span, after: Transaction | None = None) -> Snapshot:
        if after and after.is_provisional:  # Nothing rests on that answer.
            return await self._ledger.read(*keys, after=after)
        taken = len(keys) + (len(after.puts) + len(after.deletes) if after else 0)
        # The client may add an operation too. Aggregators leave room for both, so they make no second call.
        is_added = taken + 2 <= gateway.MAX_OPERATIONS and not any(map(_covers_the_format, keys))
        snapshot = await self._ledger.read(*keys, *[records.FORMAT] * is_added, after=after)
        has_it = is_added or records.FORMAT in keys
        found = stated(snapshot if has_it else await self._ledger.read(records.FORMAT))
        if is_added:
            snapshot.entries.pop(records.FORMAT, None)
        self._on_format(found)
        require_known(found)
        return snapshot

    async def write(self, transaction: Transaction) -> int | None:
        return await self._ledger.write(transaction)
