"""Short HTTP exchanges with storage nodes and etcd, on kept connections.

aiohttp's client and asyncio's TLS were most of a call's cost: journal/thin-ledger-client.md.
"""

import asyncio
import contextlib
import functools
import os
import socket
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple
from urllib.parse import urlsplit

import aiohappyeyeballs

from layerfold.storage import protobuf
from layerfold.storage.client.line import Line
from layerfold.storage.client.talk import Answer, Grpc, Http, Request, Talk
from layerfold.storage.client.transfer import prepare_to_keep
from layerfold.storage.settings import origin
from layerfold.support.sharing import Memo
from layerfold.support.wire.credentials import Credentials

IDLE_S, LAST_ONES_SPELLS = 50.0, 12
"""A port's last connection is kept that many times as long, and still less than a node keeps it."""
_NEXT_ADDRESS_S = 0.25
_READ_BYTES = 256 << 10


class CannotConnect(OSError):
    """It has the cause's errno."""

    def __str__(self) -> str:
        return str(self.strerror)


class _Target(NamedTuple):
    origin: str
    host: str
    port: int
    talk: type[Talk]


@functools.lru_cache(1024)
def _target(url: str) -> tuple[_Target, str, str]:
    """With the host as it was written, and the path."""
    parts = urlsplit(url)
    host, port = parts.hostname or "", parts.port or 0
    talk = Grpc if parts.path == protobuf.TXN else Http
    return _Target(origin(parts.scheme, host, port), host, port, talk), parts.netloc, parts.path


async def _addresses(to: tuple[str, int]) -> Sequence[aiohappyeyeballs.AddrInfoType]:
    with contextlib.suppress(socket.gaierror):  # A number needs no thread, and they may all be busy.
        return socket.getaddrinfo(*to, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    return await asyncio.get_running_loop().getaddrinfo(*to, type=socket.SOCK_STREAM)


@dataclass(eq=False)
class _Kept:
    line: Line
    is_vouched: bool = False
    used_at_s: float | None = None


class Calls:
    def __init__(self, credentials: Credentials | None, vouch: Callable[[str], Awaitable[bool]]) -> None:
        """`vouch` is given an origin once connected, and returns whether that needs no second look."""
        self._credentials, self._vouch = credentials, vouch
        self._idle = defaultdict[_Target, list[_Kept]](list)
        self._buffer = memoryview(bytearray(_READ_BYTES))
        self._look_up = Memo(_addresses, 0)
        """Callers share a look-up that is under way, so a silent name server holds one thread a name."""
        self._sweep: asyncio.TimerHandle | None = None
        self._is_closed = False

    async def ask(self, url: str, body: bytes | None, headers: Mapping[str, str], must_vouch: bool) -> Answer:
        """A POST, or a GET if `body` is None. The caller limits the wait. Any failure is an `OSError`."""
        to, host, path = _target(url)
        request = Request(host, path, headers, body)
        while True:
            kept = self._take(to) or _Kept(await self._connect(to))
            try:
                if must_vouch and not kept.is_vouched:
                    kept.is_vouched = await self._vouch(to.origin)
                answer = await kept.line.ask(request)
            except BaseException as error:
                kept.line.close()
                # An old connection may have ended just now. Only a GET is sure to do no harm twice.
                if kept.used_at_s is None or body is not None or not isinstance(error, ConnectionError):
                    raise
            else:
                self._keep(to, kept)
                return answer

    def close(self) -> None:
        self._is_closed = True
        if self._sweep:
            self._sweep.cancel()
        while self._idle:
            for kept in self._idle.popitem()[1]:
                kept.line.close()

    async def _connect(self, to: _Target) -> Line:
        credentials = self._credentials if to.origin.startswith("https:") else None
        try:
            if to.origin.startswith("https:") and not credentials:
                raise OSError("it needs a certificate: set [cluster_tls]")
            found = await self._look_up((to.host, to.port))
            connected = await aiohappyeyeballs.start_connection(found, happy_eyeballs_delay=_NEXT_ADDRESS_S)
        except (OSError, UnicodeError) as error:
            number = getattr(error, "errno", None)
            why = os.strerror(number) if number and number > 0 else error
            raise CannotConnect(number, f"cannot connect to {to.host}:{to.port}: {why}") from None
        try:
            prepare_to_keep(connected)
            return Line(connected, credentials, to.host, to.talk(), self._buffer)
        except BaseException:
            connected.close()
            raise

    def _take(self, to: _Target) -> _Kept | None:
        idle, oldest_s = self._idle[to], asyncio.get_running_loop().time() - LAST_ONES_SPELLS * IDLE_S
        while idle:
            if (kept := idle.pop()).line.is_open and (kept.used_at_s or 0) > oldest_s:
                return kept
            kept.line.close()
        return None

    def _keep(self, to: _Target, kept: _Kept) -> None:
        if self._is_closed:
            return kept.line.close()
        kept.used_at_s = (loop := asyncio.get_running_loop()).time()
        self._idle[to].append(kept)
        self._sweep = self._sweep or loop.call_later(IDLE_S, self._close_unused)

    def _close_unused(self) -> None:
        loop = asyncio.get_running_loop()
        for idle in self._idle.values():
            while idle and (spells := (loop.time() - (idle[0].used_at_s or 0)) / IDLE_S) >= 1:
                if len(idle) == 1 and spells < LAST_ONES_SPELLS:
                    break
                idle.pop(0).line.close()
        self._sweep = loop.call_later(IDLE_S, self._close_unused) if any(self._idle.values()) else None
