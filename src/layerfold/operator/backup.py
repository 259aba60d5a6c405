"""Copies a running cluster to a folder, and opens such a copy."""

import asyncio
import contextlib
import errno
import functools
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator import backup_keeping, backup_safeguards, forgotten, lost_models, models, tokenizers
from layerfold.operator.backup_folder import (
    Folder,
    Index,
    Listing,
    Part,
    Summary,
    read_index,
    readable_part,
    summary,
)
from layerfold.operator.backup_history import History, deleted_scopes
from layerfold.operator.backup_keeping import Keep
from layerfold.operator.backup_model import back_up_model
from layerfold.operator.backup_pruning import Pruned, prune
from layerfold.privacy import across_models
from layerfold.protocol import model_ids, records, weights
from layerfold.protocol.operator import LastBackup
from layerfold.protocol.scores import Judged
from layerfold.storage import Cluster, scopes, transactions, verdicts
from layerfold.storage.interfaces import Blobs, Ledger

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
            if (newest := next(reversed(listing.evidence), None)) in listing.later and newest:
                try:
                    read_index(newest)
                except LayerfoldError as error:
                    raise LayerfoldError(f"{error}. To take an older backup, name it") from None
            if not listing.indexes:
                raise LayerfoldError(f"{path} holds no finished backup")
            if len({index.secrets.first_key for index in listing.indexes.values()}) > 1:
                raise LayerfoldError(f"{path} holds the backups of more than one cluster: name one")
            path = next(reversed(listing.indexes))
        self.path, index = path, read_index(path)
        if index.files == backup_safeguards.NO_FILES:
            raise LayerfoldError(f"{path} has only the safeguards of a backup: name another")
        try:
            self.index = self.folder.without_expired(index)
        except OSError as error:
            raise LayerfoldError(f"cannot read {self.folder.files}: {error.strerror}") from None

    @functools.cached_property
    def models(self) -> dict[str, "Backup"]:
        """Those beside the first, by name."""
        parts = self.index.models.items()
        return {name: Backup(self.folder.of_model(part.scope).path / part.index) for name, part in parts}

    @functools.cached_property
    def history(self) -> History:
        """Of all of this cluster's backups in the folder, those of a later format too."""
        key = self.index.secrets.first_key
        own = {path: one for path, one in self.listing.evidence.items() if one.secrets.first_key == key}
        return History(own if self.path in own else own | {self.path: self.index}, self.folder.heeded())

    def of_this_cluster(self) -> list[Index]:
        """Oldest first."""
        return list(self.history.backups.values())

    def ends(self) -> list[Index]:
        """The last of each line of history, oldest first."""
        return [self.history.backups[path] for path in self.history.ends]

    def note_restored(self, number: int) -> None:
        self.folder.note("restored", number, (path.name for path in self.history.backups))

    @property
    def is_broken(self) -> bool:
        """Storage had lost some part of every version's weights."""
        base, lost = self.index.base, self.index.lost_files
        if not lost or base.ref.manifest in lost:
            return bool(lost)
        manifest = weights.decode_manifest(self.folder.read(base.ref.manifest))
        return not forgotten.as_whole(base, manifest, set(self.index.files)).has_weights

    def verdicts(self) -> dict[str, list[Judged]]:
        """With those of the newest backups. They are about weights, and so hold for an older one's."""
        found = dict(self.index.verdicts)
        for path in self.history.ends:
            found |= readable_part(path).verdicts
        return found

    @functools.cached_property
    def _others(self) -> dict[str, History]:
        """By scope, of every model beside the first that the folder has."""
        key, found = self.index.secrets.first_key, {}
        for scope in self.folder.scopes():
            listed = (folder := self.folder.of_model(scope)).listing().evidence
            if own := {path: one for path, one in listed.items() if one.secrets.first_key == key}:
                found[scope] = History(own, folder.heeded())
        return found

    @functools.cached_property
    def _strays(self) -> dict[str, Index]:
        """By scope, the last of each model that no finished backup names."""
        named = {model_ids.scope_of(model) for one in self.of_this_cluster() for model in one.accounts.spent}
        for index in self.of_this_cluster():
            named.update(index.deleted, (part.scope for part in index.models.values()))
        return {its: one.backups[one.ends[-1]] for its, one in self._others.items() if its not in named}

    def last_called(self, name: str) -> dict[str, History]:
        """By scope: the models beside the first that had that name last, on any line of history."""
        naming = [one for one in self.of_this_cluster() if name in one.models][-1:]
        found = [one.models[name].scope for one in (*naming, *self.ends()) if name in one.models]
        found += [its for its, one in self._strays.items() if model_ids.name_of(one.base.ref.model) == name]
        return {scope: self._others[scope] for scope in found if scope in self._others}

    def absent_models(self) -> dict[str, records.Models]:
        """By id, as in `Index.if_lost`: those that the folder knows, and this backup lacks."""
        known, deleted = dict[str, records.Models](), self.ends()[-1].deleted
        for index in self.ends():
            for model, account in index.if_lost.items():
                if model_ids.scope_of(model) not in deleted:
                    known[model] = across_models.merged(known.get(model, account), account)
        for scope, index in self._strays.items():
            model, budgets = index.versions[-1].ref.model, [index.config.settings.budget]
            budgets.append((index.open_settings or index.config.settings).budget)
            whole = max(across_models.all_of(*budgets), across_models.declared(None, index.config))
            known[model] = across_models.unknown(model, whole)
            if all(budgets):
                with contextlib.suppress(LayerfoldError):  # It then counts as unprotected too.
                    manifest = self.folder.of_model(scope).manifest(index)
                    known[model] = tokenizers.noting(across_models.last_account(manifest, whole), manifest)
        for model, account in known.items():
            if (history := self._others.get(model_ids.scope_of(model))) and (held := history.held()):
                known[model] = replace(account, holds={model_ids.name_of(model): tuple(held)})
        own = {part.scope for part in self.index.models.values()}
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
        sizes = await self.folder.sound_sizes(self.index.files)
        for name in (one for one in self.index.files if one not in sizes):
            sizes[name] = len(self.folder.read(name))  # It raises, and says why.
        others = [await model.verify() for model in self.models.values()]
        return _with_others(summary(self.path, self.index, sum(sizes.values())), others)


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
    ledger: Ledger,
    blobs: Blobs,
    path: Path,
    newest: int | None = None,
    keep: Keep | None = None,
    *,
    cluster: Cluster | None = None,
    on_removal: Callable[[str], object] = bool,
) -> Summary:
    """`newest` limits how many versions keep their weights. Those that no retention takes always do.

    Without `keep`, earlier backups stay while the disk has room. `cluster` is for `lost_models.save`.
    `on_removal` gets the name of each older backup that goes.
    """
    folder = Folder(path)

    async def pruned(limits: Keep, sound: Path) -> Pruned:
        return await asyncio.to_thread(prune, folder, limits, time.time(), sound, on_removal)

    try:
        with folder.writing():
            before = folder.index_paths()
            try:
                done = await _with_room(
                    folder, keep, lambda: _back_up_all(ledger, blobs, folder, newest, cluster), pruned
                )
            except Missing:  # The limits hold even then, and the last whole backup is spared.
                if keep and (new := folder.listing().indexes.keys() - before):
                    with contextlib.suppress(LayerfoldError, OSError):
                        await pruned(keep, max(new))
                raise
            if not keep:
                return done
            try:
                last = await pruned(keep, Path(done.index))
            except (LayerfoldError, OSError) as error:
                raise LayerfoldError(f"backed up, but older backups may stay: {error}") from None
            return replace(done, removed=done.removed + last.removed, spared=last.spared)
    except OSError as error:
        raise LayerfoldError(f"cannot write the backup in {path}: {error}") from None


async def _with_room(
    folder: Folder,
    keep: Keep | None,
    write: Callable[[], Awaitable[Summary]],
    pruned: Callable[[Keep, Path], Awaitable[Pruned]],
) -> Summary:
    """On a full disk, remove the oldest backups that may go, and write again."""
    steps = backup_keeping.to_make_room(keep, len(folder.listing().indexes))
    sound = None
    removed = 0
    while True:
        try:
            return replace(await write(), removed=removed)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            if not (steps and (sound := sound or await _newest_sound(folder))):
                raise LayerfoldError(
                    f"cannot write the backup in {folder.path}: {error.strerror}, after {removed:,} older "
                    "backups were removed. Use a larger disk, or lower --keep, --keep-days or --versions"
                ) from None
        removed += (await pruned(steps.pop(0), sound)).removed


async def _newest_sound(folder: Folder) -> Path | None:
    """The newest backup of which every file can be read now."""
    for path in reversed(folder.listing().indexes):
        with contextlib.suppress(LayerfoldError):
            await Backup(path).verify()
            return path
    return None


async def _back_up_all(
    ledger: Ledger, blobs: Blobs, folder: Folder, newest: int | None, cluster: Cluster | None
) -> Summary:
    began_at = time.time()
    seen = await ledger.read(records.MODELS, records.SECRETS)
    listing = folder.listing()
    if secrets := seen.decoded(records.SECRETS, records.Secrets):
        _require_own(folder, listing, secrets)
    can_go_back = any(one.ledger_format <= backup_safeguards.FORMAT for one in listing.indexes.values())
    parts = dict[str, Part]()
    others = list[Summary]()
    broken = dict[str, Missing]()
    for name, scope in scopes.models(seen).scopes.items():
        try:
            if done := await _back_up_another(ledger, blobs, folder, newest, can_go_back, scope):
                parts[name] = Part(scope, Path(done.index).name)
                others = [*others, done]
        except Missing as error:
            broken[name] = error
    listed = scopes.models(seen)
    gone = deleted_scopes(listing.indexes.values()).union(listed.deleted)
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

    first = await back_up_model(ledger, blobs, folder, listing, newest, can_go_back, with_others)
    unexpired = [await asyncio.to_thread(_expire_by_date, folder.of_model(one), began_at) for one in deleted]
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
        raise LayerfoldError(f"backed up every model, but a deleted one's receipts stay: {why}. Delete it")
    for scope, name in listed.lost.items():
        try:
            await lost_models.save(ledger, blobs, scope, folder.lost, cluster)
        except Missing as error:
            broken[name] = error
    if broken:
        raise Missing(f"backed up all but the lost model {min(broken)}: {broken[min(broken)]}")
    return replace(every, lost_models=tuple(listed.lost.values()))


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
    others = listing.evidence.values()
    if others and all(other.secrets.first_key != secrets.first_key for other in others):
        raise LayerfoldError(f"{folder.path} holds the backups of another cluster")


async def _back_up_another(
    ledger: Ledger, blobs: Blobs, folder: Folder, newest: int | None, can_go_back: bool, scope: str
) -> Summary | None:
    """None for a model that is still being added, or has been deleted meanwhile."""
    own_ledger, own_blobs = scopes.of(ledger, blobs, scope)
    if not (await own_ledger.read(records.ROUND)).entries:
        return None
    try:
        with (own_folder := folder.of_model(scope)).writing():
            return await back_up_model(
                own_ledger, own_blobs, own_folder, own_folder.listing(), newest, can_go_back
            )
    except LayerfoldError:
        if scope in scopes.models(await ledger.read(records.MODELS)).deleted:
            return None
        raise
