"""One model's aggregator without its HTTP: the parts wired together, and the loops that drive them."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from layerfold.aggregator import memory, polling, reach, stalls
from layerfold.aggregator.admission.checkin import Desk
from layerfold.aggregator.admission.gate import Admission
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.closing.closer import Closer
from layerfold.aggregator.closing.failures import Awaiting, Refilling, Uncomputable
from layerfold.aggregator.closing.impasses import Impasses
from layerfold.aggregator.closing.queue import Place
from layerfold.aggregator.closing.retention import Pruner
from layerfold.aggregator.closing.waiting import Waiting
from layerfold.aggregator.commons import Commons
from layerfold.aggregator.counting import claims
from layerfold.aggregator.counting.layer_sums import Sums
from layerfold.aggregator.counting.tally import Tally
from layerfold.aggregator.fitness import BETTER_THAN_NONE, Ailment, Fitness
from layerfold.aggregator.masking import drawing
from layerfold.aggregator.masking.relief import relieve_a_cut_off_leader
from layerfold.aggregator.patience import Patience
from layerfold.aggregator.peers.exchange import Exchange, Transport
from layerfold.aggregator.placement import handing_over
from layerfold.aggregator.placement.residence import Residence
from layerfold.aggregator.presence import Presence
from layerfold.aggregator.rhythm import Rhythm
from layerfold.aggregator.schemes.opening import Schemes
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.archive import Archive
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.notary import Notary
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker, is_paced
from layerfold.aggregator.state.view import View
from layerfold.aggregator.uploads.entrance import Entrance
from layerfold.aggregator.uploads.orphans import Orphans
from layerfold.aggregator.uploads.path import Uploads
from layerfold.errors import Fatal, Unavailable, public_words
from layerfold.holder.client import Holders
from layerfold.migrations import old_verdicts
from layerfold.protocol import records
from layerfold.protocol.names import FIRST_SCOPE, Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage.client.monotonic import GONE_BACK, MonotonicLedger
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import until_tick_s
from layerfold.support.supervisor import Supervisor
from layerfold.trust import expiry
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)

_PRUNE_EVERY_POLLS = 10
_UNSAVED_TOLD = 12
_LEAVING_IN_POLLS = 10
_POLLS_A_LOOK = 4
_JOINING_IN_FENCINGS = 0.5
"""Less than the silence at which a server that passes a request on gives this one up."""


def _for_the_leader(beat: records.Beat) -> tuple[int, bool, bool]:
    return beat.round, beat.flushed, beat.awaits_resends


def _keep_time(state: State, was_absent: bool = False) -> None:
    state.book.clock.follow(state.view.round_age_s, state.view.config.paused, now_s(), was_absent)
    state.book.served.follow(state.view.served_s, False, now_s(), was_absent)
    if state.view.due_at_s is not None:
        state.book.due_at_s = min(state.book.due_at_s, state.view.due_at_s)


class Aggregator:
    def __init__(
        self,
        settings: AggregatorSettings,
        ledger: Ledger,
        blobs: Blobs,
        peers: Transport,
        seal_key: SealKey,
        new_id: Callable[[], str] = lambda: secrets.token_hex(8),
        server: Commons | None = None,
        scope: str = FIRST_SCOPE,
    ) -> None:
        self.settings, self._seal_key, self._scope = settings, seal_key, scope
        self.server = server = server or Commons(settings)
        self._first: Aggregator = server.served[FIRST_SCOPE] if scope else self
        self._ledger = MonotonicLedger(ledger)
        self.supervisor = Supervisor(fatal=(Fatal,))
        process = secrets.token_hex(4)
        holders = Holders(settings.cluster_tls, server.holders)
        self.schemes = Schemes(blobs, seal_key, self._ledger, holders)
        budget = memory.Budget(
            settings,
            server.memory,
            self._open_round,
            self._foresee,
            lambda plan: server.front.note_plan(scope, plan),
        )
        sharing = budget, Rhythm(server.tempo), partial(server.note_read, scope)
        self.tracker: Tracker = Tracker(
            self._ledger, blobs, settings, process, seal_key, holders, self.schemes.open, *sharing
        )
        self.residence = Residence(settings.name, 2 * settings.fence_after_s, self.tracker.fresh.hasten)
        self.fitness, self._reported = Fitness(), "starting"
        telling = new_id, self._describe, self._traffic
        first = self._first.tracker if scope else None
        self._presence = Presence(settings, self.tracker, self.fitness, *telling, first, server.losses)
        self._due = expiry.Due(*(settings.tls, settings.cluster_tls) * settings.in_pool)
        self.archive = Archive(self._ledger, blobs)
        self.notary = Notary(self.tracker, seal_key)
        self.load = Load(settings, server.links)
        self.admission = Admission(
            process, self._presence.window_s, self.load, self.supervisor, self.residence.inviters
        )
        judging = self.tracker, self.fitness, self.load, self.admission
        self.entrance = Entrance(*judging, server.open_uploads, lambda: server.front.threads_are_behind())
        taking = self.archive, self.notary, self.entrance, self._tally_for, self.patience
        self.uploads = Uploads(
            self.tracker,
            *taking,
            seal_key,
            settings.flush_s,
            hear_all=lambda: server.front.hear_all(scope),
            on_all_heard=self._tell_the_leader,
            is_short_of_memory=lambda: server.front.is_short_of_memory(scope),
        )
        serving = self._require_fit, self.uploads.verdicts.is_counted, self._presence.beat_at_once
        self.desk = Desk(
            settings, self.tracker, self.notary, self.admission, *serving, server, partial(server.urls, scope)
        )
        self.refusals = self.load.refusals
        self._tally: Tally | None = None
        self.orphans = Orphans(settings.flush_s, self._invited)
        self.place = Place(server.closes, scope)
        self._waiting = Waiting(settings.poll_s)
        self._peers = peers
        self._closing: tuple[Exchange, Closer] | None = None
        self._impasses = Impasses(2 * settings.poll_s)
        self._news = asyncio.Event()
        self._free_since_s = math.inf
        """Since when it could have moved out."""

    @property
    def me(self) -> Incarnation | None:
        return self._presence.me

    @property
    def is_serving(self) -> bool:
        """It is a member that could count an update now."""
        return bool(self.me and not self.me.retired.is_set() and not (self.why_unready or self.gives_way))

    @property
    def gives_way(self) -> str | None:
        """Why it leaves its phones to another member, though it would be better than none."""
        why = self.fitness.of(*BETTER_THAN_NONE)
        is_another_well = why and (state := self.tracker.state) and self._is_another_well(state.view)
        return why if is_another_well else self.fitness.of(Ailment.SLOW)

    @property
    def is_joining(self) -> bool:
        """It is wanted, and nothing is known that would keep it from serving in a moment."""
        is_member = self.me and not self.me.retired.is_set() and not self.fitness.of(Ailment.OUT_OF_TOUCH)
        is_kept_out = self.fitness.of(Ailment.BARRED, Ailment.DRAINING, Ailment.CANNOT_STORE)
        return self.residence.is_wanted(now_s()) and not (is_member or is_kept_out)

    @property
    def has_one_to_fence(self) -> bool:
        state = self.tracker.state
        return bool(state and not self.tracker.is_visiting and self._presence.to_fence(state.view))

    @property
    def is_taking_over(self) -> bool:
        """It is sound, and busy with another's failure. A phone that left it might meet a dark site next."""
        is_in_touch = now_s() - self.tracker.read_at_s < self.settings.answer_s
        is_wanted = self.tracker.has_lost_a_member or self.residence.stands_in(now_s())
        return is_in_touch and is_wanted and (self.is_serving or self.is_joining)

    async def serves_soon(self) -> bool:
        """Whether it is serving, after a short wait if it is joining, or fencing a lost server."""
        until_s = now_s() + _JOINING_IN_FENCINGS * self.settings.fence_after_s
        while (self.is_joining or self.has_one_to_fence) and now_s() < until_s:
            await asyncio.sleep(self.settings.poll_s / 10)
        return self.is_serving

    def _open_round(self) -> tuple[Book, int] | None:
        return (state.book, self.tracker.kit_bytes()) if (state := self.tracker.state) else None

    def _foresee(self, changes: Mapping[str, object]) -> Book | None:
        if not (state := self.tracker.state):
            return None
        scheme = self.schemes.sketch(state.view, replace(state.view.config, **changes), state.book.base)
        return Book(replace(state.view.round, settings=scheme.settings), scheme, 0, 0)

    def patience(self, late: Reason = Reason.UNAVAILABLE) -> Patience:
        return Patience(self.tracker, self.fitness, self.settings.answer_s, late)

    async def run(self) -> None:
        """Serve as one incarnation after another, until cancelled.

        An error in the poll, the beat, a replay or the close leaves the counting in doubt. So it ends the
        incarnation, which frees its claims and the lead.
        """
        await self.supervisor.keep("counting", self._serve)

    async def _serve(self) -> None:
        while not self._ledger.has_gone_back:
            try:
                just_read = None
                if self is not self._first and not self.residence.is_wanted(now_s()):
                    self.tracker.budget.lend(True)
                    just_read = await self._visit()
                self.tracker.budget.lend(False)
                member = await self._peers.listen(self.settings.name, self._answer_peer)
                member = replace(
                    member, memory_bytes=self.settings.memory_bytes, in_pool=self.settings.in_pool
                )
                await self._live(await self._presence.join(self._seal_key.fingerprint, member, just_read))
            except Unavailable as error:
                self._report(error)
            await asyncio.sleep(self.settings.poll_s / 2)
        raise Fatal(f"{GONE_BACK}: start this aggregator again")

    async def _visit(self) -> View | None:
        """Follow the model without joining it, until this server is wanted. Gives the last view."""
        tracker, state = self.tracker, None
        spacing_s = 0.0
        had_a_namesake = self._is_listed(await self._presence.qualify(self._seal_key.fingerprint))
        await self._presence.move_out()
        self.fitness.note(Ailment.CANNOT_STORE, None)  # Only a member would find that it can again.
        tracker.is_visiting = True
        self.server.dozing_deeply.add(tracker)
        try:
            while not (self.residence.is_wanted(now_s()) or self._ledger.has_gone_back):
                _keep_time(state := await tracker.fresh(spacing_s), was_absent=True)
                self._report(None)
                if had_a_namesake and not self._is_listed(state.view):  # Whoever fenced it misses it.
                    await self._presence.move_out()
                    had_a_namesake = False
                self.residence.note_visit(state.view, now_s())
                self.server.front.note_look(self._scope, self)
                self.residence.note_need(is_needed := await self._would_do_better(state.view), now_s())
                tracker.doze(doze_s := polling.doze_s(self.settings, is_deep=True))
                for clock in state.book.clock, state.book.served:
                    clock.wind(doze_s, now_s())
                spacing_s = 0.0 if tracker.is_catching_up(state.view) else until_tick_s(doze_s)
                if had_a_namesake:
                    spacing_s = min(spacing_s, polling.doze_s(self.settings))
                if is_needed:
                    spacing_s = min(spacing_s, _POLLS_A_LOOK * self.settings.poll_s)
        finally:
            tracker.is_visiting = False
            self.server.dozing_deeply.discard(tracker)
            tracker.rouse(0.0)
        return state.view if state and not self._ledger.has_gone_back else None

    def _is_listed(self, view: View) -> bool:
        """This server's name is among the members. For a visitor that is an earlier life of it."""
        return any(one.name == self.settings.name for one in view.members.values())

    async def _would_do_better(self, view: View) -> bool:
        """Than the members of a model that this server visits."""
        own, servers = self._first.fitness, self._first.tracker.state
        if own.trouble or own.told or own.of(Ailment.STALLING, Ailment.DEPARTING, Ailment.DRAINING):
            return False
        if handing_over.all_ail(view.beats.values(), servers.view.beats.values() if servers else ()):
            return True
        missed = handing_over.missed_holders(view)
        return bool(missed and (await self._greet_holders(view)).intersection(missed))

    async def _greet_holders(self, view: View) -> set[str]:
        return set(await self.tracker.holders.greetings(drawing.cluster_of(view)))

    async def _listen_for_holders(self) -> None:
        """A home that was relieved has no call to make, and would never find that they are back."""
        while True:
            await self.tracker.pause(_POLLS_A_LOOK * self.settings.poll_s)
            if self.tracker.holders.silent and self.residence.is_relieved(
                view := (await self.tracker.recent()).view
            ):
                await self._greet_holders(view)

    def _move_out_if_free(self, me: Incarnation, view: View) -> None:
        """Its beats say for a while that it holds no body, so that no close waits for its phones."""
        is_free = self is not self._first and not self.entrance.open
        is_free = is_free and self.residence.may_leave(view, me.id, now_s(), self.tracker.holders.silent)
        self._free_since_s = min(self._free_since_s, now_s()) if is_free else math.inf
        if now_s() - self._free_since_s >= _LEAVING_IN_POLLS * self.settings.poll_s:
            logs.event(logger, "moved_out", incarnation=me.id)
            self._free_since_s = math.inf
            me.retired.set()

    def depart(self) -> None:
        """Have the server's models moved. It goes on serving until `drain`."""
        self.fitness.note(Ailment.DEPARTING, "this server is leaving its pool")
        self.tracker.rouse()
        self._presence.beat_now.set()

    def drain(self) -> None:
        self.fitness.note(Ailment.DRAINING, "this server is stopping; use another")
        if self._tally:
            self._tally.hurry()

    def store_sums(self) -> None:
        """Or another server would have to fetch this one's logs, and fold them again."""
        if self._tally:
            self._tally.hurry(flush=True)

    @property
    def is_storing_sums(self) -> bool:
        return bool(self._tally and not (self._tally.is_flushed or self._tally.task.done()))

    async def leave(self) -> None:
        """Call this after `run` is cancelled."""
        await self._presence.leave()

    def give_way(self) -> None:
        """To the server's other models, once this one is served no more."""
        self.tracker.budget.give_back()
        self.tracker.rhythm.play(False)
        self.server.dozing_deeply.discard(self.tracker)
        self.entrance.room.leave()
        self.load.of_every_model.remove(self.load)

    def _require_fit(self, view: View) -> None:
        """A server that could not count an update answers no check-in, so that the phone asks another."""
        self.tracker.rouse()
        self.fitness.require_none(Ailment.DRAINING)
        if self.me is None or self.me.retired.is_set() or self.me.is_fenced(view):
            raise Refusal(Reason.UNAVAILABLE, "this server has not joined the cluster")
        self.fitness.require_none(Ailment.CANNOT_STORE, Ailment.SLOW)
        if why := self.tracker.state and self.tracker.state.book.failure:
            raise Refusal(Reason.UNAVAILABLE, why)
        if why := self.gives_way:
            raise Refusal(Reason.UNAVAILABLE, why)

    def _is_another_well(self, view: View) -> bool:
        return not all(beat.trouble for one, beat in view.beats.items() if not self.me or one != self.me.id)

    @property
    def why_unready(self) -> str | None:
        state = self.tracker.state
        own = self.fitness.why_unready(not state or self._is_another_well(state.view))
        return own or (self._first.why_unready if self.tracker in self.server.dozing_deeply else None)

    def _report(self, error: Unavailable | None) -> None:
        """Anyone can read of a trouble, so only a server that has yet to find its cluster names the nodes."""
        words = error and (public_words(error) if self.tracker.state else str(error))
        self.fitness.note(Ailment.OUT_OF_TOUCH, words or None)
        for tracker in self.server.dozing_deeply if error and self is self._first else ():
            tracker.rouse(0.0)
        if (trouble := self.fitness.trouble or "") != self._reported:
            logs.event(
                logger, "waiting" if trouble else "serving", why=str(error) if error else trouble or None
            )
        self._reported = trouble

    async def _live(self, me: Incarnation) -> None:
        _keep_time(await self.tracker.recent(), was_absent=True)
        exchange = Exchange(self.tracker, me, self._peers, self._seal_key)
        knowing = self._own_sums, self._invited, self.place, self._waiting
        closer = Closer(self.tracker, me, self.settings, self._seal_key, exchange, *knowing)
        self._closing, keep = (exchange, closer), self.supervisor.keep
        try:
            async with asyncio.TaskGroup() as group:
                work = (
                    self._poll(me),
                    self._presence.beat(me),
                    self._close(me, closer),
                    closer.replayer.run(self.settings.poll_s, self._impasses),
                    keep("greeting other aggregators", lambda: exchange.greet_forever(self.settings.poll_s)),
                    keep(
                        "watching storage",
                        lambda: reach.step_aside_if_cut_off(self.tracker, me, self.settings, self.fitness),
                    ),
                    keep(
                        "watching the storage nodes",
                        lambda: reach.know_if_it_can_store(
                            self.tracker, me, self.settings.poll_s, self.fitness
                        ),
                    ),
                    keep(
                        "watching the key holders",
                        lambda: relieve_a_cut_off_leader(
                            self.tracker, me, self.settings.poll_s, self.fitness
                        ),
                    ),
                    keep("listening for key holders", self._listen_for_holders),
                    keep(
                        "watching for stalls",
                        lambda: stalls.step_aside_if_slow(
                            self.tracker, me, self.fitness, self.server.front.core_seconds
                        ),
                    ),
                    keep("retention", lambda: self._prune(me)),
                )
                loops = list(map(group.create_task, work))
                await me.retired.wait()
                # An error at the same moment can take a cancellation's place, and a loop outlives errors.
                while loops := [loop for loop in loops if loop.cancel()]:
                    await asyncio.wait(loops, timeout=self.settings.poll_s)
        finally:
            me.retired.set()
            if me.has_given_up:
                self.fitness.note(Ailment.CANNOT_STORE, reach.CANNOT_STORE)
            self._reported = "joining the cluster again"
            self.fitness.note(Ailment.OUT_OF_TOUCH, self._reported)
            self._closing = None
            self.place.leave()
            self._end_tally()

    async def _answer_peer(self, request: Bytes) -> list[Bytes]:
        if self._closing is None:
            return []
        exchange, closer = self._closing
        return await exchange.answer(request, closer.answer)

    def _invited(self, state: State) -> int:
        return self.admission.invited(*state, now_s())

    def _own_sums(self, state: State) -> Sums | None:
        return self._tally.sums if self._tally and self._tally.book is state.book else None

    def _cut_off_from(self, view: View) -> list[str]:
        return self._closing[0].cut_off_from(view) if self._closing else []

    def _tally_for(self, state: State) -> Tally | None:
        if (
            self.me is None
            or self.me.retired.is_set()
            or state.book is not (self.tracker.state or state).book
        ):
            return None
        if self._tally is None or self._tally.book is not state.book:
            self._end_tally()
            seal = self._seal_key.for_round(state.book.number)
            self._tally = Tally(
                self.tracker, self.me, state.book, self.settings, seal, self.load.commits.speed
            )
        return self._tally

    def _end_tally(self) -> None:
        if self._tally:
            self._tally.task.cancel()
        self._tally = None

    async def _poll(self, me: Incarnation) -> None:
        """One that has joined to take over fences the lost by the view that it joined on."""
        spacing_s, joined_on = 0.0, self.tracker.state if self.has_one_to_fence else None
        while not self._ledger.has_gone_back:
            try:
                # A read that another caller asks for sooner serves as the poll.
                state, joined_on = joined_on or await self.tracker.fresh(spacing_s), None
                self._react(me, state)
                self._move_out_if_free(me, state.view)
                if self is self._first and self.server.losses.follow(state.view, now_s()):
                    self.server.take_over()
                self.server.front.note_look(self._scope, self)
                is_any_well = not all(beat.trouble for beat in state.view.beats.values())
                await self._presence.police(me, state.view, self.fitness.may_lead(is_any_well))
                leads = state.view.leader == me.id
                spacing_s = polling.spacing_s(
                    self.settings, state, leads, self.tracker.rhythm.has_company, now_s()
                )
                if self._closing and self._closing[1].is_reducing:
                    spacing_s = max(spacing_s, self.settings.poll_s)
                self.tracker.spacing_s = spacing_s
                self._doze_if_idle(state)
                for clock in state.book.clock, state.book.served:
                    clock.wind(self.tracker.spacing_s, now_s())
                spacing_s = min(self._in_step_s(state), self._presence.next_look_s)
                if self.tracker.is_catching_up(state.view):
                    spacing_s = 0.0
            except Unavailable as error:
                self._report(error)
                self.tracker.rouse()
                spacing_s = self.settings.poll_s
        me.retire(GONE_BACK)

    def _in_step_s(self, state: State) -> float:
        """The time until the next poll, or less if the server's other models can then share the call."""
        tracker = self.tracker
        tracker.rhythm.play(is_paced(state.book) and not tracker.is_dozing)
        if tracker.is_dozing and len(self.load.of_every_model) > 1:
            return until_tick_s(tracker.spacing_s)
        return tracker.rhythm.poll_in_s(tracker.spacing_s, now_s())

    def _doze_if_idle(self, state: State) -> None:
        self.server.dozing_deeply.discard(self.tracker)
        if self.entrance.open or not polling.may_doze(state, polling.doze_s(self.settings), now_s()):
            self.tracker.rouse()
        elif self._cut_off_from(state.view):  # They could not wake it.
            self.tracker.rouse(0.0)
        elif now_s() > self.tracker.awake_until_s:
            is_watched = self is not self._first and not self._first.fitness.of(Ailment.OUT_OF_TOUCH)
            if is_watched and polling.may_doze(state, polling.doze_s(self.settings, is_deep=True), now_s()):
                self.server.dozing_deeply.add(self.tracker)
            self.tracker.doze(polling.doze_s(self.settings, self.tracker in self.server.dozing_deeply))

    def _react(self, me: Incarnation, state: State) -> None:
        view = state.view
        if me.is_fenced(view):
            return me.retire("fenced by another aggregator")
        _keep_time(state)
        self._report(None)
        self._news.set()
        tally = self._tally_for(state)
        if tally:
            tally.hear(is_receiving=self.entrance.open > self.entrance.received)
        if tally and self.fitness.of(Ailment.DRAINING):
            tally.hurry()
        if tally and view.round.phase == "sealed":
            tally.task.cancel()
        self._tell_the_leader()

    def _tell_the_leader(self) -> None:
        """At once, if a close is waiting for something that has changed."""
        me, state = self.me, self.tracker.state
        if not (me and state):
            return
        said, phase = state.view.beats.get(me.id, records.Beat()), state.view.round.phase
        if phase == "closing" or (phase == "open" and said.flushed and said.round == state.book.number):
            now = self._with_flushing(records.Beat(), state)
            if _for_the_leader(said) != _for_the_leader(now):
                self._presence.beat_now.set()

    def _with_flushing(self, beat: records.Beat, state: State) -> records.Beat:
        """Adds the part that the close rests on. Sums that not everyone can fetch are stored first."""
        tally, (unsaved, waited_s, lost, has_unread) = self._tally_for(state), self.uploads.unsaved(state)
        if tally and state.view.round.phase == "closing":
            tally.hurry(flush=bool(self._cut_off_from(state.view)))
        is_flushed = not (unsaved or has_unread) and bool(tally and tally.is_flushed)
        return replace(
            beat,
            round=state.book.number,
            flushed=state.view.round.phase != "open" and is_flushed,
            commit_s=max(waited_s, tally.commit_s if tally else 0.0),
            unsaved=tuple(unsaved[-_UNSAVED_TOLD:]),
            awaits_resends=bool(lost) or self.orphans.are_awaited(state, now_s()),
        )

    def _describe(self, state: State) -> records.Beat:
        beat = records.Beat(process=self.admission.process)
        with self.supervisor.containing("admission"):
            beat = replace(beat, invited=self.admission.own_invitations(*state, now_s()))
        awaits, scheme = self._impasses.of(state.book.number, Awaiting), state.book.scheme
        tells_all = awaits or self.residence.is_relieved(state.view)
        return replace(
            self._with_flushing(beat, state),
            cut_off_from=tuple(self._cut_off_from(state.view)[:3]),
            stores_bytes_per_s=self.load.commits.speed.bytes_per_s,
            misses_storage=bool(self.fitness.of(Ailment.SLOW_STORAGE)),
            lost_blob=self._impasses.of(state.book.number),
            failed_step=state.book.failure or self._impasses.of(state.book.number, Uncomputable),
            awaits=awaits,
            refills_holders=bool(self._impasses.of(state.book.number, Refilling)),
            shut_keys=scheme.shut_keys if scheme.found_shut is None else scheme.found_shut,
            silent_holders=tuple(
                name for name in self.tracker.holders.silent if tells_all or scheme.awaits(name)
            ),
            open_uploads=self.entrance.open,
            is_leaving=self._free_since_s < math.inf and not self.entrance.open,
            trouble=self.fitness.told,
            is_stalling=bool(self.fitness.of(Ailment.STALLING)),
            is_departing=bool(self.fitness.of(Ailment.DEPARTING)),
            awaits_turn=self.place.is_waiting,
            date=time.time(),
        )

    def _traffic(self, state: State) -> records.Traffic:
        traffic = records.Traffic(process=self.admission.process)
        with self.supervisor.containing("admission"):
            traffic = self.admission.traffic(*state, now_s())
        failing = tuple(self.supervisor.failing)
        due = self._due.at(now_s(), time.time())
        return replace(traffic, refusals=dict(self.refusals), failing=failing, renewals=due)

    async def _close(self, me: Incarnation, closer: Closer) -> None:
        while not me.retired.is_set():
            await self._news.wait()
            self._news.clear()
            with contextlib.suppress(Unavailable):
                async for attempt in me.attempts("close"):
                    with contextlib.suppress(Unavailable):
                        state = await (self.tracker.fresh() if attempt else self.tracker.recent())
                        step = closer.step(state, self.orphans.are_awaited(state, now_s()))
                        if await self._impasses.noting(state.book.number, step):
                            read = self.tracker.recent if closer.has_followed else self.tracker.fresh
                            self._react(me, await read())
                        break

    async def _prune(self, me: Incarnation) -> None:
        pruner, swept_round, has_searched = Pruner(self.tracker.ledger, self.tracker.blobs), 0, False
        while True:
            await self.tracker.pause(_PRUNE_EVERY_POLLS * self.settings.poll_s)
            state = await self.tracker.recent()
            if state.view.leader == me.id:
                if not has_searched:
                    with contextlib.suppress(Unavailable):  # Retention may be what storage is waiting for.
                        await old_verdicts.file_all(self.tracker.ledger, self.tracker.blobs)
                        has_searched = True
                    state = await self.tracker.recent()
                with contextlib.suppress(Unavailable):
                    await pruner.prune(state, time.time(), now_s())
                    if swept_round != state.book.number:
                        await claims.sweep(self.tracker.ledger, state.view.round, self.settings.poll_s / 2)
                        swept_round = state.book.number
