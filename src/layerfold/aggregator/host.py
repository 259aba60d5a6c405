"""One server's aggregators, one for each of the cluster's models. See journal/several-models.md."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Mapping
from functools import partial

from layerfold.aggregator import dates, polling
from layerfold.aggregator.commons import Commons, Front
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.peers.exchange import Transport
from layerfold.aggregator.peers.lines import Lines
from layerfold.aggregator.placement.contacts import Announcing
from layerfold.aggregator.placement.steward import Steward
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import Fatal, Unavailable
from layerfold.protocol import model_ids, records
from layerfold.protocol.names import FIRST_SCOPE, Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import scopes, transactions
from layerfold.storage.client.joint_calls import JointCalls
from layerfold.storage.client.joint_puts import JointPuts
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import SharedRead, wait_for_event
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)

_AN_HOUR_S = 3600
_HANDING_OVER_IN_POLLS, _NEWS_TRAVELS_IN_POLLS = 12, 5
_TICK_S, _DOZING_TICK_S = 1.0, 3.0


class Host(Commons):
    def __init__(
        self, settings: AggregatorSettings, ledger: Ledger, blobs: Blobs, peers: Transport, key: SealKey
    ) -> None:
        super().__init__(settings)
        self.ledger, self.blobs = ledger, blobs
        self._calls, self._lines, self._key = JointCalls(ledger, settings.poll_s), Lines(peers), key
        self._puts = JointPuts(blobs)
        self._ailments: dict[Ailment, str | None] = {}
        """Those of the whole server, for the models that begin later."""
        self.first = self.served[FIRST_SCOPE] = self._new(FIRST_SCOPE)
        self.steward = Steward(self.served, key)
        self.listed, self._listed_revision = records.Models(), -1
        self._scopes: dict[str, str] = {}
        """By name, the first model's too."""
        self._running: dict[str, asyncio.Task[None]] = {}
        self._ending = set[asyncio.Task[None]]()
        self._has_begun_one = asyncio.Event()
        self._news, self._read = asyncio.Event(), SharedRead(self._follow_list, settings.poll_s)

    def known(self, name_or_id: str) -> str | None:
        scope = self._scopes.get(model_ids.name_of(name_or_id)) if name_or_id else FIRST_SCOPE
        return scope if scope in self.served else None

    def urls(self, scope: str, maker: str, subject: str) -> tuple[str, ...]:
        return self.steward.urls(scope, maker, subject, self.front.is_crowded())

    def take_over(self) -> None:
        super().take_over()
        self.steward.stand_in()
        self.front.note_placed()

    def note(self, ailment: Ailment, words: str | None) -> None:
        """As `Fitness.note`, for every model."""
        self._ailments[ailment] = words
        for one in self.served.values():
            one.fitness.note(ailment, words)

    async def named(self, name_or_id: str) -> Aggregator:
        """The first model's, for no name."""
        if self.known(name_or_id) is None:
            await self.fresh()
        if (scope := self.known(name_or_id)) is None:
            raise self.refusal(name_or_id)
        return self.served[scope]

    def refusal(self, name_or_id: str) -> Refusal:
        """For one that is not served, even after `fresh`."""
        if (name := model_ids.name_of(name_or_id)) in self._scopes:
            return Refusal(Reason.UNAVAILABLE, f"`layerfold init` has not finished adding the model {name}")
        return Refusal(Reason.NOT_FOUND, f"there is no model {name!r:.60}")

    def may_have_had(self, scope: str) -> bool:
        """After a restore or a rescue, a model may be forgotten altogether."""
        listed, state = self.listed, self.first.tracker.state
        is_listed = scope in (*listed.every_scope, *listed.deleted, *listed.lost)
        return is_listed or not state or bool(state.view.secrets.lost_rounds or state.view.config.loss)

    @property
    def spokesman(self) -> Aggregator:
        """For what concerns the whole cluster: the oldest model that this server can serve."""
        able = (
            one for one in self.served.values() if one.tracker.state and not one.fitness.of(Ailment.BARRED)
        )
        return next(able, self.first)

    @property
    def tick_s(self) -> float:
        """Between the server's chores, which share a wake-up."""
        return _DOZING_TICK_S if all(one.tracker.is_dozing for one in self.served.values()) else _TICK_S

    async def hand_over(self) -> None:
        """Serve on until the table has moved this server's models, and every server has read that."""
        poll_s = self.settings.poll_s
        if not self.steward.has_a_model_here:
            return
        self.first.depart()
        logs.event(logger, "handing_over")
        until_s = now_s() + _HANDING_OVER_IN_POLLS * poll_s
        while self.steward.has_a_model_here and now_s() < until_s:
            await asyncio.sleep(poll_s / 4)
        await asyncio.sleep(_NEWS_TRAVELS_IN_POLLS * poll_s)

    def drain(self) -> None:
        for one in self.served.values():
            one.drain()
        self.note(Ailment.DRAINING, self.first.fitness.of(Ailment.DRAINING))

    async def fresh(self) -> records.Models:
        """A linearizable read of the list, which `served` then follows. Any number of callers share it."""
        return await self._read(self.settings.poll_s / 4)

    async def budget_for_every_model(self) -> None:
        """One that has just been added has yet to take its memory. One that is broken never will."""
        await self.fresh()
        until_s = now_s() + self.settings.fence_after_s
        while now_s() < until_s and not all(one.tracker.budget.has_asked for one in self.served.values()):
            await asyncio.sleep(self.settings.poll_s / 10)

    async def run(self, front: Front | None = None) -> None:
        """Until it is cancelled, or the first model's aggregator finds that this process must end."""
        self.front = front or self.front
        keep = self.first.supervisor.keep_for_good
        watching = asyncio.create_task(keep("following the models", self._watch))
        placing = asyncio.create_task(keep("placing the models", self._place))
        dating = asyncio.create_task(keep("watching the date", self._watch_the_date))
        try:
            await self.first.run()
        finally:
            tasks = watching, placing, dating, *self._running.values(), *self._ending
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _new(self, scope: str) -> Aggregator:
        def put(some: Mapping[str, Bytes], storage: records.StorageMap) -> Awaitable[None]:
            return (self._puts if aggregator.tracker.rhythm.has_company else self.blobs).put(some, storage)

        ledger = scopes.ledger_of(self._calls.ledger_for(scope), scope)
        blobs = scopes.ScopedBlobs(self.blobs, scope, put)
        peers = self._lines.of(scope)
        peers = peers if scope else Announcing(peers, self.settings, self._key)
        aggregator: Aggregator = Aggregator(
            self.settings, ledger, blobs, peers, self._key, server=self, scope=scope
        )
        for ailment, words in self._ailments.items():
            aggregator.fitness.note(ailment, words)
        return aggregator

    def note_read(self, scope: str, live: Snapshot) -> None:
        """The first model's polls bring the list along, so following it takes no calls."""
        is_changed = not scope and live.revision_of(records.MODELS) != self._listed_revision
        if is_changed if records.ROUND in live.entries else scope:
            self._news.set()

    async def _watch(self) -> None:
        while True:
            is_awaited = self._scopes.values() - self.served.keys()
            await wait_for_event(self._news, polling.doze_s(self.settings) / 3 if is_awaited else _AN_HOUR_S)
            self._news.clear()
            with contextlib.suppress(Unavailable):
                await self.fresh()

    async def _watch_the_date(self) -> None:
        await dates.watch(self.first.tracker, self.settings.poll_s, partial(self.note, Ailment.WRONG_DATE))

    async def _place(self) -> None:
        while True:
            if len(self.served) > 1 or self.steward.is_placing:
                await self.first.tracker.pause(self.settings.poll_s)
                await self.steward.step()
                self.front.note_placed()
            else:
                self._has_begun_one.clear()
                await self._has_begun_one.wait()

    async def _follow_list(self) -> records.Models:
        ledger = self.first.tracker.ledger
        keys = records.MODELS, records.ROUND, records.RESCUE, records.PLACEMENT
        seen = await ledger.read(*keys, after=transactions.nothing())
        ledger.follow_rescue(seen)
        if records.ROUND not in seen.entries:  # A restore brings the first model last.
            raise Unavailable(records.NO_MODEL)
        listed = scopes.models(seen)
        new = {scopes.key_in(one, records.ROUND): one for one in listed.every_scope if one not in self.served}
        opened = (await ledger.read(*new)).entries if new else {}
        first = records.decode_round(seen.entries[records.ROUND].value).base.model
        self.listed, self._listed_revision = listed, seen.revision_of(records.MODELS)
        self._scopes = listed.scopes | {model_ids.name_of(first): FIRST_SCOPE}
        for scope in self.served.keys() - listed.every_scope:
            self._end(scope)
        for key in filter(opened.__contains__, new):
            self._begin(new[key])
        self.steward.follow(seen.decoded(records.PLACEMENT, records.Placement) or {}, seen.revision)
        return listed

    def _begin(self, scope: str, after_s: float = 0.0) -> None:
        name = next(name for name, its in self._scopes.items() if its == scope)
        context = logs.context_with(model=name)
        aggregator = self.served[scope] = self._new(scope)
        self._has_begun_one.set()
        context.run((stack := contextlib.ExitStack()).enter_context, self.front.equip(scope, aggregator))
        self._running[scope] = asyncio.create_task(self._serve(scope, aggregator, after_s), context=context)
        self._running[scope].add_done_callback(lambda _: stack.close())

    def _end(self, scope: str) -> None:
        self.served.pop(scope).give_way()
        self._lines.drop(scope)
        self._calls.drop(scope)
        self._ending.add(task := self._running.pop(scope))
        task.add_done_callback(self._ending.discard)
        if task is not asyncio.current_task():
            task.cancel()

    async def _serve(self, scope: str, aggregator: Aggregator, after_s: float) -> None:
        """What would end the process of a lone model only starts this one afresh."""
        try:
            await asyncio.sleep(after_s)
            await aggregator.run()
        except Fatal as error:
            self.first.tracker.ledger.has_gone_back |= aggregator.tracker.ledger.has_gone_back
            self._end(scope)
            self._begin(scope, polling.doze_s(self.settings))
            self.served[scope].supervisor.note("counting", error)
        finally:
            if self.served.get(scope) is not aggregator:  # Or the server is stopping, and still has requests.
                if scope in self.listed.deleted and (state := aggregator.tracker.state):
                    await state.book.scheme.abandon()
                await aggregator.tracker.holders.close()
