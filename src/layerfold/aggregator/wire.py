"""Reads a request's body from the socket straight into the caller's buffer.

aiohttp would make a `bytes` of every read, and we would copy it again. So for the length of a body this takes
the connection from aiohttp, whose parser then has the wrong count: the connection cannot be used again.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable

from aiohttp import web

from layerfold.aggregator.tracker import now_s
from layerfold.protocol.reasons import Reason, Refusal

_WAKE_BYTES = 2 << 20
"""A slow link delivers a few packets at a time. The kernel gathers this much before it wakes us."""


class BodyReader(asyncio.BufferedProtocol):
    def __init__(self, request: web.BaseRequest, idle_s: float, is_wanted: Callable[[], bool]) -> None:
        self._is_wanted = is_wanted
        self._awaits_continue = request.headers.get("Expect", "").lower() == "100-continue"
        self._content, self._idle_s = request.content, idle_s
        self._heard_s = self._wanted_s = now_s()
        self._target = memoryview(b"")
        self._filled = 0
        self._done: asyncio.Future[None] | None = None
        self._wake_bytes = 1
        self._transport = request.transport
        self._ended = self._transport is None or self._transport.is_closing()
        self._early = memoryview(b"" if self._ended else b"".join(iter(self._content.read_nowait, b"")))
        self._unread_bytes = (request.content_length or 0) - len(self._early)
        self._owner: asyncio.BaseProtocol | None = None
        if self._transport and self._unread_bytes and not self._ended:
            self._owner = self._transport.get_protocol()
            self._flow(False)
            self._transport.set_protocol(self)

    async def fill(self, target: memoryview, patience_s: float) -> int:
        """Read until `target` is full or `patience_s` is over. It must not reach past the body's end."""
        if self._awaits_continue and self._transport:
            self._awaits_continue = False
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            self._heard_s = now_s()
        if self._is_wanted():
            self._wanted_s = now_s()
        # A phone that is about to finish may do so, and can then read its answer. A trickle ends here.
        if now_s() - self._wanted_s > self._idle_s:
            raise Refusal(Reason.ROUND_CLOSING, "the round closed while the body was arriving", 0)
        if self._early:
            count = min(len(target), len(self._early))
            target[:count], self._early = self._early[:count], self._early[count:] or memoryview(b"")
            return count
        if self._ended or self._transport is None:
            raise Refusal(Reason.SHORT_BODY, "the body ended before its Content-Length")
        if now_s() - self._heard_s > self._idle_s and self._done is not None and not self._filled:
            raise Refusal(Reason.IDLE_TIMEOUT, f"no byte of the body came for {self._idle_s} s")
        # After a silent wait, take whatever the kernel holds: a trickle is not silence.
        self._wake_at(1 if self._done and not self._filled else min(_WAKE_BYTES, len(target)))
        self._target, self._filled = target, 0
        self._done = asyncio.get_running_loop().create_future()
        self._flow(True)
        try:
            await asyncio.wait([self._done], timeout=min(patience_s, self._idle_s / 3))
        finally:
            self._flow(False)
            self._target = memoryview(b"")
        return self._filled

    def close(self) -> None:
        """Give the connection back, for the answer."""
        if self._transport and self._owner and not self._transport.is_closing():
            self._wake_at(1)
            self._transport.set_protocol(self._owner)
            self._flow(not self._ended)
            self._content.feed_eof()

    def _flow(self, on: bool) -> None:
        if self._transport and not self._transport.is_closing():
            (self._transport.resume_reading if on else self._transport.pause_reading)()

    def _wake_at(self, size_bytes: int) -> None:
        size_bytes = max(1, min(size_bytes, self._unread_bytes))
        # Under TLS, bytes that are already decrypted would make the count too high.
        if (
            size_bytes != self._wake_bytes
            and self._transport
            and not self._transport.get_extra_info("sslcontext")
        ):
            self._wake_bytes = size_bytes
            with contextlib.suppress(OSError):
                self._transport.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_RCVLOWAT, size_bytes
                )

    def _finish(self) -> None:
        if self._done and not self._done.done():
            self._done.set_result(None)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._target[self._filled :]

    def buffer_updated(self, nbytes: int) -> None:
        self._filled += nbytes
        self._unread_bytes -= nbytes
        self._heard_s = now_s()
        if self._filled == len(self._target):
            self._flow(False)
            self._finish()
        if self._unread_bytes < self._wake_bytes:
            self._wake_at(self._unread_bytes)

    def eof_received(self) -> bool:
        self._ended = True
        self._finish()
        # A plain connection stays half open, so that the phone can be told.
        return bool(self._transport and not self._transport.get_extra_info("sslcontext"))

    def connection_lost(self, exc: Exception | None) -> None:
        self._ended = True
        self._finish()
        if self._owner:
            self._owner.connection_lost(exc)
