"""A model that a rescue cannot bring back: what it has spent, and which files the nodes keep of it."""

import asyncio
import contextlib
from collections.abc import Mapping
from pathlib import Path

from msgspec import UNSET, json
from msgspec.structs import replace

from layerfold.errors import Lost
from layerfold.operator import coming_back, forgotten, tokenizers
from layerfold.operator.coming_back import Shown
from layerfold.privacy import across_models
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import Cluster, garbage, paging, salvage, scopes, transactions, verdicts
from layerfold.storage.garbage import number_in
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot
from layerfold.storage.node.datadir import BLOB_FOLDER
from layerfold.storage.node.disk import Disk
from layerfold.support import files

_NO_CONFIG = records.Config(settings=RoundSettings())
"""For a model that is newer than the rescued ledger."""


async def relist(ledger: Ledger, seen: Snapshot, entries: Mapping[int, records.VersionEntry]) -> bool:
    """Make these the model's versions. False if `seen` is old."""
    listed = await paging.version_entries(ledger)
    changes = {
        records.version_key(version): json.encode(entry)
        for version, entry in entries.items()
        if entry != listed.get(version)
    }
    steps = [transactions.recall(seen, batch) for batch in paging.in_batches(changes)]
    for step in steps + [transactions.recall(seen, {}, gone=one) for one in listed.keys() - entries.keys()]:
        if not await ledger.write(step):
            return False
    return True


async def given_up(
    ledger: Ledger, seen: Snapshot, listed: records.Models, scope: str, source: forgotten.Holdings
) -> records.Models:
    """The list with that model as lost. `ledger` and `seen` are its own.

    Nobody is asked how far its lost rounds got, so its whole budget counts as spent.
    """
    entries, manifests = await forgotten.remains(source, scope)
    shown = Shown.by(manifests, await salvage.declared_rho(source))
    before = seen.decoded(records.CONFIG, records.Config)
    config = shown.over(before or _NO_CONFIG)
    # Nodes mend a model's declaration from its config.
    noted = replace(before or _NO_CONFIG, declared_rho=config.declared_rho)
    note = transactions.recall(seen, {records.CONFIG: json.encode(noted)})
    if not (await relist(ledger, seen, entries) and await ledger.write(note)):
        return listed
    rounds = range(max(entries, default=0) + 1)
    await verdicts.keep(ledger, source.get, entries, config.comparison, rounds)
    whole = max(across_models.all_of(noted.settings.budget, shown.budget), config.declared_rho)
    name = {its: name for name, its in listed.scopes.items()}.get(scope, scope)
    account = across_models.unknown(model_ids.of(name, scope), whole)
    if manifests:
        name, account = (
            model_ids.name_of(manifests[-1].model or ""),
            tokenizers.noting(across_models.last_account(manifests[-1], whole), manifests[-1]),
        )
    return replace(
        across_models.merged(listed, account),
        scopes={other: its for other, its in listed.scopes.items() if its != scope},
        lost=listed.lost | {scope: name},
        relisted=(*listed.relisted, scope),
    )


async def version(
    cluster: Cluster, listed: records.Models, scope: str, number: int | None
) -> VersionRef | None:
    """The newest that is whole, or that one. Release 0.5.0 left no list of a lost model's versions."""
    if scope not in listed.relisted:
        return await salvage.published(salvage.Servers(cluster, scope), number)
    entries = await paging.version_entries(scopes.ledger_of(cluster.ledger, scope))
    whole = [its for its, entry in entries.items() if entry.has_weights and number in (None, its)]
    return entries[max(whole)].ref if whole else None


async def save(ledger: Ledger, blobs: Blobs, scope: str, path: Path, cluster: Cluster | None) -> None:
    """Write the model's newest whole weights and its declared spending, laid out as on a node's disk.

    Receipts are left out, since they would never expire there. Release 0.6.0 left a lost model's
    declarations on the disks alone, which `cluster` reads.
    """

    def keep(name: str, data: names.Bytes) -> None:
        files.write(Path(Disk(path / BLOB_FOLDER).path_of(names.scoped(name, scope))), data)

    ledger, blobs = scopes.of(ledger, blobs, scope)
    on_disks = await salvage.declared_rho(await salvage.Witnesses.of(cluster, (), scope)) if cluster else 0.0
    if rho := Shown.by((), on_disks).over(await _stored_config(ledger)).declared_rho:
        await asyncio.to_thread(keep, *garbage.declaration(0, rho).popitem())
    if whole := [one for one in (await paging.version_entries(ledger)).values() if one.has_weights]:
        entry = replace(whole[-1], has_receipts=False, has_state=False, has_scores=False, runnable=UNSET)
        manifest, marker = decode_manifest(await blobs.get(entry.ref.manifest)), garbage.marker(entry.ref)
        for name in set(garbage.version_files(entry, manifest)) - {marker[0]}:
            await asyncio.to_thread(keep, name, await blobs.get(name))
        await asyncio.to_thread(keep, *marker)


async def _stored_config(ledger: Ledger) -> records.Config:
    return (await ledger.read(records.CONFIG)).decoded(records.CONFIG, records.Config) or _NO_CONFIG


async def config_of(cluster: Cluster, scope: str) -> tuple[records.Config, Shown]:
    """A lost model's config, by its newest manifests whichever version is copied, and what those show."""
    source = await salvage.Witnesses.of(cluster, (), scope)
    declared_rho = await salvage.declared_rho(source)
    manifests = list[Manifest]()
    for marker in sorted(await source.markers(), key=number_in, reverse=True):
        with contextlib.suppress(Lost):  # An older one may tell as much.
            ref = json.decode(await source.get(marker), type=VersionRef)
            manifests.append(decode_manifest(await source.get(ref.manifest)))
        if any(map(coming_back.tells_the_budget, manifests)) and Shown.by(manifests, declared_rho).quorum:
            break
    shown = Shown.by(manifests, declared_rho)
    return shown.over(await _stored_config(scopes.ledger_of(cluster.ledger, scope))), shown
