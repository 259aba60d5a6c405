"""One kept connection of the event loop's, for one exchange at a time."""

import asyncio
import socket

from layerfold.storage.client.talk import Answer, Request, Talk
from layerfold.support.heard import NotHttp
from layerfold.support.wire import openssl
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials


class Line:
    """The loop watches it even while it is idle, to see it end. It shakes hands when it is first asked."""

    def __init__(
        self,
        connected: socket.socket,
        credentials: Credentials | None,
        host: str,
        talk: Talk,
        buffer: memoryview,
    ) -> None:
        """Any number of lines may share `buffer`."""
        context = credentials.context_for(connected.fileno()) if credentials else 0
        self._link = Link(connected.fileno(), context, False)
        if credentials:
            openssl.require_peer_name(self._link, host)
            if talk.protocol:
                openssl.offer_protocol(self._link, talk.protocol)
        self._socket, self._buffer, self._loop = connected, buffer, asyncio.get_running_loop()
        self._talk, self._wants_room = talk, False
        self.is_open = True
        self._why_closed = ""
        self._waiting: asyncio.Future[Answer] | None = None
        self._loop.add_reader(self._link.fd, self._read)

    def ask(self, request: Request) -> asyncio.Future[Answer]:
        """Any failure is an `OSError`. One who gives up must close the line."""
        if not self.is_open:
            raise ConnectionResetError(self._why_closed)
        waiting = self._waiting = self._loop.create_future()
        self._talk.ask(request)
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
        self._talk.close()
        waiting, self._waiting = self._waiting, None
        if waiting and not waiting.done():
            waiting.set_exception(why or ConnectionAbortedError(self._why_closed))

    def _write(self) -> None:
        link, unsent = self._link, self._talk.to_send
        del unsent[: link.send([unsent], 0)]
        if link.error:  # A server that refuses may hang up at once. Its reason is still there to read.
            self._read()
            self.close(openssl.failure(link))
        elif (wants_room := bool(unsent) and not link.awaits_handshake) != self._wants_room:
            self._wants_room = wants_room
            if wants_room:
                self._loop.add_writer(link.fd, self._write)
            else:
                self._loop.remove_writer(link.fd)

    def _read(self) -> None:
        link, buffer, talk = self._link, self._buffer, self._talk
        if talk.to_send and link.awaits_handshake and not link.error:
            return self._write()
        try:
            while (count := link.receive([buffer], len(buffer), 0)) == len(buffer):
                talk.hear(buffer)
            talk.hear(buffer[:count])
        except NotHttp as error:
            return self.close(error.with_traceback(None))
        if self._waiting and talk.answer:
            if not self._waiting.done():
                self._waiting.set_result(talk.answer)
            self._waiting = talk.answer = None
        if link.error or link.has_ended:
            self.close(openssl.failure(link))
        elif not self._waiting and (self._wants_room or not talk.keeps_alive):
            self.close()
        elif talk.to_send:
            self._write()
