"""Gives one model the ledger and the blobs as if it were the cluster's only one."""

import dataclasses
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping

from layerfold.protocol import names, records
from layerfold.protocol.operator import NodeHealth
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot, Span, Transaction, under

Put = Callable[[Mapping[str, names.Bytes], records.StorageMap], Awaitable[None]]
_SHARED = [under(key) if key.endswith("/") else Span(key, key + "\0") for key in records.SHARED]
_SHARED_FOLDERS = tuple(key for key in records.SHARED if key.endswith("/"))
_IN_SPANS = [span for span in _SHARED if span.start != records.MODELS]


def models(seen: Snapshot) -> records.Models:
    return seen.decoded(records.MODELS, records.Models) or records.Models()


def _is_shared(key: str) -> bool:
    return key in records.SHARED or key.startswith(_SHARED_FOLDERS)


def scope_of(key: str) -> str | None:
    """Of a key as the ledger has it. None for one of the cluster's."""
    if key.startswith(records.SCOPES):
        return key.split("/", 2)[1]
    return None if _is_shared(key) else names.FIRST_SCOPE


def key_in(scope: str, key: str) -> str:
    return key if _is_shared(key) else records.prefix_of(scope) + key


def narrowed(seen: Snapshot, scope: str) -> Snapshot:
    """The model's own records by its own keys, and the cluster's."""
    prefix = records.prefix_of(scope)
    own = ((key, one) for key, one in seen.entries.items() if key.startswith(prefix) or _is_shared(key))
    return seen._replace(entries={key.removeprefix(prefix): one for key, one in own})


def of(ledger: Ledger, blobs: Blobs, scope: str) -> tuple[Ledger, Blobs]:
    return ledger_of(ledger, scope), ScopedBlobs(blobs, scope) if scope else blobs


def ledger_of(ledger: Ledger, scope: str) -> Ledger:
    return _ScopedLedger(ledger, scope) if scope else ledger


class _ScopedLedger:
    """A span that is read also finds the shared keys in it, for an operation each. A delete spares them."""

    def __init__(self, ledger: Ledger, scope: str) -> None:
        self._ledger, self._scope, self._prefix = ledger, scope, records.prefix_of(scope)

    async def read(self, *keys: str | Span, after: Transaction | None = None) -> Snapshot:
        asked = [*map(self._own, keys), *(shared for key in keys for shared in _shared_in(key))]
        return narrowed(await self._ledger.read(*asked, after=after and self._scoped(after)), self._scope)

    async def write(self, transaction: Transaction) -> int | None:
        return await self._ledger.write(self._scoped(transaction))

    def _own(self, key: str | Span) -> str | Span:
        if isinstance(key, str):
            return key_in(self._scope, key)
        return key._replace(start=self._prefix + key.start, end=self._prefix + key.end)

    def _scoped(self, transaction: Transaction) -> Transaction:
        return dataclasses.replace(
            transaction,
            guards={key_in(self._scope, key): revision for key, revision in transaction.guards.items()},
            puts={key_in(self._scope, key): value for key, value in transaction.puts.items()},
            deletes=list(map(self._own, transaction.deletes)),
            witness=transaction.witness and key_in(self._scope, transaction.witness),
        )


def _shared_in(key: str | Span) -> Iterator[Span]:
    if isinstance(key, Span):
        overlaps = (
            key._replace(start=max(key.start, one.start), end=min(key.end, one.end)) for one in _IN_SPANS
        )
        yield from (span for span in overlaps if span.start < span.end)


class ScopedBlobs:
    def __init__(self, blobs: Blobs, scope: str, put: Put | None = None) -> None:
        self._blobs, self._scope, self._put = blobs, scope, put

    def use(self, storage: records.StorageMap) -> None:
        self._blobs.use(storage)

    async def put(self, blobs: Mapping[str, names.Bytes], storage: records.StorageMap) -> None:
        await (self._put or self._blobs.put)(
            dict(zip(self._stored(blobs), blobs.values(), strict=True)), storage
        )

    async def short_of_copies(self, own: Collection[str], storage: records.StorageMap) -> list[str]:
        short = await self._blobs.short_of_copies(self._stored(own), storage)
        return sorted(names.within(self._scope, short))

    async def get(self, name: str, *, may_not_exist: bool = False) -> names.Bytes:
        return await self._blobs.get(names.scoped(name, self._scope), may_not_exist=may_not_exist)

    async def delete(self, own: Collection[str]) -> None:
        await self._blobs.delete(self._stored(own))

    async def health(self) -> list[NodeHealth]:
        return await self._blobs.health()

    def unproven_s(self) -> float:
        return self._blobs.unproven_s()

    def _stored(self, own: Collection[str]) -> list[str]:
        return [names.scoped(name, self._scope) for name in own]
