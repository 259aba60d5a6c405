"""Makes one model's files on a node's disk match the ledger. `keeper.py` gives each model its turns."""

import asyncio
import math
import random
import time
from collections.abc import Collection

import msgspec

from layerfold.protocol import names, records
from layerfold.protocol.messages import Manifest
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import garbage, paging, scopes
from layerfold.storage.client.blobs import BlobClient
from layerfold.storage.coding import pieces
from layerfold.storage.interfaces import Ledger, Snapshot
from layerfold.storage.node.disk import BadBlob, Folder
from layerfold.storage.node.index import Catalogue
from layerfold.storage.node.refill import Refill
from layerfold.storage.node.renewal import Renewal
from layerfold.storage.node.room import Rounds
from layerfold.storage.node.state import NodeState

NEWS = (records.STORAGE, records.RESHAPED, records.ROUND, records.PRUNED, records.RESCUE)
SWEEP_S = 30.0
"""Writers delete what they replace, and a publication ends the rest, so this is for what a crash leaves."""
SWEPT_KEYS_PER_S = 2000
"""All nodes' sweeps together read about this many at most. With more keys they are put off."""
CENSUS_S = 2.0
REREAD_S = 600.0
REREAD_S_PER_VERSION = 0.02
"""Retention shows only in a read of every entry. The more there are, the longer it is put off."""


def news_in(snapshot: Snapshot) -> int:
    return max(map(snapshot.revision_of, NEWS))


def sweep(state: NodeState, dead: Collection[str]) -> None:
    state.disk.delete_files(dead)
    state.metrics.swept_blobs.inc(len(dead))


class Shelf:
    """Its snapshots are by the model's own keys, and its files by the names that nodes know."""

    def __init__(
        self, scope: str, state: NodeState, ledger: Ledger, blobs: BlobClient, rounds: Rounds, is_lost: bool
    ) -> None:
        self._rounds = rounds
        self._is_lost = is_lost
        """Such a model has versions to mend, no round, and nothing to sweep."""
        self.scope, self._state, self._disk, self._blobs = scope, state, state.disk, blobs
        self.ledger, self.refill = scopes.ledger_of(ledger, scope), Refill(state, blobs)
        self.catalogue = Catalogue(state.data.path / "catalogue.sqlite", scope)
        self._renewal = Renewal(state.settings.name)
        self._wanted: set[str] = set()
        """Version files that are needed and not here."""
        self._unlisted: set[str] = set()
        self._declared: dict[str, bytes] = {}
        self.due_at = 0.0
        """When it needs a turn even with no news."""
        self._news, self._reread_at = 0, 0.0
        self._round_revision, self._pruned_revision = 0, -1
        self._reread_after = -1
        """The latest version as the last read of every entry began. That saw any runnable model so old."""
        self._must_reread = False
        self._sums_at, self._sums_seen = 0.0, (0, -1)
        self._removals = 0
        self._epoch, self._reshaped, self._latest_at_epoch = 0, -1, -1
        self.synced_epoch = self.missing = self.owed = self.mending = 0
        self.lacking = 0
        """Files of versions that another node has."""

    @property
    def has_work(self) -> bool:
        return bool(self._renewal.owed or self._wanted or self.catalogue.unread or self._must_reread)

    def is_due(self, snapshot: Snapshot) -> bool:
        has_news = news_in(snapshot) != self._news
        return has_news or time.monotonic() >= self.due_at or bool(self._disk.set_aside)

    def touch(self, number: int) -> None:
        self.catalogue.changed.add(number)
        self.due_at = 0.0

    def doubt(self, folders: Collection[Folder]) -> None:
        """Compare everything again. `folders` are all that the disk has."""
        on_disk = {folder.version for folder in folders if folder.scope == self.scope}
        self.catalogue.changed |= self.catalogue.numbers() | on_disk
        self.due_at = self._sums_at = 0.0

    def are_sums_due(self, snapshot: Snapshot) -> bool:
        """Every share's record is a large read, and all nodes would make it in the middle of a close."""
        has_changed = self._sums_seen != (snapshot.revision_of(records.STORAGE), garbage.published(snapshot))
        has_work = bool(self._renewal.owed or self._disk.set_aside)
        return has_changed or has_work or time.monotonic() >= self._sums_at

    async def turn(self, snapshot: Snapshot, sums: set[str] | None, models: int) -> bool:
        """Return whether there is more to do at once.

        If sums are due, `sums` has its own, as listed before a `snapshot` that has `garbage.SUM_KEYS`.
        """
        if sums is not None:
            self._declared = garbage.standing_declaration(snapshot)
        if self._is_lost:
            shared = {key: entry for key, entry in snapshot.entries.items() if key in records.SHARED}
            snapshot = snapshot._replace(entries=shared)
        has_versions = self._is_lost or records.ROUND in snapshot.entries
        self.due_at, self._news = 0.0, news_in(snapshot)  # Until a turn has ended well, with nothing left.
        pruned_revision, progress = snapshot.revision_of(records.PRUNED), set[str]()
        if sums is not None:
            self._sums_at = 0.0
        if has_versions:
            await self._read_entries(snapshot.revision_of(records.ROUND), pruned_revision)
        if sums is not None:
            progress |= await self._match_sums(sums, snapshot, models)
            await self._want_unlisted(snapshot)
        if has_versions:
            progress |= await self._match_versions()
        if sums is not None and progress & self._unlisted:  # A manifest names more.
            await self._want_unlisted(snapshot)
        self._take_stock()
        if not self.has_work and (self._pruned_revision == pruned_revision or self.catalogue.latest < 0):
            self.due_at = time.monotonic() + SWEEP_S
        return bool(progress) and self.has_work

    def _stored(self, own: Collection[str]) -> set[str]:
        return {names.scoped(name, self.scope) for name in own}

    def _held_manifest(self, name: str) -> Manifest | None:
        try:
            return decode_manifest(bytes(self._disk.load(names.scoped(name, self.scope))))
        except (OSError, BadBlob):
            return None

    async def _want_unlisted(self, snapshot: Snapshot) -> None:
        sides = await asyncio.to_thread(garbage.unlisted_sides, snapshot, self._held_manifest)
        files = self._stored([*garbage.unlisted_kit(snapshot), *sides, *self._declared])
        self._wanted -= self._unlisted - files
        self.catalogue.changed.update(map(garbage.number_in, self._unlisted - files))
        self._unlisted = files
        for name in files:
            held = self._disk.names(Folder(garbage.number_in(name), self.scope))
            self._wanted |= {name} - (held - self._disk.set_aside)

    async def _match_sums(self, sums: set[str], snapshot: Snapshot, models: int) -> set[str]:
        if dead := garbage.garbage_sums(names.within(self.scope, map(pieces.blob_of, sums)), snapshot):
            # A stale read could lack an incarnation that has just joined, so a second one must agree.
            dead = garbage.garbage_sums(dead, await self.ledger.read(*garbage.SUM_KEYS))
            await asyncio.to_thread(sweep, self._state, _files_of(self._stored(dead), sums))
        if live := self._stored(garbage.live_sums(snapshot)):
            self._state.earmarks.note_commit(self.scope, garbage.published(snapshot) + 1)
        if (reshaped := snapshot.revision_of(records.RESHAPED)) != self._reshaped:  # and at its start
            await asyncio.to_thread(self._check_newest, _files_of(live, sums))
            self._reshaped = reshaped
        if (epoch := snapshot.revision_of(records.STORAGE)) != self._epoch:
            self._epoch, self._latest_at_epoch = epoch, self.catalogue.latest
        stored = await self._renew(live, await asyncio.to_thread(self._state.vanished, live, sums), snapshot)
        self._sums_seen = epoch, garbage.published(snapshot)
        cost_s = len(snapshot.entries) * len(self._state.nodes) * models / SWEPT_KEYS_PER_S
        self._sums_at = time.monotonic() + max(SWEEP_S * math.sqrt(models), cost_s * random.uniform(0.5, 1.5))
        return stored

    async def _renew(self, live: set[str], vanished: set[str], snapshot: Snapshot) -> set[str]:
        state, renewal = self._state, self._renewal
        damaged = vanished.union(map(pieces.blob_of, set(self._disk.set_aside)))
        if len(state.nodes) == 3 and self._removals != (removals := state.data.memory.proven_removals):
            self._removals = removals
            renewal.doubt(live, time.monotonic())
        renewal.follow(live, snapshot.revision_of(records.RESHAPED), damaged, time.monotonic())
        if renewal.doubted:
            renewal.count(await self._blobs.census(renewal.doubted, state.map, CENSUS_S), time.monotonic())
        writers = snapshot.decoded_under(records.MEMBER, msgspec.Raw)
        wanted = renewal.to_copy(writers, bool(state.synced_epoch), time.monotonic())
        repairs = renewal.owed if state.data.memory.is_refilling else renewal.damaged
        renewal.copied(stored := await self.refill.copy(wanted, {}, hurries=False, repairs=repairs))
        return stored

    async def _read_entries(self, round_revision: int, pruned_revision: int) -> None:
        catalogue = self.catalogue
        is_pruned = pruned_revision != self._pruned_revision
        complete = time.monotonic() >= self._reread_at + (0.0 if is_pruned else REREAD_S)
        complete |= self._must_reread
        began_after = catalogue.latest
        if not complete and round_revision == self._round_revision:
            return
        first, count = 0 if complete else catalogue.latest + 1, 0
        async for page in paging.pages(self.ledger, first=first):
            entries = {version: records.decode_entry(entry.value) for version, entry in page.items()}
            catalogue.update(entries, first, last := max(entries, default=first - 1))
            first, count = last + 1, count + len(entries)
        catalogue.update({}, first, catalogue.latest)
        self._round_revision = round_revision
        if complete:
            self._pruned_revision = pruned_revision
            self._reread_after = began_after
            self._must_reread = False
            self._reread_at = time.monotonic() + count * REREAD_S_PER_VERSION

    async def _match_versions(self) -> set[str]:
        catalogue, stored = self.catalogue, set[str]()
        if catalogue.unread and (absent := await asyncio.to_thread(self._read_manifests)):
            # They are read as they come. A full disk cannot keep one, and is swept only once all are read.
            stored = await self.refill.copy(absent, {}, hurries=True, look=self._read_fetched)
        if catalogue.changed:
            await asyncio.to_thread(self._compare_folders)
        if self._wanted:
            newest_first = sorted(self._wanted, key=garbage.number_in, reverse=True)
            marked = (catalogue.entry(garbage.number_in(n)) for n in self._wanted if "-published" in n)
            made = dict(garbage.marker(entry.ref) for entry in marked if entry) | self._declared
            known = {names.scoped(name, self.scope): data for name, data in made.items()}
            hurries = self._state.is_behind or not self._state.synced_epoch
            stored |= await self.refill.copy(newest_first, known, hurries)
            self._wanted -= stored
        return stored

    def _read_fetched(self, name: str, data: names.Bytes) -> None:
        version = garbage.number_in(name)
        manifest = decode_manifest(bytes(data))
        self.catalogue.read(version, manifest)
        if version == self.catalogue.latest:
            self._rounds.note_latest(self.scope, manifest)

    def _read_manifests(self) -> list[str]:
        """Return the names of those that are not on this disk, newest first."""
        absent = []
        for name in self.catalogue.unread_manifests():
            try:
                self._read_fetched(name, self._disk.load(name))
            except (OSError, BadBlob):
                absent.append(name)
        return absent

    def _compare_folders(self) -> None:
        catalogue = self.catalogue
        numbers = {
            number for number in catalogue.changed if number <= catalogue.latest or catalogue.needed(number)
        }
        self._wanted = {name for name in self._wanted if garbage.number_in(name) not in numbers}
        for number in numbers:
            needed, held = catalogue.needed(number), self._disk.names(Folder(number, self.scope))
            others = self._stored(self._declared) if number <= catalogue.latest else self._unlisted
            needed |= {name for name in others if garbage.number_in(name) == number}
            self._wanted |= needed - (held - self._disk.set_aside)
            self._drop_pieces_of_whole(held)
            needless = {name for name in held if pieces.blob_of(name) not in needed and not self._is_lost}
            needless = {name for name in needless if not garbage.is_declaration(name)}
            if self._reread_after < number <= catalogue.latest and any(map(garbage.is_runnable, needless)):
                self._must_reread = True
                continue
            if catalogue.can_sweep(number):
                sweep(self._state, needless)
                if not needed:
                    self._disk.prune(Folder(number, self.scope))
            if catalogue.can_sweep(number) or not needless:
                catalogue.changed.discard(number)

    def _drop_pieces_of_whole(self, held: set[str]) -> None:
        """A straggler or a crash leaves these."""
        for name in held:
            if (blob := pieces.blob_of(name)) != name and blob in held:
                self._state.check(blob)
                if blob not in self._disk.set_aside:
                    self._disk.delete_files([name])

    def _check_newest(self, sums: set[str]) -> None:
        """These may have no piece to spare, so damage cannot wait for the scrub."""
        self._read_manifests()
        for name in (*sums, *self.catalogue.files_of(self.catalogue.latest)):
            self._state.check(name)
        self._state.vouch_for(sums)

    def _take_stock(self) -> None:
        state, catalogue, lost = self._state, self.catalogue, self.refill.lost
        files, sums = self._wanted.union(catalogue.unread_manifests()), self._renewal.owed
        self.refill.keep_only(files | sums)
        owed = sums | {name for name in files if garbage.number_in(name) <= self._latest_at_epoch}
        owed |= (files & self._unlisted).union(filter(garbage.is_runnable, files))
        self.lacking = len(files - lost)
        if not self.lacking:
            state.whole_through[self.scope] = catalogue.latest
        whole_through = state.whole_through.get(self.scope, -1)
        had = self._renewal.damaged | {name for name in files if garbage.number_in(name) <= whole_through}
        self.missing, self.owed, self.mending = len(files) + len(sums), len(owed), len(had - lost)
        if not owed - lost:
            self.synced_epoch = self._epoch


def _files_of(blobs: set[str], files: set[str]) -> set[str]:
    return {name for name in files if pieces.blob_of(name) in blobs}
