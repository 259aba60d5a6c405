"""Answers a phone's usual requests without aiohttp's tasks and objects.

It takes only a request that is plain in every way. At anything else the connection goes to aiohttp for good,
with the bytes untouched, so limits and malformed requests are judged in one place.
"""

import asyncio
import functools
import re
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Mapping
from email.utils import formatdate
from http import HTTPStatus
from typing import cast

import msgspec

from layerfold.aggregator.bodies.reader import BodyStart
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http import download
from layerfold.aggregator.http.answers import JSON_HEADERS, Patience, as_refusal, note_refusal
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.aggregator.http.plain_requests import PlainRequest, Unusual, parse
from layerfold.aggregator.http.upload_routes import UploadRoutes
from layerfold.protocol.messages import CheckIn, ComeBack, Receipt
from layerfold.protocol.reasons import Reason
from layerfold.support.clock import now_s
from layerfold.support.sharing import tick
from layerfold.support.wire.connection import Connection

_UPDATE = re.compile(rb"/v1/updates/(\w+)")
_FILE = re.compile(rb"/v1/files/(\w[\w.-]*)")
_LATEST = re.compile(rb"/v1/versions/latest(?:\?seen=([0-9]+))?")
_LENGTH = re.compile(rb"[0-9]{1,18}")
_CONDITIONS = (b"range", b"if-none-match")
_OK = b"200 OK"
SHUTDOWN_S = 1.0
"""For the requests that are under way."""
_MOST_PIECES, _PIECES_S = 4, 1.0
"""Many clients send a head and its body apart."""
_TIDY_EVERY_S = 1.0
_BATCHED_PER_S = range(8, 400)
"""Phones turned away. With fewer, phones are scarce or a batch is empty. With more, the loop is warm."""

_Work = Callable[[], Awaitable[object]]
"""Gives a message, or None once it has sent an answer of its own."""

_decode_check_in = msgspec.json.Decoder(CheckIn).decode
_encode = msgspec.json.Encoder().encode


def _lines(headers: Mapping[str, str]) -> bytes:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode()


_JSON = _lines(JSON_HEADERS)


def _head(status: bytes, lines: bytes, size_bytes: int, keeps_alive: bool) -> bytes:
    ending = b"" if keeps_alive else b"Connection: close\r\n"
    return b"HTTP/1.1 %b\r\n%b%bContent-Length: %d\r\n\r\n" % (status, lines, ending, size_bytes)


class QuickRoutes:
    """Makes a protocol for each connection."""

    def __init__(
        self,
        aggregator: Aggregator,
        uploads: UploadRoutes,
        downloads: download.Downloads,
        make_full: Callable[[], asyncio.Protocol],
    ) -> None:
        self._uploads, self._downloads = uploads, downloads
        self.aggregator, self.make_full = aggregator, make_full
        self.needs_certificate = bool(aggregator.settings.tls and aggregator.settings.tls.ca)
        self.idle_since_s = OrderedDict[Connection, float]()
        self.tasks = set[asyncio.Task[None]]()
        self._patience = Patience(Reason.UNAVAILABLE)
        self.date, self.is_closed = b"", False
        self._phones, self._turned_away = PhoneRoutes(aggregator), 0
        self._note_date()

    def __call__(self) -> asyncio.Protocol:
        return _Caller(self)

    def route(self, request: PlainRequest, connection: Connection) -> ComeBack | _Work:
        """The answer, or the work that gives it."""
        if request.target == b"/v1/check-in":
            try:
                check_in = _decode_check_in(request.body)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                raise Unusual from None
            got = self.aggregator.desk.check_in(request.token, check_in)
            if isinstance(got, ComeBack):
                self._turned_away += 1
                return got
            return self._promptly(self.aggregator.desk.invite, got)
        if named := _UPDATE.fullmatch(request.target):
            if request.method != b"GET":
                return self._upload(request, named[1].decode(), connection)
            return functools.partial(self._uploads.look_up, request.token, named[1].decode())
        if (named := _FILE.fullmatch(request.target)) and request.headers.keys().isdisjoint(_CONDITIONS):
            return functools.partial(self._download, named[1].decode(), connection, request.keeps_alive)
        if request.target == b"/v1/release":
            return self._promptly(self._phones.release_for, request.token)
        if named := _LATEST.fullmatch(request.target):
            return self._promptly(self._phones.latest_for, request.token, (named[1] or b"0").decode())
        raise Unusual

    def _promptly(self, work: Callable[..., Awaitable[object]], *arguments: object) -> _Work:
        return functools.partial(self._patience.run, self.aggregator, functools.partial(work, *arguments))

    def _upload(self, request: PlainRequest, digest: str, connection: Connection) -> _Work:
        headers, token = request.headers, request.token
        length = headers.get(b"content-length", b"")
        offset = headers.get(b"upload-offset", b"").decode("latin-1") if request.method == b"PATCH" else None
        if not _LENGTH.fullmatch(length) or not (offset is None or offset.isdigit()):
            raise Unusual
        is_read = int(length) == len(request.body)

        def on_end() -> None:
            nonlocal is_read
            is_read = True

        async def take() -> Receipt:
            try:
                return await self._uploads.take(token, digest, offset, start, connection)
            finally:
                if not is_read:
                    connection.linger()

        early = [request.body + connection.take_over()]  # A slow upload keeps it no longer than it must.
        start = BodyStart(int(length), b"expect" in headers, early.pop, on_end)
        return take

    async def _download(self, name: str, connection: Connection, keeps_alive: bool) -> None:
        async def begin() -> None:
            connection.write(head)

        file = await self._downloads.find(name)
        head = _head(_OK, _lines(download.headers_of(file.name)) + self.date, file.size_bytes, keeps_alive)
        if file.is_small:
            connection.write(b"".join([head, *file.parts]))
        else:
            await self._downloads.send(file, connection, begin)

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
            is_batched = round(self._turned_away / _TIDY_EVERY_S) in _BATCHED_PER_S
            door.batch(settings.poll_s * is_batched)
            self._turned_away = 0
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
            if routes.needs_certificate and not self._connection.has_peer_certificate:
                raise Unusual
            if (request := parse(self._unread)) is None:
                return self._wait_for_the_rest()
            got = routes.route(request, self._connection)
        except Unusual:
            return self._hand_over()
        except Exception as error:
            self._unread, self._pieces = b"", 0
            return self._refuse(error, bool(request and request.keeps_alive))
        self._unread, self._pieces = b"", 0
        if isinstance(got, ComeBack):
            return self._write(_OK, _JSON, got, request.keeps_alive)
        self._is_answering = True
        keeps_alive = request.keeps_alive and request.method in (b"GET", b"POST")  # An upload took it over.
        routes.tasks.add(task := asyncio.create_task(self._answer(got, keeps_alive)))
        task.add_done_callback(routes.tasks.discard)

    async def _answer(self, work: _Work, keeps_alive: bool) -> None:
        with self._connection.ending_on_failure():
            await self._work_and_write(work, keeps_alive)

    async def _work_and_write(self, work: _Work, keeps_alive: bool) -> None:
        try:
            message = await work()
        except Exception as error:
            self._refuse(error, keeps_alive)
        else:
            if message is None:
                self._rest(keeps_alive)
            else:
                self._write(_OK, _JSON, message, keeps_alive)
        self._is_answering = False
        if self._unread:
            self._connection.resume_reading()
            self._hand_over()

    def _refuse(self, error: Exception, keeps_alive: bool) -> None:
        refusal = as_refusal(error)
        status, headers = HTTPStatus(refusal.reason.status), note_refusal(self._routes.aggregator, refusal)
        self._write(
            f"{status.value} {status.phrase}".encode(), _lines(headers) + _JSON, refusal.problem, keeps_alive
        )

    def _write(self, status: bytes, lines: bytes, message: object, keeps_alive: bool) -> None:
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
        if not self._connection.is_closing():
            self._connection.attach(protocol := self._routes.make_full())
            protocol.data_received(self._unread)
