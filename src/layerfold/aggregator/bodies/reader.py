"""Reads a request's body from the connection straight into the caller's buffer.

A parser would make a `bytes` of every read, on the event loop. So this takes the connection from the parser,
which then has the wrong count: the connection cannot be used again. `BodyStart.of` is the one place that
leans on how aiohttp works inside, which is why that is pinned.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from aiohttp import web

from layerfold.aggregator.counting.underway import Coming
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.wire.connection import Connection


class BodyStart(NamedTuple):
    """What the parser of a request's head knows of its body."""

    size_bytes: int | None
    awaits_continue: bool
    take_early: Callable[[], bytes]
    """Call it once. The rest is still in the connection, which has been taken over."""
    on_end: Callable[[], None]
    was_cut: bool = False
    """The connection has ended already, short of the body's end."""

    @classmethod
    def of(cls, request: web.BaseRequest, connection: Connection | None) -> "BodyStart":
        """Takes the connection at once, since the parser would drop what has come if the phone hung up."""
        content, expects = request.content, request.headers.get("Expect", "").lower() == "100-continue"
        if connection:
            early = [b"".join(iter(content.read_nowait, b"")) + connection.take_over()]
        else:
            early = [b"".join(content._buffer)]  # Reading would raise the connection's loss.
        return cls(
            request.content_length, expects, early.pop, content.feed_eof, not (connection or content.is_eof())
        )


class BodyReader:
    def __init__(
        self,
        start: BodyStart,
        connection: Connection | None,
        idle_s: float,
        upload: Coming,
        is_wanted: Callable[[], bool],
        on_last_byte: Callable[[], None],
    ) -> None:
        """With no connection, the whole body must be in `start`."""
        self.upload, self._on_last_byte, upload.has_reader = upload, on_last_byte, True
        self._connection, self._idle_s, self._is_wanted = connection, idle_s, is_wanted
        self._awaits_continue = start.awaits_continue
        self._on_end = start.on_end
        self._heard_s = self._wanted_s = now_s()
        self._unread_bytes = start.size_bytes or 0
        self._early = memoryview(start.take_early())

    async def read_into(self, space: memoryview, patience_s: float = math.inf) -> int:
        """Returns the count when `space` is full or the time is over, and otherwise after a while.

        If the body cannot be finished, this raises once it has given out every byte that came.
        """
        if self._awaits_continue and self._connection:
            self._awaits_continue, self._heard_s = False, now_s()
            self._connection.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        count = min(len(space), len(self._early))
        space[:count], self._early = self._early[:count], self._early[count:] or memoryview(b"")
        heard_s = now_s()
        if count < len(space):
            assert self._connection
            if not count:
                self._require_alive(self._connection)
            left_s = self._idle_s if count else self._heard_s + self._idle_s - now_s()
            wait_s = min(patience_s, self._idle_s / 3, max(left_s, self._idle_s / 30))
            following_bytes = self._unread_bytes - len(space)
            self.upload.note(True, now_s())
            count += await self._connection.receive(space[count:], following_bytes, wait_s)
            self.upload.note(False, now_s())
            heard_s = max(heard_s, now_s() - self._connection.silent_s()) if count < len(space) else now_s()
        self._unread_bytes -= count
        if count:
            self._heard_s = heard_s
        elif now_s() - self._heard_s > self._idle_s:
            raise Refusal(Reason.IDLE_TIMEOUT, f"no byte of the body came for {self._idle_s} s")
        if not self._unread_bytes:
            self._on_end()
            self._on_last_byte()
        return count

    def _require_alive(self, connection: Connection) -> None:
        if self._is_wanted():
            self._wanted_s = now_s()
        # A phone that is about to finish may do so, and can then read its answer. A trickle ends here.
        if now_s() - self._wanted_s > self._idle_s:
            raise Refusal(Reason.ROUND_CLOSING, "the round closed while the body was arriving", 0)
        if connection.has_ended and connection.was_stopped:
            raise Refusal(Reason.IN_PROGRESS, "this upload fell silent, and the phone has asked again since")
        if connection.has_ended:
            raise Refusal(Reason.SHORT_BODY, "the body ended before its Content-Length")
