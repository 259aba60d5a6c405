"""Makes a node's disk match the ledger: it fetches what is needed, and sweeps what never will be."""

import asyncio
import concurrent.futures
import contextlib
import sqlite3
import time

import msgspec

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import names, records
from layerfold.storage import garbage, roles, scopes
from layerfold.storage.client.blobs import BlobClient
from layerfold.storage.client.peers import Peers
from layerfold.storage.interfaces import Snapshot
from layerfold.storage.messages import majority
from layerfold.storage.node.disk import Folder
from layerfold.storage.node.enrolment import Enrolment
from layerfold.storage.node.room import Rounds
from layerfold.storage.node.shelf import NEWS, SWEEP_S, Shelf, sweep
from layerfold.storage.node.state import NodeState

POLL_S = 1.0
IDLE_POLL_S = 3.0
"""Of a few small keys. That read also tells a node that the ledger has a majority and a quick leader."""
QUIET_SHARE, QUIETEST_POLL_S = 0.2, 8.0
"""Reads are this share of the time since the last news apart. A new version's files bring one sooner."""
_LULL_POLL_S = 9.0
"""As with pauses of `IDLE_POLL_S`. A read may fail after 2.5 s more, and `/readyz` is promised within 12."""
BUSY_S = 8.0
"""After one change another is likely: a close follows its beginning."""
_READ_ROUNDS_S = 3.0
STUCK_S = 5.0
"""A node that has copied nothing of what it lacks for this long looks whom it can call."""


async def keep(state: NodeState, peers: Peers) -> None:
    while True:
        try:
            enrolment = Enrolment(state, peers)
            is_ledger_node = state.is_voter and not state.holds_blobs
            await (enrolment.follow_only() if is_ledger_node else Keeper(state, peers, enrolment).run())
        except (sqlite3.Error, OSError) as error:
            # The catalogue cannot be trusted after a failed write.
            state.disk_failed(error)
            await asyncio.sleep(IDLE_POLL_S)


class _WentBack(Exception):
    """The ledger has been rescued since this keeper first read it."""


class Keeper:
    def __init__(self, state: NodeState, peers: Peers, enrolment: Enrolment) -> None:
        self._state, self._disk, self._peers = state, state.disk, peers
        self._enrolment, self._ledger = enrolment, enrolment.ledger
        self._blobs = BlobClient(peers, without=state.settings.url)
        self._shelves: dict[str, Shelf] = {}
        self._models, self._models_revision = records.Models(), -1
        self._latest: dict[str, int] = {}
        self._news, self._busy_until, self._read_at, self._litter_at = 0, 0.0, 0.0, 0.0
        self._reach_due_s = time.monotonic() + STUCK_S
        self._rescue_revisions: set[int] = set()
        self._rounds, self._loop = Rounds(state.disk), asyncio.get_running_loop()
        state.doubts_folders, state.whole_through = True, {}

    async def run(self) -> None:
        """Return if the ledger goes back, since the catalogues would then be ahead of it."""
        state = self._state
        await asyncio.to_thread(self._rounds.recall)
        state.earmarks, state.read_rounds = self._rounds.earmarks, self._read_rounds
        while self._enrolment.is_current:
            pause_s = 0.1
            try:
                if state.has_ledger and not state.takes_writes:
                    await self._enrolment.bump_epoch()
                if state.has_ledger and state.takes_writes:
                    has_more = await self._is_due() and await self._turn()
                    is_idle = state.is_settled and time.monotonic() > self._busy_until
                    pause_s = pause_s if has_more else IDLE_POLL_S if is_idle else POLL_S
                else:
                    state.away_s = time.monotonic()
                state.say("ledger", "")
            except _WentBack:
                return
            except Unavailable as error:
                state.away_s = time.monotonic()
                state.say("ledger", await self._enrolment.explain(error))
            except (LayerfoldError, msgspec.DecodeError) as error:
                state.say("ledger", f"repair has stopped at a record that it cannot read: {error}")
                pause_s = POLL_S
            except OSError as error:
                state.disk_failed(error)
                pause_s = POLL_S
            is_quietest = QUIET_SHARE * (time.monotonic() - self._busy_until) >= QUIETEST_POLL_S
            if pause_s == IDLE_POLL_S and is_quietest and state.lull.is_on:
                await state.lull.pause(pause_s, _LULL_POLL_S)
            else:
                await asyncio.sleep(pause_s)

    async def _is_due(self) -> bool:
        """A turn may list the disk and read many records, so it waits until something has changed."""
        now = time.monotonic()
        due_at = min((shelf.due_at for shelf in self._shelves.values()), default=0.0)
        is_due = now >= due_at or not self._state.is_settled
        if not is_due and now - self._read_at < min(QUIETEST_POLL_S, QUIET_SHARE * (now - self._busy_until)):
            return False
        self._read_at = now
        return is_due or _newest(await self._read_news()) != self._news

    async def _read_news(self) -> Snapshot:
        """Of every model in one call, so that an idle one costs next to nothing."""
        keys = {scopes.key_in(scope, key) for scope in self._models.every_scope for key in NEWS}
        news = await self._ledger.read(*sorted(keys), records.MODELS)
        for scope in self._models.every_scope:
            self._rounds.note_round(scope, news.entries.get(scopes.key_in(scope, records.ROUND)))
        return news

    def _read_rounds(self) -> None:
        reading = asyncio.run_coroutine_threadsafe(self._read_news(), self._loop)
        with contextlib.suppress(LayerfoldError, TimeoutError, concurrent.futures.CancelledError):
            reading.result(_READ_ROUNDS_S)
        reading.cancel()

    def _follow(self, snapshot: Snapshot) -> None:
        """Before anything is fetched or swept on its word."""
        self._rescue_revisions.add(snapshot.revision_of(records.RESCUE))
        if len(self._rescue_revisions) > 1:
            raise _WentBack
        self._enrolment.follow(snapshot)
        rescue = snapshot.decoded(records.RESCUE, records.Rescue)
        if records.ROUND in snapshot.entries and records.is_being_rescued(rescue):
            raise Unavailable(records.UNFINISHED_RESCUE)  # It needs files that the ledger does not list yet.

    async def _turn(self) -> bool:
        """Return whether there is more to do at once."""
        began_s = time.monotonic()
        self._follow(news := await self._read_news())
        if news.revision_of(records.MODELS) != self._models_revision:
            self._list(news)
            if self._models.scopes:
                return True  # Their news was not asked for.
        if _newest(news) != self._news:
            self._news, self._busy_until = _newest(news), time.monotonic() + BUSY_S
        await self._hand_out_doubts()
        has_more, is_fresh, failures = False, True, list[Exception]()
        for scope, shelf in self._shelves.items():
            if shelf.is_due(snapshot := scopes.narrowed(news, scope)):
                try:
                    has_more |= await self._give_turn(shelf, snapshot, is_fresh)
                except (LayerfoldError, msgspec.DecodeError) as error:
                    if isinstance(error, Unavailable):
                        raise
                    failures.append(error)  # The other models are still repaired.
                is_fresh = False
        if failures:
            raise failures[0]
        if any(shelf.has_work for shelf in self._shelves.values()):
            self._busy_until = time.monotonic() + BUSY_S
        self._report(news.revision_of(records.STORAGE), began_s)
        lacks_blobs = any(shelf.missing > len(shelf.refill.lost) for shelf in self._shelves.values())
        await self._report_reach(is_stuck=lacks_blobs and not has_more)
        return has_more

    async def _report_reach(self, is_stuck: bool) -> None:
        """Any half of the nodes can give every blob. With fewer it cannot do its part, so it is not ready."""
        state = self._state
        if is_stuck and time.monotonic() < self._reach_due_s:
            return
        others = {name: url for name, url in state.nodes.items() if is_stuck and url != state.settings.url}
        silent = sorted(others.keys() - await self._peers.survey(others))
        words = f"it cannot copy what it lacks: no answer from {', '.join(silent)}"
        state.say("reach", words if len(silent) >= majority(len(state.nodes)) else "")
        self._reach_due_s = time.monotonic() + STUCK_S

    def _list(self, news: Snapshot) -> None:
        self._models, self._models_revision = scopes.models(news), news.revision_of(records.MODELS)
        self._shelves = {
            scope: self._shelves.get(scope)
            or Shelf(scope, self._state, self._ledger, self._blobs, self._rounds, scope in self._models.lost)
            for scope in (*self._models.every_scope, *self._models.relisted)
        }
        self._rounds.keep_only(set(self._shelves))
        self._state.doubts_folders = True

    async def _give_turn(self, shelf: Shelf, snapshot: Snapshot, is_fresh: bool) -> bool:
        shelf.due_at, sums = 0.0, None
        if shelf.are_sums_due(snapshot):
            sums = await asyncio.to_thread(self._disk.sums_of, shelf.scope)
        if sums is not None or not is_fresh:
            snapshot = await shelf.ledger.read(*NEWS, *(() if sums is None else garbage.SUM_KEYS))
        self._follow(snapshot)
        shelf.refill.retired = list(roles.last_retired(snapshot).values())
        return await shelf.turn(snapshot, sums, len(self._shelves))

    async def _hand_out_doubts(self) -> None:
        """To the shelves that they concern. Whatever belongs to a deleted model goes."""
        state, folders = self._state, list[Folder]()
        if state.doubts_folders:
            state.doubts_folders, self._litter_at = False, 0.0
            folders = await asyncio.to_thread(self._disk.folders)
            for shelf in self._shelves.values():
                await asyncio.to_thread(shelf.doubt, folders)
        touched = state.take_touched()
        for number, scope in touched:
            if scope in self._shelves:
                self._shelves[scope].touch(number)
        litter = [folder for folder in (*folders, *touched) if folder.scope in self._models.deleted]
        if litter or (self._models.deleted and time.monotonic() >= self._litter_at):
            await asyncio.to_thread(self._sweep_deleted, litter)
            self._litter_at = time.monotonic() + SWEEP_S

    def _sweep_deleted(self, folders: list[Folder]) -> None:
        sums = self._disk.names(None)
        sweep(self._state, [name for name in sums if names.unscoped(name)[1] in self._models.deleted])
        for folder in folders:
            sweep(self._state, self._disk.names(folder))
            self._disk.prune(folder)

    def _report(self, listed_at_epoch: int, began_s: float) -> None:
        """A model that was added after `listed_at_epoch` has no shelf yet."""
        state, shelves = self._state, self._shelves.values()
        latest = {scope: shelf.catalogue.latest for scope, shelf in self._shelves.items()}
        if latest != self._latest:
            state.forget_writes_before(latest)
            self._latest = latest
        state.metrics.missing_blobs.set(sum(shelf.missing for shelf in shelves))
        state.lost_blobs = sum(len(shelf.refill.lost) for shelf in shelves)
        state.stranded_blobs = sum(len(shelf.refill.stranded) for shelf in shelves)
        state.mending_blobs = sum(shelf.mending for shelf in shelves)
        if synced_epoch := min(listed_at_epoch, *(shelf.synced_epoch for shelf in shelves)):
            state.synced_epoch = synced_epoch
            state.data.remember(is_refilling=False)
        lacking = sum(shelf.lacking for shelf in shelves) if state.is_behind else 0
        if state.is_behind and not lacking:
            state.whole_s = began_s
        owed = max(lacking, sum(shelf.owed for shelf in shelves))
        state.say("blobs", "" if state.synced_epoch and not lacking else f"refilling: {owed} blobs to copy")


def _newest(news: Snapshot) -> int:
    return max((entry.revision for entry in news.entries.values()), default=0)
