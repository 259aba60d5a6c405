"""The open rounds whose leaders have asked this holder not to stop, since a restart would stall them."""

import asyncio
import contextlib
import logging
import math
from typing import NamedTuple

from layerfold.masks.terms import Model, Round
from layerfold.support import logs
from layerfold.support.clock import now_s

logger = logging.getLogger(__name__)

_LEASE_S = 120.0
"""A leader repeats its request while the round is open. This outlasts the round's close."""
_MOST_ROUNDS = 1024
_LOOK_EVERY_S = 0.2
_WAY_S = 30.0
"""A leader that awaits its terms asks again well within this."""


class _Hold(NamedTuple):
    model: Model
    number: int
    until_s: float
    gives_way: bool


class Holds:
    """Call it on the event loop. A hold affects only when the process ends."""

    def __init__(self) -> None:
        self._rounds: dict[bytes, _Hold] = {}
        """By the terms' hash."""
        self._way_until_s = -math.inf

    def note(self, round: Round, is_held: bool, gives_way: bool = False) -> None:
        """A model's round also ends the holds of its earlier ones, in case their `finish` never came."""
        self._rounds = {
            terms: hold
            for terms, hold in self._rounds.items()
            if terms != round.digest and not (hold.model == round.model and hold.number < round.terms.round)
        }
        if is_held:
            self._rounds[round.digest] = _Hold(round.model, round.terms.round, now_s() + _LEASE_S, gives_way)
        if len(self._rounds) > _MOST_ROUNDS:
            del self._rounds[next(iter(self._rounds))]

    def make_way(self) -> None:
        """A model can have no terms until this holder has restarted."""
        self._way_until_s = now_s() + _WAY_S

    def release(self, terms: bytes) -> None:
        self._rounds.pop(terms, None)

    @property
    def rounds(self) -> list[str]:
        """In words."""
        return [
            f"round {number} of {name}"
            for (_, name, _), number, until_s, gives_way in self._rounds.values()
            if now_s() < until_s and not (gives_way and now_s() < self._way_until_s)
        ]

    async def wait(self, most_s: float, hurried: asyncio.Event) -> None:
        """Until no round holds this holder, `hurried` is set, or that time is over."""
        if self.rounds and not hurried.is_set():
            why = "another holder is away, so a restart could stall these. Signal again to stop at once"
            logs.event(logger, "stop_delayed", logging.WARNING, rounds=self.rounds, most_s=most_s, why=why)
        until_s = now_s() + most_s
        while self.rounds and now_s() < until_s and not hurried.is_set():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(hurried.wait(), _LOOK_EVERY_S)
        if self.rounds:
            why = "these may now wait until every holder answers. No update is lost"
            logs.event(logger, "stopped_unsafely", logging.WARNING, rounds=self.rounds, why=why)
