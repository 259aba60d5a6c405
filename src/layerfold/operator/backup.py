"""Copies a running cluster to a folder, and opens such a copy."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec import json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator import catalogue, forgotten, lost_models, models, tokenizers
from layerfold.operator.backup_folder import Folder, Index, Listing, Part, Summary, read_index, summary
from layerfold.privacy import across_models
from layerfold.protocol import channels, model_ids, names, records, scored, weights
from layerfold.protocol.messages import Manifest
from layerfold.protocol.operator import Evaluation, LastBackup
from layerfold.protocol.scores import Judged
from layerfold.storage import Cluster, garbage, paging, scopes, transactions, verdicts
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import files
from layerfold.support.tasks import each

_ATTEMPTS = 10
_BATCH_BYTES = 4 << 20
_BATCH_FILES = 128


class Backup:
    def __init__(self, path: Path) -> None:
        """Open the index at `path`, or the newest one in that folder."""
        self.folder = Folder(path if path.is_dir() else path.parent)
        self.listing = listing = self.folder.listing()
        if path.is_dir():
            if damaged := listing.damaged_newer():
                raise LayerfoldError(f"{listing.damaged[damaged[-1]]}. To take an older backup, name it")
            if not listing.indexes:
                raise LayerfoldError(f"{path} holds no finished backup")
            if len({index.secrets.first_key for index in listing.indexes.values()}) > 1:
                raise LayerfoldError(f"{path} holds the backups of more than one cluster: name one")
            path = next(reversed(listing.indexes))
        self.path, index = path, read_index(path)
        try:
            self.index = self.folder.without_expired(index)
        except OSError as error:
            raise LayerfoldError(f"cannot read {self.folder.files}: {error.strerror}") from None

    @functools.cached_property
    def models(self) -> dict[str, "Backup"]:
        """Those beside the first, by name."""
        parts = self.index.models.items()
        return {name: Backup(self.folder.of_model(part.scope).path / part.index) for name, part in parts}

    def of_this_cluster(self) -> list[Index]:
        """All in the folder, oldest first."""
        key, listed = self.index.secrets.first_key, self.listing.indexes.values()
        return [index for index in listed if index.secrets.first_key == key] or [self.index]

    @property
    def is_broken(self) -> bool:
        """Storage had lost some part of every version's weights."""
        base, lost = self.index.base, self.index.lost_files
        if not lost or base.ref.manifest in lost:
            return bool(lost)
        manifest = weights.decode_manifest(self.folder.read(base.ref.manifest))
        return not forgotten.as_whole(base, manifest, set(self.index.files)).has_weights

    def verdicts(self) -> dict[str, list[Judged]]:
        """With those that the newest backup has. They are about weights, and so hold for an older one's."""
        newest = self.of_this_cluster()[-1]
        paths = [path for path, one in self.listing.indexes.items() if one is newest]
        return self.index.verdicts | (read_index(paths[0]).verdicts if paths else {})

    @functools.cached_property
    def _strays(self) -> list[Index]:
        """The last of each model that only backups which were cut short have saved."""
        named = {model_ids.scope_of(model) for one in self.of_this_cluster() for model in one.accounts.spent}
        for index in self.of_this_cluster():
            named.update(index.deleted, (part.scope for part in index.models.values()))
        listings = (
            self.folder.of_model(scope).listing() for scope in self.folder.scopes() if scope not in named
        )
        found = (list(one.indexes.values())[-1] for one in listings if one.indexes)
        return [index for index in found if index.secrets.first_key == self.index.secrets.first_key]

    def last_called(self, name: str) -> Index | None:
        """The newest backup of whichever model beside the first had that name last."""
        if strays := [one for one in self._strays if model_ids.name_of(one.versions[-1].ref.model) == name]:
            return max(strays, key=lambda one: one.taken_at)
        for part in (one.models[name] for one in reversed(self.of_this_cluster()) if name in one.models):
            if indexes := list(self.folder.of_model(part.scope).listing().indexes.values()):
                return indexes[-1]
        return None

    def absent_models(self) -> dict[str, records.Models]:
        """By id, as in `Index.if_lost`: those that the folder knows to be newer than this backup."""
        own, known = (
            {part.scope for part in self.index.models.values()},
            dict(self.of_this_cluster()[-1].if_lost),
        )
        for index in self._strays:
            model, budgets = index.versions[-1].ref.model, [index.config.settings.budget]
            budgets.append((index.open_settings or index.config.settings).budget)
            whole = max(across_models.all_of(*budgets), across_models.declared(None, index.config))
            account = across_models.unknown(model, whole)
            if all(budgets):
                with contextlib.suppress(LayerfoldError):  # It then counts as unprotected too.
                    manifest = self.folder.of_model(model_ids.scope_of(model)).manifest(index)
                    account = tokenizers.noting(across_models.account(manifest, whole), manifest)
            held = tuple(maker for maker, channel in index.channels.items() if channel.is_held)
            known[model] = replace(account, holds={model_ids.name_of(model): held} if held else {})
        return {model: one for model, one in known.items() if model_ids.scope_of(model) not in own}

    def batches(self) -> list[list[str]]:
        """The files, with small ones grouped, so that each does not cost a request and a sync."""
        batches: list[list[str]] = [[]]
        size_bytes = 0
        for name in self.index.files:
            if size_bytes >= _BATCH_BYTES or len(batches[-1]) == _BATCH_FILES:
                batches.append([])
                size_bytes = 0
            batches[-1].append(name)
            size_bytes += (self.folder.files / name).stat().st_size
        return batches

    async def verify(self) -> Summary:
        """Read every file and check it against its hash."""
        read = self.folder.read
        sizes = await each(self.index.files, lambda name: asyncio.to_thread(lambda: len(read(name))))
        others = [await model.verify() for model in self.models.values()]
        return _with_others(summary(self.path, self.index, sum(sizes)), others)


def _with_others(first: Summary, others: Sequence[Summary]) -> Summary:
    every = first, *others
    return replace(
        first,
        files=sum(one.files for one in every),
        size_bytes=sum(one.size_bytes for one in every),
        lost_files=tuple(name for one in every for name in one.lost_files),
        lost_kits=tuple(name for one in every for name in one.lost_kits),
        lacks_state=any(one.lacks_state for one in every),
    )


async def back_up(
    ledger: Ledger, blobs: Blobs, path: Path, newest: int | None = None, *, cluster: Cluster | None = None
) -> Summary:
    """`newest` limits how many versions keep their weights. Those that no retention takes always do.

    `cluster` is as for `lost_models.save`.
    """
    began_at = time.time()
    try:
        with (folder := Folder(path)).writing():
            seen, listing = await ledger.read(records.MODELS, records.SECRETS), folder.listing()
            if secrets := seen.decoded(records.SECRETS, records.Secrets):
                _require_own(folder, listing, secrets)
            parts, others, broken = dict[str, Part](), list[Summary](), dict[str, Missing]()
            for name, scope in scopes.models(seen).scopes.items():
                try:
                    if done := await _back_up_another(ledger, blobs, folder, newest, scope):
                        parts[name], others = Part(scope, Path(done.index).name), [*others, done]
                except Missing as error:
                    broken[name] = error
            listed = scopes.models(seen)
            gone = set(listed.deleted).union(*(index.deleted for index in listing.indexes.values()))
            deleted = tuple(sorted(gone.difference(listed.every_scope)))
            with contextlib.suppress(Unavailable):  # A full ledger takes no write. A restored one catches up.
                await verdicts.catch_up_all(ledger, blobs)
            judged = await verdicts.every(ledger)
            if_lost = await models.if_lost(ledger, blobs)
            accounts = await models.accounts(ledger, blobs)  # Later, so it has a model deleted in between.

            def with_others(index: Index) -> Index:
                if parts and secrets and index.secrets.keyring != secrets.keyring:
                    raise LayerfoldError("the cluster's keys were changed during this backup: take it again")
                return replace(
                    index,
                    models=parts,
                    accounts=accounts,
                    if_lost=if_lost,
                    verdicts=judged,
                    left_out=tuple(broken),
                    deleted=deleted,
                )

            first = await _back_up(ledger, blobs, folder, listing, newest, with_others)
            unexpired = [
                await asyncio.to_thread(_expire_by_date, folder.of_model(one), began_at) for one in deleted
            ]
            if broken:
                raise Missing(f"backed up every model but {', '.join(broken)}: {next(iter(broken.values()))}")
            if lost := (every := _with_others(first, others)).lost_files:
                whose = zip(("the first model", *parts), (first, *others), strict=True)
                raise Missing(
                    f"backed up all but {len(lost):,} of the files of "
                    f"{', '.join(name for name, one in whose if one.lost_files)}: storage has lost {lost[0]}"
                )
            with contextlib.suppress(Unavailable):  # The backup is whole without this note.
                await ledger.write(transactions.backed_up(LastBackup(began_at, first.version)))
            if why := next(filter(None, unexpired), None):
                raise LayerfoldError(
                    f"backed up every model, but a deleted one's receipts stay: {why}. Delete it"
                )
            for scope, name in listed.lost.items():
                try:
                    await lost_models.save(ledger, blobs, scope, path / "lost", cluster)
                except Missing as error:
                    broken[name] = error
            if broken:
                raise Missing(f"backed up all but the lost model {min(broken)}: {broken[min(broken)]}")
            return replace(every, lost_models=tuple(listed.lost.values()))
    except OSError as error:
        raise LayerfoldError(f"cannot write the backup in {path}: {error}") from None


def _expire_by_date(folder: Folder, date_s: float) -> str | None:
    """A deleted model's last retention goes on ending the receipts in its backups. Returns why it cannot."""
    if newest := next(reversed((listing := folder.listing()).indexes), None):
        index = read_index(newest)
        due_at = date_s - index.config.retention.receipt_days * 86_400
        versions = [
            replace(e, has_receipts=e.has_receipts and e.published_at > due_at) for e in index.versions
        ]
        try:
            folder.expire_receipts(replace(index, versions=versions, taken_at=date_s), listing.published_at)
        except LayerfoldError as error:
            return str(error)
    return None


def _require_own(folder: Folder, listing: Listing, secrets: records.Secrets) -> None:
    others = listing.indexes.values()
    if others and all(other.secrets.first_key != secrets.first_key for other in others):
        raise LayerfoldError(f"{folder.path} holds the backups of another cluster")


async def _back_up_another(
    ledger: Ledger, blobs: Blobs, folder: Folder, newest: int | None, scope: str
) -> Summary | None:
    """None for a model that is still being added, or has been deleted meanwhile."""
    own_ledger, own_blobs = scopes.of(ledger, blobs, scope)
    if not (await own_ledger.read(records.ROUND)).entries:
        return None
    try:
        with (own_folder := folder.of_model(scope)).writing():
            return await _back_up(own_ledger, own_blobs, own_folder, own_folder.listing(), newest)
    except LayerfoldError:
        if scope in scopes.models(await ledger.read(records.MODELS)).deleted:
            return None
        raise


async def _back_up(
    ledger: Ledger,
    blobs: Blobs,
    folder: Folder,
    listing: Listing,
    newest: int | None,
    finish: Callable[[Index], Index] = lambda index: index,
) -> Summary:
    copier, missed = _Copier(blobs, folder), set[str]()
    sequence = 1 + max((other.sequence for other in listing.indexes.values()), default=0)
    for attempts_left in reversed(range(_ATTEMPTS)):
        if (index := await _read_ledger(ledger, newest)) is None:
            continue
        copied = await copier.copy(finish(replace(index, sequence=sequence)))
        lost_kit = None if copied.config.kit else index.config.kit
        if lost_kit and lost_kit.name not in missed and attempts_left:  # Another may have taken its place.
            missed.update(copied.lost_files, [lost_kit.name])
            continue
        overtaken = not attempts_left and not missed.issuperset(copied.lost_files)
        if is_stateless := overtaken and all(map(_is_state, copied.lost_files)):  # better than no backup
            copied = replace(copied, lost_files=())
        # Retention may have overtaken us. A file is lost if the ledger names it after it was missed.
        if not missed.issuperset(copied.lost_files):
            missed.update(copied.lost_files)
        elif copied.lost_files and newest:
            newest = None  # Only an older version may be whole.
        elif not (copied.versions or copied.models):
            raise Missing(f"storage has lost {index.versions[-1].ref.manifest}, and has no earlier manifest")
        else:
            # The other models can be restored only beside the first, however broken.
            copied = replace(copied, versions=copied.versions or index.versions[-1:])
            done = summary(folder.write_index(copied), copied, copier.size_bytes(copied))
            await asyncio.to_thread(folder.expire_receipts, index, listing.published_at)
            return replace(
                done,
                lacks_state=is_stateless,
                lost_kits=(model_ids.name_of(index.versions[-1].ref.model),) * bool(lost_kit),
            )
    raise Unavailable("retention keeps deleting versions before they are copied: keep more, or pause")


def _is_state(name: str) -> bool:
    """The cluster keeps such a file for only two rounds."""
    return isinstance(file := names.parse(name), names.VersionFileName) and file.kind in ("state", "turns")


async def _read_ledger(ledger: Ledger, newest: int | None) -> Index | None:
    """None if retention dropped a version while it was being read."""
    snapshot = await ledger.read(
        records.ROUND, records.CONFIG, records.SECRETS, records.RELEASE, records.CHANNELS, records.RESCUE
    )
    if records.is_being_rescued(snapshot.decoded(records.RESCUE, records.Rescue)):
        raise LayerfoldError(records.UNFINISHED_RESCUE)
    current = catalogue.current_round(snapshot)
    release, latest = catalogue.shipping(snapshot), current.base.version
    versions = [
        replace(entry, has_state=version == latest)
        for version, entry in (await paging.version_entries(ledger)).items()
        if version <= latest
    ]
    makers = catalogue.makers_channels(snapshot)
    if newest:
        kept = (
            {entry.ref.version for entry in versions[-newest:]}
            | release.protected()
            | channels.protected(makers)
        )
        versions = [e if e.ref.version in kept else replace(e, has_weights=False) for e in versions]
    scores = await paging.by_version(ledger, records.EVALUATION)
    needed = {current.base, *release.shipped(), *channels.shipped(makers)}
    if not needed <= {entry.ref for entry in versions if entry.has_weights}:
        return None
    config = snapshot.required(records.CONFIG, records.Config)
    return Index(
        taken_at=time.time(),
        service_age_s=current.service_age_s,
        config=config,
        secrets=snapshot.required(records.SECRETS, records.Secrets),
        release=release,
        channels=makers,
        open_settings=current.settings,
        versions=list(scored.listed({e.ref.version: e for e in versions}, config.comparison).values()),
        evaluations=[
            json.decode(s.value, type=Evaluation) for version, s in scores.items() if version <= latest
        ],
    )


class _Copier:
    def __init__(self, blobs: Blobs, folder: Folder) -> None:
        self._blobs, self._folder = blobs, folder
        self._sizes: dict[str, int] = {}

    async def copy(self, index: Index) -> Index:
        """Returns the index of what the folder then has."""
        versions = [
            replace(entry, kit=await self._if_kept(entry.kit if entry.has_state else None))
            for entry in index.versions
        ]
        index = replace(
            index, versions=versions, config=replace(index.config, kit=await self._if_kept(index.config.kit))
        )
        wanted = {index.config.kit.name} if index.config.kit else set()

        async def list_files(entry: records.VersionEntry) -> None:
            wanted.add(entry.ref.manifest)
            with contextlib.suppress(Missing):
                wanted.update(garbage.version_files(entry, await self._manifest(entry)))
                # Storage nodes write this one themselves, a moment after the version is published.
                wanted.remove(garbage.marker(entry.ref)[0])

        async def copy_file(name: str) -> None:
            with contextlib.suppress(Missing):
                await self._fetch(name)

        await each(versions, list_files, at_once=8)
        lacking = sorted(
            wanted - self._sizes.keys(), key=lambda name: (not _is_state(name), garbage.number_in(name))
        )
        await each(lacking, copy_file, at_once=8)
        files.sync_directory(self._folder.files)  # A run that was killed may have left names unsynced.
        whole = wanted & self._sizes.keys()
        if whole != wanted:
            readable = [entry for entry in versions if entry.ref.manifest in whole]
            versions = [forgotten.as_whole(entry, await self._manifest(entry), whole) for entry in readable]
            if not any(entry.has_weights for entry in versions):  # It comes back as broken as it is.
                versions[-1:] = [replace(entry, has_weights=True) for entry in versions[-1:]]
        return replace(
            index, versions=versions, files=sorted(whole), lost_files=tuple(sorted(wanted - whole))
        )

    def size_bytes(self, index: Index) -> int:
        return sum(self._sizes[name] for name in index.files)

    async def _manifest(self, entry: records.VersionEntry) -> Manifest:
        return weights.decode_manifest(await self._fetch(entry.ref.manifest))

    async def _if_kept(self, kit: records.Kit | None) -> records.Kit | None:
        """A kit can be made again, so a lost one must not stop backups."""
        with contextlib.suppress(Missing):
            if kit and kit.name not in self._sizes:
                await self._fetch(kit.name)
            return kit
        return None

    async def _fetch(self, name: str) -> names.Bytes:
        try:
            data: names.Bytes = await asyncio.to_thread(self._folder.read, name)
        except LayerfoldError:
            data = await self._blobs.get(name)
            await asyncio.to_thread(files.write, self._folder.files / name, data)
        self._sizes[name] = len(data)
        return data
