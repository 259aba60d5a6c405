"""An asyncio transport on a link. Small messages move on the loop, and large ones in a lane."""

import asyncio
import contextlib
import fcntl
import functools
import logging
import select
import socket
import struct
import sys
import termios
from collections.abc import Callable, Iterator
from typing import Any, Protocol

from layerfold.support.sharing import spawn
from layerfold.support.wire import openssl
from layerfold.support.wire._wire import Link
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Job, Lane, Parts

logger = logging.getLogger(__name__)

_INBOX = memoryview(bytearray(32 << 10))
"""Larger than a TLS record, so that no byte stays in OpenSSL, where the loop would not hear of it."""
_MAX_HELD_BYTES = 64 << 10
_DIRECT_BYTES = 128 << 10
"""The most that the loop encrypts at once."""
_SLOWEST_BYTES_S = 4096
_LOOKS = 6
"""At a send, in each `idle_s`."""
_LINGER_S, _LINGER_SILENCE_S = 10.0, 2.0
_LAST_DATA_MS, _ACKNOWLEDGED_BYTES = struct.Struct("52xI"), struct.Struct("120xQ")
"""`tcpi_last_data_recv` and `tcpi_bytes_acked` in Linux's `tcp_info`."""


class Owner(Protocol):
    greetings: Lane
    uploads: Lane
    downloads: Lane
    hearing: Hearing
    idle_s: float

    def has_spoken(self, connection: "Connection") -> None:
        """The connection holds bytes, until its `deliver` is called."""


def after(parts: Parts, count: int) -> Parts:
    for index, part in enumerate(parts):
        if count < len(part):
            return [memoryview(part)[count:], *parts[index + 1 :]]
        count -= len(part)
    return []


class Connection(asyncio.Transport):
    def __init__(self, link: Link, opening: bytes, owner: Owner) -> None:
        super().__init__()
        self._link, self._owner, self._loop = link, owner, asyncio.get_running_loop()
        self._has_descriptor = True
        self._protocol: asyncio.Protocol | None = None
        self._rank_s = self._loop.time()
        self.held = opening
        self.was_stopped = False
        self._unsent: list[bytes] = []
        self._flushing: asyncio.Task[None] | None = None
        self._is_watched = self._is_paused = self._is_taken = self._is_in_lane = self._is_closing = False
        self._linger_until_s, self._dropped_bytes = 0.0, 0
        self.on_drained: Callable[[int], None] | None = None
        """Is told at the end how many bytes had come and were not read, or a few more."""
        self._moved: list[int] = []
        """By the last job, once it has ended."""

    @functools.cached_property
    def _socket(self) -> socket.socket:
        """It owns the descriptor, once it is made. Most connections are given back before they need it."""
        return socket.socket(socket.AF_INET, socket.SOCK_STREAM, 0, self._link.fd)

    @property
    def has_ended(self) -> bool:
        """Whether the peer will send no more."""
        return self._is_closing or self._link.has_ended

    @property
    def is_from_plain_port(self) -> bool:
        return self._link.is_from_plain_port

    @property
    def has_peer_certificate(self) -> bool:
        return openssl.has_peer_certificate(self._link)

    def has_unread(self) -> bool:
        """Whether the kernel holds enough to wake a reader. All that is left of a `receive` is enough.

        A `receive` that has ended counts too until its caller knows, which a batch may put off.
        """
        if self._is_closing:
            return False
        poller = select.poll()
        poller.register(self._link.fd, select.POLLIN)
        if poller.poll(0):
            return True
        self._owner.uploads.collect()
        return self._is_in_lane and bool(self._moved)

    def silent_s(self) -> float:
        return 0.0 if self._is_closing else self._ask_kernel(_LAST_DATA_MS) / 1000

    def _ask_kernel(self, field: struct.Struct) -> int:
        return int(field.unpack(self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size))[0])

    # Reading on the loop

    def read(self) -> None:
        """If the peer has gone, so do the bytes that are held."""
        if count := self._link.receive([_INBOX], 1, 0):
            self.held += _INBOX[:count]
        elif self._link.has_ended:
            self.close()

    def attach(self, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol
        with self.ending_on_failure():
            protocol.connection_made(self)

    def deliver(self) -> None:
        held, self.held = self.held, b""
        if held and self._protocol and not self._is_closing:
            with self.ending_on_failure():
                self._protocol.data_received(held)
        self._watch()

    def _on_readable(self) -> None:
        was_empty = not self.held
        self.read()
        if was_empty and self.held:
            self._owner.has_spoken(self)
        else:
            self._watch()

    def _watch(self) -> None:
        is_elsewhere = self._is_taken or self._is_in_lane or self._is_closing
        is_wanted = not (is_elsewhere or self._is_paused or len(self.held) >= _MAX_HELD_BYTES)
        if is_wanted and not self._is_watched:
            self._owner.hearing.add(self._link.fd, self._on_readable)
        elif self._is_watched and not is_wanted:
            self._owner.hearing.remove(self._link.fd)
        self._is_watched = is_wanted

    def pause_reading(self) -> None:
        self._is_paused = True
        self._watch()

    def resume_reading(self) -> None:
        self._is_paused = False
        self._watch()

    # Jobs in lanes

    def take_over(self) -> bytes:
        """The protocol hears no more. Returns what it would have heard next."""
        self._is_taken = True
        self._watch()
        held, self.held = self.held, b""
        return held

    async def receive(self, into: memoryview, following_bytes: int, patience_s: float) -> int:
        """After `take_over`. Returns when `into` is full, the time is over or the connection ends."""
        return await self._run(self._owner.uploads, Job.RECEIVE, [into], patience_s, following_bytes)

    def stop_receiving(self) -> None:
        """`receive` takes what has arrived, and ends."""
        self.was_stopped = True
        self._shut_down(socket.SHUT_RD)

    async def send(self, parts: Parts, is_wanted: Callable[[], bool] = lambda: True) -> None:
        """After all that was written. A peer that stalls or trickles is cut off."""
        if self._flushing:
            await asyncio.wait([self._flushing])
        await self._send(parts, is_wanted)

    async def _send(self, parts: Parts, is_wanted: Callable[[], bool] = lambda: True) -> None:
        lane, idle_s, acknowledged_bytes, moved_s = (
            self._owner.downloads,
            self._owner.idle_s,
            0,
            self._loop.time(),
        )
        deadline_s = self._loop.time() + idle_s + sum(map(len, parts)) / _SLOWEST_BYTES_S
        while parts := after(parts, count := await self._run(lane, Job.SEND, parts, idle_s / _LOOKS)):
            if not self._has_descriptor or self._link.error or self._loop.time() > deadline_s:
                return self.abort()
            # The kernel may take nothing more until the peer has read a megabyte of what it holds.
            before_bytes, acknowledged_bytes = acknowledged_bytes, self._ask_kernel(_ACKNOWLEDGED_BYTES)
            moved_s = self._loop.time() if count or acknowledged_bytes > before_bytes else moved_s
            if not is_wanted() or self._loop.time() - moved_s >= idle_s:
                return self.abort()

    async def _run(
        self, lane: Lane, job: Job, parts: Parts, patience_s: float, following_bytes: int = 0
    ) -> int:
        """If this is cancelled the connection ends, and it raises once the lane has let go of `parts`."""
        if self._flushing and job is Job.RECEIVE:
            await asyncio.wait([self._flushing])
        if not self._has_descriptor:
            return 0
        self._moved = moved = []
        cancelled, waiter = None, self._loop.create_future()

        def on_end(count: int) -> None:
            moved.append(count)
            if not waiter.done():
                waiter.set_result(None)

        self._is_in_lane = True
        self._watch()
        lane.start(self._link, job, parts, self._rank_s, patience_s, on_end, following_bytes)
        while not moved:
            try:
                await waiter
            except asyncio.CancelledError as error:
                cancelled, waiter = error, self._loop.create_future()
                self.abort()
        self._is_in_lane = False
        self._watch()
        self._finish_closing()
        if cancelled:
            raise cancelled
        return moved[0]

    # Writing on the loop

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_closing:
            return
        if not self._flushing and len(data) <= _DIRECT_BYTES:
            data = data[self._link.send([data], 0) :]
        if self._link.error:
            self.abort()
        elif data:
            self._unsent.append(bytes(data))
            if not self._flushing and self._protocol:
                self._flushing = spawn(self._flush(self._protocol))
                self._protocol.pause_writing()

    def answer_and_give_back(self, data: bytes) -> bool:
        """If it can, a lane sends a short answer, and makes a new connection of this one at its next request.

        The protocol then hears no more, not even that it is lost. In batches, waking a lane would cost more.
        """
        is_busy = self._is_closing or self._is_taken or self._flushing or self.held or "_socket" in vars(self)
        if is_busy or self._owner.hearing.is_in_batches:
            return False
        self._is_closing, self._has_descriptor, self._protocol = True, False, None
        self._watch()
        self._owner.greetings.native.answer(self._link, data)
        return True

    async def _flush(self, protocol: asyncio.Protocol) -> None:
        try:
            while self._unsent:
                unsent, self._unsent = self._unsent, []
                await self._send(unsent)
        finally:
            self._flushing = None
            protocol.resume_writing()
            self._finish_closing()

    # Closing

    @contextlib.contextmanager
    def ending_on_failure(self) -> Iterator[None]:
        """Around a protocol's work. After an error nothing would close this, or serve those behind it."""
        try:
            yield
        except Exception:
            logger.exception("connection_failed")
            self.abort()

    def is_closing(self) -> bool:
        return self._is_closing

    def linger(self) -> None:
        """On closing, drop what the peer still sends. Otherwise a reset could destroy the answer."""
        self.take_over()
        self._linger_until_s = self._loop.time() + _LINGER_S

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing, self.held = True, b""
            self._watch()
            self._finish_closing()

    def abort(self) -> None:
        if not self._has_descriptor:
            return
        self._unsent.clear()
        self._linger_until_s = 0.0
        with contextlib.suppress(OSError):  # so that the kernel does not keep what is unsent
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._shut_down(socket.SHUT_RDWR)
        self.close()

    def _shut_down(self, how: int) -> None:
        if self._has_descriptor:
            with contextlib.suppress(OSError):
                self._socket.shutdown(how)

    def _finish_closing(self) -> None:
        if not self._is_closing or self._is_in_lane or self._flushing or not self._has_descriptor:
            return
        if self._protocol:
            self._loop.call_soon(self._protocol.connection_lost, None)
            self._protocol = None
        if self._loop.time() < self._linger_until_s and not self._link.has_ended:
            self._is_in_lane = True
            lane, now_s = self._owner.uploads, self._loop.time()
            return lane.start(
                self._link, Job.DISCARD, sys.maxsize // 2, now_s, _LINGER_SILENCE_S, self._lingered
            )
        if self._is_taken and not self._link.has_ended:
            # Some clients end a body with a stray line.
            self._dropped_bytes += self._link.receive([_INBOX], 1, 0)
        self._link.say_goodbye()
        if self.on_drained:
            self.on_drained(self._dropped_bytes + self._queued_bytes())
        self._has_descriptor = False
        self._socket.close()

    def _queued_bytes(self) -> int:
        """A reset leaves them readable. The kernel takes one off for the stream's end, even if none came."""
        return int(struct.unpack("i", fcntl.ioctl(self._link.fd, termios.FIONREAD, bytes(4)))[0]) + 1

    def _lingered(self, count: int) -> None:
        self._is_in_lane, self._dropped_bytes = False, self._dropped_bytes + count
        if not count:
            self._linger_until_s = 0.0
        self._finish_closing()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return default
