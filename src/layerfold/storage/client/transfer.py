"""Moves blob bytes on blocking sockets, in threads, so that they use any core and leave the GIL free."""

import asyncio
import contextlib
import socket
import struct
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import Any, NamedTuple, TypeVar, cast

from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.storage import bulk, messages, pacing
from layerfold.storage.settings import address
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream

T = TypeVar("T")

CONNECT_TIMEOUT_S = 3.0
SILENCE_TIMEOUT_S = 15.0
MAX_TRANSFERS = 32
MAX_IDLE = 12
LARGE_BYTES = 1 << 20


class HasWhole(Unavailable):
    """The node was asked for pieces, and has the whole blob."""


class Answer(NamedTuple):
    """All that one node has of a blob."""

    sound: dict[str, names.Bytes]
    """The blob or its pieces, by name."""
    is_damaged: bool
    """It sent something that did not match its name."""
    is_caught_up: bool


class Link:
    """The connections to one node. It has its own threads, so a silent node holds up no other."""

    def __init__(
        self,
        url: str,
        credentials: Credentials | None,
        vouch: Callable[[str], Awaitable[bool]],
        headers: Callable[[], Mapping[str, str]],
    ) -> None:
        self._url, self._vouch, self._headers = url, vouch, headers
        self._address = address(url)
        self._credentials = credentials if url.startswith("https:") else None
        self._idle: list[HTTPConnection] = []
        self._threads = ThreadPoolExecutor(MAX_TRANSFERS, "blob-link")

    async def put(self, blobs: Mapping[str, memoryview], doomed: Sequence[str]) -> None:
        def send(connection: HTTPConnection) -> None:
            listed = list(blobs)
            for start in range(0, len(listed), messages.MAX_BATCH_BLOBS):
                sizes = {name: len(blobs[name]) for name in listed[start : start + messages.MAX_BATCH_BLOBS]}
                described = {
                    messages.BATCH_HEADER: messages.describe_batch(sizes),
                    "Content-Length": str(sum(sizes.values())),
                }
                if doomed and not start:
                    described[messages.DELETE_HEADER] = ",".join(doomed)
                connection.request("POST", messages.BLOBS, headers={**self._headers(), **described})
                # A node that refuses hangs up at once. Its reason is still there to read.
                with contextlib.suppress(ConnectionError):
                    for name in sizes:
                        connection.sock.sendall(blobs[name])
                _accepted(connection.getresponse()).read()

        await self._run(send)

    async def get(
        self, blob: str, may_be_whole: bool, on_listing: Callable[[dict[str, int]], None]
    ) -> Answer:
        """`on_listing` is called with the names and sizes of what the node is about to send."""

        def fetch(connection: HTTPConnection) -> Answer:
            wanted = {messages.WANT_HEADER: "any" if may_be_whole else "pieces"}
            connection.request("GET", f"{messages.BLOBS}/{blob}", headers={**self._headers(), **wanted})
            sock, response = cast(Stream, connection.sock), connection.getresponse()
            if response.status in (messages.ABSENT, messages.SURELY_ABSENT):
                response.read()
                return Answer({}, False, response.status == messages.SURELY_ABSENT)
            listing = _accepted(response).getheader(messages.BATCH_HEADER)
            sizes = messages.read_batch(listing) if listing else {blob: response.length or 0}
            loop.call_soon_threadsafe(on_listing, sizes)
            body, start, sound = _body(sock, response), 0, {}
            for name, size_bytes in sizes.items():
                data = body if name == blob else memoryview(body)[start : start + size_bytes]
                start += size_bytes
                if names.matches(name, data):
                    sound[name] = data
            return Answer(sound, len(sound) < len(sizes), messages.CAUGHT_UP_HEADER in response.headers)

        loop = asyncio.get_running_loop()
        return await self._run(fetch)

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
        while self._idle:
            self._idle.pop().close()

    async def _run(self, exchange: Callable[[HTTPConnection], T]) -> T:
        if self._idle:
            began = time.monotonic()
            try:
                return await self._on(self._idle.pop(), exchange)
            except _Broken:
                # The node may have closed it while it lay idle, or have restarted since.
                if time.monotonic() - began > CONNECT_TIMEOUT_S:
                    raise
        return await self._on(HTTPConnection(*self._address), exchange)

    async def _on(self, connection: HTTPConnection, exchange: Callable[[HTTPConnection], T]) -> T:
        def connect() -> None:
            connected = socket.create_connection(self._address, CONNECT_TIMEOUT_S)
            connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = Stream(connected, self._credentials, self._address[0])
            connection.sock.settimeout(SILENCE_TIMEOUT_S)
            pacing.pace(connection.sock)

        work: Future[Any]
        reusable, vouched = False, True
        try:
            if not connection.sock:
                await asyncio.wrap_future(work := self._threads.submit(connect))
                vouched = await self._vouch(self._url)
            work = self._threads.submit(exchange, connection)
            result: T = await asyncio.wrap_future(work)
            reusable = vouched
            return result
        except HasWhole:
            reusable = vouched
            raise
        except (OSError, HTTPException) as error:
            raise _Broken(str(error) or type(error).__name__) from None
        finally:
            if reusable and len(self._idle) < MAX_IDLE:
                self._idle.append(connection)
            else:
                if sock := connection.sock:
                    with contextlib.suppress(OSError):
                        # Or the kernel would go on pushing what it holds down a link that is too slow.
                        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                        sock.shutdown(socket.SHUT_RDWR)  # wakes the thread
                work.add_done_callback(lambda _: connection.close())


class _Broken(Unavailable):
    pass


def _body(sock: Stream, response: HTTPResponse) -> names.Bytes:
    if not response.length or response.length < LARGE_BYTES:
        return response.read()
    from layerfold.support.pages import recycled_buffer  # NumPy is slow to import.

    with response:
        data = recycled_buffer(response.length)
        bulk.receive(sock, response.fp, data)
    return data


def _accepted(response: HTTPResponse) -> HTTPResponse:
    if response.status != 200:
        reason = response.read().decode(errors="replace").strip()
        raise (HasWhole if response.status == messages.HAS_WHOLE else Unavailable)(reason)
    return response
