"""Fills an empty cluster from a backup, without giving any number a second meaning."""

import asyncio
import os
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator.backup import Backup, Index
from layerfold.operator.first_round import FirstRound, refuse_if_it_has_a_model
from layerfold.privacy.blinding import new_salt
from layerfold.privacy.record import after_restore
from layerfold.protocol import records, weights
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.privacy import Loss
from layerfold.protocol.shipping import Shipping
from layerfold.storage import transactions
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support.tasks import each
from layerfold.trust.keys import trusted

_BATCH = 100


def fresh_number(index: Index, now: float, above: int | None = None) -> int:
    """A version and release number above every one that the cluster, or any restore of it, has used.

    A backup cannot know what came after it, but the clock can bound that. Numbers start at 0 or at the
    Unix millisecond of a restore, and each further one takes a synced ledger write and more than a
    millisecond. So none has caught up with the clock. `above` is for when a clock has been wrong.
    """
    number = max(int(now * 1000), (above or 0) + 1)
    used = max(index.versions[-1].ref.version, index.release.number if index.release else 0)
    if (now < index.taken_at and above is None) or number <= max(used, index.config.release_floor):
        raise LayerfoldError(
            "new numbers come from this machine's clock, which is behind the backup's: set it, "
            "or give the highest version or release number ever used with --above"
        )
    return number


def renumbered(ref: VersionRef, manifest: Manifest, known: Manifest, number: int) -> Manifest:
    """The same weights, as the version after `ref`. `known` has the privacy account."""
    spent, manifest = after_restore(manifest, known), replace(manifest, salt=new_salt())
    return replace(
        manifest, version=number, previous=ref.manifest, round=None, reverted_to=None, privacy=spent
    )


async def restore(
    ledger: Ledger,
    blobs: Blobs,
    backup: Backup,
    operator_key: Ed25519PrivateKey,
    *,
    above: int | None = None,
    patience_s: float = 10.0,
) -> VersionRef:
    """Republish the backup's latest weights under a new number. Safe to run again.

    The cluster starts paused, and ships nothing, because the backup cannot know which keys and releases have
    been withdrawn since, nor what privacy was promised and spent.
    """
    index = backup.index
    refuse_if_it_has_a_model(await ledger.read(records.ROUND))
    await backup.verify()
    number, latest = fresh_number(index, time.time(), above), index.versions[-1].ref
    newest, known = backup.newest()
    ref, data = weights.sign_manifest(renumbered(latest, backup.manifest(), known, number), index.secrets)

    async def write_files(storage: records.StorageMap) -> VersionRef:
        async def put(batch: list[str]) -> None:
            await blobs.put(
                await asyncio.to_thread(lambda: {name: backup.read(name) for name in batch}), storage
            )

        await each(backup.batches(), put)
        await blobs.put({ref.manifest: data}, storage)
        return ref

    loss = Loss(
        version=known.version,
        manifest=ref.manifest,
        open_budget=(newest.open_settings or newest.config.settings).budget,
        next_budget=newest.config.settings.budget,
        is_repeated=newest.config.loss is not None,
    )
    shipping = (index.release or Shipping()).withdrawn(number, time.time())
    return await FirstRound(
        replace(
            index.config,
            settings=replace(index.config.settings, privacy=newest.config.settings.privacy),
            paused=True,
            loss=loss,
            proofs_from=index.config.proofs_from or latest.version + 1,
            revert=None,
            comparison=None,
            operators=trusted(operator_key),
            release_floor=number,
        ),
        replace(index.secrets, may_be_replaced=True),
        write_files,
        service_age_s=index.service_age_s,
        restore_revision=await _write_history(ledger, index),
        more_records={records.RELEASE: json.encode(shipping)},
    ).open(ledger, blobs, patience_s)


async def _write_history(ledger: Ledger, index: Index) -> int:
    """Take over from any earlier restore, write the old versions' records, and return our mark's revision."""
    snapshot, mark = await ledger.read(records.RESTORE), os.urandom(16).hex().encode()
    await ledger.write(transactions.begin_restore(snapshot, mark))
    entry = (await ledger.read(records.RESTORE)).entries.get(records.RESTORE)
    if entry is None or entry.value != mark:
        raise LayerfoldError("another restore or init of this cluster got ahead of this one")
    puts = [(records.version_key(old.ref.version), json.encode(old)) for old in index.versions]
    puts += [
        (records.version_key(old.version, records.EVALUATION), json.encode(old)) for old in index.evaluations
    ]
    for start in range(0, len(puts), _BATCH):
        if (
            await ledger.write(transactions.restore(entry.revision, dict(puts[start : start + _BATCH])))
            is None
        ):
            raise LayerfoldError("another restore of this cluster took over from this one")
    return entry.revision
