"""Has one server's models close in turn. It reads no clock, and affects only when a close begins.

A close takes cores, memory and the storage nodes' disks in proportion to its model. Many at once all end
late, and hold up commits and beats meanwhile. A round that waits for its turn is still open, and still counts
updates. Each round opens when the last is published, so models that were spread out once stay so.
journal/closes-in-turn.md has the figures.
"""

import math
from typing import Literal, NamedTuple, Protocol

FULL_SIZE_VALUES = 40_000_000
_MOST_SHARE, _LEAST_SHARE = 3 / 4, 1 / 8
"""Of the room. Small closes fit beside the largest, and the smallest still has its calls to the ledger."""
STUCK_S, LONGEST_S = 10.0, 60.0
"""A close takes no room once it has finished no layer for the first of these, or has lasted the second."""
FORGOTTEN_S = 5.0
"""A model that waits and has said nothing for so long is no longer served here."""

Stage = Literal["near", "ready", "closing"]
"""Only a round's leader is ever at the first two."""


class _Place(NamedTuple):
    round: int
    stage: Stage
    values: int
    since_s: float
    until_s: float
    """The place counts until then, unless there is news of its round."""


def _share(values: int) -> float:
    return max(_LEAST_SHARE, _MOST_SHARE * min(1.0, values / FULL_SIZE_VALUES))


class ClusterLine(Protocol):
    """The way to `cluster_turns.py`, for a round that has its server's turn."""

    async def may_close(self, number: int, values: int) -> bool: ...

    def note_left(self, number: int, values: int) -> None: ...

    def note_storing(self, number: int) -> None: ...


Queue = dict["Turns", _Place]
"""One server's models, in the order in which they came to their stages."""


class Turns:
    """One model's place in its server's line."""

    def __init__(self, queue: Queue | None = None) -> None:
        self._places: Queue = {} if queue is None else queue
        self._first_since_s = math.inf
        self.cluster: ClusterLine | None = None
        self.is_waiting = False
        """Only its turn keeps the round open."""

    def note(self, number: int, stage: Stage | None, values: int, now_s: float) -> None:
        """Call this at every look at the round. `values` is the most that this server has left to step."""
        before = self._places.get(self)
        self.is_waiting = stage == "ready"
        if not (before and (before.round, before.stage) == (number, stage)):
            self._places.pop(self, None)
            self._first_since_s = math.inf
            before = None
        since_s = before.since_s if before else now_s
        if stage == "closing" and not (before and values >= before.values):
            until_s = min(now_s + STUCK_S, since_s + LONGEST_S)
            self._places[self] = _Place(number, stage, values, since_s, until_s)
        elif stage and stage != "closing":
            self._places[self] = _Place(number, stage, values, since_s, now_s + FORGOTTEN_S)
        if self.is_waiting and not self._ahead("ready", now_s):
            self._first_since_s = min(self._first_since_s, now_s)

    def leave(self) -> None:
        self._places.pop(self, None)
        self.is_waiting = False

    def may_close(self, values: int, now_s: float) -> bool:
        """A smaller model may pass. Closes that keep passing the first in line soon stop counting for it."""
        own = _share(values)
        passed_s = self._first_since_s + STUCK_S
        closing = [
            _share(place.values)
            for model, place in self._places.items()
            if model is not self
            and place.stage == "closing"
            and now_s < place.until_s
            and place.since_s < passed_s
        ]
        return own + sum(closing) + sum(share for share in self._ahead("ready", now_s) if share <= own) <= 1

    def may_fetch_ahead(self, values: int, now_s: float) -> bool:
        """Whether it is among the next to close, whose reducers should fetch their old weights now."""
        if (place := self._places.get(self)) and place.stage == "closing":
            return True
        ahead = self._ahead("ready", now_s) + ([] if self.is_waiting else self._ahead("near", now_s))
        return sum(ahead) + _share(values) <= 1

    def _ahead(self, stage: Stage, now_s: float) -> list[float]:
        """The shares of those that came to that stage before this one."""
        shares = []
        for model, place in self._places.items():
            if place.stage == stage and model is self:
                break
            if place.stage == stage and now_s < place.until_s:
                shares.append(_share(place.values))
        return shares
