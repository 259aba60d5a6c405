"""The queue of closes. It reads no clock, and affects only when a close begins.

Every storage node takes every byte of a version, so closes share links and disks wherever they run. Many at
once all end late, and a sealed round refuses phones. A round that waits here is still open, and still counts.
Every server has a queue that knows its own models, and the first model's leader hears of all of them.
journal/one-queue-of-closes.md has the figures.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Coroutine, Iterator
from typing import Literal, NamedTuple

from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn

_ROOM_VALUES = 13_000_000
"""Yet to be stored, beside the largest close. With 20M, small closes on full links took twice as long."""
_LEAST_VALUES = _ROOM_VALUES // 15
"""The smallest close still has its calls to the ledger."""
RENEW_S, FORGOTTEN_S, _STUCK_S, _LONGEST_S = 1.0, 5.0, 10.0, 60.0
"""Without news a round that waits loses its place after the second of these, and a close after the third."""

Stage = Literal["near", "ready", "closing"]


class Turn(NamedTuple):
    """Asks whether that round may close now. One that `is_closing` tells how many values it has left."""

    scope: str
    round: int
    values: int
    is_closing: bool = False


class _Place(NamedTuple):
    round: int
    stage: Stage
    values: int
    since_s: float
    until_s: float


class Queue:
    def __init__(self) -> None:
        self._places: dict[str, _Place] = {}
        """By scope, in the order in which they came to their stages."""

    def note(self, scope: str, number: int, stage: Stage, values: int, now_s: float) -> None:
        """News of an unknown round makes a place, which is how a new leader learns. No values end one."""
        before = self._places.get(scope)
        if before and before.round > number and now_s < before.until_s:
            return
        if not (before and values and (before.round, before.stage) == (number, stage)):
            self._places.pop(scope, None)
            before = None
        since_s = before.since_s if before else now_s
        until_s = min(now_s + _STUCK_S, since_s + _LONGEST_S) if stage == "closing" else now_s + FORGOTTEN_S
        if values:
            self._places[scope] = _Place(number, stage, max(values, _LEAST_VALUES), since_s, until_s)

    def answer(self, turn: Turn, now_s: float) -> bool:
        """Whether that round has room to close, which it takes if it can."""
        if not (turn.is_closing or self._has_room(turn, now_s)):
            self.note(turn.scope, turn.round, "ready", turn.values, now_s)
            if not self.fits(turn.scope, ("closing", "ready"), now_s):
                return False
        self.note(turn.scope, turn.round, "closing", turn.values, now_s)
        return self._has_room(turn, now_s)

    def _has_room(self, turn: Turn, now_s: float) -> bool:
        place = self._places.get(turn.scope)
        return bool(place and (place.round, place.stage) == (turn.round, "closing") and now_s < place.until_s)

    def fits(self, scope: str, stages: tuple[Stage, ...], now_s: float) -> bool:
        """Those stages get room in that order.

        A round passes an earlier one only beside a larger close than its own, so none is kept out for ever.
        """
        taken = largest = 0
        for stage in stages:
            for one, place in self._places.items():
                if place.stage == stage and now_s < place.until_s:
                    has_room = taken + min(largest, place.values) - largest <= _ROOM_VALUES
                    if one == scope:
                        return has_room
                    if has_room or stage == "closing":
                        taken, largest = taken + place.values, max(largest, place.values)
        return True


class Place:
    """One model's way to the queue. Only its round's leader has anything to say."""

    def __init__(self, queue: Queue, scope: str) -> None:
        self._queue, self._scope = queue, scope
        self.ask_the_cluster: Callable[[Turn], Coroutine[None, None, bool | None]] | None = None
        """None as an answer leaves it to this server's own queue."""
        self.is_waiting = False
        """Only the queue keeps the round open."""
        self._told: Turn | None = None
        self._told_s = -math.inf
        self._telling = set[asyncio.Task[bool | None]]()

    async def may_close(self, number: int, values: int) -> bool:
        turn = Turn(self._scope, number, values)
        said = await self.ask_the_cluster(turn) if self.ask_the_cluster else None
        has_room = self._queue.answer(turn, now_s()) if said is None else said
        self._queue.note(self._scope, number, "closing" if has_room else "ready", values, now_s())
        self._told = Turn(self._scope, number, values, is_closing=True) if has_room else None
        self._told_s = now_s()
        self.is_waiting = not has_room
        return has_room

    def may_fetch_ahead(self, number: int, values: int) -> bool:
        """Whether it is among the next to close, whose reducers should fetch their old weights now."""
        if not self.is_waiting:
            self._queue.note(self._scope, number, "near", values, now_s())
        return self._queue.fits(self._scope, ("ready", "near"), now_s())

    def note_left(self, number: int, values: int, is_moving: bool = False) -> None:
        """How many values a close has yet to store. Unless it `is_moving`, only another number is news."""
        turn = Turn(self._scope, number, max(1, values), is_closing=True)
        self.is_waiting = False
        if turn != self._told or (is_moving and now_s() - self._told_s >= RENEW_S):
            self._told, self._told_s = turn, now_s()
            self._tell(turn)

    @contextlib.contextmanager
    def kept(self, is_storing: Callable[[], object]) -> Iterator[None]:
        """A close that waits for the nodes is not stuck, and more closes would make it wait longer."""

        async def renew() -> None:
            while True:
                await asyncio.sleep(RENEW_S)
                if self._told and is_storing():
                    self._tell(self._told)

        renewing = spawn(renew())
        try:
            yield
        finally:
            renewing.cancel()

    def leave(self, is_over: bool = False) -> None:
        """Unless the close `is_over`, its room is kept for a while, for the round's next leader."""
        if self._told and is_over:
            self._tell(Turn(self._scope, self._told.round, 0, is_closing=True))
        self._told, self.is_waiting = None, False

    def _tell(self, turn: Turn) -> None:
        if (self._queue.answer(turn, now_s()) or not turn.values) and self.ask_the_cluster:
            self._telling.add(task := spawn(self.ask_the_cluster(turn)))
            task.add_done_callback(self._telling.discard)
