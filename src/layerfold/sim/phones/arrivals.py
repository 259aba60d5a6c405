"""Which simulated phone checks in next. None comes sooner than it was told to."""

import asyncio
import heapq
import math
import time
from collections.abc import Iterable

from msgspec import Struct

from layerfold.support.sharing import wait_for_event

_LONGEST_WAIT_S = 3600.0


class Waves(Struct, frozen=True):
    """Bunches an even stream by holding each phone back a little. By the date, so all processes agree."""

    crest: float = 1.0
    """The highest rate, over the mean."""
    period_s: float = 40.0

    def delay_s(self, at: float) -> float:
        turn = math.tau / self.period_s
        return (1 - 1 / self.crest) * (1 + math.sin(turn * at)) / turn

    def until_crest_s(self, at: float) -> float:
        """An even stream is always at its crest."""
        crest_at = self.period_s / 2 + self.delay_s(self.period_s / 2)
        return (crest_at - at) % self.period_s if self.crest > 1 else 0.0


class Arrivals:
    """Every phone comes once, and after that when it is due."""

    def __init__(self, phones: Iterable[int]) -> None:
        self._unseen = iter(phones)
        self._due: list[tuple[float, int]] = []
        self._booked = asyncio.Event()

    def book(self, phone: int, due_s: float) -> None:
        """`due_s` is on the monotonic clock."""
        heapq.heappush(self._due, (due_s, phone))
        self._booked.set()

    async def next(self) -> int:
        if (phone := next(self._unseen, None)) is not None:
            return phone
        while (wait_s := self._due[0][0] - time.monotonic() if self._due else _LONGEST_WAIT_S) > 0:
            self._booked.clear()
            await wait_for_event(self._booked, wait_s)
        return heapq.heappop(self._due)[1]
