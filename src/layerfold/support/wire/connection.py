"""A link while the loop has it: for one request, or for good as an asyncio transport, after `attach`.

Small messages move on the loop, and large ones in a lane.
"""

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
import time
from collections.abc import Callable
from typing import Any, Protocol

from layerfold.support.sharing import spawn, wait_for_event
from layerfold.support.wire._wire import Link
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Job, Lane, Parts

logger = logging.getLogger(__name__)

_INBOX = memoryview(bytearray(32 << 10))
"""Larger than a TLS record, so that no byte stays in the link, where the loop would not hear of it."""
_MAX_HELD_BYTES = 64 << 10
_DIRECT_BYTES = 128 << 10
"""The most that the loop encrypts at once."""
_SLOWEST_BYTES_S = 4096
_HOARD_BYTES = 256 << 10
"""A stalled reader with more in the kernel is cut off early if others need the room. It can resume."""
_LOOKS = 6
"""At a send, in each `idle_s`."""
_LINGER_S, _LINGER_SILENCE_S = 10.0, 2.0
_LAST_DATA_MS, _ACKNOWLEDGED_BYTES = struct.Struct("52xI"), struct.Struct("120xQ")
_UNSENT_BYTES = struct.Struct("144xI")
"""`tcpi_last_data_recv`, `tcpi_bytes_acked` and `tcpi_notsent_bytes` in Linux's `tcp_info`."""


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
    # Most connections are answered at once, and never get these for themselves.
    _protocol: asyncio.Protocol | None = None
    _flushing: asyncio.Task[None] | None = None
    _unsent: tuple[bytes, ...] = ()
    _has_descriptor = True
    was_stopped = _is_watched = _is_paused = _is_taken = _is_in_lane = _is_closing = False
    _linger_until_s, _dropped_bytes = 0.0, 0
    on_drained: Callable[[int], None] | None = None
    """Is told at the end how many bytes had come and were not read, or a few more."""
    _moved: int | None = None
    """By the last job, once it has ended."""

    def __init__(self, link: Link, opening: bytes, owner: Owner) -> None:
        self._link, self.held, self._owner, self._rank_s = link, opening, owner, time.monotonic()

    @functools.cached_property
    def _socket(self) -> socket.socket:
        """It owns the descriptor, once it is made. Most connections are given back before they need it."""
        # The family only sets the room for an address, and this one has room for either kind.
        return socket.socket(socket.AF_INET6, socket.SOCK_STREAM, 0, self._link.fd)

    @property
    def peer_address(self) -> str:
        """Empty once the peer has gone."""
        try:
            return "" if self._is_closing else self._socket.getpeername()[0]
        except OSError:
            return ""

    @property
    def descriptor(self) -> int:
        return self._link.fd

    @property
    def has_ended(self) -> bool:
        """Whether the peer will send no more."""
        return self._is_closing or self._link.has_ended

    @property
    def is_from_plain_port(self) -> bool:
        return self._link.is_from_plain_port

    @property
    def has_peer_certificate(self) -> bool:
        return self._link.has_peer_certificate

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
        return self._is_in_lane and self._moved is not None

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

    async def read_more(self, patience_s: float) -> None:
        """Without a protocol."""
        self._owner.hearing.add(fd := self._link.fd, (has_spoken := asyncio.Event()).set)
        try:
            await wait_for_event(has_spoken, patience_s)
        finally:
            self._owner.hearing.remove(fd)
        self.read()

    def attach(self, protocol: asyncio.Protocol) -> None:
        """It gets what is held, and all that follows."""
        self._protocol = protocol
        try:
            protocol.connection_made(self)
        except Exception:
            self.fail()
        self.deliver()

    def deliver(self) -> None:
        held, self.held = self.held, b""
        if held and self._protocol and not self._is_closing:
            try:
                self._protocol.data_received(held)
            except Exception:
                self.fail()
        self._watch()

    def _on_readable(self) -> None:
        was_empty = not self.held
        self.read()
        if was_empty and self.held:
            self._owner.has_spoken(self)
        else:
            self._watch()

    def _watch(self) -> None:
        if not self._protocol:
            return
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
        lane, idle_s, moved_s = self._owner.downloads, self._owner.idle_s, time.monotonic()
        acknowledged_bytes, deadline_s = 0, moved_s + idle_s + sum(map(len, parts)) / _SLOWEST_BYTES_S
        while parts := after(parts, count := await self._run(lane, Job.SEND, parts, idle_s / _LOOKS)):
            if not self._has_descriptor or self._link.error or time.monotonic() > deadline_s:
                return self.abort()
            # The kernel may take nothing more until the peer has read a megabyte of what it holds.
            before_bytes, acknowledged_bytes = acknowledged_bytes, self._ask_kernel(_ACKNOWLEDGED_BYTES)
            moved_s = time.monotonic() if count or acknowledged_bytes > before_bytes else moved_s
            stalled_s = time.monotonic() - moved_s
            is_in_the_way = (
                stalled_s >= idle_s / _LOOKS and lane.is_short and self._unsent_bytes() > _HOARD_BYTES
            )
            if not is_wanted() or stalled_s >= idle_s or is_in_the_way:
                return self.abort()

    def _unsent_bytes(self) -> int:
        return self._ask_kernel(_UNSENT_BYTES)

    async def _run(
        self, lane: Lane, job: Job, parts: Parts, patience_s: float, following_bytes: int = 0
    ) -> int:
        """If this is cancelled the connection ends, and it raises once the lane has let go of `parts`."""
        if self._flushing and job is Job.RECEIVE:
            await asyncio.wait([self._flushing])
        if not self._has_descriptor:
            return 0
        cancelled, self._moved, self._is_in_lane = None, None, True
        self._watch()
        lane.start(self._link, job, parts, self._rank_s, patience_s, self._end_job, following_bytes)
        while self._moved is None:
            self._waiter = asyncio.get_running_loop().create_future()
            try:
                await self._waiter
            except asyncio.CancelledError as error:
                cancelled = error
                self.abort()
        self._is_in_lane = False
        self._watch()
        self._finish_closing()
        if cancelled:
            raise cancelled
        return self._moved

    def _end_job(self, count: int) -> None:
        self._moved = count
        if not self._waiter.done():
            self._waiter.set_result(None)

    def say(self, data: bytes) -> None:
        """A few bytes to begin the `send` or the `receive` that comes next."""
        if self._flushing or self._is_closing:
            self.write(data)
        else:
            self._link.say(data)

    def answer(self, data: bytes, keeps_alive: bool, idles: int = 1) -> None:
        """Ends a connection that has no protocol. If it is kept alive, its next request makes a new one.

        That request must come within `idles` times the owner's `idle_s`.
        """
        if self._is_closing or self._flushing or self._linger_until_s or self.on_drained:
            self.write(data)
            return self.close()
        self._is_closing, self._has_descriptor, owner = True, False, self._owner
        if "_socket" in vars(self):
            self._socket.detach()
        patience_s = idles * owner.idle_s + len(data) / _SLOWEST_BYTES_S
        owner.greetings.native.answer(self._link, data, patience_s, not keeps_alive)

    # Writing on the loop

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_closing:
            return
        if not self._flushing and len(data) <= _DIRECT_BYTES:
            data = data[self._link.send([data], 0) :]
        if self._link.error:
            self.abort()
        elif data:
            self._unsent += (bytes(data),)
            if not self._flushing:
                self._flushing = spawn(self._flush(protocol := self._protocol or asyncio.Protocol()))
                protocol.pause_writing()

    async def _flush(self, protocol: asyncio.Protocol) -> None:
        try:
            while self._unsent:
                unsent, self._unsent = self._unsent, ()
                await self._send(unsent)
        finally:
            self._flushing = None
            protocol.resume_writing()
            self._finish_closing()

    # Closing

    def fail(self) -> None:
        """For an error in its handler. Otherwise nothing would close this, or serve those behind it."""
        logger.exception("connection_failed")
        self.abort()

    def is_closing(self) -> bool:
        return self._is_closing

    def linger(self) -> None:
        """On closing, drop what the peer still sends. Otherwise a reset could destroy the answer."""
        self.take_over()
        self._linger_until_s = time.monotonic() + _LINGER_S

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing, self.held = True, b""
            self._watch()
            self._finish_closing()

    def abort(self) -> None:
        if not self._has_descriptor:
            return
        self._unsent, self._linger_until_s = (), 0.0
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
            asyncio.get_running_loop().call_soon(self._protocol.connection_lost, None)
            self._protocol = None
        if time.monotonic() < self._linger_until_s and not self._link.has_ended:
            self._is_in_lane = True
            lane, now_s = self._owner.uploads, time.monotonic()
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
