"""Removes old backups from a folder, and the files that no other backup names.

Nothing here writes, so it works on a full disk. An index goes, and that is synced, before anything that it
names. So a run that is cut short leaves only whole backups, and files for the next run to remove.
"""

import contextlib
import os
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from layerfold.errors import LayerfoldError
from layerfold.operator import backup_keeping
from layerfold.operator.backup_folder import Folder, Index, read_index
from layerfold.operator.backup_keeping import Held, Keep
from layerfold.protocol import names
from layerfold.storage.node.datadir import BLOB_FOLDER
from layerfold.support import drafts, files


class Pruned(NamedTuple):
    removed: int
    spared: tuple[str, ...]
    """The backups that stay beyond the limits, since no later one has all that they have."""


def prune(folder: Folder, keep: Keep, date_s: float, sound: Path) -> Pruned:
    """The caller holds the folder's lock, and has just read every file of the `sound` backup, which stays."""
    every = _backups_in(folder)
    parts = {scope: _backups_in(folder.of_model(scope)) for scope in folder.scopes()}
    first_key = every[sound].index.secrets.first_key
    own = {path: one for path, one in every.items() if one.index.secrets.first_key == first_key}
    deleted = list(own.values())[-1].index.deleted

    def parts_of(index: Index) -> dict[str, Path]:
        return {one.scope: folder.of_model(one.scope).path / one.index for one in index.models.values()}

    def whole_in(index: Index) -> dict[str, bool]:
        found = ((scope, parts.get(scope, {}).get(path)) for scope, path in parts_of(index).items())
        others = {scope: not part.index.lost_files for scope, part in found if part}
        return {names.FIRST_SCOPE: not index.lost_files, **others}

    due = backup_keeping.recent(own, keep, date_s) | {sound}
    last = backup_keeping.last_copies({path: whole_in(one.index) for path, one in own.items()}, deleted)
    spared = backup_keeping.with_evidence(own, due | last) - due
    kept = due | spared | (every.keys() - own.keys())
    _remove(folder, every.keys() - kept)

    named = {path for one in kept for path in parts_of(every[one].index).values()}
    for scope, backups in parts.items():
        staying = named & backups.keys()
        its_folder = folder.of_model(scope)
        if staying or scope not in deleted:  # A restore takes its strictest settings from the newest.
            staying = backup_keeping.with_evidence(backups, staying | {*list(backups)[-1:]})
        _remove(its_folder, backups.keys() - staying)
        _remove_unnamed(its_folder, staying)
        if not staying and scope in deleted:
            shutil.rmtree(its_folder.path)
    _remove_unnamed(folder, kept)
    for scope in set(deleted).intersection(*(every[path].index.deleted for path in kept & own.keys())):
        for lost in folder.lost.glob(f"{BLOB_FOLDER}/*_{scope}"):
            shutil.rmtree(lost)
    return Pruned(len(every) - len(kept), tuple(sorted(path.name for path in spared)))


def _backups_in(folder: Folder) -> dict[Path, Held]:
    """Oldest first. An index that cannot be read may name any file, or be of a later release."""
    listing = folder.listing()
    for error in listing.damaged.values():
        raise LayerfoldError(f"{error}. Delete that file if it is lost for good")
    return {path: Held(index, _rho(folder, index)) for path, index in listing.indexes.items()}


def _rho(folder: Folder, index: Index) -> float:
    """A restore passes over a manifest that it cannot read, too."""
    with contextlib.suppress(LayerfoldError):
        return spent.rho if (spent := folder.manifest(index).privacy) else 0.0
    return 0.0


def _remove(folder: Folder, indexes: Iterable[Path]) -> None:
    for path in sorted(indexes):
        path.unlink()
    files.sync_directory(folder.path)  # also for a run that was killed just before this


def _remove_unnamed(folder: Folder, indexes: Iterable[Path]) -> None:
    """Only files that a backup could have written."""
    named = {name for path in indexes for name in read_index(path).files}
    for name in os.listdir(folder.files) if folder.files.is_dir() else ():
        if name not in named and isinstance(names.parse(name), names.VersionFileName):
            (folder.files / name).unlink()
    folder.forget_expired(named)
    drafts.clear(folder.files)
