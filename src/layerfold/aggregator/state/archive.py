"""Published versions and their receipts, which have moved from the ledger into blobs."""

import math
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
import numpy as np
from blake3 import blake3

from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import receipt_table, records
from layerfold.protocol.messages import FileRef, Receipt, RoundRecord, Unhonoured
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.weights import decode_manifest
from layerfold.storage.garbage import number_in
from layerfold.storage.interfaces import Blobs, Ledger, Span
from layerfold.support.sharing import Memo
from layerfold.support.tasks import each

T = TypeVar("T")

RECEIPTS_A_SHARD = 2000
_CACHED_SHARDS, _CACHED_BYTES = 128, 64 << 20
"""As stored. With receipts of hundreds of layers, one shard has tens of megabytes."""


def _hash(phone: str) -> bytes:
    return blake3(phone.encode()).digest(4)


def shard_of(phone: str, shards: int) -> int:
    return int.from_bytes(_hash(phone)) % shards


def hashes_of(table: Table) -> bytes:
    return b"".join(map(_hash, table.phones))


def encode_shards(table: Table, hashes: bytes | None = None) -> list[bytes]:
    """One late phone's question then costs a small read, however large its round was."""
    count = math.ceil(len(table) / RECEIPTS_A_SHARD) or 1
    places = np.frombuffer(hashes or hashes_of(table), ">u4") % count
    order = np.argsort(places, kind="stable")
    shards = np.split(order, np.searchsorted(places[order], range(1, count)))
    by_name = (sorted(rows.tolist(), key=table.phones.__getitem__) for rows in shards)
    return [table.taken(np.array(rows, np.int64)).encode() for rows in by_name]


class Archive:
    """Ask for receipts only of rounds that are known to be published."""

    def __init__(self, ledger: Ledger, blobs: Blobs) -> None:
        self._ledger, self._blobs = ledger, blobs
        self._shards_of = Memo[tuple[int, int], tuple[FileRef, ...]](
            lambda key: self._load_shard_list(key[0]), 64
        )
        self._shard = Memo(self._load_shard, _CACHED_SHARDS)
        self._tallies = Memo(self._tally, 64)
        self._previous = Memo(self._load_previous, 64)

    async def entry(self, version: int) -> tuple[records.VersionEntry | None, dict[str, int]]:
        key = records.version_key(version)
        snapshot = await self._ledger.read(key)
        return snapshot.decoded(key, records.VersionEntry), {key: snapshot.revision_of(key)}

    async def kept(self, version: int) -> tuple[records.VersionEntry, dict[str, int]]:
        """A version that still has its weights, and the guard that says so."""
        entry, guard = await self.entry(version)
        if entry is None or not entry.has_weights:
            raise Refusal(Reason.NOT_FOUND, f"version {version} is not published, or is past retention")
        return entry, guard

    async def listed(self, version: int) -> dict[str, int]:
        """The guard that says that a version is in the ledger, with or without its weights."""
        entry, guard = await self.entry(version)
        if entry is None:
            raise Refusal(Reason.NOT_FOUND, f"version {version} is not published, or is past retention")
        return guard

    async def last_entries(self, end: int, count: int) -> list[records.VersionEntry]:
        """Those still listed of the last `count` versions below `end`, across any jump in their numbers."""
        found: list[records.VersionEntry] = []
        while True:
            span = Span(records.version_key(first := max(0, end - count)), records.version_key(end))
            run = (await self._ledger.read(span)).decoded_under(records.VERSION, records.VersionEntry)
            found[:0] = (run[key] for key in sorted(run))
            if not run or (oldest := found[0].ref).version == first:
                return found
            previous = await self._previous(oldest.manifest)
            if previous is None or number_in(previous) == oldest.version - 1:
                return found
            end, count = number_in(previous) + 1, count - (end - oldest.version)

    async def _load_previous(self, manifest: str) -> str | None:
        return decode_manifest(await self._blobs.get(manifest)).previous

    async def receipt(self, view: View, round_number: int, phone: str) -> Receipt | None:
        """None is certain: the round was published without this phone."""
        shards = await self._shards_of((round_number, view.revision_of(records.PRUNED)))
        name = shards[shard_of(phone, len(shards))].name
        return (await self._read(round_number, self._shard(name))).find(phone)

    async def receipts_of(self, round_number: int, maker: str) -> list[Receipt]:
        found = await self._scan(round_number, lambda shard: list(shard.of_maker(maker)))
        return [receipt for own in found for receipt in own]

    async def receipts_bytes(self, round_number: int) -> int:
        return sum(shard.size_bytes for shard in await self._load_shard_list(round_number))

    async def counts_of(self, round_number: int, maker: str, layers: int) -> tuple[int, list[int]]:
        """A maker's phones, in all and by layer. A round is read once, however many makers ask."""
        await self._record(round_number)  # refuses once the receipts have expired
        counts = await self._tallies(round_number)
        return counts[maker, None], [counts[maker, layer] for layer in range(layers)]

    async def _tally(self, round_number: int) -> Counter[tuple[str, int | None]]:
        counts = Counter[tuple[str, int | None]]()

        def add(shard: Table) -> None:
            makers = [phone.partition("/")[0] for phone in shard.phones]
            counts.update((maker, None) for maker in makers)
            of_cells = np.repeat(np.array(makers, object), shard.rows["layers"]).tolist()
            counts.update(zip(of_cells, shard.cells["layer"].tolist(), strict=True))

        await self._scan(round_number, add)
        return counts

    async def _scan(self, round_number: int, keep: Callable[[Table], T]) -> list[T]:
        """A few shards at a time, and past the cache, which a large round would only empty."""

        async def scan(shard: FileRef) -> T:
            return keep(receipt_table.decode(await self._blobs.get(shard.name)))

        return await self._read(round_number, each(await self._load_shard_list(round_number), scan))

    async def unhonoured(self, round_number: int) -> list[Unhonoured]:
        entry, _ = await self.entry(round_number)
        dropped = entry.unhonoured if entry and entry.has_receipts else None
        file = dropped or (await self._record(round_number)).unhonoured
        return msgspec.json.decode(await self._blobs.get(file.name), type=list[Unhonoured]) if file else []

    async def _read(self, round_number: int, reading: Awaitable[T]) -> T:
        try:
            return await reading
        except Unavailable:
            await self._load_shard_list(round_number)  # refuses, if retention is the cause
            raise

    async def _load_shard_list(self, round_number: int) -> tuple[FileRef, ...]:
        return (await self._record(round_number)).receipts

    async def _record(self, round_number: int) -> RoundRecord:
        entry, _ = await self.entry(round_number)
        if entry and entry.has_receipts:
            record = decode_manifest(await self._blobs.get(entry.ref.manifest)).round
            if record:
                return record
        raise Refusal(Reason.NO_LONGER_KNOWN, f"the receipts of round {round_number} are no longer kept")

    async def _load_shard(self, name: str) -> Table:
        table = receipt_table.decode(data := await self._blobs.get(name))
        self._shard.size = max(1, min(_CACHED_SHARDS, _CACHED_BYTES // len(data)))
        return table
