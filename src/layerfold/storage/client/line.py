"""One kept HTTP connection of the event loop's, for one exchange at a time. httptools parses the answers."""

import asyncio
import socket
from typing import NamedTuple

import httptools

from layerfold.support.heard import NotHttp
from layerfold.support.wire import openssl
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials


class Answer(NamedTuple):
    status: int
    body: bytes


class Line:
    """The loop watches it even while it is idle, to see it end. It shakes hands when it is first asked."""

    def __init__(
        self, connected: socket.socket, credentials: Credentials | None, host: str, buffer: memoryview
    ) -> None:
        """Any number of lines may share `buffer`."""
        self._link = Link(connected.fileno(), credentials.context() if credentials else 0, False)
        if credentials:
            openssl.require_peer_name(self._link, host)
        self._socket, self._buffer, self._loop = connected, buffer, asyncio.get_running_loop()
        self.is_open = True
        self._why_closed = ""
        self._waiting: asyncio.Future[Answer] | None = None
        self._unsent, self._wants_room = memoryview(b""), False
        self._status, self._keeps_alive, self._is_whole, self._pieces = 0, False, False, list[bytes]()
        self.on_body = self._pieces.append
        self._parser = httptools.HttpResponseParser(self)
        self._loop.add_reader(self._link.fd, self._read)

    def ask(self, request: bytes) -> asyncio.Future[Answer]:
        """Any failure is an `OSError`. One who gives up must close the line."""
        if not self.is_open:
            raise ConnectionResetError(self._why_closed)
        waiting = self._waiting = self._loop.create_future()
        self._unsent, self._is_whole = memoryview(request), False
        self._write()
        return waiting

    def close(self, why: OSError | None = None) -> None:
        if not self.is_open:
            return
        self.is_open, self._why_closed = False, str(why or "the connection is closed")
        self._loop.remove_reader(self._link.fd)
        self._loop.remove_writer(self._link.fd)
        self._link.say_goodbye()
        self._socket.close()
        del self._parser  # It refers back, and nothing here should wait for the collector.
        waiting, self._waiting = self._waiting, None
        if waiting and not waiting.done():
            waiting.set_exception(why or ConnectionAbortedError(self._why_closed))

    def _write(self) -> None:
        link = self._link
        self._unsent = self._unsent[link.send([self._unsent], 0) :]
        if link.error:  # A server that refuses may hang up at once. Its reason is still there to read.
            self._read()
            self.close(openssl.failure(link))
        elif (wants_room := bool(self._unsent) and not link.awaits_handshake) != self._wants_room:
            self._wants_room = wants_room
            if wants_room:
                self._loop.add_writer(link.fd, self._write)
            else:
                self._loop.remove_writer(link.fd)

    def _read(self) -> None:
        link, buffer = self._link, self._buffer
        if self._unsent and link.awaits_handshake and not link.error:
            return self._write()
        try:
            while (count := link.receive([buffer], len(buffer), 0)) == len(buffer):
                self._parser.feed_data(buffer)
            self._parser.feed_data(buffer[:count])
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            return self.close(NotHttp(f"its answer is not plain HTTP: {error.__context__ or error}"))
        if self._waiting and self._is_whole:
            if not self._waiting.done():
                self._waiting.set_result(Answer(self._status, b"".join(self._pieces)))
            self._waiting = None
            self._pieces.clear()
            if self._unsent or not self._keeps_alive:
                self.close()
        if link.error or link.has_ended:
            self.close(openssl.failure(link))

    def on_message_begin(self) -> None:
        if self._is_whole or not self._waiting:  # It must not pass for the next request's answer.
            raise NotHttp("nothing was asked")

    def on_headers_complete(self) -> None:
        self._status, self._keeps_alive = self._parser.get_status_code(), self._parser.should_keep_alive()

    def on_message_complete(self) -> None:
        self._is_whole = True
