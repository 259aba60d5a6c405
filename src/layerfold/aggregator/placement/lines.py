"""One kept tunnel to each other server, for small asks. Those of one turn of the loop share a write."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec

from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.messages import Ask, Hello, Reply
from layerfold.aggregator.placement.tunnels import Tunnels, framed, split_frames
from layerfold.protocol.records import Member
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn, wait_for_event
from layerfold.support.wire.connection import Connection

logger = logging.getLogger(__name__)

Answerer = Callable[[Ask], Reply | Awaitable[Reply]]
_asks = msgspec.msgpack.Decoder(tuple[int, Ask])
_replies = msgspec.msgpack.Decoder(tuple[int, Reply])
_STILL_HERE = 0, Reply()
_SIGNS_A_SILENCE = 3
_RETRIES_A_SILENCE = 3


class _End(asyncio.Protocol):
    def __init__(self, connection: Connection) -> None:
        self.connection, self._rest, self._outbox = connection, b"", list[bytes]()
        self.loop = asyncio.get_running_loop()

    def send(self, message: object) -> None:
        if not self._outbox:
            self.loop.call_soon(self._flush)
        self._outbox.append(framed(message))

    def _flush(self) -> None:
        outbox, self._outbox = self._outbox, []
        self.connection.write(b"".join(outbox))

    def data_received(self, data: bytes) -> None:
        frames, self._rest = split_frames(self._rest + data)
        for frame in frames:
            self.take(frame)

    def take(self, frame: bytes) -> None:
        raise NotImplementedError


class Answering(_End):
    """While it owes an answer it keeps saying so. Silence then means a broken way, and never a long task."""

    def __init__(self, connection: Connection, answer: Answerer, silence_s: float) -> None:
        super().__init__(connection)
        self._answer, self._every_s = answer, silence_s / _SIGNS_A_SILENCE
        self._owed = set[asyncio.Task[None]]()
        self._sign: asyncio.TimerHandle | None = None
        self.send(_STILL_HERE)

    def take(self, frame: bytes) -> None:
        number, ask = _asks.decode(frame)
        if isinstance(reply := self._answer(ask), Reply):
            return self.send((number, reply))
        self._owed.add(task := spawn(self._reply_later(number, reply)))
        task.add_done_callback(self._owed.discard)
        self._sign = self._sign or self.loop.call_later(self._every_s, self._give_a_sign)

    async def _reply_later(self, number: int, reply: Awaitable[Reply]) -> None:
        self.send((number, await reply))

    def _give_a_sign(self) -> None:
        self._sign = None
        if self._owed and not self.connection.is_closing():
            self.send(_STILL_HERE)
            self._sign = self.loop.call_later(self._every_s, self._give_a_sign)


class _Asking(_End):
    def __init__(self, connection: Connection, silence_s: float) -> None:
        super().__init__(connection)
        self._silence_s, self._numbers = silence_s, itertools.count(1)
        self._waiting: dict[int, asyncio.Future[Reply]] = {}
        self._watch: asyncio.TimerHandle | None = None
        self._heard_s = now_s()
        self.has_answered, self.has_ended = asyncio.Event(), asyncio.Event()

    async def ask(self, ask: Ask) -> Reply:
        if not self._waiting:
            self._heard_s = now_s()
        reply: asyncio.Future[Reply] = self.loop.create_future()
        self._waiting[number := next(self._numbers)] = reply
        self._watch = self._watch or self.loop.call_later(self._silence_s, self._look)
        self.send((number, ask))
        return await reply

    def take(self, frame: bytes) -> None:
        number, reply = _replies.decode(frame)
        self._heard_s = now_s()
        self.has_answered.set()
        if (waiting := self._waiting.pop(number, None)) and not waiting.done():
            waiting.set_result(reply)

    def _look(self) -> None:
        """It reads first, since the silence may have been this server's own stall."""
        self._watch = None
        if self._waiting and not self.connection.is_closing():
            self.connection.read()
            self.connection.deliver()
            if (left_s := self._heard_s + self._silence_s - now_s()) <= 0:
                return self.connection.abort()
            self._watch = self.loop.call_later(left_s, self._look)

    def connection_lost(self, error: Exception | None) -> None:
        self.has_ended.set()
        for waiting in self._waiting.values():
            if not waiting.done():
                waiting.set_exception(OutOfReach("the line has ended"))
        self._waiting.clear()


class Line:
    """While it is down every ask fails at once, so only the first phones wait to find a server frozen."""

    def __init__(self, tunnels: Tunnels, me: str, server: Member, silence_s: float) -> None:
        self.server, self.silence_s = server, silence_s
        self._tunnels, self._hello = tunnels, Hello(me, server.name)
        self._end: _Asking | None = None
        self._was_tried = asyncio.Event()
        self.down_since_s = now_s()
        self._limits = set[asyncio.Timeout]()
        self._keeping = logs.context_with().run(spawn, self._keep())

    @property
    def is_up(self) -> bool:
        return self._end is not None and not self._end.connection.is_closing()

    async def require_up(self) -> None:
        if not self._was_tried.is_set():
            await wait_for_event(self._was_tried, 2 * self.silence_s)
        if not self.is_up:
            raise OutOfReach(f"{self.server.name} is out of reach")

    async def ask(self, ask: Ask) -> Reply:
        await self.require_up()
        assert self._end
        return await self._end.ask(ask)

    def suspect(self) -> None:
        """A new tunnel got no answer."""
        if self._end:
            self._end.connection.abort()

    def close(self) -> None:
        self._keeping.cancel()
        self._was_tried.set()
        for limit in self._limits:
            limit.reschedule(0)
        self._limits.clear()

    @contextlib.asynccontextmanager
    async def while_it_lasts(self) -> AsyncIterator[None]:
        """Ends the block with `OutOfReach` once the server has left the cluster, as a frozen one does."""
        try:
            async with asyncio.timeout(0 if self._keeping.done() else None) as limit:
                self._limits.add(limit)
                try:
                    yield
                finally:
                    self._limits.discard(limit)
        except TimeoutError:
            raise OutOfReach(f"{self.server.name} has left the cluster") from None

    async def _keep(self) -> None:
        while True:
            with contextlib.suppress(OutOfReach):
                await self._hold(await self._tunnels.open(self.server, self._hello, self.silence_s))
            self._was_tried.set()
            is_recent = now_s() - self.down_since_s < 10 * self.silence_s
            await asyncio.sleep(self.silence_s / _RETRIES_A_SILENCE if is_recent else 3 * self.silence_s)

    async def _hold(self, connection: Connection) -> None:
        connection.attach(end := _Asking(connection, self.silence_s))
        try:
            await wait_for_event(end.has_answered, self.silence_s)
            if end.has_answered.is_set():
                self._end = end
                self._was_tried.set()
                await end.has_ended.wait()
                self.down_since_s = now_s()
                logs.event(logger, "line_lost", logging.WARNING, name=self.server.name)
        finally:
            self._end = None
            connection.abort()
