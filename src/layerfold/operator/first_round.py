"""Opens an empty cluster's first round. `init` and `restore` both end here."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec import json

from layerfold.aggregator import room
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import early_makers
from layerfold.privacy import across_models
from layerfold.protocol import records
from layerfold.protocol.messages import VersionRef
from layerfold.storage import garbage, node_releases, transactions
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot
from layerfold.trust.seal import new_salt

_ATTEMPTS = 20


@dataclass
class FirstRound:
    config: records.Config
    secrets: records.Secrets
    write_files: Callable[[records.StorageMap], Awaitable[VersionRef]]
    """Stores all that the first version needs. It gives the same reference every time."""
    service_age_s: float = 0.0
    first_version: int = 0
    restore_revision: int = 0
    more_records: Mapping[str, bytes] = field(default_factory=dict)
    rooms: Sequence[records.Room] = ()
    ledger_format: int = field(default_factory=lambda: records.LEDGER_FORMAT)

    async def open(self, ledger: Ledger, blobs: Blobs, patience_s: float) -> VersionRef:
        ref, deadline, conflicts = None, None, 0
        while conflicts < _ATTEMPTS:
            try:
                snapshot = await ledger.read(
                    records.ROUND, records.STORAGE, records.RESTORE, records.EARLY_MAKERS, records.RESCUE
                )
                if ref and records.ROUND in snapshot.entries and await _is_published(ledger, ref):
                    return ref
                refuse_if_it_has_a_model(snapshot, bool(self.restore_revision))
                if snapshot.revision_of(records.RESTORE) != self.restore_revision:
                    raise LayerfoldError(
                        "a restore into this cluster has begun: let it finish, or run it again"
                    )
                storage, config = _storage(snapshot), early_makers.added_to(self.config, snapshot)
                blobs.use(storage)
                node_releases.require(await blobs.health(), self.ledger_format)
                ref = await self.write_files(storage)
                history = self.service_age_s, self.first_version
                puts = first_records(config, self.secrets, ref, self.ledger_format, *history)
                puts[records.FORMAT] = json.encode(self.ledger_format)
                await room.require(self.rooms, ledger, blobs, snapshot, puts)
                if rho := across_models.declared(None, config):
                    await blobs.put(garbage.declaration(ref.version + 1, rho), storage)
                if await ledger.write(transactions.init(snapshot, {**puts, **self.more_records})) is not None:
                    return ref
                conflicts += 1
            except Unavailable:
                deadline = deadline or time.monotonic() + patience_s
                if time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(0.2)
        raise Unavailable("the storage nodes kept changing while the model was written: try again")


def first_records(
    config: records.Config,
    secrets: records.Secrets,
    ref: VersionRef,
    ledger_format: int,
    age_s: float = 0.0,
    first_version: int = 0,
) -> dict[str, bytes]:
    now = time.time()
    puts = {
        records.ROUND: records.Round(
            format=ledger_format,
            base=ref,
            settings=config.settings,
            maker_count=max(1, len(config.makers)),
            opened_at=now,
            service_age_s=age_s,
            seal_salt=new_salt(),
        ),
        records.CONFIG: config,
        records.SECRETS: secrets,
        records.version_key(ref.version): records.VersionEntry(
            ref=ref, published_at=now, service_age_s=age_s, first_version=first_version, kit=config.kit
        ),
    }
    return {key: json.encode(record) for key, record in puts.items()}


def refuse_if_it_has_a_model(snapshot: Snapshot, is_restoring: bool = False) -> None:
    if records.is_being_rescued(snapshot.decoded(records.RESCUE, records.Rescue)):
        raise LayerfoldError(records.UNFINISHED_RESCUE)
    if entry := snapshot.entries.get(records.ROUND):
        version = records.decode_round(entry.value).base.version
        advice = (
            "A restore needs a cluster whose nodes are empty"
            if is_restoring
            else "`init --name` adds another"
        )
        raise LayerfoldError(
            f"this cluster already has a model, at version {version}. Nothing was changed. {advice}"
        )


def _storage(snapshot: Snapshot) -> records.StorageMap:
    if records.STORAGE not in snapshot.entries:
        raise Unavailable("the storage nodes have not formed a cluster yet")
    return snapshot.required(records.STORAGE, records.StorageMap)


async def _is_published(ledger: Ledger, ref: VersionRef) -> bool:
    """Whether a write of ours landed, although we were told that it failed or heard nothing."""
    key = records.version_key(ref.version)
    entry = (await ledger.read(key)).decoded(key, records.VersionEntry)
    return entry is not None and entry.ref == ref
