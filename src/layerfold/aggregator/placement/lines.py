"""One kept tunnel to each other server, for small asks. Those of one turn of the loop share a write."""

import asyncio
import contextlib
import itertools
import logging
import math
import os
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec

from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.messages import Ask, HandOver, Hello, Reply, Rouse
from layerfold.aggregator.placement.tunnels import Refused, Tunnels, framed, split_frames
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Member
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn, wait_for_event
from layerfold.support.wire._wire import Link

logger = logging.getLogger(__name__)

Answerer = Callable[[Ask], Reply | Awaitable[Reply]]
_asks = msgspec.msgpack.Decoder(tuple[int, Ask])
_replies = msgspec.msgpack.Decoder(tuple[int, Reply])
_STILL_HERE = 0, Reply()
_ARE_YOU_THERE = Rouse("no model", 0.0)
MOST_ASKS = 512
"""Of one model, on one line."""
_INBOX = memoryview(bytearray(32 << 10))
"""Larger than a TLS record, so that no byte stays in the link, where the loop would not hear of it."""
_SIGNS_A_SILENCE = 3
_RETRIES_A_SILENCE, _SOONEST_RETRY_S = 3, 0.02


class _End:
    """An end reads even while its writes are stuck. Two that each waited to write would wait for ever."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._fd = link.fd
        self._rest = b""
        self._outbox = list[bytes]()
        self._unsent = memoryview(b"")
        self.loop = asyncio.get_running_loop()
        self.has_ended = asyncio.Event()
        self.loop.add_reader(self._fd, self.read)

    def send(self, message: object) -> None:
        """One that cannot be encoded raises, and changes nothing."""
        if self.has_ended.is_set():
            return
        self._outbox.append(framed(message))
        if len(self._outbox) == 1 and not self._unsent:
            self.loop.call_soon(self._write)

    def _write(self) -> None:
        if self.has_ended.is_set():
            return
        if not self._unsent:
            self._unsent = memoryview(b"".join(self._outbox))
            self._outbox = []
        self._unsent = self._unsent[self._link.send([self._unsent], 0) :]
        if self._link.error:
            self.close()
        elif self._unsent or self._outbox:
            self.loop.add_writer(self._fd, self._write)
        else:
            self.loop.remove_writer(self._fd)

    def read(self) -> None:
        if count := self._link.receive([_INBOX], 1, 0):
            try:
                frames, self._rest = split_frames(self._rest + _INBOX[:count])
                for frame in frames:
                    self.take(frame)
            except ValueError:
                logger.exception("line_failed")
                self.close()
        elif self._link.has_ended:
            self.close()

    def take(self, frame: bytes) -> None:
        raise NotImplementedError

    def close(self) -> None:
        if not self.has_ended.is_set():
            self.has_ended.set()
            self.loop.remove_reader(self._fd)
            self.loop.remove_writer(self._fd)
            os.close(self._fd)


class Answering(_End):
    """While it owes an answer it keeps saying so. Silence then means a broken way, and never a long task."""

    def __init__(self, link: Link, answer: Answerer, silence_s: float) -> None:
        super().__init__(link)
        self._answer = answer
        self._every_s = silence_s / _SIGNS_A_SILENCE
        self._owed = set[asyncio.Task[None]]()
        self._sign: asyncio.TimerHandle | None = None
        self.send(_STILL_HERE)

    def take(self, frame: bytes) -> None:
        try:
            number, ask = _asks.decode(frame)
        except msgspec.ValidationError as error:  # Another release may pass on what this one would not.
            number, _ = msgspec.msgpack.decode(frame, type=tuple[int, msgspec.Raw])
            return self.send((number, Reply(problem=Refusal(Reason.BAD_REQUEST, str(error)).problem)))
        if isinstance(reply := self._answer(ask), Reply):
            return self.send((number, reply))
        self._owed.add(task := spawn(self._reply_later(number, reply)))
        task.add_done_callback(self._owed.discard)
        self._sign = self._sign or self.loop.call_later(self._every_s, self._give_a_sign)

    async def _reply_later(self, number: int, reply: Awaitable[Reply]) -> None:
        self.send((number, await reply))

    def _give_a_sign(self) -> None:
        self._sign = None
        if self._owed and not self.has_ended.is_set():
            self.send(_STILL_HERE)
            self._sign = self.loop.call_later(self._every_s, self._give_a_sign)


class Asking(_End):
    """An ask holds its place until it is answered, even if its caller has gone. That bounds both ends."""

    def __init__(self, link: Link, silence_s: float) -> None:
        super().__init__(link)
        self._silence_s = silence_s
        self._numbers = itertools.count(1)
        self._waiting: dict[int, tuple[str, asyncio.Future[Reply]]] = {}
        self._by_scope = Counter[str]()
        self._watch: asyncio.TimerHandle | None = None
        self._heard_s = now_s()
        self.has_answered = asyncio.Event()

    async def ask(self, ask: Ask) -> Reply:
        if self._by_scope[ask.scope] >= MOST_ASKS and not isinstance(ask, HandOver):
            raise Refusal(Reason.OVERLOADED, "the server of this model has too many requests", 2)
        self.send((number := next(self._numbers), ask))
        if not self._waiting:
            self._heard_s = now_s()
        reply: asyncio.Future[Reply] = self.loop.create_future()
        self._waiting[number] = ask.scope, reply
        self._by_scope[ask.scope] += 1
        self._watch = self._watch or self.loop.call_later(self._silence_s, self._look)
        return await reply

    def take(self, frame: bytes) -> None:
        number, reply = _replies.decode(frame)
        self._heard_s = now_s()
        self.has_answered.set()
        if number in self._waiting:
            scope, waiting = self._waiting.pop(number)
            self._by_scope[scope] -= 1
            if not waiting.done():
                waiting.set_result(reply)

    def _look(self) -> None:
        """The line is read first, since the silence may have been this server's own stall."""
        self._watch = None
        if self._waiting:
            self.read()
        if self._waiting:
            if (left_s := self._heard_s + self._silence_s - now_s()) <= 0:
                return self.close()
            self._watch = self.loop.call_later(left_s, self._look)

    def close(self) -> None:
        super().close()
        for _, waiting in self._waiting.values():
            if not waiting.done():
                waiting.set_exception(OutOfReach("the line has ended"))
        self._waiting.clear()


class Line:
    """While it is down every ask fails at once, so only the first phones wait to find a server frozen."""

    def __init__(
        self,
        tunnels: Tunnels,
        me: str,
        server: Member,
        silence_s: float,
        on_dead: Callable[[Member], None] = lambda _: None,
    ) -> None:
        self._on_dead = on_dead
        self.server, self.silence_s = server, silence_s
        self._tunnels = tunnels
        self._hello = Hello(me, server.name)
        self._end: Asking | None = None
        self._was_tried = asyncio.Event()
        self.down_since_s = now_s()
        self.ended_s = -math.inf
        """When it last went down. The server may have restarted, and lost the bodies that it held."""
        self._probe: asyncio.Task[Reply] | None = None
        self._probed_s = -math.inf
        self._limits = set[asyncio.Timeout]()
        self._keeping = logs.context_with().run(spawn, self._keep())

    @property
    def is_up(self) -> bool:
        return self._end is not None and not self._end.has_ended.is_set()

    async def require_up(self) -> None:
        if not self._was_tried.is_set():
            await wait_for_event(self._was_tried, 2 * self.silence_s)
        if not self.is_up:
            raise OutOfReach(f"{self.server.name} is out of reach")

    async def ask(self, ask: Ask) -> Reply:
        await self.require_up()
        assert self._end
        return await self._end.ask(ask)

    def probe(self) -> None:
        """A tunnel is slow. Every model uses this line, so it goes down only if it is silent itself."""
        is_due = now_s() - self._probed_s >= self.silence_s / _SIGNS_A_SILENCE
        if is_due and self.is_up and (not self._probe or self._probe.done()):
            self._probe, self._probed_s = spawn(self.ask(_ARE_YOU_THERE)), now_s()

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
        """A line that was up and is then refused shows a death, once. A firewall may refuse for good."""
        told_s = self.ended_s
        while True:
            try:
                await self._hold(await self._tunnels.open(self.server, self._hello, self.silence_s))
            except OutOfReach as error:
                if isinstance(error, Refused) and told_s < self.ended_s:
                    told_s = self.ended_s
                    self._on_dead(self.server)
            self._was_tried.set()
            down_s = now_s() - self.down_since_s
            soon_s = min(max(_SOONEST_RETRY_S, down_s), self.silence_s / _RETRIES_A_SILENCE)
            await asyncio.sleep(soon_s if down_s < 10 * self.silence_s else 3 * self.silence_s)

    async def _hold(self, link: Link) -> None:
        end = Asking(link, self.silence_s)
        try:
            await wait_for_event(end.has_answered, self.silence_s)
            if end.has_answered.is_set():
                self._end = end
                self._was_tried.set()
                await end.has_ended.wait()
                self.down_since_s = self.ended_s = now_s()
                logs.event(logger, "line_lost", logging.WARNING, name=self.server.name)
        finally:
            self._end = None
            end.close()
