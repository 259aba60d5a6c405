"""Takes a round from open to published, a step at a time. `actions.py` has the decisions.

Each step starts from a fresh view and ends in one guarded transaction. So any aggregator can take over at
any point, and two that both believe they lead can waste work but cannot disagree.
"""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from layerfold.aggregator.closing import actions, holdings, plan, rules
from layerfold.aggregator.closing.bases import Bases
from layerfold.aggregator.closing.final import Finaliser
from layerfold.aggregator.closing.leftovers import Leftovers
from layerfold.aggregator.closing.listing import Lister
from layerfold.aggregator.closing.publish import publish
from layerfold.aggregator.closing.queue import Place
from layerfold.aggregator.closing.reduce import Reducer
from layerfold.aggregator.closing.replay import Replayer
from layerfold.aggregator.closing.shares import Shares
from layerfold.aggregator.closing.waiting import POLLS_A_GAP, Stopwatch, Waiting
from layerfold.aggregator.counting.layer_sums import Sums
from layerfold.aggregator.peers.exchange import Exchange
from layerfold.aggregator.peers.messages import Question, Tagged
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View, round_in
from layerfold.aggregator.state.workers import compute
from layerfold.errors import NoRoom, Unavailable
from layerfold.protocol import records
from layerfold.storage import transactions
from layerfold.storage.interfaces import Entry, Snapshot, Span, Transaction, under
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)


def _has_reached(now: records.Round, to: records.Round) -> bool:
    if now.number > to.number:
        return to.phase != "open"
    return now.phase == to.phase or (to.phase, now.phase) == ("closing", "sealed")


class Closer:
    def __init__(
        self,
        tracker: Tracker,
        me: Incarnation,
        settings: AggregatorSettings,
        key: SealKey,
        exchange: Exchange,
        own_sums: Callable[[State], Sums | None],
        invited: Callable[[State], int],
        place: Place,
        waiting: Waiting,
    ) -> None:
        self._invited = invited
        self._place = place
        self._tracker, self._me, self._settings, self._key = tracker, me, settings, key
        self._flush_s, self._exchange, self._own_sums = settings.flush_s, exchange, own_sums
        self.replayer = Replayer(tracker, me, key)
        self._finaliser, self._lister = (
            Finaliser(tracker.ledger, me, settings),
            Lister(tracker.blobs, me, key),
        )
        self._idle_until: tuple[object, float] = None, 0.0
        self._shares: Shares | None = None
        self._opening_shares = asyncio.Lock()
        self._is_storing_replays = False
        self._full_in = -1
        """The round in which the disks had no room for a replay."""
        self._reducer: Reducer | None = None
        self._bases: Bases | None = None
        self._leftovers = Leftovers(tracker.ledger, tracker.blobs, me, key)
        self.is_reducing = False
        """Nothing can be published until that ends, so there is little need to poll."""
        self.has_followed = False
        """The last step learned its own outcome as it wrote, so the next needs no read first."""
        self._work: Snapshot | None = None
        """The results as they were a moment ago, for the next look alone."""
        self._progress = Stopwatch()
        self._sealed = Stopwatch()
        self._waiting = waiting

    async def step(self, state: State, awaits_orphans: bool) -> bool:
        """Do what the round needs of this aggregator now. Return whether that was anything."""
        view, book = state
        self.has_followed = False
        is_closing = view.round.phase == "closing"
        left_s = self._waiting.left_s(view, self._flush_s, now_s()) if is_closing else math.inf
        awaits_orphans |= rules.do_others_await_orphans(view, self._me.id)
        awaits_orphans &= rules.may_await_orphans(left_s, self._flush_s)
        standstill = actions.standstill(view, awaits_orphans)
        if standstill and not standstill.is_near:
            return False
        self._keep_up(state)
        flushing = None
        values = sum(layer.size for layer in book.base.layout.layers)
        if view.leader != self._me.id:
            self._place.leave(is_over=view.round.phase == "open")
        elif is_closing:
            self._place.note_left(book.number, values, is_moving=True)
        if is_closing and not standstill:
            quiet_s = self._waiting.quiet_s(view, now_s())
            fenced_in_s = self._settings.fence_after_s + POLLS_A_GAP * self._settings.poll_s
            flushing = actions.Flushing(quiet_s, left_s, self._flush_s, fenced_in_s)
        if view.leader != self._me.id and view.round.phase != "sealed":
            return False
        due_for_s = None
        if view.round.phase == "open" and not actions.must_prepare(state):
            book.scheme.lead(view)
            due_for_s = book.due_for_s(now_s())
        known = actions.Known(
            now_s=now_s(),
            due_for_s=due_for_s,
            invited=self._invited(state) if view.overdue else 0,
            awaits_orphans=awaits_orphans,
            flushing=flushing,
        )
        action = actions.next_action(state, known)
        if view.round.phase == "open":
            if not isinstance(action, actions.Move):
                self._place.leave(is_over=True)
            elif not await self._place.may_close(book.number, values):
                action = actions.next_action(state, replace(known, has_turn=False))
        match action:
            case actions.Wait(is_near=is_near):
                is_next = is_near and (is_closing or self._place.may_fetch_ahead(book.number, values))
                return is_next and await self._plan(state)
            case actions.Prepare():
                return await book.scheme.prepare(view)
            case actions.NoteReady(overdue=overdue):
                await self._tracker.ledger.write(transactions.overdue(view, overdue))
                return True
            case actions.Move():
                return await self._move(state, action)
            case actions.Finish():
                self._sealed.unchanged_s(now_s(), book.number)
                return await self._finish_unless_idle(state)

    def _keep_up(self, state: State) -> None:
        """Let go of what served an earlier round, and fetch ahead what this one's close will need."""
        view, book = state
        if self._bases and self._bases.base is not book.base:
            self._bases.close()
            self._leftovers.forget()
            self._bases = None
        if view.reducers:
            self._fetch_bases(state)
        if view.round.phase != "sealed":
            self._lister.forget(book)
            if self._shares and self._shares.book.number < book.number:
                self._shares.close()
                self._reducer = self._shares = None

    async def _plan(self, state: State) -> bool:
        view, book = state
        self._lister.prepare(state)
        if view.reducers:
            return False
        planned = records.Plan(book.number, view.revision_of(records.ROSTER), plan.reducers(view, book))
        return (await self._write(transactions.plan(self._me.guard, planned))).applied

    async def _write(self, transaction: Transaction, also: Sequence[str | Span] = ()) -> Snapshot:
        after = await self._tracker.write_and_follow(transaction, also)
        self.has_followed = True
        return after

    def _fetch_bases(self, state: State) -> Bases:
        view, book = state
        shares = plan.assignments(book, view.reducers)
        if not self._bases:
            self._bases = Bases(self._tracker.blobs, book.base, self._tracker.memory(book).parts.ahead_bytes)
        mine = [i for i, owner in shares.items() if owner == self._me.id and book.by_layer[i]]
        self._bases.expect(mine)
        if view.round.phase == "sealed":
            self._leftovers.stop()
        elif book.scheme.has_terms:
            self._leftovers.expect(book, sorted(view.sequences.keys() - view.members.keys()), mine)
        return self._bases

    async def _move(self, state: State, move: actions.Move) -> bool:
        to = move.to
        also = holdings.OF_THE_SEAL if move.label == "seal" else ()
        began_s = now_s()
        after = await self._write(transactions.move(state.view, move.label, to, move.members), also)
        if after.applied:
            write_s = round(now_s() - began_s, 3)
            logs.event(logger, to.phase, round=to.number, phones=state.book.counted, write_s=write_s)
        elif _has_reached(round_in(after), to):  # An earlier copy of this write may have landed.
            logs.event(logger, to.phase, round=to.number, phones=state.book.counted, perhaps_by_another=True)
        if also and round_in(after) == to:
            self._work = after
        return True

    async def answer(self, asks: Question) -> Tagged:
        """What another reducer wants. It may have heard of the seal first."""
        state = await self._tracker.recent()
        if (state.book.number, state.view.round.phase) != (asks.round, "sealed"):
            state = await self._tracker.fresh()
        if (state.book.number, state.view.round.phase) != (asks.round, "sealed"):
            raise Unavailable(f"round {asks.round} is not the sealed one")
        return await (await self._shares_of(state)).answer(asks)

    def _work_of(self, state: State) -> Snapshot | None:
        work = self._work
        self._work = None
        return (
            work
            if work and work.revision_of(records.ROUND) == state.view.revision_of(records.ROUND)
            else None
        )

    async def _shares_of(self, state: State) -> Shares:
        ledger = self._tracker.ledger
        async with self._opening_shares:
            if self._shares is None or self._shares.book is not state.book:
                self._work = seen = self._work_of(state) or await ledger.read(*holdings.OF_THE_SEAL)
                counted = await holdings.counted_by_owner(ledger, state.book, seen)
                seal = self._key.for_round(state.book.number).salted(state.book.seal_salt)
                own = self._own_sums(state)
                reaching = self._exchange, self.replayer, seal, self._settings
                self._shares = Shares(
                    self._tracker, self._me, state, counted, own, self._leftovers.parts, *reaching
                )
                self._is_storing_replays = False
            return self._shares

    async def _to_replay(self, view: View, owners: Collection[str]) -> list[str]:
        """Those whose logs must become stored sums first, because they are too many to share."""
        doubtful = rules.out_of_reach(view, owners)
        if len(doubtful) <= rules.MOST_SHARED_REPLAYS or self._full_in == view.round.number:
            return []
        found = await holdings.with_logs(self._tracker.ledger, doubtful)
        self._is_storing_replays |= len(found) > rules.MOST_SHARED_REPLAYS
        return found if self._is_storing_replays else []

    async def _finish_unless_idle(self, state: State) -> bool:
        """Every look reads all the layers' results. So most aggregators, once they are done, look seldom."""
        view, (mark, until_s) = state.view, self._idle_until
        now = view.round.number, view.revision_of(records.ROSTER)
        if not view.is_booked and mark == now and now_s() < until_s:
            return False
        if not (has_worked := await self._finish(state)) and state.book.final:
            self._idle_until = now, now_s() + self._flush_s / 2
        return has_worked

    async def _finish(self, state: State) -> bool:
        (view, book), me = state, self._me
        source = await self._shares_of(state)
        if not (owners := await self._to_replay(view, source.counted)):
            source.begin()
        if not await self._finaliser.is_ready(state):
            return False
        work = self._work_of(state) or await self._tracker.ledger.read(records.ROUND, under(records.REDUCED))
        if work.revision_of(records.ROUND) != view.revision_of(records.ROUND):
            return True  # Published since, which deleted the results.
        results = {int(i): done for i, done in work.decoded_under(records.REDUCED, records.Reduced).items()}
        quiet_s = self._progress.unchanged_s(now_s(), book.number, "sealed", len(owners), len(results))
        to_do = actions.next_work(state, me.id, owners, results, quiet_s, self._flush_s)
        if isinstance(to_do, actions.Replay):
            try:
                with self._place.kept(lambda: True):
                    for owner in to_do.owners:
                        await self.replayer.store(state, owner)
            except NoRoom:
                self._full_in = book.number
        if owners:
            return bool(to_do)
        if self._reducer is None or self._reducer.book is not book:
            self._reducer = await compute(me, 0, Reducer, self._tracker, source, self._fetch_bases(state))
        if leading := state.booked() if view.leader == me.id else None:
            self._lister.begin(leading)
        mine = to_do.layers if isinstance(to_do, actions.Reduce) else ()
        self._note_left(state, mine, actions.layers_left(state, results))
        if mine:
            recorded = await self._reduce(state, self._reducer, source, mine)
            if leading and len(recorded) == len(mine) == len(actions.layers_left(state, results)):
                self._work = work._replace(entries=work.entries | recorded)
                self.has_followed = True
        elif to_do and leading and await self._reducer.keep_copies(view, work, results):
            listing = await self._lister.begin(leading)
            ledger, blobs = self._tracker.ledger, self._tracker.blobs
            await publish(ledger, blobs, me, leading, results, self._sealed.since_s, listing)
        return bool(to_do)

    def _note_left(self, state: State, own: Collection[int], of_all: Collection[int] = ()) -> None:
        """While this reducer has layers, the others are taken to have as many."""
        view, book = state
        values, all_values = (sum(book.base.layout.layers[i].size for i in some) for some in (own, of_all))
        if view.leader == self._me.id:
            self._place.note_left(book.number, values * len(view.round.reducers) or all_values)

    async def _reduce(
        self, state: State, reducer: Reducer, source: Shares, layers: Sequence[int]
    ) -> dict[str, Entry]:
        began_s = now_s()
        left = set(layers)

        def note_done(layer: int) -> None:
            left.discard(layer)
            self._note_left(state, left)

        self.is_reducing = True
        try:
            with self._place.kept(lambda: reducer.layers_storing):
                recorded = await reducer.reduce(state.view, layers, note_done)
        finally:
            self.is_reducing = False
        reached_s = reducer.reached_s | {"took": now_s()}
        times = {f"{stage}_s": round(at_s - began_s, 3) for stage, at_s in reached_s.items()}
        said = {"layers": len(layers), **times, **source.sources, **source.slowest()}
        logs.event(logger, "reduced", logging.INFO, round=state.book.number, **said)
        return recorded
