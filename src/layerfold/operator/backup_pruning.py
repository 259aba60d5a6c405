"""Removes old backups from a folder, and the files that no other backup names.

It works on a full disk. An index goes, and that is synced, before anything that it names. So a run that is
cut short leaves only whole backups, and files for the next run to remove.
"""

import contextlib
import os
import shutil
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from layerfold.errors import LayerfoldError
from layerfold.operator import backup_keeping, backup_safeguards
from layerfold.operator.backup_folder import Folder, Index, named_files, read_index
from layerfold.operator.backup_history import History
from layerfold.operator.backup_keeping import Held, Keep
from layerfold.protocol import names
from layerfold.storage.node.datadir import BLOB_FOLDER
from layerfold.support import drafts, files


class Pruned(NamedTuple):
    removed: int
    spared: tuple[str, ...]
    """The backups that stay beyond the limits, since no later one has all that they have."""


class _Model:
    """One model's backups. An index that cannot be read may name any file, so it stops the pruning."""

    def __init__(self, folder: Folder) -> None:
        self.folder, self.listing = folder, folder.listing()
        for error in self.listing.damaged.values():
            raise LayerfoldError(f"{error}. Delete that file if it is lost for good")
        protected = set[int]().union(*map(backup_keeping.protected, self.listing.indexes.values()))

        def held(path: Path, index: Index) -> Held:
            versions = read_index(path).versions if protected and path in self.listing.indexes else ()
            weights = protected.intersection(entry.ref.version for entry in versions if entry.has_weights)
            return Held(index, folder.spent_rho(index), frozenset(weights))

        self.evidence = {path: held(path, index) for path, index in self.listing.evidence.items()}
        self.backups = {path: self.evidence[path] for path in self.listing.indexes}

    def with_evidence(self, kept: Collection[Path], among: Collection[Path]) -> set[Path]:
        """Those of a later format stay too, since this release cannot tell what they alone have."""
        own = {path: one for path, one in self.evidence.items() if path in among}
        history = History({path: one.index for path, one in own.items()}, self.folder.heeded())
        return backup_keeping.with_evidence(own, history, {*kept, *(own.keys() & self.listing.later)})

    def all_but(self, kept: Collection[Path], keeps_a_stub: bool) -> set[Path]:
        stubs = sorted(self.listing.stubs, key=lambda path: self.listing.stubs[path].newness)
        return {*self.backups, *(stubs[:-1] if keeps_a_stub else stubs)}.difference(kept)


def prune(
    folder: Folder, keep: Keep, date_s: float, sound: Path, on_removal: Callable[[str], object] = bool
) -> Pruned:
    """The caller holds the folder's lock, and has just read every file of the `sound` backup, which stays."""
    first, parts = _Model(folder), {scope: _Model(folder.of_model(scope)) for scope in folder.scopes()}
    every = first.evidence
    first_key = every[sound].index.secrets.first_key
    ours = [path for path, one in every.items() if one.index.secrets.first_key == first_key]
    own = {path: every[path] for path in ours if path in first.backups}
    deleted = list(own.values())[-1].index.deleted

    def parts_of(path: Path) -> dict[str, Path]:
        named = () if path in first.listing.stubs else every[path].index.models.values()
        return {one.scope: folder.of_model(one.scope).path / one.index for one in named}

    def whole_in(path: Path) -> dict[str, bool]:
        found = ((its, parts[its].backups.get(one)) for its, one in parts_of(path).items() if its in parts)
        others = {scope: not part.index.lost_files for scope, part in found if part}
        return {names.FIRST_SCOPE: not own[path].index.lost_files, **others}

    due = backup_keeping.recent(own, keep, date_s) | {sound}
    kept = due | backup_keeping.last_copies({path: whole_in(path) for path in own}, deleted)
    kept = backup_keeping.with_releases(own, kept)
    for scope in sorted(parts.keys() - deleted):
        naming = {parts_of(path).get(scope): path for path in own}
        if backups := {path: one for path, one in parts[scope].backups.items() if path in naming}:
            staying = {path for path in backups if naming[path] in kept}
            kept.update(naming[path] for path in backup_keeping.with_releases(backups, staying))
    kept = first.with_evidence(kept, ours)
    spared = kept - due
    can_go_back = any(own[one].index.ledger_format <= backup_safeguards.FORMAT for one in kept & own.keys())
    kept |= every.keys() - ours
    removed = sorted(first.backups.keys() - kept)
    _remove(folder, folder, first.all_but(kept, can_go_back))
    for path in removed:
        on_removal(path.name)

    named = {path for one in kept for path in parts_of(one).values()}
    for scope, model in parts.items():
        staying = in_use = named & model.evidence.keys()
        if model.evidence and (in_use or scope not in deleted):  # A restore heeds these, named or not.
            staying = model.with_evidence(in_use | {list(model.evidence)[-1]}, model.evidence)
        if not in_use:  # No restore can bring it back, so its weights and receipts need not stay.
            staying = _as_stubs(model, staying)
        _remove(folder, model.folder, model.all_but(staying, can_go_back and bool(in_use)))
        _remove_unnamed(model.folder, staying | model.listing.later.keys())
        if not (staying or model.listing.later) and scope in deleted:
            shutil.rmtree(model.folder.path.resolve())
            model.folder.path.unlink(missing_ok=True)  # if it was a link
    _remove_unnamed(folder, kept)
    for scope in set(deleted).intersection(*(every[path].index.deleted for path in kept & own.keys())):
        for lost in folder.lost.glob(f"{BLOB_FOLDER}/*_{scope}"):
            shutil.rmtree(lost)
    return Pruned(len(removed), tuple(sorted(path.name for path in spared)))


def _as_stubs(model: _Model, staying: set[Path]) -> set[Path]:
    """Returns those of the present files that must still stay."""
    with contextlib.suppress(OSError):  # as on a full disk
        dates = {model.evidence[path].index.taken_at for path in staying}
        for path in staying & model.backups.keys():
            model.folder.write_stub(model.backups[path].index)
        stubs = {path for path, index in model.listing.stubs.items() if index.taken_at in dates}
        return (staying - model.backups.keys()) | stubs
    return staying


def _remove(whole: Folder, folder: Folder, indexes: Collection[Path]) -> None:
    """Each is noted first, unless the disk has no room for that until they are gone."""
    with contextlib.suppress(OSError):
        whole.note_pruned(indexes)
    for path in sorted(indexes):
        path.unlink()
    files.sync_directory(folder.path)  # also for a run that was killed just before this
    with contextlib.suppress(OSError):  # A copy keeps whatever has no note.
        noted = whole.pruned()
        whole.note_pruned([path for path in indexes if path.name not in noted])


def _remove_unnamed(folder: Folder, indexes: Iterable[Path]) -> None:
    """Only files that a backup could have written."""
    named = {name for path in indexes for name in named_files(path)}
    for name in os.listdir(folder.files) if folder.files.is_dir() else ():
        if name not in named and isinstance(names.parse(name), names.VersionFileName):
            (folder.files / name).unlink()
    folder.forget_expired(named)
    drafts.clear(folder.files)
