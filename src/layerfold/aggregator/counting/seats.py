"""Holds each maker to its share of a round, across all aggregators.

An aggregator folds an update only into a seat. It asks for a block of a maker's seats in a ledger key of its
own, and has them if all the requests that it reads afterwards fit the share. The last to ask sees all the
others, so the share holds, and nobody waits for a turn at a common key.
Blocks shrink as the share fills, so few are left unused. A fenced incarnation's empty seats are free again.
"""

import asyncio
from collections import Counter, defaultdict

from layerfold.aggregator.state import digest
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.digest import Seated
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import State, Tracker
from layerfold.protocol import records
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import transactions
from layerfold.storage.interfaces import Snapshot, under

_BLOCKS_A_MEMBER = 4
_ATTEMPTS = 10


def maker_full() -> Refusal:
    return Refusal(Reason.MAKER_FULL, "this phone's maker has its share of the round", 10)


def _prefix(maker: str) -> str:
    return f"{records.SEATS}{maker}/"


class Seats:
    def __init__(self, tracker: Tracker, me: Incarnation, book: Book) -> None:
        self._tracker, self._me, self._book = tracker, me, book
        self._held: Counter[str] = Counter()
        self._used: Counter[str] = Counter()
        self._turns: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def take(self, maker: str, limit: int | None) -> None:
        async with self._turns[maker]:
            for _ in range(_ATTEMPTS):
                if limit is None or self._used[maker] < self._held[maker]:
                    self._used[maker] += 1
                    return
                await self._ask_for_block(maker, limit)
        raise Refusal(Reason.OVERLOADED, "other servers keep taking this maker's seats first")

    async def give_back(self, maker: str) -> None:
        """The end of a block goes back to everyone, or a retry of a counted update would keep a last seat."""
        self._used[maker] -= 1
        async with self._turns[maker]:
            if self._held[maker] != self._used[maker] + 1:
                return
            self._held[maker] -= 1
            ledger, key, state = self._tracker.ledger, self._key(maker), await self._tracker.recent()
            if self._can_count(state):
                before, held = await ledger.read(key), self._held[maker]
                await ledger.write(transactions.seats(state.view, self._me.guard, before, key, held))

    def _key(self, maker: str) -> str:
        return _prefix(maker) + self._me.id

    def _can_count(self, state: State) -> bool:
        return state.book is self._book and state.view.round.phase != "sealed"

    async def _ask_for_block(self, maker: str, limit: int) -> None:
        """The request also covers the seats that were used while the maker had no limit."""
        ledger, held = self._tracker.ledger, max(self._held[maker], self._used[maker])
        requests, key = under(_prefix(maker)), self._key(maker)
        view, book = state = await self._tracker.recent()
        before = await ledger.read(requests, *(() if view.is_booked else [records.SEATED]))
        if not self._can_count(state):
            raise Refusal(Reason.ROUND_CLOSING, f"round {self._book.number} takes no new updates")
        seated = book.seated(view) if view.is_booked else self._told(before)
        free = limit - held - self._others(before, seated, maker)
        wanted = held + max(1, free // (_BLOCKS_A_MEMBER * max(1, len(view.members)))) if free > 0 else held
        # With none free, this withdraws a request that did not fit.
        if free > 0 or (before.decoded(key, int) or 0) > held:
            after = await ledger.read(
                requests, after=transactions.seats(view, self._me.guard, before, key, wanted)
            )
            if not after.applied:
                await self._tracker.fresh()
                return
            if wanted + self._others(after, seated, maker) <= limit:
                self._held[maker] = wanted
        if free <= 0:
            raise maker_full()

    def _told(self, snapshot: Snapshot) -> Seated:
        told = digest.decoded(snapshot, records.SEATED, Seated)
        return told if told and told.round == self._book.number else Seated()

    def _others(self, requests: Snapshot, seated: Seated, maker: str) -> int:
        """The most of the maker's phones that other incarnations have counted or may yet count.

        An old `seated` only overstates it: it keeps the empty seats of one that has been fenced since.
        """
        prefix, most = _prefix(maker), dict(seated.by_maker.get(maker, {}))
        for holder, wanted in requests.decoded_under(prefix, int).items():
            # One that asked after `seated` was read may have joined since.
            if holder in seated.members or requests.revision_of(prefix + holder) > seated.revision:
                most[holder] = max(wanted, most.get(holder, 0))
        most.pop(self._me.id, None)
        return sum(most.values())
