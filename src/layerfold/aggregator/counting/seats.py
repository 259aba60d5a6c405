"""Holds each maker to its share of a round, across all aggregators.

An aggregator folds an update only into a seat. It asks for a block of a maker's seats in a ledger key of its
own, and has as many as fit the share beside the requests that it reads then. The last to ask sees all the
others, so the share holds, and nobody waits for a turn at a common key.
Blocks shrink as the share fills, so few are left unused. A fenced incarnation's empty seats are free again.
"""

import contextlib
import weakref
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from layerfold.aggregator.state import digest
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.digest import Seated
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol import records
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import transactions
from layerfold.storage.interfaces import Snapshot, under
from layerfold.support.sharing import SharedRead

_BLOCKS_A_MEMBER = 4
_ATTEMPTS = 10
_MAKERS_A_CALL = 32


def maker_full() -> Refusal:
    return Refusal(Reason.MAKER_FULL, "this phone's maker has its share of the round", 10)


def _prefix(maker: str) -> str:
    return f"{records.SEATS}{maker}/"


class _Seen(NamedTuple):
    """What the last call showed of one maker."""

    requests: Snapshot = Snapshot(0, {})
    others: int = 0


class Seats:
    def __init__(self, tracker: Tracker, me: Incarnation, book: Book) -> None:
        self._tracker, self._me, self._number = tracker, me, book.number
        self._book = weakref.ref(book)
        """Weak, since the shared call keeps this object in a cycle, and a book is large."""
        self._held, self._used, self._waiting = Counter[str](), Counter[str](), Counter[str]()
        self.given_back = Counter[str]()
        self._limits: dict[str, int] = {}
        self._seen = defaultdict[str, _Seen](_Seen)
        self._unsettled: set[str] = set()
        self._next_call = SharedRead(self._settle, 0.0)

    async def take(self, maker: str, limit: int | None) -> None:
        is_full = False
        for _ in range(_ATTEMPTS):
            if limit is None or self._used[maker] < self._held[maker]:
                self._used[maker] += 1
                return
            if is_full:
                raise maker_full()
            self._limits[maker] = limit
            self._waiting[maker] += 1
            try:
                is_full = await self._ask(maker)
            finally:
                self._waiting[maker] -= 1
        raise Refusal(Reason.OVERLOADED, "other servers keep taking this maker's seats first")

    async def give_back(self, maker: str) -> None:
        """More than a block goes back to everyone, or retries of counted updates would keep last seats."""
        self._used[maker] -= 1
        self.given_back[maker] += 1
        if maker in self._limits and self._wanted(maker, await self._tracker.recent()) < self._held[maker]:
            with contextlib.suppress(Refusal):
                await self._ask(maker)

    async def _ask(self, maker: str) -> bool:
        """Return whether this server now has all the seats that it can get."""
        self._unsettled.add(maker)
        return maker in await self._next_call()

    async def _settle(self) -> set[str]:
        """One call serves every update that waits. With one each, a close would wait for their queue."""
        asked, self._unsettled = sorted(self._unsettled), set()
        for at in range(0, len(asked), _MAKERS_A_CALL):
            await self._request(makers := asked[at : at + _MAKERS_A_CALL])
            if unfit := [
                one for one in makers if self._requested(one) > max(self._room(one), self._used[one])
            ]:
                await self._request(unfit)
        return {maker for maker in asked if self._room(maker) <= max(self._held[maker], self._used[maker])}

    def _key(self, maker: str) -> str:
        return _prefix(maker) + self._me.id

    def _requested(self, maker: str) -> int:
        return self._seen[maker].requests.decoded(self._key(maker), int) or 0

    def _room(self, maker: str) -> int:
        return max(self._held[maker], self._limits[maker] - self._seen[maker].others)

    def _wanted(self, maker: str, state: State) -> int:
        """It also covers the seats that were used while the maker had no limit."""
        free = max(0, self._room(maker) - self._used[maker])
        block = free // (_BLOCKS_A_MEMBER * max(1, len(state.view.members)))
        return self._used[maker] + min(free, max(self._waiting[maker], block))

    async def _request(self, makers: Sequence[str]) -> None:
        """Ask by what was last seen, and keep as much as fits what is seen now.

        Only a write that is known to have landed gives seats, since no earlier one can land after it.
        """
        view, book = state = await self._tracker.recent()
        if book is not self._book() or view.round.phase == "sealed":
            raise Refusal(Reason.ROUND_CLOSING, f"round {self._number} takes no new updates")
        wanted = {maker: self._wanted(maker, state) for maker in makers}
        changes = {
            self._key(maker): (self._seen[maker].requests.revision_of(self._key(maker)), count)
            for maker, count in wanted.items()
            if not count == self._requested(maker) == self._held[maker]
        }
        for maker, count in wanted.items():
            self._held[maker] = min(self._held[maker], count)
        booked = state.booked()
        after = await self._tracker.ledger.read(
            *(under(_prefix(maker)) for maker in makers),
            *(() if booked else [records.SEATED]),
            after=transactions.seats(view, self._me.guard, changes) if changes else None,
        )
        seated = booked.seated() if booked else self._told(after)
        for maker, count in wanted.items():
            self._seen[maker] = _Seen(after, self._others(after, seated, maker))
            if after.applied:
                self._held[maker] = min(count, self._room(maker))
        if changes and not after.applied:
            await self._tracker.fresh()

    def _told(self, snapshot: Snapshot) -> Seated:
        told = digest.decoded(snapshot, records.SEATED, Seated)
        return told if told and told.round == self._number else Seated()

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
