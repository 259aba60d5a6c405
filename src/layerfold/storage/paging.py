"""Reads and writes more records than one call to the ledger can take."""

from collections.abc import AsyncIterator, Iterator, Mapping

from layerfold.protocol import records
from layerfold.storage import gateway
from layerfold.storage.interfaces import Entry, Ledger, Span, under

_ENTRIES_A_READ = 2000
_LARGE_ENTRIES_A_READ = 32
_SPARE_OPERATIONS = 28


def in_batches(puts: Mapping[str, bytes]) -> Iterator[dict[str, bytes]]:
    """Each leaves room in its transaction for guards and a few more records."""
    batch, size_bytes = dict[str, bytes](), 0
    for key, value in puts.items():
        size_bytes += (own_bytes := len(key) + len(value))
        is_full = len(batch) + _SPARE_OPERATIONS == gateway.MAX_OPERATIONS
        if batch and (is_full or size_bytes > gateway.MAX_WRITE_BYTES // 2):
            yield batch
            batch, size_bytes = {}, own_bytes
        batch[key] = value
    if batch:
        yield batch


async def values_under(ledger: Ledger, prefix: str) -> list[bytes]:
    """In the order of their keys. A later page may be of a later revision."""
    found, span = list[bytes](), under(prefix, _LARGE_ENTRIES_A_READ)
    while page := (await ledger.read(span)).entries:
        found += (page[key].value for key in sorted(page))
        span = span._replace(start=max(page) + "\0")
    return found


async def pages(
    ledger: Ledger, prefix: str = records.VERSION, first: int = 0
) -> AsyncIterator[dict[int, Entry]]:
    """From version `first` on, in rising order. A later page may be of a later revision."""
    while True:
        span = Span(records.version_key(first, prefix), under(prefix).end, _ENTRIES_A_READ)
        page = (await ledger.read(span)).entries
        yield (found := {int(key.removeprefix(prefix)): page[key] for key in sorted(page)})
        if len(page) < _ENTRIES_A_READ:
            return
        first = max(found) + 1


async def by_version(ledger: Ledger, prefix: str = records.VERSION, first: int = 0) -> dict[int, Entry]:
    return {version: entry async for page in pages(ledger, prefix, first) for version, entry in page.items()}


async def version_entries(ledger: Ledger, first: int = 0) -> dict[int, records.VersionEntry]:
    found = await by_version(ledger, first=first)
    return {version: records.decode_entry(entry.value) for version, entry in found.items()}
