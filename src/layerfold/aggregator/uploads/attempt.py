"""One request that brings an update. Nothing here does I/O or reads a clock.

| Stage | The body is | A close that it was in time for waits |
|---|---|---|
| `HEARD` | unread, while the ticket and the round are judged | while this server is what holds it up |
| `ARRIVING` | being read | the same |
| `WHOLE` | all here, and perhaps in a file | |
| `IN_HAND` | being checked, claimed and folded | until it is counted, refused or given up |
| `FOLDED` | in the sums, which wait for their commit | |
| `GIVEN_UP` | lost, or turned away unread | a bounded time for the phone to send it again |

A body can be whole in a socket's buffer, or stuck behind a full one, while its request waits for memory, the
ledger, a disk or a thread. So an unread one is late only once the server is waiting for the phone, and has
given back the time that it took. The last two stages can outlast the request.
"""

import asyncio
import enum
import math
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import Protocol

from layerfold.protocol.names import Bytes
from layerfold.protocol.tickets import Ticket
from layerfold.support.wire.connection import Connection

_LEAST_READING_S = 0.1
"""A thread may have taken the last byte, and not told the loop yet."""
_LEAST_LOOKS = 4
"""Before a body's time is over. A long gap between two is a starved server's, which has read nothing."""


class Stage(enum.IntEnum):
    HEARD, ARRIVING, WHOLE, IN_HAND, FOLDED, GIVEN_UP = range(6)


_NEXT = {
    Stage.HEARD: (Stage.ARRIVING, Stage.GIVEN_UP),
    Stage.ARRIVING: (Stage.WHOLE, Stage.IN_HAND),
    Stage.WHOLE: (Stage.IN_HAND, Stage.FOLDED, Stage.GIVEN_UP),
    Stage.IN_HAND: (Stage.FOLDED, Stage.GIVEN_UP),
    Stage.FOLDED: (Stage.GIVEN_UP,),
    Stage.GIVEN_UP: (),
}


class Watcher(Protocol):
    """What the reader of a body tells and asks."""

    def is_wanted(self, attempt: "Attempt") -> bool: ...

    def note_whole(self, attempt: "Attempt") -> None: ...


class Sender(Protocol):
    """The phone's end of the request."""

    size_bytes: int | None
    connection: Connection | None

    @property
    def was_cut(self) -> bool:
        """The connection has ended, short of the body's end."""

    def has_unread(self) -> bool:
        """Whether bytes are waiting for this server."""

    def receive(self, attempt: "Attempt", watcher: Watcher) -> AbstractAsyncContextManager[Bytes]:
        """The whole body, not yet hashed, until the block ends."""

    def may_be_whole(self, if_not: Callable[[], None]) -> bool:
        """Of a body that stays unread. After True, `if_not` is called if the connection ends short of it."""


class Attempt:
    ticket: Ticket
    """Once it has been checked."""
    offset_bytes = total_bytes = 0
    """Where the request's bytes begin in the update, and the update's size."""
    first_round = 0
    """The first round that was not known to be closing when it began."""
    patience_s = math.inf
    """How long its phone says that it waits for an answer after the last byte."""
    received_s = math.inf
    """When its body was in hand."""
    ended: asyncio.Event | None = None
    """For a later request by its phone that waits for its body to end."""
    settled: asyncio.Event | None = None
    """Set when the commit of its fold has landed, or cannot."""
    lost_s = _closing_s = _longest_gap_s = math.inf
    _owed_s = _read_in_close_s = 0.0
    """How long the server has held it up, less the time that it has had since to catch up."""
    _is_reading = False

    def __init__(
        self, credential: str | Ticket, digest: str, offset: str | None, sender: Sender, now_s: float
    ) -> None:
        """`credential` is the ticket's text, unless it has been checked. A resumed upload has `offset`."""
        self.credential, self.digest, self.offset, self.sender = credential, digest, offset, sender
        self.stage = Stage.HEARD
        self.key = 0, ""
        """Its round, and its phone once that is known."""
        self.heard_s = self._since_s = now_s

    def move(self, stage: Stage, now_s: float) -> None:
        assert stage in _NEXT[self.stage], f"{self.stage.name} cannot become {stage.name}"
        if self.stage < Stage.WHOLE <= stage:
            # The leader's patience rests on the longest wait, so that must not start afresh here.
            self._since_s = now_s - self.waited_s(now_s)
        self.stage, self.heard_s = stage, now_s

    @property
    def is_in_close(self) -> bool:
        return self._closing_s < math.inf

    def note_reading(self, is_reading: bool, now_s: float) -> None:
        """Whether the server is ready for its bytes, from now on."""
        passed_s, self._since_s = now_s - self._since_s, now_s
        if self.is_in_close:
            self._read_in_close_s += min(passed_s, self._longest_gap_s) * self._is_reading
        else:
            self._owed_s = max(0.0, self._owed_s + (-passed_s if self._is_reading else passed_s))
        self._is_reading = is_reading

    def is_late(self, longest_s: float, now_s: float) -> bool:
        """Call this only before it is whole, while its round is closing."""
        self._longest_gap_s = longest_s / _LEAST_LOOKS
        self.note_reading(self._is_reading, now_s)
        self._closing_s = min(self._closing_s, now_s)
        if self._read_in_close_s >= longest_s:
            return True
        has_had_its_time = self._read_in_close_s >= max(self._owed_s, _LEAST_READING_S)
        return has_had_its_time and self._is_reading and not self.sender.has_unread()

    def waited_s(self, now_s: float) -> float:
        """At least as long as a close has waited for it because of this server."""
        if self.stage >= Stage.WHOLE:
            return now_s - self._since_s
        if self.is_in_close:
            return self._owed_s + now_s - self._closing_s
        return self._owed_s if self._is_reading else self._owed_s + now_s - self._since_s
