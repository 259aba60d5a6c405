"""Writes an update to a connection, and watches how much of it the other end has taken."""

import asyncio
import socket
import struct
from typing import cast

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http_writer import StreamWriter

from layerfold.client.machine.world import Limits, Sending

_LOOKS_IN_A_LIMIT = 8
_TCP_INFO = struct.Struct("24xI28xI60xQ16xI")
"""Of Linux's `tcp_info`: segments in flight, ms since an acknowledgement, and bytes taken and unsent."""


def _acknowledged(transport: asyncio.Transport) -> tuple[int, float, bool] | None:
    """How many bytes the other end has taken, how long ago, and whether that is all. Only Linux tells."""
    try:
        info = transport.get_extra_info("socket").getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size
        )
        in_flight, ago_ms, taken_bytes, unsent_bytes = _TCP_INFO.unpack(info)
    except (AttributeError, OSError, struct.error):
        return None
    return taken_bytes, ago_ms / 1000, not (in_flight or unsent_bytes)


class Payload(aiohttp.Payload):
    """Writes a body from an offset, and pushes the attempt's deadline on while the bytes move."""

    _autoclose = True

    def __init__(self, sending: Sending, limits: Limits, deadline: asyncio.Timeout) -> None:
        super().__init__(sending.body)
        self._size = sending.body.size_bytes - sending.offset
        self._sending, self._deadline, self._loop = sending, deadline, asyncio.get_running_loop()
        self._idle_s = limits.idle_s or sending.unwatched.idle_s
        self._receipt_s = limits.receipt_s or sending.unwatched.receipt_s
        self.is_over = self._is_written = False
        self._allow(limits.asked_s or self._idle_s)
        self._taken_bytes = 0
        self._next_look: asyncio.TimerHandle | None = None

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("an update is not text")

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._sending.has_begun, timeouts = True, self._sending.unwatched
        if (transport := cast(StreamWriter, writer).transport) is None:
            raise ConnectionResetError("the connection closed before the body")
        self._allow(self._idle_s)
        # A write only fills a buffer, which may hold half a minute's worth. So it is the second-best sign.
        is_watched = self._look(transport)
        async for piece in self._sending.body.pieces(self._sending.offset):
            if not is_watched:
                self._allow(timeouts.idle_s)
            await writer.write(piece.data)
        self._is_written = True
        if not (is_watched and self._look(transport)):
            self._allow(timeouts.receipt_s)

    def _look(self, transport: asyncio.Transport) -> bool:
        if self._next_look:
            self._next_look.cancel()
        if self.is_over or (seen := _acknowledged(transport)) is None:
            return False
        taken_bytes, ago_s, is_all = seen
        if is_all and self._is_written:
            self._allow(self._receipt_s - min(ago_s, self._idle_s / _LOOKS_IN_A_LIMIT))
            return True
        if taken_bytes > self._taken_bytes or is_all:  # then it is the caller that holds the next piece back
            self._allow(self._idle_s)
        self._taken_bytes = taken_bytes
        self._next_look = self._loop.call_later(self._idle_s / _LOOKS_IN_A_LIMIT, self._look, transport)
        return True

    def _allow(self, silence_s: float) -> None:
        if not (self.is_over or self._deadline.expired()):
            self._deadline.reschedule(self._loop.time() + silence_s)
