"""A connection for a thread that may block."""

import math
import socket
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING

from layerfold.support.wire import openssl
from layerfold.support.wire._wire import Link
from layerfold.support.wire.credentials import Credentials
from layerfold.support.xxh3 import Hashing

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

STRANGER_S = 10.0


class Stream(socket.socket):
    """Takes over a connected socket. With credentials it speaks TLS, and shakes hands when first used.

    Its timeout limits a silence, and not a whole call. Another thread may only call `shutdown`.
    Where callers have certificates, one that shows none may keep the thread for `STRANGER_S` in all.
    """

    def __init__(
        self, connected: socket.socket, credentials: Credentials | None, server_hostname: str = ""
    ) -> None:
        self.settimeout(connected.gettimeout())
        super().__init__(connected.family, connected.type, connected.proto, connected.detach())
        super().setblocking(False)
        context = credentials.context_for(self.fileno()) if credentials else 0
        is_server = bool(credentials and credentials.is_server)
        self._link = Link(self.fileno(), context, is_server)
        is_stranger = credentials and credentials.checks_callers
        self._stranger_until_s = time.monotonic() + STRANGER_S if is_stranger else math.inf
        if credentials and not is_server:
            try:
                openssl.require_peer_name(self._link, server_hostname)
            except BaseException:
                self.close()
                raise

    @property
    def has_peer_certificate(self) -> bool:
        return self._link.has_peer_certificate

    def hand_over(self) -> Link:
        """For a `Connection`, which then owns the descriptor."""
        self.detach()
        return self._link

    def settimeout(self, value: float | None) -> None:
        self._silence_s = math.inf if value is None else value

    def gettimeout(self) -> float | None:
        return None if self._silence_s == math.inf else self._silence_s

    def _patience_s(self) -> float:
        if self._stranger_until_s < math.inf and self.has_peer_certificate:
            self._stranger_until_s = math.inf
        if (left_s := self._stranger_until_s - time.monotonic()) <= 0:
            raise TimeoutError("a caller without a certificate has had its time")
        return min(self._silence_s, left_s)

    def _open_link(self) -> Link:
        if self.fileno() < 0:  # the number that the link has may now be another connection's
            raise ConnectionAbortedError("the connection is closed")
        return self._link

    def fill(self, view: memoryview, hashing: Hashing | None = None) -> None:
        """`hashing` is given the bytes as they come."""
        hashes = hashing.native[:2] if hashing else ()
        while view and self._stranger_until_s < math.inf:  # a piece at a time, or a trickle would go on
            if not (count := self._open_link().receive([view], 1, self._patience_s(), *hashes)):
                raise openssl.failure(self._link)
            view = view.cast("B")[count:]
        if self._open_link().receive([view], view.nbytes, self._patience_s(), *hashes) < view.nbytes:
            raise openssl.failure(self._link)

    def recv_into(self, buffer: "WriteableBuffer", nbytes: int = 0, flags: int = 0) -> int:
        view, link = memoryview(buffer).cast("B")[: nbytes or None], self._open_link()
        count = link.receive([view], 1, self._patience_s())
        if view and not count and (link.error or not link.has_ended):
            raise openssl.failure(link)
        return count

    def recv(self, bufsize: int, flags: int = 0) -> bytes:
        buffer = bytearray(bufsize)
        return bytes(memoryview(buffer)[: self.recv_into(buffer)])

    def send_each(self, parts: Sequence["ReadableBuffer"]) -> int:
        """Gives up the GIL once for them all."""
        size_bytes, link = sum(memoryview(part).nbytes for part in parts), self._open_link()
        if link.send(parts, self._patience_s()) < size_bytes:
            raise openssl.failure(link)
        return size_bytes

    def send(self, data: "ReadableBuffer", flags: int = 0) -> int:
        return self.send_each([data])

    def sendall(self, data: "ReadableBuffer", flags: int = 0) -> None:
        self.send_each([data])

    def sendfile(self, *_: object, **__: object) -> int:
        raise NotImplementedError("it would pass by TLS")
