"""Folds again the logs of an incarnation whose live sums cannot be had.

While the round is open, one survivor does all of it and stores the result, so that the close need not wait.
Why only once: one transaction adds the new sums and deletes the logs, and it compares the last of them.
After the seal the survivors share the logs, and what they fold stays in memory.

Why only what is missing: a stored share holds every update through the commit that its record names.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

from layerfold.aggregator.closing import holdings, rules
from layerfold.aggregator.closing.holdings import Holding
from layerfold.aggregator.closing.impasses import Impasses
from layerfold.aggregator.counting import log
from layerfold.aggregator.counting.layer_sums import SealedPart, Sums, by_layer
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.durable import DurableBlobs
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.aggregator.state.workers import compute
from layerfold.errors import Lost, NoRoom, Unavailable
from layerfold.protocol import names, records
from layerfold.storage import transactions
from layerfold.support import logs
from layerfold.support.tasks import each
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)

_LOGS_AT_ONCE_IN_AN_OPEN_ROUND = 2
"""Nothing waits for that replay, and each log takes twice its size in memory beside the uploads."""
_ATTEMPTS = 20
MOST_LACKS = 16_384
"""Lost logs times layers. More would not fit a transaction, and a share that lacks any is given up."""


class Replayed(NamedTuple):
    sums: Sums
    lost: dict[int, Lost]
    """By commit: a log that was on no node. The layers that it had will count too few."""


def miscount(what: str, found: records.Count, counted: records.Count) -> Lost:
    why = f"{what} holds {found}, where the receipts add up to {counted}"
    logs.event(logger, "miscounted", logging.ERROR, why=why)
    return Lost(why)


class Replayer:
    def __init__(self, tracker: Tracker, me: Incarnation, key: SealKey) -> None:
        self._tracker, self._me, self._key = tracker, me, key
        self._turn = asyncio.Lock()

    async def run(self, poll_s: float, impasses: Impasses) -> None:
        """Replay each incarnation that is fenced while its round is open, if it falls to this one."""
        done = set[str]()
        while True:
            await self._tracker.pause_or_longer(poll_s)
            view, book = state = await self._tracker.recent()
            done &= view.sequences.keys()
            fenced = view.sequences.keys() - view.members.keys() - done
            if fenced and view.round.phase != "sealed":
                with contextlib.suppress(Unavailable):
                    owners = await holdings.with_logs(self._tracker.ledger, sorted(fenced))
                    done |= fenced.difference(owners)
                    if not owners:
                        impasses.forget()  # Before the seal only a log can be missed, and none is.
                    for owner in rules.logs_to_replay(view, owners, self._me.id):
                        await impasses.noting(book.number, self._store_or_leave(state, owner, done))

    async def _store_or_leave(self, state: State, owner: str, done: set[str]) -> None:
        """What the disks have no room for is left to the close, which can fold it in memory."""
        try:
            await self.store(state, owner)
        except NoRoom:
            done.add(owner)

    async def fold(
        self,
        book: Book,
        holding: Holding,
        sequences: Collection[int],
        layers: Collection[int],
        is_wanted: Callable[[], bool] = lambda: True,
        is_open: bool = False,
    ) -> Replayed:
        """What these commits' logs add to the stored shares of these layers."""
        seal = self._key.for_round(book.number).salted(book.seal_salt)
        turn, lost = asyncio.Lock(), dict[int, Lost]()
        sums = Sums(self._me, book.scheme, seal)

        async def fold(blob: tuple[int, str]) -> None:
            sequence, name = blob
            if not is_wanted():
                raise Unavailable("the round was sealed during a replay")
            if not (owed := {layer for layer in layers if holding.is_owed(layer, sequence)}):
                return
            try:
                data = await self._tracker.blobs.get(name)
                found = await compute(self._me, len(data), list, log.read(data, seal, book.format, owed))
            except Lost as error:
                return lost.update({sequence: error})
            del data
            async with turn:
                await sums.replay(found)

        at_once = self._tracker.memory(book).parts.logs_at_once
        at_once = min(at_once, _LOGS_AT_ONCE_IN_AN_OPEN_ROUND) if is_open else at_once
        await each([(one, name) for one in sequences for name in holding.logs[one]], fold, at_once)
        return Replayed(sums, lost)

    async def store(self, state: State, owner: str) -> None:
        """`state` must show that the owner can commit no more. Do nothing if another has been first."""
        (view, book), tracker = state, self._tracker

        def is_wanted(now: View) -> bool:
            """Once the round is sealed, it is quicker to share what was begun before."""
            is_overtaken = now.round.phase == "sealed" and view.round.phase != "sealed"
            return now.round.number == book.number and not is_overtaken

        async with self._turn:
            holding = await holdings.read(tracker.ledger, book, owner)
            if not holding.logs:
                return
            every_layer = range(len(holding.counted))
            sums, lost = await self.fold(
                book,
                holding,
                holding.logs,
                every_layer,
                lambda: is_wanted((tracker.state or state).view),
                view.round.phase == "open",
            )
            if lost and not await holdings.with_logs(tracker.ledger, [owner]):
                return  # Another has been first, and the logs were swept.
            if lost and not view.is_ended:
                raise lost[min(lost)]
            shares, blobs = await self._with_replay(book, holding, sums, sorted(lost))
            del sums
            holds = transactions.holds(owner, holding.counted, shares, shares, max(holding.logs) + 1)
            for _ in range(_ATTEMPTS):
                if not is_wanted(now := (await tracker.fresh()).view):
                    return
                await blobs.store(now)
                replay = transactions.replay(now, self._me.guard, holding.log_revisions, owner, holds)
                if await tracker.ledger.write(replay):
                    return logs.event(logger, "replayed", round=book.number, of=owner, logs=len(holding.logs))
                if not await holdings.with_logs(tracker.ledger, [owner]):
                    return
            raise Unavailable("the ledger kept changing during a replay")

    async def _with_replay(
        self, book: Book, holding: Holding, sums: Sums, lost: Sequence[int]
    ) -> tuple[dict[int, records.Share], DurableBlobs]:
        name = names.SumName(book.number, self._me.id, names.REPLAY_SEQUENCE)
        written = list[SealedPart]()
        for layer in sorted(sums.layers):  # one at a time, so that the model is not in memory twice
            written += (await sums.sealed([layer], name)).values()
            del sums.layers[layer]
        shares, added = {}, by_layer(sealed.part for sealed in written)
        for layer, counted in enumerate(holding.counted):
            old = holding.share(layer)
            if (count := old.count + sums.counts[layer]) != counted and not lost:
                raise miscount(f"the replay of layer {layer} of {holding.owner}", count, counted)
            if parts := (*old.parts, *added[layer]):
                through = max(old.through, *holding.logs)
                is_listed = count != counted and len(lost) * len(holding.counted) <= MOST_LACKS
                lacks = tuple(one for one in lost if is_listed and holding.is_owed(layer, one))
                shares[layer] = records.Share(holding.owner, layer, through, count, parts, lacks)
        return shares, DurableBlobs(self._tracker.blobs, {part.name: data for part, data in written})
