"""After the seal: adds up each layer's shares, steps its weights, and offers the result to the leader.

The aggregators share the layers out by a rule that each can work out for itself. Anyone may redo a layer.
The first result to be recorded stands.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterable, Mapping
from functools import partial

import msgspec

from layerfold.aggregator.closing import stepping
from layerfold.aggregator.closing.bases import Bases
from layerfold.aggregator.closing.failures import unless_passed
from layerfold.aggregator.closing.replay import miscount
from layerfold.aggregator.closing.results import Results
from layerfold.aggregator.closing.shares import LostShare, Salvaged, Shares
from layerfold.aggregator.closing.slots import Shrink, Slots
from layerfold.aggregator.memory import step_bytes
from layerfold.aggregator.peers.messages import Tagged
from layerfold.aggregator.state.durable import top_up
from layerfold.aggregator.state.scheme import Released
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.errors import Lost, Missing, Unavailable
from layerfold.protocol import names, records
from layerfold.protocol.weights import Floats
from layerfold.storage import transactions
from layerfold.storage.interfaces import Entry, Snapshot
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn

logger = logging.getLogger(__name__)


class Reducer:
    """For one sealed round, whose book has its final counts."""

    def __init__(self, tracker: Tracker, shares: Shares, bases: Bases) -> None:
        self._bases, self._shares, self._compute = bases, shares, shares.compute
        self.book = book = shares.book
        self._ledger, self._blobs = tracker.ledger, tracker.blobs
        self._weights = book.layer_weights()
        assert book.final
        self._scheme, self._final = book.scheme, book.final
        self.reached_s: dict[str, float] = {}
        """When a layer last got to each stage."""
        self.layers_storing = 0
        memory = tracker.memory(book)
        self._own_slots = Slots(memory.parts.layers_at_once)
        self._slots = Slots(memory.parts.layers_at_once + memory.borrowed_layers)

    async def reduce(
        self, view: View, layers: Iterable[int], on_done: Callable[[int], None]
    ) -> dict[str, Entry]:
        """Return the records of those layers that it saw in the ledger, by key.

        Storage's failures count only if no layer got done: a long close that moves must not give up.
        """
        results = Results(self._ledger, view)

        async def work(layer: int) -> None:
            result = await self._reduce(view, layer)
            on_done(layer)
            if result:
                await results.offer(layer, result)

        outcomes = await asyncio.gather(*map(work, layers), return_exceptions=True)
        for failure in filter(None, outcomes):
            self._shares.start_afresh()
            if not (isinstance(failure, Unavailable) and None in outcomes):
                raise failure
        return results.standing

    async def keep_copies(self, view: View, work: Snapshot, results: Mapping[int, records.Reduced]) -> bool:
        """Make results from earlier storage epochs durable again. False if some must be redone."""
        layer_of = {
            file.name: layer
            for layer, result in results.items()
            if result.epoch < view.epoch and result.files != self.book.base.layers[layer]
            for file in result.files.stored()
        }

        async def load(name: str) -> names.Bytes | None:
            try:
                return await self._blobs.get(name)
            except Missing:
                await self._ledger.write(transactions.redo(view, work, layer_of[name]))
                return None

        return await top_up(self._blobs, layer_of, view, load, at_once=4)

    async def _reduce(self, view: View, layer: int) -> records.Reduced | None:
        """None if another has done the layer while it waited. Only another member could have."""
        may_be_done = self._slots.are_full() and len(view.members) > 1
        async with self._slots.take() as shrink:
            if may_be_done and (await self._ledger.read(f"{records.REDUCED}{layer}")).entries:
                return None
            result, lost = None, dict[str, Salvaged | None]()
            while result is None:
                try:
                    result = await self._in_a_slot(partial(self._attempt, view, layer, lost), [shrink])
                except LostShare as error:
                    if not view.is_ended or all(lost.get(one, True) is None for one in error.owners):
                        raise
                    lost |= await self._left_after(error, layer)
        salvaged = {owner: left.lost_commits for owner, left in lost.items() if left}
        named = tuple(sorted(owner for owner in lost if salvaged.get(owner, True)))
        return msgspec.structs.replace(result, lost=named, lost_commits=salvaged)

    async def _in_a_slot(
        self, attempt: Callable[[list[Shrink]], Coroutine[None, None, records.Reduced]], held: list[Shrink]
    ) -> records.Reduced:
        """A layer that borrowed the room of a replay gives it up for one, and begins again in its turn."""
        if self._own_slots.are_full() and not self._shares.has_replayed.is_set():
            working, recalled = spawn(attempt(held)), spawn(self._shares.has_replayed.wait())
            try:
                await asyncio.wait([working, recalled], return_when=asyncio.FIRST_COMPLETED)
                if working.done():
                    return working.result()
            finally:
                working.cancel()
                recalled.cancel()
            del working  # Its traceback would keep the layer's arrays.
        async with self._own_slots.take() as shrink:
            return await attempt([*held, shrink])

    async def _left_after(self, error: LostShare, layer: int) -> dict[str, Salvaged | None]:
        """By owner. None gives up its whole share."""
        if not self._scheme.bears_lost_shares:
            return dict.fromkeys(self._shares.owners(layer))
        if not error.may_be_partial:
            return dict.fromkeys(error.owners)
        return {owner: await self._shares.salvage(owner, layer) for owner in error.owners}

    async def _attempt(
        self, view: View, layer: int, lost: Mapping[str, Salvaged | None], held: list[Shrink]
    ) -> records.Reduced:
        book, blank = self.book, records.Reduced(view.epoch, "", self.book.base.layers[layer], 0.0)
        owners, salvaged = self._shares.owners(layer), [left.found for left in lost.values() if left]
        given_up = sum((self._shares.counted[owner][layer] for owner in lost), records.Count())
        counted = sum(
            (found.count for found in salvaged),
            records.Count(book.by_layer[layer] - given_up.phones, self._weights[layer] - given_up.weight),
        )
        old = self._bases.take(layer) if counted.phones >= book.quorum and not book.is_withheld else None
        if not (old or self._scheme.releases_any_total):
            return blank
        sound = [one for one in owners if one not in lost]
        result, mean = await self._release(layer, sound, salvaged, counted, blank)
        self.reached_s["added"] = now_s()
        if old is None or mean is None:
            return result
        # Each stage's input is dropped before the next begins, which bounds the memory.
        try:
            taken = await self._step(layer, mean, await old, view.is_ended)
        except Lost as error:  # the layer's own weights
            raise LostShare(str(error), set(owners)) from None
        if taken is None:
            return msgspec.structs.replace(result, failed=True)
        stepped, average = taken
        del mean, taken
        files, blobs = await self._compute(stepping.encode, self._scheme, layer, stepped, average)
        result = msgspec.structs.replace(result, files=files, rate=stepped.rate, pace=stepped.pace)
        del stepped, average
        self.reached_s["stepped"] = now_s()
        for shrink in held:
            shrink(sum(map(len, blobs.values())) / step_bytes(book.base.layout.layers[layer]))
        self.layers_storing += 1
        try:
            await self._blobs.put(blobs, view.storage)
        finally:
            self.layers_storing -= 1
        self.reached_s["stored"] = now_s()
        return result

    async def _release(
        self,
        index: int,
        owners: list[str],
        salvaged: list[Tagged],
        counted: records.Count,
        blank: records.Reduced,
    ) -> Released:
        """A sum that a server has spoiled is made again from storage. The scheme judges what still is."""
        for source in self._shares.total, self._shares.rebuilt:
            found, total = await source(index, owners)
            for left in salvaged:
                found += left.count
                for part in left.parts:
                    await self._compute(total.add, part)
            if found != counted:
                why = miscount(f"the total of layer {index}", found, counted)
                raise LostShare(str(why), set(self._shares.owners(index)))
            if await self._scheme.sift(index, total, self._compute):
                break
            logs.event(logger, "sum_differs", logging.WARNING, round=self.book.number, layer=index)
        return await self._scheme.release(self._final, index, total, counted, blank, self._compute)

    async def _step(
        self, index: int, mean: Floats, old: list[names.Bytes], is_ended: bool
    ) -> stepping.Taken | None:
        """None if the layer must carry over without a step."""
        what = f"the step of {self.book.base.layout.layers[index].name}"
        step = partial(stepping.step, self._scheme, self._final, index, mean, old)
        return await self._compute(unless_passed, what, is_ended, step, None)
