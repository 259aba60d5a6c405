"""Has one server's models close a few at a time. It reads no clock, and affects only when a close begins.

A close takes cores, memory and the storage nodes' links in proportion to its model. Many at once all end
late, and hold up commits and beats meanwhile. A round that waits for its turn is still open, and still counts
updates. Each round opens when the last is published, so models that were spread out once stay so.
journal/closes-in-turn.md has the figures.
"""

import math
from typing import Literal, NamedTuple

_FULL_SIZE_VALUES = 40_000_000
_MOST_SHARE, _LEAST_SHARE = 1 / 2, 1 / 8
"""Of the room. One close never fills it, and the smallest still has its calls to the ledger."""
_LONGEST_S = 10.0
"""A close that takes longer is stuck or waiting, and no longer keeps another model out."""
_FORGOTTEN_S = 5.0
"""A model that has said nothing for so long is no longer served here."""

Stage = Literal["near", "ready", "closing"]
"""Only a round's leader is ever at the first two."""


class _Place(NamedTuple):
    round: int
    stage: Stage
    share: float
    since_s: float
    seen_s: float


def _share(values: int) -> float:
    return max(_LEAST_SHARE, _MOST_SHARE * min(1.0, values / _FULL_SIZE_VALUES))


class Turns:
    """One model's place in its server's line."""

    def __init__(self, beside: "Turns | None" = None) -> None:
        self._places: dict[Turns, _Place] = beside._places if beside else {}
        self._first_since_s = math.inf
        self.is_waiting = False
        """Only its turn keeps the round open."""

    def note(self, number: int, stage: Stage | None, values: int, now_s: float) -> None:
        """Call this at every look at the round. `values` is the model's size."""
        before, self.is_waiting = self._places.get(self), stage == "ready"
        if not (stage and before and (before.round, before.stage) == (number, stage)):
            self._places.pop(self, None)
            before, self._first_since_s = None, math.inf
        if stage:
            self._places[self] = _Place(
                number, stage, _share(values), before.since_s if before else now_s, now_s
            )
        if self.is_waiting and not self._ahead("ready", now_s):
            self._first_since_s = min(self._first_since_s, now_s)

    def may_close(self, values: int, now_s: float) -> bool:
        """Closes that other servers lead cannot keep the first in line out for long."""
        closing = (one for one in self._others(now_s) if one.stage == "closing")
        taken = sum(one.share for one in closing if now_s < one.since_s + _LONGEST_S)
        has_room = taken + self._ahead("ready", now_s) + _share(values) <= 1
        return has_room or now_s >= self._first_since_s + _LONGEST_S

    def may_fetch_ahead(self, values: int, now_s: float) -> bool:
        """Whether it is among the next to close, whose reducers should fetch their old weights now."""
        place = self._places.get(self)
        if place and place.stage == "closing":
            return True
        ahead = self._ahead("ready", now_s) + (0 if self.is_waiting else self._ahead("near", now_s))
        return ahead + _share(values) <= 1

    def _others(self, now_s: float) -> list[_Place]:
        for gone in [model for model, place in self._places.items() if now_s > place.seen_s + _FORGOTTEN_S]:
            del self._places[gone]
        return [place for model, place in self._places.items() if model is not self]

    def _ahead(self, stage: Stage, now_s: float) -> float:
        """The room that those will take which came to that stage before this one."""
        self._others(now_s)
        taken = 0.0
        for model, place in self._places.items():
            if place.stage == stage:
                if model is self:
                    break
                taken += place.share
        return taken
