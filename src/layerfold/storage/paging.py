"""Reads and writes more records than one call to the ledger can take.

No other module gives a read a limit, since a page that is taken for the whole list hides the rest.
"""

import itertools
import re
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping
from typing import NamedTuple

from layerfold.protocol import records
from layerfold.storage import gateway
from layerfold.storage.interfaces import Entry, Ledger, Span, under

_ENTRIES_A_READ = 2000
_LARGE_ENTRIES_A_READ = 32
_SPARE_OPERATIONS = 28
_SPANS_A_READ = 100
_KEYS_A_PAGE, _COMMITS_A_PAGE = 1000, 64
_ALL, _SCOPES = Span("\0", "\U0010ffff"), under(records.SCOPES)._replace(limit=1)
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
        under(prefix + records.COMMIT)._replace(limit=_COMMITS_A_PAGE),
    )
    # A page of one key shows which model comes next.
    others = [] if scope else [Span(first, _SCOPES.start, _KEYS_A_PAGE), _SCOPES]
    before = Span(_SCOPES.end if others else first, commits.start, _KEYS_A_PAGE)
    return [*others, before, commits, Span(commits.end, end, _KEYS_A_PAGE)]


def side_by_side(spans: Iterable[Span]) -> Iterator[Span]:
    """For a reader of many pages at once. A model's keys are found only after those of the one before it."""
    cuts = [_SCOPES.start, *(f"{records.SCOPES}{digit:x}" for digit in range(1, 16)), _SCOPES.end]
    for span in spans:
        yield from (
            (Span(*ends, span.limit) for ends in itertools.pairwise(cuts)) if span == _SCOPES else [span]
        )


def rest_of(span: Span, first: str, last: str) -> list[Span]:
    """What is left after a full page with these keys at its ends, cut so that no page is slow or large.

    A page's time grows with all the keys of its span, so reading on from `last` alone would be quadratic.
    """
    rest = span._replace(start=max(span.start, last) + "\0")  # A damaged key may be out of order.
    parts = list[Span]()
    if (scope := _IN_A_SCOPE.match(last)) and span.limit == _SCOPES.limit:
        parts = parts_of(scope[1])
    elif (claim := _IN_A_BUCKET.match(last)) and span.end > (every := under(claim[1])).end:
        began = _IN_A_BUCKET.match(first)
        spanned = int(claim[2], 16) - (int(began[2], 16) if began and began[1] == claim[1] else 0)
        buckets = range(int(claim[2], 16) + 1, records.BUCKETS, max(1, spanned * 3 // 4))
        cuts = [every.start, *(f"{claim[1]}{bucket:02x}" for bucket in buckets), every.end]
        parts = [Span(start, end, span.limit) for start, end in itertools.pairwise(cuts)]
    parts = [part._replace(start=max(part.start, rest.start)) for part in parts if part.end > rest.start]
    return [*parts, rest._replace(start=parts[-1].end)] if parts else [rest]


class Page(NamedTuple):
    keys: list[str]
    """In order."""
    rest: list[Span]
    """What is left to read, as `rest_of` cuts it. Empty if the page was all."""


async def first_page(ledger: Ledger, span: Span, most_keys: int) -> Page:
    limited = span._replace(limit=most_keys)
    keys = sorted((await ledger.read(limited)).entries)
    return Page(keys, rest_of(limited, keys[0], keys[-1]) if len(keys) >= most_keys else [])


async def in_use(ledger: Ledger, prefixes: Iterable[str]) -> list[str]:
    """The prefixes that have a key under them."""
    wanted = list(prefixes)
    found = list[str]()
    for start in range(0, len(wanted), _SPANS_A_READ):
        some = wanted[start:][:_SPANS_A_READ]
        keys = (await ledger.read(*(under(prefix)._replace(limit=1) for prefix in some))).entries
        found += (prefix for prefix in some if any(key.startswith(prefix) for key in keys))
    return found


async def by_key(ledger: Ledger, prefix: str) -> dict[str, bytes]:
    """In order. A later page may be of a later revision."""
    found = dict[str, bytes]()
    span = under(prefix)._replace(limit=_LARGE_ENTRIES_A_READ)
    while page := (await ledger.read(span)).entries:
        found |= {key: page[key].value for key in sorted(page)}
        span = span._replace(start=max(page) + "\0")
    return found


async def values_under(ledger: Ledger, prefix: str) -> list[bytes]:
    return list((await by_key(ledger, prefix)).values())


async def pages(
    ledger: Ledger, prefix: str = records.VERSION, first: int = 0, size: int = 0
) -> AsyncIterator[dict[int, Entry]]:
    """From version `first` on, in rising order. A later page may be of a later revision."""
    size = size or _ENTRIES_A_READ
    while True:
        span = Span(records.version_key(first, prefix), under(prefix).end, size)
        page = (await ledger.read(span)).entries
        yield (found := {int(key.removeprefix(prefix)): page[key] for key in sorted(page)})
        if len(page) < size:
            return
        first = max(found) + 1


async def by_version(ledger: Ledger, prefix: str = records.VERSION, first: int = 0) -> dict[int, Entry]:
    return {version: entry async for page in pages(ledger, prefix, first) for version, entry in page.items()}


async def version_entries(ledger: Ledger, first: int = 0) -> dict[int, records.VersionEntry]:
    found = await by_version(ledger, first=first)
    return {version: records.decode_entry(entry.value) for version, entry in found.items()}
