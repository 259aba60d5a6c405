"""An aggregator's place in the cluster: it joins, beats, fences the silent, and leads if nobody does."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable

from msgspec.structs import replace

from layerfold.aggregator import absences, metrics, reach, upgrading
from layerfold.aggregator.bulletin import Bulletin
from layerfold.aggregator.fitness import Ailment, Fitness
from layerfold.aggregator.in_force import InForce
from layerfold.aggregator.losses import Losses
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.errors import Fatal, Unavailable
from layerfold.privacy import choice
from layerfold.protocol import records
from layerfold.storage import outage, transactions
from layerfold.storage.interfaces import Transaction
from layerfold.storage.messages import STRANGER
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import wait_for_event

logger = logging.getLogger(__name__)

_BEATS_BEFORE_FENCING = 5
_EARLIEST_BEAT, _LATEST_BEAT = 0.5, 1.5
"""In usual times between beats. A poll that falls between the two carries the beat."""
_POLLS_BEFORE_LEADING_AGAIN = 3
_EXCUSE_EVERY_S = 5.0
_SOONEST_LOOK_S = 0.02
_AFTER_A_FENCE_IN_POLLS = 0.15
"""So that the look-ups which waited for the fence share the next read."""


class Silences:
    """How long each member's beat has stood still.

    Only time during which we could read the ledger counts. After an outage or a pause of our own,
    everyone would otherwise look dead. The others may take longer than we did to find the ledger again,
    so such a gap also starts each silence afresh, but only once.
    """

    def __init__(self, poll_s: float) -> None:
        self._poll_s = poll_s
        self._observed_s = 0.0
        self._members: dict[str, tuple[int, float, bool]] = {}
        """The revision of its beat, its silence, and whether a gap has been forgiven."""

    def observe(self, view: View, at_s: float, spacing_s: float) -> dict[str, float]:
        """`spacing_s` is the time that was meant to pass since the last view."""
        passed_s, meant_s = at_s - self._observed_s, max(spacing_s, self._poll_s)
        step_s, is_gap = min(meant_s + self._poll_s, passed_s), passed_s > meant_s + 3 * self._poll_s
        before, self._members, self._observed_s = self._members, {}, at_s
        for member in sorted(view.members.keys() & view.beats.keys()):
            revision = view.revision_of(records.BEAT + member)
            last_revision, silent_s, forgiven = before.get(member, (None, 0.0, False))
            if revision != last_revision or (is_gap and not forgiven):
                self._members[member] = revision, 0.0, revision == last_revision
            else:
                self._members[member] = revision, silent_s + step_s, forgiven
        return {member: silent_s for member, (_, silent_s, _) in self._members.items()}


class Presence:
    def __init__(
        self,
        settings: AggregatorSettings,
        tracker: Tracker,
        fitness: Fitness,
        new_id: Callable[[], str],
        describe: Callable[[State], records.Beat],
        traffic: Callable[[State], records.Traffic],
        first: Tracker | None,
        losses: Losses,
    ) -> None:
        """`first` is the first model's, unless this is that model."""
        self._first, self._losses = first, losses
        self._fenced = set[str]()
        """By this server, since the last view."""
        self._settings, self._tracker, self._new_id, self._describe = settings, tracker, new_id, describe
        self.beat_s = settings.fence_after_s / _BEATS_BEFORE_FENCING
        self.window_s = self.beat_s + 2 * settings.poll_s
        """How often admission plans, which is about how long news takes to reach every aggregator."""
        self._traffic = traffic
        self._bulletin = Bulletin(self.window_s)
        self.me: Incarnation | None = None
        self._fitness = fitness
        self.beat_now = asyncio.Event()
        self.next_look_s = math.inf
        """How soon a member that is silent now could be fenced."""
        self._former_ids: list[str] = []
        self._in_force = InForce()
        self._silences = Silences(settings.poll_s)
        self._roused: dict[tuple[str, int], float] = {}
        """A dozing member and its beat's revision -> its silence when this one first had work for it."""
        self._leads_after_s = self._led_s = 0.0
        self._beaten_s, self._said = 0.0, records.Beat()
        self._excuse_at_s, self._has_qualified = 0.0, False
        tracker.take_beat, tracker.on_beat_lost = self._take_beat, self.beat_now.set

    async def qualify(self, fingerprint: str, just_read: View | None = None) -> View:
        """Raises unless this server could serve the model. A visitor may have to at any moment."""
        settings, view = self._settings, just_read or await self._first_view()
        # One that has served goes on, so that no change of a round's settings can stop a whole cluster.
        why = None
        if (state := self._tracker.state) and not self._has_qualified:
            await self._tracker.budget.wait_for_turn()
            why = self._tracker.budget.shortage(state.book, self._tracker.kit_bytes())
            if not why:
                self._tracker.budget.take(self._tracker.memory(state.book))
        if (seal := view.seal or await self._clusters_seal(fingerprint)) != fingerprint:
            why = (
                f"its seal key ({fingerprint}) is not the cluster's ({seal}). Copy the file "
                "from another aggregator, or if no copy is left see `layerfold replace-seal-key --help`"
            )
        if why:
            self._fitness.note(Ailment.BARRED, why)
            if now_s() >= self._excuse_at_s:
                self._excuse_at_s = now_s() + _EXCUSE_EVERY_S
                await self.leave(why)
            raise Unavailable(why)
        # It would only take uploads that it cannot store, and hold up every close.
        if not await reach.reaches_most(self._tracker.blobs, settings.poll_s):
            raise Unavailable("it reaches the ledger, but not most of the storage nodes")
        if view.round.format < records.OLDEST_WRITTEN_FORMAT:
            await upgrading.raise_format(self._tracker.ledger, await self._tracker.blobs.health(), settings)
            view = (await self._tracker.fresh()).view
        if settings.is_public:
            await self._make_public()
        self._has_qualified = True
        self._fitness.note(Ailment.BARRED, None)
        return view

    async def join(self, fingerprint: str, member: records.Member, just_read: View | None) -> Incarnation:
        """Register a new id and fence the former ones. An id gets one try, whatever its outcome."""
        settings, view = self._settings, await self.qualify(fingerprint, just_read)
        former, new_id = [known for known in self._former_ids if known in view.members], self._new_id()
        self._former_ids = [*former, new_id]
        said = self._describe(await self._tracker.recent()) if self.me else records.Beat()
        joining = transactions.join(view, new_id, member, former, fingerprint, said)
        if (revision := await self._tracker.ledger.write(joining)) is None:
            raise Unavailable("the ledger did not confirm this server's registration")
        self._tracker.my_id = new_id
        metrics.incarnations.inc()
        logs.event(logger, "joined", incarnation=new_id)
        if self.me:
            # Joining has only now freed the lead. An aggregator in better health gets the first chance.
            self._leads_after_s = now_s() + _POLLS_BEFORE_LEADING_AGAIN * settings.poll_s
        self.me, self._silences = (
            Incarnation(new_id, revision, settings.give_up_s),
            Silences(settings.poll_s),
        )
        return self.me

    async def _clusters_seal(self, fingerprint: str) -> str:
        """For a model that has none. The first model's record decides, and the first server to ask sets that.

        It takes no join, so a first model that is broken keeps no other out.
        """
        if self._first is None:
            return fingerprint
        seen = await self._first.ledger.read(records.SEAL, after=transactions.first_seal(fingerprint))
        return seen.required(records.SEAL, str)

    async def _first_view(self) -> View:
        """Nodes that start before their disks are mounted form an empty cluster, which may then go again."""
        try:
            return (await self._tracker.fresh()).view
        except Unavailable as error:
            is_lost = self._tracker.state is None and STRANGER in str(error)
            if is_lost and outage.has_changed_hands(await self._tracker.blobs.health()):
                raise Fatal(
                    "the storage nodes have become another cluster: start this aggregator again"
                ) from None
            raise

    async def _make_public(self) -> None:
        """Before this server can invite anyone."""
        view, book = await self._tracker.recent()
        if (config := choice.made_public(view.config, view.round, book.base)) == view.config:
            return
        opened = transactions.unchanged(view, records.ROUND)
        if not await self._tracker.ledger.write(transactions.configure(view, config, opened)):
            raise Unavailable("the settings changed while this server was joining")
        logs.event(logger, "public", paused=config.paused)
        await self._tracker.fresh()

    async def leave(self, why: str = absences.EXITED) -> None:
        """Spare the others the wait before they fence this aggregator. It is missed unless it has drained."""
        if self._fitness.of(Ailment.DRAINING):
            leaving = transactions.leave_drained(self._former_ids, self._settings.name)
        else:
            leaving = transactions.leave(self._former_ids, absences.of(self._settings, why))
        with contextlib.suppress(Unavailable):
            await self._tracker.ledger.write(leaving)

    async def move_out(self) -> None:
        """The model lives on other servers now, so nobody is to miss this one, or an earlier life of it."""
        if (
            self._former_ids
            or (await self._tracker.ledger.read(records.ABSENT + self._settings.name)).entries
        ):
            await self._tracker.ledger.write(
                transactions.leave_drained(self._former_ids, self._settings.name)
            )
            members = (await self._tracker.fresh()).view.members
            self._former_ids = [known for known in self._former_ids if known in members]

    async def police(self, me: Incarnation, view: View, may_lead: bool) -> None:
        """Fence the silent, and lead if nobody does."""
        self._in_force.note(view)
        ledger = self._tracker.ledger
        silences = self._silences.observe(view, now_s(), self._tracker.spacing_s)
        dozing = ((one, view.revision_of(records.BEAT + one)) for one in self._tracker.to_rouse(view))
        self._roused = {beat: self._roused.get(beat, silences.get(beat[0], 0.0)) for beat in dozing}
        left_s = {
            member: self._settings.fence_after_s + self._grace_s(view, member) - silent_s
            for member, silent_s in silences.items()
            if member != me.id
        }
        self._fenced &= view.members.keys()
        left_s |= dict.fromkeys(left_s.keys() & (lost := self.to_fence(view)), 0.0)
        soonest_s = 0.0 if lost else min(left_s.values(), default=math.inf)
        # Commits a whole interval apart often read a moment before a silence is long enough.
        is_exact = soonest_s > 0 and self._tracker.polls_seldom
        self.next_look_s = max(_SOONEST_LOOK_S if is_exact else self._settings.poll_s / 2, soonest_s)
        for member in left_s:
            if left_s[member] <= 0:
                name = view.members[member].name
                absence = absences.of_silent(view, member)
                if await ledger.write(transactions.fence(view, me.guard, member, absence)):
                    logs.event(logger, "fenced", logging.WARNING, incarnation=member, name=name)
                    self._fenced.add(member)
        if any(one <= 0 for one in left_s.values()):
            self.next_look_s = 0.0
            await asyncio.sleep(_AFTER_A_FENCE_IN_POLLS * self._settings.poll_s)
        if view.leader:
            self._led_s = now_s()
        # Any other would have to read every commit first, so the bookkeepers get the first chance.
        is_next = self._tracker.is_bookkeeper(view) or now_s() - self._led_s >= self._settings.fence_after_s
        should_lead = view.leader is None and may_lead and is_next and now_s() >= self._leads_after_s
        if should_lead and await ledger.write(transactions.lead(view, me.guard, me.id)):
            logs.event(logger, "leading", incarnation=me.id)

    def to_fence(self, view: View) -> set[str]:
        """The members that are known to be lost, so that nobody need wait out their silence."""
        return self._losses.among(view, now_s()) - self._fenced - {self._tracker.my_id}

    def _grace_s(self, view: View, member: str) -> float:
        """For the rest that it announced. From when a dozing one is greeted, it has only the usual time."""
        rest_s, poll_s = view.beats[member].rest_s, self._settings.poll_s
        roused_s = self._roused.get((member, view.revision_of(records.BEAT + member)), math.inf)
        return min(rest_s, roused_s + poll_s) if view.beats[member].is_dozing else rest_s / 2

    def _take_beat(self, label: str) -> Transaction | None:
        """A beat to go with a call of that kind, if one is nearly due or has news."""
        me, state = self.me, self._tracker.state
        rest_s = 0.0 if label == "claim" else max(0.0, self._tracker.spacing_s - self._settings.poll_s)
        is_due = self.beat_now.is_set() or now_s() - self._beaten_s >= self.beat_s * _EARLIEST_BEAT
        if label == "claim" and state:
            is_due |= bool(self._said.rest_s) or all(one in state.book.receipts for one in self._said.unsaved)
        is_due |= self._said.is_dozing != self._tracker.is_dozing
        is_due |= label == "commit" and rest_s > self._said.rest_s
        if not (is_due and state and me) or me.retired.is_set():
            return None
        self.beat_now.clear()
        self._beaten_s = now_s()
        # One that cannot follow the round falls silent, or it would keep the lead and its claims.
        meant_s = max(self._tracker.spacing_s, self._said.rest_s)
        if now_s() - self._tracker.read_at_s >= meant_s + self._settings.give_up_s:
            return None
        self._said = replace(self._describe(state), rest_s=rest_s, is_dozing=self._tracker.is_dozing)
        traffic = self._bulletin.to_write(self._traffic(state), state.view.traffic.get(me.id), now_s())
        if state.view.leader != me.id:
            return transactions.beat(me.guard, me.id, self._said, traffic)
        book = state.book
        due_at_s = None if book.due_for_s(now_s()) is None else book.due_at_s
        age_s, served_s = book.elapsed_s(now_s()), book.served.elapsed_s(now_s())
        clock = records.Clock(book.number, age_s, due_at_s, state.view.revision, served_s)
        return transactions.beat(me.guard, me.id, self._said, traffic, clock, self._tracker.digests(state))

    async def beat_at_once(self) -> None:
        self.beat_now.set()
        if not ((beat := self._take_beat("beat")) and await self._tracker.ledger.write(beat)):
            raise Unavailable("the ledger did not take this server's heartbeat")

    async def beat(self, me: Incarnation) -> None:
        """Beats ride on other calls. One goes alone if it is urgent, or if those are slow or far apart."""
        usual_s = self.beat_s * _LATEST_BEAT

        def left_s() -> float:
            return self._beaten_s + usual_s + self._said.rest_s - now_s()

        while not me.retired.is_set():
            if self._said.is_dozing and self._tracker.is_dozing and left_s() > 0:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(left_s()):
                        await self._tracker.pause(usual_s)
            else:
                await wait_for_event(self.beat_now, max(0.001, min(usual_s, left_s())))
            if (left_s() <= 0 or self.beat_now.is_set()) and (beat := self._take_beat("beat")):
                with contextlib.suppress(Unavailable):
                    await self._send(me, beat)

    async def _send(self, me: Incarnation, beat: Transaction) -> None:
        """A closing round's leader seals it on its own beat, and should not need a poll to see that."""
        view = (await self._tracker.recent()).view
        is_awaited = view.round.phase == "closing" and view.leader == me.id
        await (self._tracker.write(beat) if is_awaited else self._tracker.ledger.write(beat))
