"""Reads a request's body from the connection straight into the caller's buffer.

A parser would make a `bytes` of every read, on the event loop. So this takes the connection from the parser,
which then has the wrong count: the connection cannot be used again.
"""

import math
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager

from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.uploads.attempt import Attempt, Watcher
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.wire.connection import Connection

_TLS_RECORD_BYTES = 16 << 10
"""OpenSSL may hold the start of one."""


class BodyReader:
    """An attempt's sender, on a real connection."""

    def __init__(
        self, bodies: Bodies, connection: Connection | None, size_bytes: int | None, early: bytes, waits: bool
    ) -> None:
        """`early` is what the parser has read. `waits` is for a phone that wants "100 Continue" first."""
        self._bodies, self.connection, self.size_bytes = bodies, connection, size_bytes
        self._early = memoryview(early + connection.take_over() if connection else early)
        self._idle_s, self._awaits_continue = bodies.idle_s, waits
        self._unread_bytes = size_bytes or 0
        self.is_read = size_bytes == len(early)
        """If not, the phone may still be sending when it is answered."""

    @property
    def was_cut(self) -> bool:
        return self.connection.is_closing() if self.connection else not self.is_read

    @property
    def is_in_close(self) -> bool:
        return self._attempt.is_in_close

    def has_unread(self) -> bool:
        return bool(self.connection and self.connection.has_unread())

    def may_be_whole(self, if_not: Callable[[], None]) -> bool:
        """That shows only once the connection has been drained."""
        early_bytes, self._early = len(self._early), memoryview(b"")
        if not self.connection:
            return self.is_read
        if self._awaits_continue and not (early_bytes or self.has_unread()):
            return False

        def on_drained(dropped_bytes: int) -> None:
            unseen_bytes = _TLS_RECORD_BYTES if self._bodies.has_tls else 0
            if early_bytes + unseen_bytes + dropped_bytes < (self.size_bytes or 0):
                if_not()

        self.connection.on_drained = on_drained
        return True

    def receive(self, attempt: Attempt, watcher: Watcher) -> AbstractAsyncContextManager[memoryview]:
        self._attempt, self._watcher = attempt, watcher
        self._heard_s = self._wanted_s = now_s()
        key = *attempt.key, attempt.digest
        return self._bodies.receive(self, key, attempt.offset_bytes, attempt.total_bytes)

    async def read_into(self, space: memoryview, patience_s: float = math.inf) -> int:
        """Returns the count when `space` is full or the time is over, and otherwise after a while.

        If the body cannot be finished, this raises once it has given out every byte that came.
        """
        if self._awaits_continue and self.connection:
            self._awaits_continue, self._heard_s = False, now_s()
            self.connection.say(b"HTTP/1.1 100 Continue\r\n\r\n")
        count = min(len(space), len(self._early))
        space[:count], self._early = self._early[:count], self._early[count:] or memoryview(b"")
        heard_s = now_s()
        if count < len(space):
            assert self.connection
            if not count:
                self._require_alive(self.connection)
            left_s = self._idle_s if count else self._heard_s + self._idle_s - now_s()
            wait_s = min(patience_s, self._idle_s / 3, max(left_s, self._idle_s / 30))
            following_bytes = self._unread_bytes - len(space)
            self._attempt.note_reading(True, now_s())
            count += await self.connection.receive(space[count:], following_bytes, wait_s)
            self._attempt.note_reading(False, now_s())
            heard_s = max(heard_s, now_s() - self.connection.silent_s()) if count < len(space) else now_s()
        self._unread_bytes -= count
        if count:
            self._heard_s = heard_s
        elif now_s() - self._heard_s > self._idle_s:
            raise Refusal(Reason.IDLE_TIMEOUT, f"no byte of the body came for {self._idle_s} s")
        if not self._unread_bytes:
            self.is_read = True
            self._watcher.note_whole(self._attempt)
        return count

    def _require_alive(self, connection: Connection) -> None:
        if self._watcher.is_wanted(self._attempt):
            self._wanted_s = now_s()
        # A phone that is about to finish may do so, and can then read its answer. A trickle ends here.
        if now_s() - self._wanted_s > self._idle_s:
            raise Refusal(Reason.ROUND_CLOSING, "the round closed while the body was arriving", 0)
        if connection.has_ended and connection.was_stopped:
            raise Refusal(Reason.IN_PROGRESS, "this upload fell silent, and the phone has asked again since")
        if connection.has_ended:
            raise Refusal(Reason.SHORT_BODY, "the body ended before its Content-Length")
