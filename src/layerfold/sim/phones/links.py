"""A simulated phone's connection: its speed, its cuts and its lost answers."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress

from layerfold.client.body import Body, Piece

PACED_PIECE_BYTES = 256 << 10
_FLAT_OUT_PIECE_BYTES = 8 << 20


def phone_tls(trust: ssl.SSLContext | None) -> ssl.SSLContext:
    """The caller picks the key exchange. Phones pick a cheap one, and this system's OpenSSL may not."""
    context = trust or ssl.create_default_context()
    context.set_ecdh_curve("prime256v1")
    return context


async def pause(seconds: float, unless: asyncio.Event) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await unless.wait()


class Throttle:
    """Holds a transfer to a rate. Once `lifted` is set nothing is being measured, and it lets go."""

    def __init__(self, bytes_s: float, lifted: asyncio.Event) -> None:
        self._bytes_s, self._lifted, self._free_at = bytes_s, lifted, 0.0

    async def take(self, size_bytes: int) -> None:
        now = time.monotonic()
        # A little credit carries over, or every late wake-up would slow the link.
        self._free_at = max(self._free_at, now - 0.1) + size_bytes / self._bytes_s
        if self._free_at > now and not self._lifted.is_set():
            await asyncio.sleep(self._free_at - now)


class Transmission(Body):
    """A body that records what left the phone, and can break its connection once."""

    def __init__(self, parts: Sequence[Piece], throttle: Throttle | None = None) -> None:
        super().__init__(parts, PACED_PIECE_BYTES if throttle else _FLAT_OUT_PIECE_BYTES)
        self._throttle = throttle
        self.sent_bytes = 0
        self.first_byte_at: float | None = None
        self.last_byte_at: float | None = None
        self.break_at: int | None = None
        """An offset. At the body's size, only the receipt is lost."""
        self.on_break: Callable[[], object] = lambda: None
        self.on_last_byte: Callable[[], object] = lambda: None

    async def pieces(self, offset: int) -> AsyncIterator[Piece]:
        self.first_byte_at = self.first_byte_at or time.time()
        async for piece in super().pieces(offset):
            if self.break_at is not None and offset < self.break_at:
                piece = piece.cut(0, self.break_at - offset)
            if self._throttle:
                await self._throttle.take(len(piece.data))
            yield piece
            offset += len(piece.data)
            self.sent_bytes += len(piece.data)
            if offset == self.size_bytes and self.last_byte_at is None:
                self.last_byte_at = time.time()
                self.on_last_byte()
            if offset == self.break_at:
                self.break_at = None
                self.on_break()
                raise ConnectionResetError("the simulated link broke")
