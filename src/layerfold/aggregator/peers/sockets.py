"""Carries requests and their answers, in threads, under the cluster's mutual TLS.

A message is a count of frames, their lengths, and their bytes. A connection is kept for a moment, because
between sites a new one takes most of a second to reach its speed. Until an answer is ready, a count of
`_WORKING` goes in its place now and then, so that silence means a broken way and never a long task.
"""

import asyncio
import contextlib
import logging
import socket
import struct
from collections.abc import Callable, Sequence
from typing import TypeVar

from layerfold.aggregator.peers import addresses
from layerfold.aggregator.peers.exchange import SILENCE_S, Answerer, OutOfReach
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Member
from layerfold.storage import pacing
from layerfold.support import logs, tls
from layerfold.support.sharing import spawn
from layerfold.support.spill import beyond_the_pool
from layerfold.support.threads import Pool
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream

T = TypeVar("T")
logger = logging.getLogger(__name__)

MAX_CONNECTIONS = 256
CONNECT_S = 3.0
REQUEST_S = 5.0
"""For a handshake and a whole request."""
_KEPT_S = 2.0
_UNREAD_S = 30.0
_WORKING = struct.pack("<q", -1)
_WORKING_EVERY_S = 0.75
_TUNNEL = b"tunnel"
_MAX_FRAMES = 16
_MAX_REQUEST_BYTES = 1 << 16
_MAX_ANSWER_BYTES = 1 << 36


def _send(stream: Stream, frames: Sequence[Bytes]) -> None:
    stream.sendall(struct.pack(f"<{1 + len(frames)}Q", len(frames), *map(len, frames)))
    for frame in frames:
        stream.sendall(frame)


def _send_paced(stream: Stream, frames: list[Bytes]) -> None:
    with pacing.paced(stream, is_burst=True):
        _send(stream, frames)


def _receive(stream: Stream, is_answer: bool) -> list[Bytes]:
    def take(size_bytes: int) -> memoryview:
        if data := beyond_the_pool(size_bytes):
            stream.fill(data)
        return data

    while (head := take(8)) == _WORKING and is_answer:
        pass
    [count] = struct.unpack("<Q", head)
    most_bytes = _MAX_ANSWER_BYTES if is_answer else _MAX_REQUEST_BYTES
    if count > _MAX_FRAMES or sum(lengths := struct.unpack(f"<{count}Q", take(8 * count))) > most_bytes:
        raise ConnectionError("the other end is no aggregator")
    return [take(length) for length in lengths]


async def _on_thread(threads: Pool, stream: Stream, work: Callable[[], T]) -> T:
    """If it fails or is cancelled, the stream is closed as soon as the thread has let go of it."""
    job = threads.submit(work)
    try:
        return await asyncio.wrap_future(job)
    except BaseException:
        with contextlib.suppress(OSError):
            stream.shutdown(socket.SHUT_RDWR)  # wakes the thread
        job.add_done_callback(lambda _: stream.close())
        raise


async def _accept(listener: socket.socket) -> socket.socket:
    """asyncio's `sock_accept` accepts even when it has just been cancelled, and then logs an error."""
    loop = asyncio.get_running_loop()
    while True:
        with contextlib.suppress(BlockingIOError):
            return listener.accept()[0]
        loop.add_reader(listener, (knocked := asyncio.Event()).set)
        try:
            await knocked.wait()
        finally:
            loop.remove_reader(listener)


class Sockets:
    def __init__(self, settings: AggregatorSettings) -> None:
        self._settings, identity = settings, settings.cluster_tls
        self._as_server = Credentials.server(identity) if identity else None
        self._as_client = Credentials.client(identity) if identity else None
        self._calling = Pool(MAX_CONNECTIONS, "peer-call")
        self._serving = Pool(MAX_CONNECTIONS, "peer-serve")
        self._address, self._opening = "", asyncio.Lock()
        self._idle: dict[Stream, tuple[str, asyncio.TimerHandle]] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self.on_tunnel: Callable[[Bytes, Link], None] | None = None
        """Is given the hello and the connection of a caller of `open_tunnel`."""

    async def listen(self, name: str, answer: Answerer) -> Member:
        async with self._opening:
            if not self._address:
                try:
                    listener, self._address = await asyncio.to_thread(addresses.open_listener, self._settings)
                except OSError as error:
                    logs.event(logger, "not_listening_for_peers", logging.WARNING, why=str(error))
                    return Member(name)
                self._keep(logs.context_with().run(spawn, self._accept_forever(listener, answer)))
                if identity := self._settings.cluster_tls:
                    self._keep(logs.context_with().run(spawn, tls.keep_up(identity)))
        return Member(name, self._address, addresses.certified_name(self._settings.cluster_tls))

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for stream in list(self._idle):
            self._take(stream).close()

    def _take(self, stream: Stream) -> Stream:
        self._idle.pop(stream)[1].cancel()
        return stream

    def _keep(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def call(self, member: Member, request: Bytes) -> list[Bytes]:
        def exchange() -> list[Bytes]:
            _send(stream, [request])
            return _receive(stream, is_answer=True)

        kept = next((one for one, (address, _) in self._idle.items() if address == member.address), None)
        try:
            stream = self._take(kept) if kept else await self._connect(member)
            frames = await _on_thread(self._calling, stream, exchange)
        except OSError as error:
            raise OutOfReach(str(error) or type(error).__name__) from None
        if not frames:
            stream.close()
            return frames
        closing = asyncio.get_running_loop().call_later(_KEPT_S, lambda: self._take(stream).close())
        self._idle[stream] = member.address, closing
        return frames

    async def open_tunnel(self, member: Member, hello: Bytes) -> Link:
        """After the hello, the connection is the caller's to use as it likes."""
        stream = await self._connect(member)
        await _on_thread(self._calling, stream, lambda: _send(stream, [_TUNNEL, hello]))
        return stream.hand_over()

    async def _connect(self, member: Member) -> Stream:
        connecting = self._calling.submit(
            socket.create_connection, addresses.split(member.address), CONNECT_S
        )
        connected = await asyncio.wrap_future(connecting)
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream = Stream(connected, self._as_client, member.certified_name)
        stream.settimeout(SILENCE_S)
        return stream

    async def _accept_forever(self, listener: socket.socket, answer: Answerer) -> None:
        with listener:
            listener.setblocking(False)
            while True:
                try:
                    accepted = await _accept(listener)
                except OSError:  # out of descriptors
                    await asyncio.sleep(0.1)
                    continue
                if len(self._tasks) > MAX_CONNECTIONS:
                    accepted.close()
                    await asyncio.sleep(0.01)
                else:
                    self._keep(spawn(self._serve(accepted, answer)))

    async def _serve(self, accepted: socket.socket, answer: Answerer) -> None:
        with contextlib.suppress(OSError):  # The caller has gone, or hears of it and says so.
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stream = Stream(accepted, self._as_server)
            stream.settimeout(_UNREAD_S)
            while await self._serve_one(stream, answer):
                pass
            stream.close()

    async def _serve_one(self, stream: Stream, answer: Answerer) -> bool:
        """False for a caller who gets no answer."""
        async with asyncio.timeout(REQUEST_S):
            request = await _on_thread(self._serving, stream, lambda: _receive(stream, is_answer=False))
        if len(request) == 2 and request[0] == _TUNNEL and self.on_tunnel:
            self.on_tunnel(request[1], stream.hand_over())
            return False
        answering = spawn(answer(b"".join(request)))
        try:
            while not (await asyncio.wait([answering], timeout=_WORKING_EVERY_S))[0]:
                await _on_thread(self._serving, stream, lambda: stream.sendall(_WORKING))
            frames = answering.result()
        except BaseException:
            answering.cancel()
            stream.close()
            raise
        await _on_thread(self._serving, stream, lambda: _send_paced(stream, frames))
        return bool(frames)
