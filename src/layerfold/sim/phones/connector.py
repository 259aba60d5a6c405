"""Lets the real client run over a simulated phone's lines."""

import asyncio
from collections import deque
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from layerfold.client.servers import KEPT_S
from layerfold.sim.phones.line import Dialler, Line

_INBOX = memoryview(bytearray(256 << 10))


class _Transport(asyncio.Transport):
    """It keeps what it is given without a copy, so a writer must not change that."""

    def __init__(self, line: Line, protocol: asyncio.Protocol) -> None:
        super().__init__({"socket": line.socket})
        self._line, self._protocol = line, protocol
        self._loop, self._descriptor = asyncio.get_running_loop(), line.socket.fileno()
        self._unsent: deque[memoryview] = deque()
        self._is_reading = self._awaits_room = self._is_closing = self._has_ended = False
        protocol.connection_made(self)
        self.resume_reading()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_closing or not data:
            return
        self._unsent.append(memoryview(data))
        if len(self._unsent) == 1 and not self._send():
            self._protocol.pause_writing()

    def _send(self) -> bool:
        """Return whether all has gone."""
        try:
            while self._unsent and not (left := self._line.send_some(self._unsent[0])):
                self._unsent.popleft()
        except OSError as error:
            self._end(error)
            return False
        if self._unsent:
            self._unsent[0] = left
        self._await_room(bool(self._unsent) and not self._line.is_shaking_hands)
        return not self._unsent

    def _await_room(self, is_wanted: bool) -> None:
        if is_wanted and not self._awaits_room:
            self._loop.add_writer(self._descriptor, self._send_the_rest)
        elif self._awaits_room and not is_wanted:
            self._loop.remove_writer(self._descriptor)
        self._awaits_room = is_wanted

    def _send_the_rest(self) -> None:
        if self._send():
            self._protocol.resume_writing()
            if self._is_closing:
                self._end(None)

    def _receive(self) -> None:
        if self._line.is_shaking_hands:  # A server that speaks first, or hangs up, has failed.
            return self._send_the_rest() if self._unsent else self._end(None)
        try:
            while self._is_reading:
                count = self._line.receive_some(_INBOX)
                if count and not self._is_closing:
                    self._protocol.data_received(bytes(_INBOX[:count]))
                if self._line.has_ended and not count:
                    self._end(None)
                elif count < len(_INBOX) and not self._line.has_ended:
                    return
        except OSError as error:
            self._end(error)

    def _end(self, error: OSError | None) -> None:
        if not self._has_ended:
            self._is_closing = self._has_ended = True
            self.pause_reading()
            self._await_room(False)
            self._line.socket.close()
            self._loop.call_soon(self._protocol.connection_lost, error)

    def close(self) -> None:
        self._is_closing = True
        if not self._unsent:
            self._end(None)

    def abort(self) -> None:
        self._end(None)

    def is_closing(self) -> bool:
        return self._is_closing

    def get_write_buffer_size(self) -> int:
        return sum(map(len, self._unsent))

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not (self._is_reading or self._has_ended):
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._receive)
            if not self._line.is_shaking_hands:
                self._loop.call_soon(self._receive)  # OpenSSL may hold bytes that no poller sees.


class _Connector(aiohttp.BaseConnector):
    def __init__(self, dialler: Dialler, keeps_lines: bool) -> None:
        super().__init__(
            limit=0, force_close=not keeps_lines, keepalive_timeout=KEPT_S if keeps_lines else None
        )
        self._dialler = dialler

    async def _create_connection(self, req: aiohttp.ClientRequest, *_: Any, **__: Any) -> ResponseHandler:
        protocol = ResponseHandler(asyncio.get_running_loop())
        _Transport(await self._dialler.dial(str(req.url)), protocol)
        return protocol


def open_session(dialler: Dialler, keeps_lines: bool = True) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=_Connector(dialler, keeps_lines),
        timeout=aiohttp.ClientTimeout(),
        cookie_jar=aiohttp.DummyCookieJar(),
        headers={"Accept-Encoding": "identity"},
        read_bufsize=1 << 20,
    )
