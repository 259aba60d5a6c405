"""Answers the requests that every phone of the fleet makes, without aiohttp's tasks and objects.

It takes only a request that is plain in every way, and httptools parses it. At anything else the connection
goes to aiohttp for good, with the bytes untouched, so limits and malformed requests are judged in one place.
"""

import asyncio
import functools
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Mapping
from email.utils import formatdate
from http import HTTPStatus
from typing import NamedTuple, cast

import httptools
import msgspec

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import JSON_HEADERS, MAX_HEADERS, Patience, as_refusal, note_refusal
from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.aggregator.state.tracker import now_s
from layerfold.protocol.messages import CheckIn, ComeBack
from layerfold.protocol.reasons import Reason
from layerfold.support.wire.connection import Connection
from layerfold.support.wire.hearing import Hearing

_OPENINGS = (b"POST /v1/check-in ", b"GET /v1/versions/latest", b"GET /v1/release ")
_MOST_BYTES = 8000
"""Less than aiohttp allows one line."""
_MOST_PIECES, _PIECES_S = 4, 1.0
"""Many clients send a head and its body apart."""
_TIDY_EVERY_S = 1.0
_BATCH_POLLS = 0.4
_BATCHED_PER_S = range(8, 400)
"""Phones turned away. With fewer, phones are scarce or a batch is empty. With more, the loop is warm."""

_decode_check_in = msgspec.json.Decoder(CheckIn).decode
_encode = msgspec.json.Encoder().encode


def _lines(headers: Mapping[str, str]) -> bytes:
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items()).encode()


class _Request(NamedTuple):
    target: bytes
    token: str
    body: bytes
    keeps_alive: bool


class _Unusual(Exception):
    pass


class _Heard:
    """What httptools calls. Where it can be, that is a built-in method, which costs far less."""

    def __init__(self) -> None:
        self.targets, self.pieces, self.headers = list[bytes](), list[bytes](), dict[bytes, bytes]()
        self.on_url, self.on_body = self.targets.append, self.pieces.append
        self.on_header = self.headers.__setitem__
        self.begun, self.has_ended, self.keeps_alive = 0, False, False
        self.parser = httptools.HttpRequestParser(self)

    def on_message_begin(self) -> None:
        self.begun += 1

    def on_message_complete(self) -> None:
        self.has_ended, self.keeps_alive = True, self.parser.should_keep_alive()


def _parse(data: bytes) -> _Request | None:
    """None if more of it is to come."""
    if len(data) > _MOST_BYTES or not data.startswith(_OPENINGS):
        raise _Unusual
    parser = (heard := _Heard()).parser
    try:
        parser.feed_data(data)
    except (httptools.HttpParserError, httptools.HttpParserUpgrade):
        raise _Unusual from None
    finally:
        del heard.parser  # It refers back, and nothing here should wait for the collector.
    names = {name.lower(): value for name, value in heard.headers.items()}
    if heard.begun > 1 or b"expect" in names:
        raise _Unusual
    if not heard.has_ended:
        return None
    authorization = names.get(b"authorization", b"")
    is_plain = b"host" in names and authorization.isascii() and parser.get_http_version() == "1.1"
    # One line for each name, so that no header came twice.
    if not is_plain or data.count(b"\r\n") != len(names) + 2 or len(names) > MAX_HEADERS // 2:
        raise _Unusual
    token = authorization.decode().partition(" ")[2].strip()
    return _Request(heard.targets[0], token, b"".join(heard.pieces), heard.keeps_alive)


class QuickRoutes:
    """Makes a protocol for each connection."""

    def __init__(self, aggregator: Aggregator, make_full: Callable[[], asyncio.Protocol]) -> None:
        self.aggregator, self.make_full = aggregator, make_full
        self.needs_certificate = bool(aggregator.settings.tls and aggregator.settings.tls.ca)
        self.idle_since_s = OrderedDict[Connection, float]()
        self.tasks = set[asyncio.Task[None]]()
        self.patience = Patience(Reason.UNAVAILABLE)
        self.head = b""
        self._phones, self._turned_away = PhoneRoutes(aggregator), 0
        self._write_head()

    def __call__(self) -> asyncio.Protocol:
        return _Caller(self)

    def route(self, request: _Request) -> ComeBack | Callable[[], Awaitable[object]]:
        """The answer, or the work that gives it."""
        if request.target == b"/v1/check-in":
            try:
                check_in = _decode_check_in(request.body)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                raise _Unusual from None
            got = self.aggregator.desk.check_in(request.token, check_in)
            if isinstance(got, ComeBack):
                self._turned_away += 1
                return got
            return functools.partial(self.aggregator.desk.invite, got)
        if request.target == b"/v1/release":
            return functools.partial(self._phones.release_for, request.token)
        path, has_seen, seen = request.target.partition(b"?seen=")
        if path == b"/v1/versions/latest" and (seen.isdigit() or not has_seen):
            return functools.partial(self._phones.latest_for, request.token, seen.decode() or "0")
        raise _Unusual

    async def run(self, hearing: Hearing) -> None:
        """Closes idle connections, and has phones heard in batches while the round has more than it needs."""
        settings = self.aggregator.settings
        while True:
            await asyncio.sleep(_TIDY_EVERY_S)
            is_batched = round(self._turned_away / _TIDY_EVERY_S) in _BATCHED_PER_S
            hearing.batch(_BATCH_POLLS * settings.poll_s * is_batched)
            self._turned_away = 0
            self._write_head()
            while self.idle_since_s and next(iter(self.idle_since_s.values())) < now_s() - settings.idle_s:
                self.idle_since_s.popitem(last=False)[0].close()

    def _write_head(self) -> None:
        self.head = _lines(JSON_HEADERS | {"Date": formatdate(usegmt=True)})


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
        try:
            if routes.needs_certificate and not self._connection.has_peer_certificate:
                raise _Unusual
            if (request := _parse(self._unread)) is None:
                return self._wait_for_the_rest()
            got = routes.route(request)
        except _Unusual:
            return self._hand_over()
        except Exception as error:
            self._unread, self._pieces = b"", 0
            return self._refuse(error, bool(request and request.keeps_alive))
        self._unread, self._pieces = b"", 0
        if isinstance(got, ComeBack):
            return self._write(b"200 OK\r\n", got, request.keeps_alive)
        self._is_answering = True
        routes.tasks.add(task := asyncio.create_task(self._answer(got, request.keeps_alive)))
        task.add_done_callback(routes.tasks.discard)

    async def _answer(self, work: Callable[[], Awaitable[object]], keeps_alive: bool) -> None:
        try:
            message = await self._routes.patience.run(self._routes.aggregator, work)
        except Exception as error:
            self._refuse(error, keeps_alive)
        else:
            self._write(b"200 OK\r\n", message, keeps_alive)
        self._is_answering = False
        if self._unread:
            self._connection.resume_reading()
            self._hand_over()

    def _refuse(self, error: Exception, keeps_alive: bool) -> None:
        refusal = as_refusal(error)
        status, headers = HTTPStatus(refusal.reason.status), note_refusal(self._routes.aggregator, refusal)
        self._write(
            f"{status.value} {status.phrase}\r\n".encode() + _lines(headers), refusal.problem, keeps_alive
        )

    def _write(self, opening: bytes, message: object, keeps_alive: bool) -> None:
        connection, body = self._connection, _encode(message)
        head = self._routes.head if keeps_alive else self._routes.head + b"Connection: close\r\n"
        answer = b"HTTP/1.1 %b%bContent-Length: %d\r\n\r\n%b" % (opening, head, len(body), body)
        if keeps_alive and not self._unread and connection.answer_and_give_back(answer):
            return
        connection.write(answer)
        if not keeps_alive:
            connection.close()
        elif not connection.is_closing():
            self._routes.idle_since_s[connection] = now_s()

    def _wait_for_the_rest(self) -> None:
        self._pieces += 1
        if self._pieces >= _MOST_PIECES:
            raise _Unusual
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
