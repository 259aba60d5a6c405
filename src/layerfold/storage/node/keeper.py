"""Makes a node's disk match the ledger: it fetches what is needed, and sweeps what never will be."""

import asyncio
import random
import sqlite3
import time
from collections.abc import Collection

import msgspec

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import garbage, paging, roles
from layerfold.storage.client.blobs import BlobClient
from layerfold.storage.client.peers import Peers
from layerfold.storage.coding import pieces
from layerfold.storage.interfaces import Snapshot
from layerfold.storage.node.disk import BadBlob
from layerfold.storage.node.enrolment import Enrolment
from layerfold.storage.node.index import Catalogue
from layerfold.storage.node.refill import Refill
from layerfold.storage.node.renewal import Renewal
from layerfold.storage.node.state import NodeState

POLL_S = 1.0
IDLE_POLL_S = 3.0
"""Of a few small keys. That read also tells a node that the ledger has a majority and a quick leader."""
QUIET_SHARE, QUIETEST_POLL_S = 0.2, 8.0
"""Reads are this share of the time since the last news apart. A new version's files bring one sooner."""
BUSY_S = 8.0
"""After one change another is likely: a close follows its beginning."""
SWEEP_S = 30.0
"""Writers delete what they replace, and a publication ends the rest, so this is for what a crash leaves."""
SWEPT_KEYS_PER_S = 2000
"""All nodes' sweeps together read about this many at most. With many aggregators they are put off."""
NEWS = (records.STORAGE, records.RESHAPED, records.ROUND, records.PRUNED, records.RESCUE)
CENSUS_S = 2.0
REREAD_S = 600.0
REREAD_S_PER_VERSION = 0.02
"""Retention shows only in a read of every entry. The more there are, the longer it is put off."""


async def keep(state: NodeState, peers: Peers) -> None:
    while True:
        try:
            enrolment = Enrolment(state, peers)
            is_ledger_node = state.is_voter and not state.holds_blobs
            await (enrolment.follow_only() if is_ledger_node else Keeper(state, peers, enrolment).run())
        except (sqlite3.Error, OSError) as error:
            # The catalogue cannot be trusted after a failed write.
            state.disk_failed(str(error))
            await asyncio.sleep(IDLE_POLL_S)


class Keeper:
    def __init__(self, state: NodeState, peers: Peers, enrolment: Enrolment) -> None:
        self._state, self._disk = state, state.disk
        self._enrolment, self._ledger = enrolment, enrolment.ledger
        self._blobs = BlobClient(peers, without=state.settings.url)
        self._refill = Refill(state, self._blobs)
        self._catalogue = Catalogue(state.data.path / "catalogue.sqlite")
        state.doubts_folders = True
        self._reread_at = 0.0
        self._round_revision, self._pruned_revision = 0, -1
        self._news, self._busy_until, self._sweep_at = 0, 0.0, 0.0
        self._read_at = 0.0
        self._sums_at, self._sums_seen = 0.0, (0, -1)
        self._wanted: set[str] = set()
        """Version files that are needed and not here."""
        self._renewal = Renewal(state.settings.name)
        self._rescue_revisions: set[int] = set()
        self._epoch, self._reshaped = 0, -1
        self._latest_at_epoch = state.whole_through = -1

    async def run(self) -> None:
        """Return if the ledger goes back, since the catalogue would then be ahead of it."""
        state = self._state
        while self._enrolment.is_current and len(self._rescue_revisions) <= 1:
            pause_s = 0.1
            try:
                if state.has_ledger and not state.takes_writes:
                    await self._enrolment.bump_epoch()
                if state.has_ledger and state.takes_writes:
                    has_more = await self._is_due() and await self._turn()
                    is_idle = state.is_settled and time.monotonic() > self._busy_until
                    pause_s = pause_s if has_more else IDLE_POLL_S if is_idle else POLL_S
                state.say("ledger", "")
            except Unavailable as error:
                state.say("ledger", await self._enrolment.explain(error))
            except (LayerfoldError, msgspec.DecodeError) as error:
                state.say("ledger", f"repair has stopped at a record that it cannot read: {error}")
                pause_s = POLL_S
            except OSError as error:
                state.disk_failed(str(error))
                pause_s = POLL_S
            await asyncio.sleep(pause_s)

    async def _is_due(self) -> bool:
        """A turn may list the disk and read many records, so it waits until something has changed."""
        now = time.monotonic()
        is_due = now >= self._sweep_at or not self._state.is_settled
        if not is_due and now - self._read_at < min(QUIETEST_POLL_S, QUIET_SHARE * (now - self._busy_until)):
            return False
        self._read_at = now
        return is_due or max(map((await self._ledger.read(*NEWS)).revision_of, NEWS)) != self._news

    async def _turn(self) -> bool:
        """Return whether there is more to do at once."""
        self._sweep_at = 0.0  # Until a turn has ended well, and left nothing to do.
        catalogue = self._catalogue
        if self._state.doubts_folders:
            self._state.doubts_folders, self._sums_at = False, 0.0
            catalogue.changed |= await asyncio.to_thread(
                lambda: catalogue.numbers() | set(self._disk.versions())
            )
        snapshot, sums = await self._ledger.read(*NEWS), None
        if self._are_sums_due(snapshot):
            self._sums_at = 0.0
            sums = await asyncio.to_thread(self._disk.names, None)
            snapshot = await self._ledger.read(*NEWS, *garbage.SUM_KEYS)
        if (news := max(map(snapshot.revision_of, NEWS))) != self._news:
            self._news, self._busy_until = news, time.monotonic() + BUSY_S
        self._enrolment.follow(snapshot)
        self._rescue_revisions.add(snapshot.revision_of(records.RESCUE))
        rescue = snapshot.decoded(records.RESCUE, records.Rescue)
        if records.ROUND in snapshot.entries and records.is_being_rescued(rescue):
            raise Unavailable(records.UNFINISHED_RESCUE)  # It needs files that the ledger does not list yet.
        if len(self._rescue_revisions) > 1:
            return True
        self._refill.retired = list(roles.last_retired(snapshot).values())
        if records.ROUND in snapshot.entries:
            await self._read_entries(
                snapshot.revision_of(records.ROUND), snapshot.revision_of(records.PRUNED)
            )

        progress = set[str]() if sums is None else await self._match_sums(sums, snapshot)
        if records.ROUND in snapshot.entries:
            progress |= await self._match_versions()
        self._report()
        if has_work := self._renewal.owed or self._wanted or catalogue.unread:
            self._busy_until = time.monotonic() + BUSY_S
        elif self._pruned_revision == snapshot.revision_of(records.PRUNED) or catalogue.latest < 0:
            self._sweep_at = time.monotonic() + SWEEP_S
        return bool(progress and has_work)

    def _are_sums_due(self, snapshot: Snapshot) -> bool:
        """Every share's record is a large read, and all nodes would make it in the middle of a close."""
        has_changed = self._sums_seen != (snapshot.revision_of(records.STORAGE), garbage.published(snapshot))
        has_work = bool(self._renewal.owed or self._disk.set_aside)
        return has_changed or has_work or time.monotonic() >= self._sums_at

    async def _match_sums(self, sums: set[str], snapshot: Snapshot) -> set[str]:
        if dead := garbage.garbage_sums(set(map(pieces.blob_of, sums)), snapshot):
            # A stale read could lack an incarnation that has just joined, so a second one must agree.
            dead = garbage.garbage_sums(dead, await self._ledger.read(*garbage.SUM_KEYS))
            await asyncio.to_thread(self._sweep, _files_of(set(dead), sums))
        live = garbage.live_sums(snapshot)
        if (reshaped := snapshot.revision_of(records.RESHAPED)) != self._reshaped:  # and at its start
            await asyncio.to_thread(self._check_newest, _files_of(live, sums))
            self._reshaped = reshaped
        if (epoch := snapshot.revision_of(records.STORAGE)) != self._epoch:
            self._epoch, self._latest_at_epoch = epoch, self._catalogue.latest
        stored = await self._renew(live, await asyncio.to_thread(self._state.vanished, live, sums), snapshot)
        self._sums_seen = epoch, garbage.published(snapshot)
        cost_s = len(snapshot.entries) * len(self._state.nodes) / SWEPT_KEYS_PER_S
        self._sums_at = time.monotonic() + max(SWEEP_S, cost_s * random.uniform(0.5, 1.5))
        return stored

    async def _renew(self, live: set[str], vanished: set[str], snapshot: Snapshot) -> set[str]:
        state, renewal = self._state, self._renewal
        damaged = vanished.union(map(pieces.blob_of, set(self._disk.set_aside)))
        renewal.follow(live, snapshot.revision_of(records.RESHAPED), damaged, time.monotonic())
        if renewal.doubted:
            renewal.count(await self._blobs.census(renewal.doubted, state.map, CENSUS_S), time.monotonic())
        writers = snapshot.decoded_under(records.MEMBER, msgspec.Raw)
        wanted = renewal.to_copy(writers, bool(state.synced_epoch), time.monotonic())
        renewal.copied(stored := await self._refill.copy(wanted, {}, hurries=False))
        return stored

    async def _read_entries(self, round_revision: int, pruned_revision: int) -> None:
        catalogue = self._catalogue
        is_pruned = pruned_revision != self._pruned_revision
        complete = time.monotonic() >= self._reread_at + (0.0 if is_pruned else REREAD_S)
        if not complete and round_revision == self._round_revision:
            return
        first, count = 0 if complete else catalogue.latest + 1, 0
        async for page in paging.pages(self._ledger, first=first):
            entries = {version: records.decode_entry(entry.value) for version, entry in page.items()}
            catalogue.update(entries, first, last := max(entries, default=first - 1))
            first, count = last + 1, count + len(entries)
        catalogue.update({}, first, catalogue.latest)
        self._round_revision = round_revision
        if complete:
            self._pruned_revision = pruned_revision
            self._reread_at = time.monotonic() + count * REREAD_S_PER_VERSION

    async def _match_versions(self) -> set[str]:
        catalogue, stored = self._catalogue, set[str]()
        catalogue.changed |= self._state.take_touched()
        if catalogue.unread and (absent := await asyncio.to_thread(self._read_manifests)):
            # They are read as they come. A full disk cannot keep one, and is swept only once all are read.
            stored = await self._refill.copy(absent, {}, hurries=True, look=self._read_fetched)
        if catalogue.changed:
            await asyncio.to_thread(self._compare_folders)
        if self._wanted:
            newest_first = sorted(self._wanted, key=garbage.number_in, reverse=True)
            marked = (catalogue.entry(garbage.number_in(n)) for n in self._wanted if "-published." in n)
            markers = dict(garbage.marker(entry.ref) for entry in marked if entry)
            stored |= await self._refill.copy(newest_first, markers, hurries=not self._state.synced_epoch)
            self._wanted -= stored
        return stored

    def _read_fetched(self, name: str, data: Bytes) -> None:
        self._catalogue.read(garbage.number_in(name), decode_manifest(bytes(data)))

    def _read_manifests(self) -> list[str]:
        """Return the names of those that are not on this disk, newest first."""
        absent = []
        for name in self._catalogue.unread_manifests():
            try:
                self._read_fetched(name, self._disk.load(name))
            except (OSError, BadBlob):
                absent.append(name)
        return absent

    def _compare_folders(self) -> None:
        catalogue = self._catalogue
        numbers = {number for number in catalogue.changed if number <= catalogue.latest}
        self._wanted = {name for name in self._wanted if garbage.number_in(name) not in numbers}
        for number in numbers:
            needed, held = catalogue.needed(number), self._disk.names(number)
            self._wanted |= needed - (held - self._disk.set_aside)
            self._drop_pieces_of_whole(held)
            needless = {name for name in held if pieces.blob_of(name) not in needed}
            if catalogue.can_sweep(number):
                self._sweep(needless)
                if not needed:
                    self._disk.prune(number)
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
        for name in (*sums, *self._catalogue.files_of(self._catalogue.latest)):
            self._state.check(name)
        self._state.vouch_for(sums)

    def _sweep(self, dead: Collection[str]) -> None:
        self._disk.delete_files(dead)
        self._state.metrics.swept_blobs.inc(len(dead))

    def _report(self) -> None:
        state, catalogue = self._state, self._catalogue
        files = self._wanted.union(catalogue.unread_manifests())
        sums = self._renewal.owed
        self._refill.keep_only(files | sums)
        state.forget_writes_before(catalogue.latest)
        owed = sums | {name for name in files if garbage.number_in(name) <= self._latest_at_epoch}
        state.metrics.missing_blobs.set(len(files) + len(sums))
        state.lost_blobs, state.stranded_blobs = len(self._refill.lost), len(self._refill.stranded)
        if not files - self._refill.lost:
            state.whole_through = catalogue.latest
        had = self._renewal.damaged | {n for n in files if garbage.number_in(n) <= state.whole_through}
        state.mending_blobs = len(had - self._refill.lost)
        if not owed - self._refill.lost:
            state.synced_epoch = self._epoch
        state.say("blobs", "" if state.synced_epoch else f"refilling: {len(owed)} blobs to copy")


def _files_of(blobs: set[str], files: set[str]) -> set[str]:
    return {name for name in files if pieces.blob_of(name) in blobs}
