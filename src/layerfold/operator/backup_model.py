"""Copies one model's records and files to its folder of backups."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from typing import TypeVar

from msgspec import UNSET, json, msgpack
from msgspec.structs import replace

from layerfold.aggregator.masking.drawing import Drawn
from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator import backup_safeguards, catalogue, forgotten
from layerfold.operator.backup_folder import Folder, Index, Listing, Summary, summary
from layerfold.protocol import channels, model_ids, names, records, scored, weights
from layerfold.protocol.messages import FileRef, Manifest
from layerfold.protocol.operator import Evaluation
from layerfold.storage import garbage, ledger_format, paging
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import files
from layerfold.support.tasks import each

_ATTEMPTS = 10
_Remakable = TypeVar("_Remakable", records.Kit, FileRef)


async def back_up_model(
    ledger: Ledger,
    blobs: Blobs,
    folder: Folder,
    listing: Listing,
    newest: int | None,
    can_go_back: bool,
    finish: Callable[[Index], Index] = lambda index: index,
) -> Summary:
    """`can_go_back` says that release 0.7.0 could restore some backup in the whole folder."""
    copier = _Copier(blobs, folder)
    missed = set[str]()
    # The date helps only a folder that was put back, and whose copy has later backups.
    sequence = 1 + max([int(time.time() * 1000), *(other.sequence for other in listing.evidence.values())])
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
            if can_go_back and copied.ledger_format > backup_safeguards.FORMAT:
                folder.write_stub(copied)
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
    release = catalogue.shipping(snapshot)
    latest = current.base.version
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
    if not {ref.manifest for ref in needed} <= {e.ref.manifest for e in versions if e.has_weights}:
        return None
    config = snapshot.required(records.CONFIG, records.Config)
    drawn = (await ledger.read(records.TERMS)).entries.get(records.TERMS)
    return Index(
        ledger_format=ledger_format.stated(await ledger.read(records.FORMAT)),  # Last, so none is later.
        taken_at=time.time(),
        service_age_s=current.service_age_s,
        config=config,
        secrets=snapshot.required(records.SECRETS, records.Secrets),
        release=release,
        channels=makers,
        open_settings=current.settings,
        terms=msgpack.decode(drawn.value, type=Drawn).terms.decode() if drawn else UNSET,
        versions=list(scored.listed({e.ref.version: e for e in versions}, config.comparison).values()),
        evaluations=[
            json.decode(s.value, type=Evaluation) for version, s in scores.items() if version <= latest
        ],
    )


class _Copier:
    def __init__(self, blobs: Blobs, folder: Folder) -> None:
        self._blobs, self._folder = blobs, folder
        self._sizes: dict[str, int] = {}
        self._listed = set(os.listdir(folder.files))
        """What earlier runs left, which may be damaged."""

    async def copy(self, index: Index) -> Index:
        """Returns the index of what the folder then has."""
        versions = [
            replace(
                entry,
                kit=await self._if_kept(entry.kit if entry.has_state else None),
                runnable=(entry.has_weights and await self._if_kept(entry.runnable or None)) or UNSET,
            )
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
        await each([name for name in lacking if name not in self._listed], copy_file, at_once=8)
        self._sizes |= await self._folder.sound_sizes([name for name in lacking if name in self._listed])
        damaged = self._listed - self._sizes.keys()
        await each([name for name in lacking if name in damaged], copy_file, at_once=8)
        files.sync_directory(self._folder.files)  # Also for the names that a killed run left unsynced.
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

    async def _if_kept(self, file: _Remakable | None) -> _Remakable | None:
        """A kit or a runnable model can be made again, so a lost one must not stop backups."""
        with contextlib.suppress(Missing):
            if file and file.name not in self._sizes:
                await self._fetch(file.name)
            return file
        return None

    async def _fetch(self, name: str) -> names.Bytes:
        data: names.Bytes | None = None
        if name in self._listed or name in self._sizes:
            with contextlib.suppress(LayerfoldError):
                data = await asyncio.to_thread(self._folder.read, name)
        if data is None:
            data = await self._blobs.get(name)
            await asyncio.to_thread(files.write, self._folder.files / name, data, syncs_name=False)
        self._sizes[name] = len(data)
        return data
