"""Moves blob bytes on blocking sockets, in threads, so that they use any core and leave the GIL free."""

import asyncio
import contextlib
import socket
import struct
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple, TypeVar

from layerfold.errors import NoRoom, Unavailable
from layerfold.protocol import names
from layerfold.storage import messages, pacing
from layerfold.storage.channel import Channel, Head
from layerfold.storage.settings import address
from layerfold.support.threads import Pool
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream

T = TypeVar("T")

CONNECT_TIMEOUT_S = 3.0
SILENCE_TIMEOUT_S = 15.0
KEEPALIVE = {socket.TCP_KEEPIDLE: 10, socket.TCP_KEEPINTVL: 3, socket.TCP_KEEPCNT: 5}
"""Probes keep a firewall from forgetting an idle connection, and in 25 s end one that it has forgotten."""
MAX_TRANSFERS = 32
MAX_IDLE = 12
CONNECTION_BYTES = 64 << 30
"""It is not used again after this. TLS allows one AES-GCM key 389 GB, and OpenSSL never changes it."""
LARGE_BYTES = 1 << 20
_RATES_KEPT = 16
_REASON_BYTES = 4096


class OtherHash(Unavailable):
    """The bytes changed on their way, or while they were being sent."""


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
        self._address, self._host = address(url), url.partition("//")[2]
        self._credentials = credentials if url.startswith("https:") else None
        self._idle: list[Channel] = []
        self._threads = Pool(MAX_TRANSFERS, "blob-link")
        self._crowding = pacing.Crowding()
        self._rates: tuple[int, ...] = ()
        self.distance_s = 0.0
        """The shortest round trip of any connection's handshake with the node. 0 before the first."""

    @property
    def bytes_per_s(self) -> int:
        """The way to the node is at least this fast, by the last few large writes. 0 before any."""
        return max(self._rates, default=0)

    async def put(self, blobs: Mapping[str, memoryview], doomed: Sequence[str]) -> None:
        def send(channel: Channel) -> None:
            listed = list(blobs)
            for start in range(0, len(listed), messages.MAX_BATCH_BLOBS):
                sizes = {name: len(blobs[name]) for name in listed[start : start + messages.MAX_BATCH_BLOBS]}
                described = {
                    messages.BATCH_HEADER: messages.describe_batch(sizes),
                    "Content-Length": sum(sizes.values()),
                }
                if doomed and not start:
                    described[messages.DELETE_HEADER] = ",".join(doomed)
                self._store(channel, described, [blobs[name] for name in sizes])

        await self._run(send)

    def _store(self, channel: Channel, described: Mapping[str, object], body: Sequence[memoryview]) -> None:
        try:
            with pacing.paced(channel.stream):
                self._post(channel, dict(described), body)
        except (OSError, OtherHash):
            self._crowding.doubt()
            raise

    def _post(self, channel: Channel, headers: dict[str, object], body: Sequence[memoryview]) -> None:
        may_crowd = pacing.may_crowd(channel.stream, sum(map(len, body)))
        before = pacing.counts_of(channel.stream) if may_crowd else None
        if word := may_crowd and self._crowding.word:
            headers[messages.TURN_HEADER] = word
        waited_s = 0.0
        # A node that refuses hangs up at once. Its reason is still there to read.
        with contextlib.suppress(ConnectionError):
            if word:
                self._ask(channel, f"POST {messages.BLOBS}", headers)
                waited_s = _wait_for_turn_s(channel) if word else 0.0
                channel.send_body(body)
            else:
                self._ask(channel, f"POST {messages.BLOBS}", headers, *body)
        _words(channel, _accepted(channel, channel.read_head(is_request=False)))
        if sum(map(len, body)) >= LARGE_BYTES:
            self._rates = *self._rates[1 - _RATES_KEPT :], pacing.delivered_bytes_per_s(channel.stream)
        if before:
            self._crowding.observe(before, pacing.counts_of(channel.stream), waited_s)

    async def get(
        self, blob: str, may_be_whole: bool, on_listing: Callable[[dict[str, int]], None]
    ) -> Answer:
        """`on_listing` is called with the names and sizes of what the node is about to send."""

        def fetch(channel: Channel) -> Answer:
            wanted = {messages.WANT_HEADER: "any" if may_be_whole else "pieces"}
            self._ask(channel, f"GET {messages.BLOBS}/{blob}", wanted)
            head = _after_waiting(channel)
            if head.status in (messages.ABSENT, messages.SURELY_ABSENT):
                _words(channel, head)
                return Answer({}, False, head.status == messages.SURELY_ABSENT)
            listing = _accepted(channel, head).headers.get(messages.BATCH_HEADER)
            sizes = messages.read_batch(listing) if listing else {blob: head.body_bytes}
            loop.call_soon_threadsafe(on_listing, sizes)
            body, start, sound = _body(channel, head.body_bytes), 0, {}
            for name, size_bytes in sizes.items():
                data = body if name == blob else memoryview(body)[start : start + size_bytes]
                start += size_bytes
                if names.matches(name, data):
                    sound[name] = data
            return Answer(sound, len(sound) < len(sizes), messages.CAUGHT_UP_HEADER in head.headers)

        loop = asyncio.get_running_loop()
        return await self._run(fetch)

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._close_idle()

    def _close_idle(self) -> None:
        while self._idle:
            self._idle.pop().stream.close()

    def _ask(self, channel: Channel, what: str, headers: Mapping[str, object], *body: memoryview) -> None:
        channel.send(f"{what} HTTP/1.1", {"Host": self._host, **self._headers(), **headers}, *body)

    async def _run(self, exchange: Callable[[Channel], T]) -> T:
        if self._idle:
            try:
                return await self._on([self._idle.pop()], exchange)
            except _Broken:
                # The node or a firewall may have dropped it, and the others have lain idle for longer.
                self._close_idle()
        return await self._on([], exchange)

    async def _on(self, opened: list[Channel], exchange: Callable[[Channel], T]) -> T:
        """`opened` holds the connection, once there is one."""

        def connect() -> None:
            connected = socket.create_connection(self._address, CONNECT_TIMEOUT_S)
            prepare_to_keep(connected)
            seen_s = pacing.counts_of(connected).least_round_trip_us / 1e6
            self.distance_s = min(self.distance_s or seen_s, seen_s)
            opened.append(Channel(stream := Stream(connected, self._credentials, self._address[0])))
            stream.settimeout(SILENCE_TIMEOUT_S)

        def close(_: object) -> None:
            for channel in opened:
                channel.stream.close()

        work: Future[Any] = Future()
        reusable, vouched = False, True
        try:
            if not opened:
                await asyncio.wrap_future(work := self._threads.submit(connect))
                vouched = await self._vouch(self._url)
            work = self._threads.submit(exchange, opened[0])
            result: T = await asyncio.wrap_future(work)
            reusable = vouched
            return result
        except HasWhole:
            reusable = vouched
            raise
        except OSError as error:
            raise _Broken(str(error) or type(error).__name__) from None
        finally:
            if reusable and len(self._idle) < MAX_IDLE and opened[0].body_bytes < CONNECTION_BYTES:
                self._idle += opened
            else:
                for stream in (channel.stream for channel in opened):
                    with contextlib.suppress(OSError):
                        # Or the kernel would go on pushing what it holds down a link that is too slow.
                        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                        stream.shutdown(socket.SHUT_RDWR)  # wakes the thread
                work.add_done_callback(close)
            del work  # Its error refers to this frame, and that cycle would keep the blobs' memory.


def prepare_to_keep(connected: socket.socket) -> None:
    connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connected.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in KEEPALIVE.items():
        connected.setsockopt(socket.IPPROTO_TCP, option, value)


class _Broken(Unavailable):
    pass


def _after_waiting(channel: Channel) -> Head:
    while (head := channel.read_head(is_request=False)).status == messages.KEEP_WAITING:
        pass
    return head


def _wait_for_turn_s(channel: Channel) -> float:
    began_s = time.monotonic()
    if (head := _after_waiting(channel)).status != messages.GO_ON:
        raise Unavailable(_words(channel, head))
    return time.monotonic() - began_s


def _body(channel: Channel, size_bytes: int) -> names.Bytes:
    if size_bytes < LARGE_BYTES:
        return bytes(channel.read(size_bytes))
    from layerfold.support.pages import recycled_buffer  # NumPy is slow to import.

    channel.fill(data := recycled_buffer(size_bytes))
    return data


_REFUSALS = {messages.HAS_WHOLE: HasWhole, messages.OTHER_HASH: OtherHash}


def _words(channel: Channel, head: Head) -> str:
    if head.body_bytes > _REASON_BYTES:
        raise ConnectionError(f"status {head.status}, and more words than a storage node says")
    return channel.read(head.body_bytes).decode(errors="replace").strip()


def _accepted(channel: Channel, head: Head) -> Head:
    if head.status != 200:
        words = _words(channel, head)
        is_full = head.status == messages.CANNOT_WRITE and messages.FULL in words
        raise (NoRoom if is_full else _REFUSALS.get(head.status, Unavailable))(words)
    return head
