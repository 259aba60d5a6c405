"""Both ends of the tunnel that brings uploads to their model's home, one after another.

The body streams through, so the home treats it as any other: it may refuse it unread, keep the start of a cut
one, and wait for it in a close. The home's first frame says that it will judge the upload. It then writes
"100 Continue" if the phone asked for that, and at last its reply. The tunnel is then kept, unless a byte
of the body may be left in it. Its handshake costs both servers more than a small upload does.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

import msgspec
from msgspec.structs import replace

from layerfold.aggregator.bodies.reader import BodyReader
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.messages import Reply, Upload
from layerfold.aggregator.placement.tunnels import KEPT_S, framed, split_frames
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.sharing import wait_for_event
from layerfold.support.wire._wire import Link
from layerfold.support.wire.connection import Connection, Owner

CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
_GO_ON = framed(Reply())
_LOOK_S = 0.25
_replies = msgspec.msgpack.Decoder(Reply)
_heads = msgspec.msgpack.Decoder(Upload)


def expects_continue(headers: Mapping[bytes, bytes]) -> bool:
    return headers.get(b"expect", b"").lower() == b"100-continue"


class Inbound(Connection):
    """The home's end. Some of the body may still be on the other server when a round begins to close."""

    def __init__(self, link: Link, owner: Owner, head: Upload, may_be_held_up: Callable[[str], bool]) -> None:
        """`may_be_held_up` takes a scope."""
        super().__init__(link, b"", owner)
        self.head, self._may_be_held_up = head, may_be_held_up
        self._body_may_come = True

    def has_unread(self) -> bool:
        return super().has_unread() or (self._may_be_held_up(self.head.scope) and not self.has_ended)

    def say(self, data: bytes) -> None:
        assert data == CONTINUE
        self._body_may_come = True
        super().say(_GO_ON)

    def accept(self) -> None:
        self._body_may_come = not expects_continue(self.head.headers)
        self.write(_GO_ON)

    def end_with(self, reply: Reply) -> None:
        """How much of a refused body came here says nothing of how much the phone had sent."""
        self.on_drained = None
        is_clear = not (self._body_may_come and (reply.problem or self._linger_until_s))
        if is_kept := is_clear and not (reply.is_unfit or self.has_ended):
            self._linger_until_s = 0.0
        self.write(framed(replace(reply, keeps_tunnel=is_kept)))
        if not is_kept:
            self.close()

    async def has_another(self) -> bool:
        """Waits for the next `head`. It is heard at once, whatever the door's batches."""
        loop, until_s = asyncio.get_running_loop(), now_s() + 2 * KEPT_S
        with contextlib.suppress(ValueError):
            while not self.is_closing() and (left_s := until_s - now_s()) > 0:
                loop.add_reader(descriptor := self.descriptor, (has_spoken := asyncio.Event()).set)
                try:
                    await wait_for_event(has_spoken, left_s)
                finally:
                    loop.remove_reader(descriptor)
                self.read()
                frames, rest = split_frames(self.held)
                if frames:
                    self.head, self.held, self._rank_s = _heads.decode(frames[0]), b"", now_s()
                    return not (frames[1:] or rest)
        return False


class Passage:
    """The end at which the phone is."""

    def __init__(self, phone: Connection | None, early: bytes, size_bytes: int, waits: bool) -> None:
        """`early` is what came with the head. `waits` is for a phone that wants "100 Continue" first."""
        self.phone, self._waits = phone, waits
        # A byte beyond the body would pass for the start of the tunnel's next upload.
        self._early = (early + phone.take_over() if phone else early)[:size_bytes]
        self._left_bytes = max(0, size_bytes - len(self._early))
        self._frames = list[bytes]()
        self._rest = b""
        self._passed_up_to_s = -1.0
        """All that had reached this machine by then has gone into the tunnel, and it was not the whole."""
        self._moved = asyncio.Event()
        self._has_ended = False

    def give_back(self) -> bytes:
        """The start of the body, for this server to take the upload itself."""
        early = self._early
        self._early = b""
        self._left_bytes = 0
        self.end()
        return early

    def rest(self, bodies: Bodies) -> BodyReader:
        """What the phone has yet to send, for this server to judge whether it had the whole body."""
        return BodyReader(bodies, self.phone, self._left_bytes, b"", self._waits and not self._early)

    async def is_accepted(self, tunnel: Connection, is_over: Callable[[float], bool]) -> bool:
        """If not, nothing of the body has been used."""
        self._frames = []
        self._rest = b""
        return not (await self._next(tunnel, is_over)).is_unfit

    async def carry(self, tunnel: Connection, room_bytes: int, is_over: Callable[[float], bool]) -> Reply:
        """`is_over` says whether to give up on a frame of the home's that has been awaited for so long."""
        if self._waits:
            if (reply := await self._next(tunnel, is_over)) != Reply():
                return reply
            if self.phone:
                self.phone.write(CONTINUE)
            self._waits = False
        early = self._early
        self._early = b""
        if early:
            tunnel.write(early)
        if self._left_bytes:
            await self._pump(tunnel, memoryview(bytearray(min(room_bytes, self._left_bytes))))
        return await self._next(tunnel, is_over)

    async def _pump(self, tunnel: Connection, room: memoryview) -> None:
        """Until the body is whole or the home has replied. The home judges a phone that is too slow."""
        while self._left_bytes and not self._has_a_frame(tunnel):
            if not self.phone or self.phone.has_ended:
                raise Refusal(Reason.SHORT_BODY, "the body ended before its Content-Length")
            space = room[: self._left_bytes]
            began_s = now_s()
            count = await self.phone.receive(space, self._left_bytes - len(space), _LOOK_S)
            self._left_bytes -= count
            if count:
                await tunnel.send([space[:count]])
            if count < len(space):
                self._passed_up_to_s = began_s
                self._moved.set()

    def _has_a_frame(self, tunnel: Connection) -> bool:
        if not (self._frames or tunnel.is_closing()):
            tunnel.read()
            self._take_frames(tunnel)
        if not self._frames and tunnel.is_closing():
            raise OutOfReach("the tunnel has ended")
        return bool(self._frames)

    def _take_frames(self, tunnel: Connection) -> None:
        frames, self._rest = split_frames(self._rest + tunnel.held)
        self._frames += frames
        tunnel.held = b""

    async def _next(self, tunnel: Connection, is_over: Callable[[float], bool]) -> Reply:
        began_s = now_s()
        while not self._has_a_frame(tunnel):
            if is_over(now_s() - began_s):
                raise OutOfReach("the home is silent")
            await tunnel.read_more(2 * _LOOK_S)
            self._take_frames(tunnel)
        return _replies.decode(self._frames.pop(0))

    def end(self) -> None:
        """The phone may still be sending when it is answered."""
        self._has_ended = True
        self._moved.set()
        if self.phone and self._left_bytes:
            self.phone.linger()

    async def caught_up(self, since_s: float) -> None:
        """Returns once the body is known not to have been whole at that time, or has had its answer."""
        while not self._has_ended and self._passed_up_to_s < since_s:
            self._moved.clear()
            await self._moved.wait()
