"""Reads the shares of a sealed round: from their owners' memory, or else from storage and the logs.

Wherever a share comes from, it is taken only if its count is what its owner's receipts add up to. An owner
folds an update before it commits it, so a live sum with that count holds the committed updates and no others.
"""

import asyncio
import contextlib
import logging
import threading
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, TypeVar, TypeVarTuple

from layerfold.aggregator.closing import holdings, plan, rules
from layerfold.aggregator.closing.flows import Flows
from layerfold.aggregator.closing.holdings import Holding
from layerfold.aggregator.closing.replay import Replayed, Replayer, miscount
from layerfold.aggregator.counting.layer_sums import FarPart, Sums, opened
from layerfold.aggregator.peers.exchange import Exchange, OutOfReach
from layerfold.aggregator.peers.messages import Group, Live, Logs, Question, Tagged
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.scheme import LayerTotal
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.workers import compute
from layerfold.errors import Lost, Unavailable
from layerfold.learning.sums import SumPart
from layerfold.protocol import records
from layerfold.protocol.records import Count
from layerfold.support import logs, spill
from layerfold.support.clock import now_s
from layerfold.support.sharing import Memo, spawn
from layerfold.support.tasks import each
from layerfold.support.threads import CORES
from layerfold.trust.seal import Seal

T = TypeVar("T")
Ts = TypeVarTuple("Ts")
logger = logging.getLogger(__name__)

_LONGEST_WAIT = 12
"""In `rules.patience_s`, for one who is heard from. When all are slow, going by storage only adds bytes."""
_LATE_TIMES = 3


class LostShare(Lost):
    def __init__(self, message: str, owners: set[str], may_be_partial: bool = False) -> None:
        super().__init__(message)
        self.owners, self.may_be_partial = owners, may_be_partial


class Salvaged(NamedTuple):
    """What is left of a share."""

    found: Tagged
    lost_commits: tuple[int, ...]


def is_exact(found: Count, counted: Count) -> bool:
    return found == counted


class Shares:
    def __init__(
        self,
        tracker: Tracker,
        me: Incarnation,
        state: State,
        counted: Mapping[str, Sequence[Count]],
        own: Sums | None,
        fetched: dict[str, SumPart],
        exchange: Exchange,
        replayer: Replayer,
        seal: Seal,
        settings: AggregatorSettings,
    ) -> None:
        self._tracker, self._me, self._own, self._seal = tracker, me, own, seal
        self._exchange, self._replayer, self._fetched = exchange, replayer, fetched
        self.book, self.counted, self._reducers = state.book, counted, state.view.round.reducers
        self._sizes = sizes = [layer.size for layer in self.book.base.layout.layers]
        self._patience_s = rules.patience_s(max(sizes), settings.flush_s)
        trained = {layer for counts in counted.values() for layer, count in enumerate(counts) if count.phones}
        planned = plan.assignments(self.book, self._reducers)
        self._layers = layers = {layer: reducer for layer, reducer in planned.items() if layer in trained}
        self._my_layers = frozenset(layer for layer, reducer in layers.items() if reducer == me.id)
        self._groups = plan.groups(layers, sizes, self._reducers, list(counted))
        at_once = tracker.memory(self.book).parts.fetches_at_once
        # One that waits for a helper holds no turn that the helper could be waiting for.
        self._fetches, self._replays = asyncio.Semaphore(at_once), asyncio.Semaphore(at_once)
        self._flows = Flows()
        self._by_commit = Memo(partial(holdings.counts_by_commit, tracker.ledger, self.book), len(counted))
        self._cores = asyncio.Semaphore(CORES)
        self._awaited: Counter[str] = Counter()
        self._longest_s: dict[str, float] = {}
        self.sources: Counter[str] = Counter()
        self._begun: dict[tuple[int, frozenset[str]], asyncio.Task[tuple[Count, LayerTotal]] | None] = {}
        """By layer and owners. None once it has been asked for."""
        self.has_replayed = asyncio.Event()
        self.start_afresh()
        self._failed |= rules.stepped_aside(state.view) - {me.id}

    def begin(self) -> None:
        """Start on the groups that others will ask for, and then on the first layer.

        Each owner is asked in this order, so that another reducer never waits for this one's own layers.
        """
        me = self._me.id
        wanted = [(layer, helpers[me]) for layer, helpers in self._groups.items() if me in helpers]
        wanted += [(layer, tuple(self.counted)) for layer in self._layers if layer in self._my_layers][:1]
        for layer, group in wanted:
            owners = [one for one in self.owners(layer) if one in group]
            if len(owners) > 1 and (layer, frozenset(owners)) not in self._begun:
                self._begun[layer, frozenset(owners)] = spawn(self._total(layer, owners))

    def close(self) -> None:
        for task in filter(None, self._begun.values()):
            task.cancel()

    def start_afresh(self) -> None:
        """Forget what was read and who failed: a stored replay changes the records, and disks come back."""
        book, replayer, every_layer = self.book, self._replayer, range(len(self._sizes))
        self._failed: set[str] = set()
        has_replayed = self.has_replayed
        # Neither refers to `self`, so that a round's sums are freed without a collection.
        self._holding = holding_of = Memo(
            partial(holdings.read, self._tracker.ledger, book), len(self.counted)
        )

        async def replay(wanted: tuple[str, tuple[int, ...], frozenset[int] | None]) -> Replayed:
            owner, sequences, layers = wanted
            has_replayed.set()
            if not (holding := await holding_of(owner)).logs.keys() >= set(sequences):
                raise Unavailable("those logs were replayed")
            return await replayer.fold(book, holding, sequences, layers or every_layer)

        self._replayed = Memo(replay, 2 * rules.MOST_SHARED_REPLAYS)

    def owners(self, layer: int) -> list[str]:
        """Each aggregator begins after itself, so that they do not all ask the same one first."""
        found = (owner for owner, counts in self.counted.items() if counts[layer].phones)
        return sorted(found, key=lambda owner: (owner <= self._me.id, owner))

    def slowest(self) -> dict[str, object]:
        """The owner whose live sum took longest, for the log."""
        members = self._tracker.state.view.members if self._tracker.state else {}
        took_s, owner = max(((took_s, owner) for owner, took_s in self._longest_s.items()), default=(0, ""))
        return {"slowest": members[owner].name, "slowest_s": round(took_s, 3)} if owner in members else {}

    async def compute(self, work: Callable[[*Ts], T], *arguments: *Ts) -> T:
        async with self._cores:
            return await compute(self._me, 4 * max(self._sizes), work, *arguments)

    async def total(self, layer: int, owners: Sequence[str]) -> tuple[Count, LayerTotal]:
        """Raises `LostShare` if one of them is on no disk."""
        key = layer, frozenset(owners)
        begun, self._begun[key] = self._begun.get(key), None
        return await (begun or self._total(layer, owners))

    async def _total(self, layer: int, owners: Sequence[str]) -> tuple[Count, LayerTotal]:
        total, turn, counts = self.book.scheme.new_total(layer), threading.Lock(), list[Count]()

        def add_parts(parts: Sequence[SumPart]) -> None:
            with turn:
                for part in parts:
                    total.add(part)

        async def add(found: Tagged) -> None:
            counts.append(found.count)
            await self.compute(add_parts, found.parts)

        async def add_group(group: tuple[str, Sequence[str]]) -> None:
            helper, members = group
            asks = Group(self.book.number, layer, tuple(members))
            counted = sum((self.counted[one][layer] for one in members), Count())
            if (
                len(members) > 1
                and (found := await self._ask(helper, asks))
                and is_exact(found.count, counted)
            ):
                return await add(found)
            await each(members, lambda owner: self.read_share(owner, layer, add), len(members))

        planned = self._groups[layer] if layer in self._my_layers else {}
        groups = [(helper, [one for one in group if one in owners]) for helper, group in planned.items()]
        groups += [(one, [one]) for one in owners if not any(one in group for group in planned.values())]
        await each(groups, add_group, len(groups))
        return sum(counts, Count()), total

    async def rebuilt(self, layer: int, owners: Sequence[str]) -> tuple[Count, LayerTotal]:
        """As `total`, but from nothing that an aggregator has kept, unless storage lacks it."""
        count, total = Count(), self.book.scheme.new_total(layer)
        self._fetched.clear()
        self.has_replayed.set()
        with spill.avoided():
            for owner in owners:
                holding = await holdings.read(self._tracker.ledger, self.book, owner)
                share = holding.share(layer)
                try:
                    parts = await each(share.parts, self._open)
                    sums, lost = await self._replayer.fold(self.book, holding, holding.logs, [layer])
                    if share.count + sums.counts[layer] != holding.counted[layer]:
                        raise lost[min(lost)] if lost else Lost(f"the share of {owner} lacks updates")
                    parts += sums.freeze(layer).parts
                except Lost as error:
                    await self._require_unreplayed(holding)
                    if not (
                        (live := await self._live(owner, layer)) and live.count == holding.counted[layer]
                    ):
                        raise LostShare(str(error), {owner}, may_be_partial=True) from None
                    parts = list(live.parts)
                count += holding.counted[layer]
                for part in parts:
                    await self.compute(total.add, part)
        return count, total

    async def _require_unreplayed(self, holding: Holding) -> None:
        if await holdings.read(self._tracker.ledger, self.book, holding.owner) != holding:
            raise Unavailable("a replay replaced a share while it was being read")

    async def read_share(self, owner: str, layer: int, take: Callable[[Tagged], Awaitable[None]]) -> None:
        """Hand over one incarnation's share of a layer, in one piece or in several."""
        counted = self.counted[owner][layer]
        async with self._flows.turn(owner), self._fetches:
            live = await self._live(owner, layer)
            if live and is_exact(live.count, counted):
                self.sources["live"] += 1
                return await take(live)
        del live
        holding = await self._holding(owner)
        try:
            await self._from_storage(holding, layer, take)
        except Lost as error:
            await self._require_unreplayed(holding)
            raise LostShare(str(error), {owner}, may_be_partial=True) from None

    async def salvage(self, owner: str, layer: int) -> Salvaged | None:
        """Every commit whose stored share or log is left. None unless those add up to their receipts."""
        holding, by_commit = await self._holding(owner), (await self._by_commit(owner))[layer]
        share, parts, kept = holding.share(layer), list[SumPart](), set[int]()

        def count(commits: Iterable[int]) -> Count:
            return sum((by_commit.get(one, Count()) for one in commits), Count())

        stored = {one for one in by_commit if one <= share.through and one not in share.lacks}
        for blobs, commits in holdings.stored_sums(share):
            with contextlib.suppress(Lost):
                parts += await each(blobs, self._open)
                kept |= stored.intersection(commits)
        if kept == stored:
            owed = {one for one in holding.logs if holding.is_owed(layer, one)}
            sums, lost = await self._replayed((owner, tuple(sorted(holding.logs)), self._my_layers | {layer}))
        else:  # Logs that the lost sum had replaced may have been kept for other layers.
            owed = holding.logs.keys() - kept
            sums, lost = await self._replayer.fold(self.book, holding._replace(shares={}), owed, [layer])
        await self._require_unreplayed(holding)
        replayed, folded = sums.freeze(layer), owed - lost.keys()
        if not (is_exact(share.count, count(stored)) and is_exact(replayed.count, count(folded))):
            return None
        found = Tagged(count(kept | folded), [*parts, *replayed.parts])
        return Salvaged(found, tuple(sorted(by_commit.keys() - kept - folded)))

    async def answer(self, asks: Question) -> Tagged:
        may_shrink = not self.book.scheme.hides_lengths
        match asks:
            case Live() if self._own:
                found = self._own.freeze(asks.layer)
            case Logs():
                sums, lost = await self._replayed((asks.owner, asks.sequences, None))
                if lost:
                    raise Unavailable(str(lost[min(lost)]))
                found = sums.freeze(asks.layer)
            case Group():
                count, total = await self.total(asks.layer, asks.owners)
                return Tagged(count, await self.compute(total.parts, may_shrink), may_shrink)
            case _:
                raise Unavailable("it has no sums of that round")
        parts = found.parts
        if len(parts) > 1:
            parts = await self.compute(self._merged, asks.layer, parts, may_shrink)
        return Tagged(found.count, parts, may_shrink)

    def _merged(self, layer: int, parts: Sequence[SumPart], may_narrow: bool) -> list[SumPart]:
        total: LayerTotal = self.book.scheme.new_total(layer)
        for part in parts:
            total.add(part)
        return total.parts(may_narrow)

    async def _live(self, owner: str, layer: int) -> Tagged | None:
        if owner == self._me.id:
            return self._own.freeze(layer) if self._own else None
        if owner in self._exchange.unreachable:
            holding = await self._holding(owner)
            if holding.share(layer).count == holding.counted[layer]:
                return None
        began_s = now_s()
        self._awaited[owner] += 1
        try:
            found = await self._ask(owner, Live(self.book.number, layer), lambda: self._late_after_s(owner))
        finally:
            self._awaited -= Counter([owner])
        if found:
            self._longest_s[owner] = max(self._longest_s.get(owner, 0.0), now_s() - began_s)
        return found

    def _late_after_s(self, owner: str) -> float:
        """An owner is slow if it alone is awaited, and for several times as long as any other took."""
        others_s = [seconds for other, seconds in self._longest_s.items() if other != owner]
        if others_s and len(self._awaited) == 1:
            return self._patience_s / 2 + _LATE_TIMES * max(others_s)
        return _LONGEST_WAIT * self._patience_s

    async def _ask(
        self, member: str, asks: Question, limit_s: Callable[[], float] | None = None
    ) -> Tagged | None:
        def is_avoided() -> bool:
            is_needless = member in self._exchange.unreachable and not isinstance(asks, Live)
            return member in self._failed or is_needless

        def is_late(waited_s: float) -> bool:
            return is_avoided() or waited_s > (limit_s() if limit_s else _LONGEST_WAIT * self._patience_s)

        if member not in (await self._tracker.recent()).view.members or is_avoided():
            return None
        try:
            return await self._exchange.ask(member, asks, is_late)
        except Unavailable as error:
            if member not in self._failed:
                logs.event(logger, "peer_failed", logging.WARNING, round=asks.round, why=str(error))
            if isinstance(asks, Live) or isinstance(error, OutOfReach):  # Else the fault may be another's.
                self._failed.add(member)
            return None

    async def _from_storage(
        self, holding: Holding, layer: int, take: Callable[[Tagged], Awaitable[None]]
    ) -> None:
        share, counted = holding.share(layer), holding.counted[layer]
        found, lost = share.count, None

        async def stored() -> None:
            async with self._fetches:
                await take(Tagged(share.count, await each(share.parts, self._open)))

        async def replayed() -> None:
            nonlocal found, lost
            if any(holding.is_owed(layer, sequence) for sequence in holding.logs) and share.count != counted:
                self.sources["replayed"] += 1
                count, lost = await self._from_logs(holding, layer, take)
                found += count
            else:
                self.sources["stored"] += 1

        await each([stored, replayed], lambda source: source())
        if found != counted:
            is_given_up = found.phones < counted.phones and (await self._tracker.recent()).view.is_ended
            what = f"the share of layer {layer} of {holding.owner}"
            raise lost or (Lost(f"{what} lacks updates") if is_given_up else miscount(what, found, counted))

    async def _from_logs(
        self, holding: Holding, layer: int, take: Callable[[Tagged], Awaitable[None]]
    ) -> tuple[Count, Lost | None]:
        """Each reducer folds some of the logs once, for all who ask. The asker does those of any who fail."""
        owner, counts, left = holding.owner, list[Count](), list[int]()

        async def fetch(run: tuple[str, tuple[int, ...]]) -> None:
            helper, sequences = run
            asks = Logs(self.book.number, layer, owner, sequences)
            async with self._replays:
                if helper == self._me.id:
                    sums, missed = await self._replayed((owner, sequences, None))
                    found = None if missed else sums.freeze(layer)
                else:
                    found = await self._ask(helper, asks)
                if found is None:
                    return left.extend(sequences)
                counts.append(found.count)
                await take(found)

        runs = rules.runs(holding.logs, [one for one in self._reducers if one != owner] or [self._me.id])
        await each(sorted(runs.items(), key=lambda run: run[0] < self._me.id), fetch, len(runs))
        lost = dict[int, Lost]()
        if left:
            layers = self._my_layers if layer in self._my_layers else None
            sums, lost = await self._replayed((owner, tuple(sorted(left)), layers))
            counts.append(sums.counts[layer])
            await take(sums.freeze(layer))
        return sum(counts, Count()), lost[min(lost)] if lost else None

    async def _open(self, part: records.Part) -> SumPart:
        if part.name in self._fetched:
            return self._fetched.pop(part.name)
        data = await self._tracker.blobs.get(part.name)
        try:
            return await self.compute(opened, part, data, self._seal, self.book.base.layout)
        except spill.NoRoom:
            self.sources["far"] += 1
            return FarPart.of(partial(self._read_again, part.name))

    async def _read_again(self, name: str) -> memoryview:
        async with self._fetches:
            try:
                data = await self._tracker.blobs.get(name)
            except Lost as error:  # The next attempt finds out whose share lacks it.
                raise Unavailable(str(error)) from None
            return await self.compute(self._seal.open, data)
