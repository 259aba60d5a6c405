"""Connections between servers that begin on the port for peers, and then belong to the event loop."""

import asyncio
import os
import struct
from collections.abc import Callable
from functools import cached_property

import msgspec

from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.peers.sockets import Sockets
from layerfold.aggregator.placement.messages import Hello, Upload
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import Lost
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Member
from layerfold.support.wire._wire import Link
from layerfold.support.wire.connection import Connection
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Lane
from layerfold.trust.seal import Seal, SealKey, sealed_bytes

_LENGTH = struct.Struct("<I")
_MOST_FRAME_BYTES = 1 << 20
_MOST_THREADS = 4
KEPT_S = 10.0
"""How long the asker keeps an idle tunnel. The other end waits longer, so no upload races its close."""
_MOST_KEPT = 256
"""To each server."""


class Refused(OutOfReach):
    """The machine says that nothing listens there."""


def framed(message: object) -> bytes:
    data = msgspec.msgpack.encode(message)
    return _LENGTH.pack(len(data)) + data


def split_frames(data: bytes) -> tuple[list[bytes], bytes]:
    """The whole frames, and what is left."""
    frames = []
    start = 0
    while len(data) - start >= _LENGTH.size:
        [size_bytes] = _LENGTH.unpack_from(data, start)
        if size_bytes > _MOST_FRAME_BYTES:
            raise ValueError("the other end is no aggregator")
        if (end := start + _LENGTH.size + size_bytes) > len(data):
            break
        frames.append(data[start + _LENGTH.size : end])
        start = end
    return frames, data[start:]


class Tunnels:
    """Owns the tunnels' connections. The phones' door hears in batches, which would delay each hop."""

    def __init__(self, settings: AggregatorSettings, sockets: Sockets, key: SealKey) -> None:
        self._sockets = sockets
        self._name = settings.name
        self.idle_s = settings.idle_s
        self._seal = Seal(key.derive("tunnels between aggregators"))
        self._threads = settings.threads or max(1, min(_MOST_THREADS, len(os.sched_getaffinity(0)) // 2))
        self.hearing = Hearing()
        self.on_hello: Callable[[Hello, Link], None] = lambda _, link: self.connection(link).close()
        self._kept: dict[Member, dict[Connection, asyncio.TimerHandle]] = {}
        sockets.on_tunnel = self._accept

    @cached_property
    def _lane(self) -> Lane:
        """The lane's threads start with the first body, which many clusters never pass on."""
        return Lane(self.hearing, "passing", self._threads, 0)

    greetings = uploads = downloads = property(lambda self: self._lane)

    def has_spoken(self, connection: Connection) -> None:
        connection.deliver()

    def connection(self, link: Link) -> Connection:
        return Connection(link, b"", self)

    async def open(self, server: Member, hello: Hello, patience_s: float) -> Link:
        """Only the other end's first frame shows that it has taken the hello."""
        plain = msgspec.msgpack.encode(hello)
        self._seal.close(plain, sealed := memoryview(bytearray(sealed_bytes(len(plain)))))
        try:
            async with asyncio.timeout(patience_s):
                return await self._sockets.open_tunnel(server, sealed)
        except OSError as error:
            kind = Refused if isinstance(error, ConnectionRefusedError) else OutOfReach
            raise kind(str(error) or type(error).__name__) from None

    async def for_upload(self, server: Member, head: Upload, patience_s: float) -> Connection:
        """The tunnel that was last kept, or a new one. The head is on its way."""
        while kept := self._kept.get(server):
            (tunnel := self._take(server, next(reversed(kept)))).read()  # which closes one that has ended
            if not tunnel.is_closing():
                tunnel.write(framed(head))
                return tunnel
        return self.connection(await self.open(server, Hello(self._name, server.name, head), patience_s))

    def keep(self, server: Member, tunnel: Connection) -> None:
        if len(kept := self._kept.setdefault(server, {})) >= _MOST_KEPT:
            return tunnel.close()
        kept[tunnel] = asyncio.get_running_loop().call_later(
            KEPT_S, lambda: self._take(server, tunnel).close()
        )

    def _take(self, server: Member, tunnel: Connection) -> Connection:
        self._kept[server].pop(tunnel).cancel()
        if not self._kept[server]:
            del self._kept[server]
        return tunnel

    def _accept(self, sealed: Bytes, link: Link) -> None:
        """Storage nodes' certificates are as good as aggregators', but they lack the seal key."""
        try:
            hello = msgspec.msgpack.decode(self._seal.open(sealed), type=Hello)
        except (Lost, ValueError, msgspec.DecodeError):
            return self.connection(link).close()
        if hello.receiver != self._name:
            return self.connection(link).close()
        self.on_hello(hello, link)

    def close(self) -> None:
        for server, tunnel in [(server, one) for server, kept in self._kept.items() for one in kept]:
            self._take(server, tunnel).close()
        if "_lane" in vars(self):
            self._lane.close()
        self.hearing.close()
