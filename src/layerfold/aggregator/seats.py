"""Holds each maker to its share of a round, across all aggregators.

An aggregator takes a block of a maker's seats from one ledger key, and folds an update only into a seat.
Blocks shrink as the share fills, so few are left unused. A fenced incarnation's empty seats are free again.
"""

import asyncio
from collections import Counter

import msgspec

from layerfold.aggregator.book import Book
from layerfold.aggregator.incarnation import Incarnation
from layerfold.aggregator.tracker import Tracker
from layerfold.protocol import records
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage.interfaces import Transaction

_BLOCKS_A_MEMBER = 4
_ATTEMPTS = 10


def maker_full() -> Refusal:
    return Refusal(Reason.MAKER_FULL, "this phone's maker has its share of the round", 10)


class Seats:
    def __init__(self, tracker: Tracker, me: Incarnation, book: Book) -> None:
        self._tracker, self._me, self._book = tracker, me, book
        self._held: Counter[str] = Counter()
        self._used: Counter[str] = Counter()
        self._turn = asyncio.Lock()

    async def take(self, maker: str, limit: int | None) -> None:
        async with self._turn:
            for _ in range(_ATTEMPTS):
                if limit is None or self._used[maker] < self._held[maker]:
                    self._used[maker] += 1
                    return
                await self._take_block(maker, limit)
        raise Refusal(Reason.OVERLOADED, "other servers keep taking this maker's seats first")

    def give_back(self, maker: str) -> None:
        self._used[maker] -= 1

    async def _take_block(self, maker: str, limit: int) -> None:
        key = records.SEATS + maker
        before = await self._tracker.ledger.read(key)
        view, book = await self._tracker.fresh()
        if book is not self._book or view.round.phase != "open":
            raise Refusal(Reason.ROUND_CLOSING, f"round {self._book.number} takes no new updates")
        held = {
            holder: count if holder in view.members else book.by_holder[holder, maker]
            for holder, count in (before.decoded(key, dict[str, int]) or {}).items()
        }
        mine = held.get(self._me.id, 0)
        if mine <= self._held[maker]:  # otherwise a write that went unconfirmed has landed
            free = limit - sum(held.values())
            if free <= 0:
                raise maker_full()
            mine += max(1, free // (_BLOCKS_A_MEMBER * max(1, len(view.members))))
            guards = view.unchanged(records.ROUND) | self._me.guard | {key: before.revision_of(key)}
            puts = {key: msgspec.json.encode(held | {self._me.id: mine})}
            if not await self._tracker.ledger.write(Transaction("seats", guards, puts)):
                return
        self._held[maker] = mine
