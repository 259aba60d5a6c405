"""Reads and writes more records than one call to the ledger can take."""

import itertools
import re
from collections.abc import AsyncIterator, Iterator, Mapping

from layerfold.protocol import records
from layerfold.storage import gateway
from layerfold.storage.interfaces import Entry, Ledger, Span, under

_ENTRIES_A_READ = 2000
_LARGE_ENTRIES_A_READ = 32
_SPARE_OPERATIONS = 28
_KEYS_A_PAGE, _COMMITS_A_PAGE = 1000, 64
_ALL, _SCOPES = Span("\0", "\U0010ffff"), under(records.SCOPES, 1)
_IN_A_SCOPE = re.compile(rf"{records.SCOPES}([0-9a-f]+)/")
_IN_A_BUCKET = re.compile(rf"((?:{records.SCOPES}[0-9a-f]+/)?{records.CLAIMS}[0-9]+/)([0-9a-f]{{2}})/")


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


def parts_of(scope: str) -> list[Span]:
    """All of a model's keys, in order, with what a page may hold. Commits are the only large records."""
    prefix = records.prefix_of(scope)
    (first, end, _), commits = (
        under(prefix) if scope else _ALL,
        under(prefix + records.COMMIT, _COMMITS_A_PAGE),
    )
    # A page of one key shows which model comes next.
    others = [] if scope else [Span(first, _SCOPES.start, _KEYS_A_PAGE), _SCOPES]
    before = Span(_SCOPES.end if others else first, commits.start, _KEYS_A_PAGE)
    return [*others, before, commits, Span(commits.end, end, _KEYS_A_PAGE)]


def rest_of(span: Span, first: str, last: str) -> list[Span]:
    """What is left after a full page with these keys at its ends, cut so that no page is slow or large.

    A page's time grows with all the keys of its span, so reading on from `last` alone would be quadratic.
    """
    rest = span._replace(start=max(span.start, last) + "\0")  # A damaged key may be out of order.
    parts = list[Span]()
    if (scope := _IN_A_SCOPE.match(last)) and span.end == _SCOPES.end:
        parts = parts_of(scope[1])
    elif (claim := _IN_A_BUCKET.match(last)) and span.end > (every := under(claim[1])).end:
        began = _IN_A_BUCKET.match(first)
        spanned = int(claim[2], 16) - (int(began[2], 16) if began and began[1] == claim[1] else 0)
        buckets = range(int(claim[2], 16) + 1, records.BUCKETS, max(1, spanned * 3 // 4))
        cuts = [every.start, *(f"{claim[1]}{bucket:02x}" for bucket in buckets), every.end]
        parts = [Span(start, end, span.limit) for start, end in itertools.pairwise(cuts)]
    parts = [part._replace(start=max(part.start, rest.start)) for part in parts if part.end > rest.start]
    return [*parts, rest._replace(start=parts[-1].end)] if parts else [rest]


async def by_key(ledger: Ledger, prefix: str) -> dict[str, bytes]:
    """In order. A later page may be of a later revision."""
    found, span = dict[str, bytes](), under(prefix, _LARGE_ENTRIES_A_READ)
    while page := (await ledger.read(span)).entries:
        found |= {key: page[key].value for key in sorted(page)}
        span = span._replace(start=max(page) + "\0")
    return found


async def values_under(ledger: Ledger, prefix: str) -> list[bytes]:
    return list((await by_key(ledger, prefix)).values())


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
