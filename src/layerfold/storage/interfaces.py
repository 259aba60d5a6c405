"""The two services that the storage nodes give. Every call is bounded in time."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from layerfold.protocol.names import Bytes
from layerfold.protocol.operator import NodeHealth
from layerfold.protocol.records import StorageMap

T = TypeVar("T")


class Entry(NamedTuple):
    value: bytes
    revision: int
    """The ledger's revision when this key was last written."""


class Span(NamedTuple):
    """The keys from `start` up to, but not including, `end`."""

    start: str
    end: str
    limit: int = 0
    """Keeps only the lowest keys, and the answer does not show it. So only `paging` sets a limit."""


def under(prefix: str) -> Span:
    return Span(prefix, prefix[:-1] + chr(ord(prefix[-1]) + 1))


class Snapshot(NamedTuple):
    revision: int
    entries: dict[str, Entry]
    applied: bool = False
    """The transaction that the read came after was applied. False may also mean that an earlier copy was."""

    def revision_of(self, key: str) -> int:
        """The guard that says "as it was in this snapshot". 0 means absent."""
        entry = self.entries.get(key)
        return entry.revision if entry else 0

    def required(self, key: str, kind: type[T]) -> T:
        """For a record that is known to be there."""
        return msgspec.json.decode(self.entries[key].value, type=kind)

    def decoded(self, key: str, kind: type[T]) -> T | None:
        return self.required(key, kind) if key in self.entries else None

    def decoded_under(self, prefix: str, kind: type[T]) -> dict[str, T]:
        """By the rest of each key."""
        return {
            key.removeprefix(prefix): msgspec.json.decode(entry.value, type=kind)
            for key, entry in self.entries.items()
            if key.startswith(prefix)
        }


@dataclass(frozen=True)
class Transaction:
    label: str
    """What it is for, such as "commit". Not stored."""
    guards: Mapping[str, int]
    """Key -> the revision that it must have."""
    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[str | Span] = ()
    witness: str = ""
    """A key to which nobody else would put the same bytes, so that it shows whether this has landed."""
    is_provisional: bool = False
    """The read that follows it may be one member's word, which a damaged member gets wrong.

    So nothing may rest on that answer, but for a later transaction that compares a key of this one's own.
    Its keys need be read only if it is refused.
    """


class Ledger(Protocol):
    """At most 128 keys or spans a call, and 1.5 MiB a write. Failures raise `Unavailable`."""

    async def read(self, *keys: str | Span, after: Transaction | None = None) -> Snapshot:
        """Read all of these at one linearizable point.

        `after` is applied at that point too, just before, if its guards hold. That saves a second call.
        """

    async def write(self, transaction: Transaction) -> int | None:
        """Apply all of it and return the new revision, or return None if a guard failed.

        The client resends it on failover, so None may also mean that an earlier copy landed,
        unless it has a `witness` that has not been written again since.
        """


class Blobs(Protocol):
    """Failures raise `Unavailable`."""

    def use(self, storage: StorageMap) -> None:
        """Take the newest list of nodes."""

    async def put(self, blobs: Mapping[str, Bytes], storage: StorageMap) -> None:
        """Return once each blob is on enough of `storage`'s disks to outlast the loss of any minority.

        The caller may reuse its buffers as soon as this returns.
        """

    async def short_of_copies(self, names: Collection[str], storage: StorageMap, /) -> list[str]:
        """Those that are not durable now. A node counts only what it wrote or checked since it started."""

    async def get(self, name: str, *, may_not_exist: bool = False) -> Bytes:
        """Return the bytes, checked against the name, from whichever nodes have them. May raise `Missing`.

        For a name that `may_not_exist`, no late node is awaited once a majority surely has nothing of it.
        """

    async def delete(self, names: Collection[str], /) -> None:
        """Delete from the nodes that answer. Never fails: the others sweep for themselves."""

    async def health(self) -> list[NodeHealth]: ...

    def unproven_s(self) -> float:
        """The time since most nodes last took a write, or said that they could."""
