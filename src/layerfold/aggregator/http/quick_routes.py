"""Answers a phone's usual requests without aiohttp's tasks and objects.

It takes only a request that is plain in every way. At anything else the connection goes to aiohttp for good,
with the bytes untouched, so limits and malformed requests are judged in one place.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Mapping
from email.utils import formatdate
from http import HTTPStatus
from typing import cast

import msgspec

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import JSON_HEADERS, as_refusal, note_refusal
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.download import Found
from layerfold.aggregator.http.phone_routes import PhoneRoutes, Work
from layerfold.aggregator.http.plain_requests import Unusual, parse
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.sharing import tick
from layerfold.support.wire.connection import Connection

SHUTDOWN_S = 1.0
"""For the requests that are under way."""
_MOST_PIECES, _PIECES_S = 4, 1.0
"""Many clients send a head and its body apart."""
_TIDY_EVERY_S = 1.0
_BATCHED_PER_S = range(8, 400)
"""Phones turned away. With fewer, phones are scarce or a batch is empty. With more, the loop is warm."""
_STATUS_LINES = {
    status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n".encode() for status in HTTPStatus
}

_encode = msgspec.json.Encoder().encode


def _lines(headers: Mapping[str, str]) -> bytes:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode()


_JSON = _lines(JSON_HEADERS)


def _head(status: int, lines: bytes, size_bytes: int, keeps_alive: bool) -> bytes:
    length = b"" if status == HTTPStatus.NOT_MODIFIED else b"Content-Length: %d\r\n" % size_bytes
    return b"%b%b%b%b\r\n" % (
        _STATUS_LINES[status],
        lines,
        b"" if keeps_alive else b"Connection: close\r\n",
        length,
    )


class QuickRoutes:
    """Makes a protocol for each connection."""

    def __init__(
        self,
        aggregator: Aggregator,
        phones: PhoneRoutes,
        make_full: Callable[[], asyncio.Protocol],
    ) -> None:
        self.aggregator, self.phones, self.make_full = aggregator, phones, make_full
        self.needs_certificate = bool(aggregator.settings.tls and aggregator.settings.tls.ca)
        self.idle_since_s = OrderedDict[Connection, float]()
        self.tasks = set[asyncio.Task[None]]()
        self.date, self.is_closed = b"", False
        self.turned_away = 0
        self._note_date()

    def __call__(self) -> asyncio.Protocol:
        return _Caller(self)

    async def close(self) -> None:
        """Call this while the lanes still run, since a transfer ends only once its lane has let go."""
        if self.tasks:
            await asyncio.wait(self.tasks, timeout=SHUTDOWN_S)
        self.is_closed = True
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)

    async def run(self, door: Door) -> None:
        """Closes idle connections, and has phones heard in batches while the round has more than it needs."""
        settings = self.aggregator.settings
        while True:
            await tick(_TIDY_EVERY_S)
            is_batched = round(self.turned_away / _TIDY_EVERY_S) in _BATCHED_PER_S
            door.batch(settings.poll_s * is_batched)
            self.turned_away = 0
            self._note_date()
            while self.idle_since_s and next(iter(self.idle_since_s.values())) < now_s() - settings.idle_s:
                self.idle_since_s.popitem(last=False)[0].close()

    def _note_date(self) -> None:
        self.date = _lines({"Date": formatdate(usegmt=True)})


class _Caller(asyncio.Protocol):
    def __init__(self, routes: QuickRoutes) -> None:
        self._routes = routes
        self._unread, self._pieces = b"", 0
        self._is_answering = False
        self._too_slow: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._connection = cast(Connection, transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._end_waiting()

    def data_received(self, data: bytes) -> None:
        self._unread += data
        if self._is_answering:
            return self._connection.pause_reading()
        self._end_waiting()
        routes, request = self._routes, None
        if routes.is_closed:
            return self._connection.close()
        try:
            if routes.needs_certificate and not (
                self._connection.is_from_plain_port or self._connection.has_peer_certificate
            ):
                raise Unusual
            if (request := parse(self._unread)) is None:
                return self._wait_for_the_rest()
            if (got := routes.phones.route(request, self._connection)) is None:
                raise Unusual
        except Unusual:
            return self._hand_over()
        except Exception as error:
            self._unread, self._pieces = b"", 0
            return self._refuse(error, bool(request and request.keeps_alive))
        self._unread, self._pieces = b"", 0
        if isinstance(got, ComeBack):
            routes.turned_away += 1
            return self._write(200, _JSON, got, request.keeps_alive)
        self._is_answering = True
        keeps_alive = request.keeps_alive and request.method in ("GET", "POST")  # An upload took it over.
        routes.tasks.add(task := asyncio.create_task(self._answer(got, keeps_alive)))
        task.add_done_callback(routes.tasks.discard)

    async def _answer(self, work: Work, keeps_alive: bool) -> None:
        with self._connection.ending_on_failure():
            await self._work_and_write(work, keeps_alive)

    async def _work_and_write(self, work: Work, keeps_alive: bool) -> None:
        try:
            if isinstance(found := await work(), Found):
                await self._send(found, keeps_alive)
        except Exception as error:
            self._refuse(error, keeps_alive)
        else:
            if not isinstance(found, Found):
                self._write(200, _JSON, found, keeps_alive)
        self._is_answering = False
        if self._unread:
            self._connection.resume_reading()
            self._hand_over()

    async def _send(self, file: Found, keeps_alive: bool) -> None:
        async def begin() -> None:
            self._connection.write(head)

        head = _head(file.status, _lines(file.headers) + self._routes.date, file.size_bytes, keeps_alive)
        if file.is_small:
            self._connection.write(b"".join([head, *file.parts]))
        else:
            await self._routes.phones.downloads.send(file, self._connection, begin)
        self._rest(keeps_alive)

    def _refuse(self, error: Exception, keeps_alive: bool) -> None:
        headers = note_refusal(self._routes.aggregator, refusal := as_refusal(error))
        self._write(refusal.reason.status, _lines(headers) + _JSON, refusal.problem, keeps_alive)

    def _write(self, status: int, lines: bytes, message: object, keeps_alive: bool) -> None:
        connection, body = self._connection, _encode(message)
        answer = _head(status, lines + self._routes.date, len(body), keeps_alive) + body
        if not (keeps_alive and not self._unread and connection.answer_and_give_back(answer)):
            connection.write(answer)
            self._rest(keeps_alive)

    def _rest(self, keeps_alive: bool) -> None:
        if not keeps_alive:
            self._connection.close()
        elif not self._connection.is_closing():
            self._routes.idle_since_s[self._connection] = now_s()

    def _wait_for_the_rest(self) -> None:
        self._pieces += 1
        if self._pieces >= _MOST_PIECES:
            raise Unusual
        self._too_slow = asyncio.get_running_loop().call_later(_PIECES_S, self._hand_over)
        self._connection.read()  # or the body would wait for the next batch
        if self._connection.held:
            self._connection.deliver()

    def _end_waiting(self) -> None:
        self._routes.idle_since_s.pop(self._connection, None)
        if self._too_slow:
            self._too_slow.cancel()

    def _hand_over(self) -> None:
        self._end_waiting()
        if self._connection.is_from_plain_port:
            self._refuse(Refusal(Reason.NOT_FOUND, "this port serves only GET /v1/sealed/"), False)
        elif not self._connection.is_closing():
            self._connection.attach(protocol := self._routes.make_full())
            protocol.data_received(self._unread)
