"""Copies a running cluster to a folder.

The folder holds `files/`, which all backups in it share, and one `backup-TIME.HASH` for each backup.
That index is written last, so a backup that was cut short is no backup. `receipts-from` holds the oldest
version whose receipts the cluster still kept at the last backup. No backup in the folder has older ones.
"""

import asyncio
import contextlib
import time
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec import Struct, json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator import catalogue
from layerfold.protocol import formats, names, records, weights
from layerfold.protocol.messages import Manifest
from layerfold.protocol.operator import Evaluation, LastBackup
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.shipping import Shipping
from layerfold.storage import garbage, paging, transactions
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import files
from layerfold.support.files import sync_directory as sync_path
from layerfold.support.tasks import each

BACKUP_FORMAT = 1
_RECEIPTS_FROM = "receipts-from"
_ATTEMPTS = 10
_BATCH_BYTES = 4 << 20
_BATCH_FILES = 128


class Index(Struct, frozen=True, kw_only=True):
    """The ledger without the open round's work."""

    format: int = BACKUP_FORMAT
    taken_at: float
    service_age_s: float
    config: records.Config
    secrets: records.Secrets
    release: Shipping | None
    versions: list[records.VersionEntry]
    """Oldest first."""
    evaluations: list[Evaluation]
    files: list[str] = []
    open_settings: RoundSettings | None = None
    """Those of the round that was open. None before release 0.3.0."""


class Summary(Struct, frozen=True):
    index: str
    version: int
    versions_with_weights: int
    files: int
    size_bytes: int


class Backup:
    def __init__(self, path: Path) -> None:
        """Open the index at `path`, or the newest one in that folder."""
        found = _indexes(path) if path.is_dir() else [path]
        if not found:
            raise LayerfoldError(f"{path} holds no finished backup")
        self.path = found[-1]
        data = _read_checked(self.path)
        try:
            self.index = formats.decode(data, Index, BACKUP_FORMAT, str(self.path))
        except msgspec.DecodeError as error:
            raise LayerfoldError(f"{self.path} is not a backup's index: {error}") from None
        self.index = _without_receipts_before(_receipts_from(self.path.parent), self.index)

    def read(self, name: str) -> bytes:
        return _read_checked(self.path.parent / "files" / name)

    def manifest(self) -> Manifest:
        return weights.decode_manifest(self.read(self.index.versions[-1].ref.manifest))

    def newest(self) -> tuple[Index, Manifest]:
        """Of the latest backup of this cluster in the same folder that can be read, which may be this one."""
        for path in reversed(_indexes(self.path.parent)):
            with contextlib.suppress(LayerfoldError):
                other = Backup(path)
                is_ours = other.index.secrets.first_key == self.index.secrets.first_key
                if is_ours and other.index.taken_at > self.index.taken_at:
                    return other.index, other.manifest()
        return self.index, self.manifest()

    def batches(self) -> list[list[str]]:
        """The files, with small ones grouped, so that each does not cost a request and a sync."""
        batches: list[list[str]] = [[]]
        size_bytes = 0
        for name in self.index.files:
            if size_bytes >= _BATCH_BYTES or len(batches[-1]) == _BATCH_FILES:
                batches.append([])
                size_bytes = 0
            batches[-1].append(name)
            size_bytes += (self.path.parent / "files" / name).stat().st_size
        return batches

    async def verify(self) -> Summary:
        """Read every file and check it against its hash."""
        sizes = await each(self.index.files, lambda name: asyncio.to_thread(lambda: len(self.read(name))))
        return _summary(self.path, self.index, sum(sizes))


async def back_up(ledger: Ledger, blobs: Blobs, folder: Path, newest: int | None = None) -> Summary:
    """`newest` limits how many versions keep their weights. Those that no retention takes always do."""
    copier, index = _Copier(blobs, folder), await _read_ledger(ledger, newest)
    if _indexes(folder) and Backup(folder).index.secrets.first_key != index.secrets.first_key:
        raise LayerfoldError(f"{folder} holds the backups of another cluster")
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        (folder / "files").mkdir(mode=0o700, exist_ok=True)
        for _ in range(_ATTEMPTS):
            try:
                summary = await copier.copy(index)
                await asyncio.to_thread(_expire_receipts, folder, index)
                with contextlib.suppress(Unavailable):  # The backup is whole without this note.
                    await ledger.write(transactions.backed_up(LastBackup(index.taken_at, summary.version)))
                return summary
            except Missing:
                # Retention may have overtaken us. If nothing was dropped meanwhile, the file is lost.
                earlier, index = index, await _read_ledger(ledger, newest)
                if index.versions == earlier.versions:
                    raise
    except OSError as error:
        raise LayerfoldError(f"cannot write the backup in {folder}: {error}") from None
    raise Missing("retention keeps deleting versions before they are copied: keep more, or pause")


async def _read_ledger(ledger: Ledger, newest: int | None) -> Index:
    snapshot = await ledger.read(records.ROUND, records.CONFIG, records.SECRETS, records.RELEASE)
    current = catalogue.current_round(snapshot)
    release, latest = catalogue.shipping(snapshot), current.base.version
    versions = [
        replace(entry, has_state=version == latest)
        for version, entry in (await paging.version_entries(ledger)).items()
        if version <= latest
    ]
    if newest:
        kept = {entry.ref.version for entry in versions[-newest:]} | release.protected()
        versions = [e if e.ref.version in kept else replace(e, has_weights=False) for e in versions]
    scores = await paging.by_version(ledger, records.EVALUATION)
    needed = {current.base, *release.shipped()}
    if not needed <= {entry.ref for entry in versions if entry.has_weights}:
        raise Missing("retention dropped a version while the ledger was read: try again")
    return Index(
        taken_at=time.time(),
        service_age_s=current.service_age_s,
        config=snapshot.required(records.CONFIG, records.Config),
        secrets=snapshot.required(records.SECRETS, records.Secrets),
        release=release,
        open_settings=current.settings,
        versions=[entry for entry in versions if entry.has_weights or entry.has_receipts],
        evaluations=[
            json.decode(s.value, type=Evaluation) for version, s in scores.items() if version <= latest
        ],
    )


class _Copier:
    def __init__(self, blobs: Blobs, folder: Path) -> None:
        self._blobs, self._folder = blobs, folder
        self._sizes: dict[str, int] = {}

    async def copy(self, index: Index) -> Summary:
        wanted: dict[str, None] = {}

        async def list_files(entry: records.VersionEntry) -> None:
            manifest = weights.decode_manifest(await self._fetch(entry.ref.manifest))
            wanted.update(dict.fromkeys(garbage.version_files(entry, manifest)))
            # Storage nodes write this one themselves, a moment after the version is published.
            del wanted[garbage.marker(entry.ref)[0]]

        async def copy_file(name: str) -> None:
            if name not in self._sizes:
                await self._fetch(name)

        await each(index.versions, list_files, at_once=8)
        await each(list(wanted), copy_file, at_once=8)
        index = replace(index, files=sorted(wanted))
        data = json.encode(index)
        stamp = datetime.fromtimestamp(index.taken_at, UTC).strftime("%Y%m%dT%H%M%S.%fZ")
        path = self._folder / f"backup-{stamp}.{names.digest(data)}"
        # Syncing at the end, many at once, lets the file system commit thousands of small files together.
        copies = [*(self._folder / "files" / name for name in wanted), self._folder / "files"]
        await each(copies, lambda copy: asyncio.to_thread(sync_path, copy), at_once=16)
        files.write(path, data, secret=True)
        return _summary(path, index, sum(self._sizes[name] for name in wanted))

    async def _fetch(self, name: str) -> names.Bytes:
        path = self._folder / "files" / name
        try:
            data: names.Bytes = await asyncio.to_thread(_read_checked, path)
        except LayerfoldError:
            data = await self._blobs.get(name)
            await asyncio.to_thread(files.write, path, data, synced=False)
        self._sizes[name] = len(data)
        return data


def _receipts_from(folder: Path) -> int:
    try:
        return int((folder / _RECEIPTS_FROM).read_text())
    except FileNotFoundError:
        return 0
    except (OSError, ValueError) as error:
        raise LayerfoldError(f"cannot read {folder / _RECEIPTS_FROM}: {error}") from None


def _is_expired(name: str, first: int) -> bool:
    file = names.parse(name)
    return isinstance(file, names.VersionFileName) and file.kind == "receipts" and file.version < first


def _without_receipts_before(first: int, index: Index) -> Index:
    versions = (replace(e, has_receipts=False) if e.ref.version < first else e for e in index.versions)
    return replace(
        index,
        versions=[entry for entry in versions if entry.has_weights or entry.has_receipts],
        files=[name for name in index.files if not _is_expired(name, first)],
    )


def _expire_receipts(folder: Path, index: Index) -> None:
    """Receipts name phones, so earlier backups lose theirs when the cluster has. The mark is stored first."""
    kept = (entry.ref.version for entry in index.versions if entry.has_receipts)
    first = max(min(kept, default=index.versions[-1].ref.version + 1), _receipts_from(folder))
    files.write(folder / _RECEIPTS_FROM, b"%d\n" % first)
    for path in (folder / "files").iterdir():
        if _is_expired(path.name, first):
            path.unlink(missing_ok=True)


def _indexes(folder: Path) -> list[Path]:
    return sorted(folder.glob("backup-*Z.*"))


def _read_checked(path: Path) -> bytes:
    try:
        data = path.read_bytes()
    except OSError as error:
        raise LayerfoldError(f"cannot read {path}: {error.strerror}") from None
    if not names.matches(path.name, data):
        raise LayerfoldError(f"{path} is damaged: its bytes do not have the hash in its name")
    return data


def _summary(path: Path, index: Index, size_bytes: int) -> Summary:
    with_weights = sum(entry.has_weights for entry in index.versions)
    return Summary(str(path), index.versions[-1].ref.version, with_weights, len(index.files), size_bytes)
