"""The part of etcd's JSON gateway that the ledger uses. The SQLite ledger speaks it too."""

import functools

from msgspec import Struct, field
from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.storage import checksums
from layerfold.storage.interfaces import Entry, Snapshot, Span, Transaction

TXN = "/v3/kv/txn"
MAX_OPERATIONS = 128
MAX_WRITE_BYTES = 3 << 19
SMALL_BYTES = 4096
"""A record of this size may be remembered, since most are read again and again."""


class Damaged(Unavailable):
    """One member's copy of a record is not what was written."""


class Range(Struct, omit_defaults=True):
    key: bytes
    range_end: bytes = b""
    limit: int = 0
    revision: int = 0
    serializable: bool = False
    """The member answers from what it has applied, and asks no other."""


class Put(Struct):
    key: bytes
    value: bytes


class Operation(Struct, omit_defaults=True):
    request_range: Range | None = None
    request_put: Put | None = None
    request_delete_range: Range | None = None


class Compare(Struct):
    key: bytes
    mod_revision: int
    target: str = "MOD"


class Request(Struct, omit_defaults=True):
    compare: list[Compare]
    success: list[Operation]
    failure: list[Operation] = []


class KeyValue(Struct, frozen=True):
    key: bytes
    mod_revision: int
    value: bytes = b""


class Found(Struct):
    kvs: list[KeyValue] = []


class Result(Struct):
    response_range: Found = field(default_factory=Found)


class Header(Struct):
    revision: int = 0


class Reply(Struct):
    header: Header
    succeeded: bool = False
    responses: list[Result] = []

    @property
    def found(self) -> list[KeyValue]:
        return [item for result in self.responses for item in result.response_range.kvs]

    def snapshot(self) -> Snapshot:
        return self.opened()[0]

    def opened(self) -> tuple[Snapshot, list[KeyValue]]:
        """Also return the records that have no checksum."""
        entries, unchecked = {}, []
        for item in self.found:
            key, entry, is_checked = _opened_again(item) if len(item.value) <= SMALL_BYTES else _opened(item)
            entries[key] = entry
            if not is_checked:
                unchecked.append(item)
        return Snapshot(self.header.revision, entries, self.succeeded), unchecked


def _opened(item: KeyValue) -> tuple[str, Entry, bool]:
    verdict, value = checksums.opened(item.key, item.value)
    key = item.key.decode(errors="replace")
    if verdict == "damaged":
        raise Damaged(f"its copy of the record {key} is damaged")
    return key, Entry(value, item.mod_revision), verdict == "sound"


_opened_again = functools.lru_cache(512)(_opened)
"""By every byte of the record, so a member's damaged copy is still checked."""


def range_of(key: str | Span) -> Range:
    if isinstance(key, str):
        return Range(key.encode())
    return Range(key.start.encode(), key.end.encode(), key.limit)


def _put(key: bytes, value: bytes) -> Operation:
    return Operation(request_put=Put(key, checksums.added(key, value)))


def reads_at(request: Request, revision: int, at_once: bool = False) -> Request:
    """Only the reads of this request, of the ledger as it was then.

    With `at_once`, a member that has not come so far refuses. Otherwise it first catches up.
    """
    assert revision or not at_once
    spans = filter(None, (operation.request_range for operation in request.failure or request.success))
    return Request([], [Operation(replace(span, revision=revision, serializable=at_once)) for span in spans])


def read_request(*keys: str | Span, after: Transaction | None = None) -> Request:
    reads = [Operation(request_range=range_of(key)) for key in keys]
    if after is None:
        return Request([], reads)
    write = write_request(after)
    return Request(write.compare, write.success + ([] if after.is_provisional else reads), reads)


def write_request(transaction: Transaction) -> Request:
    return Request(
        [Compare(key.encode(), revision) for key, revision in transaction.guards.items()],
        [Operation(request_delete_range=range_of(key)) for key in transaction.deletes]
        + [_put(key.encode(), value) for key, value in transaction.puts.items()],
    )
