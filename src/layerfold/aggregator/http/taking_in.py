"""Answers what other servers pass on, and has them hand over the bodies that a close must count."""

import asyncio
import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Mapping

from msgspec.structs import astuple

from layerfold.aggregator.bodies.reader import BodyReader
from layerfold.aggregator.closing.queue import Turn
from layerfold.aggregator.host import Host
from layerfold.aggregator.http.answers import WithHeaders, as_refusal
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.http.passing_on import PassingOn
from layerfold.aggregator.http.phone_routes import PhoneRoutes, Work
from layerfold.aggregator.http.plain_requests import Call
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement import messages
from layerfold.aggregator.placement.bodies import Inbound
from layerfold.aggregator.placement.lines import Answering
from layerfold.aggregator.placement.messages import Ask, Hello, Reply, Upload, giving
from layerfold.aggregator.placement.tunnels import Tunnels
from layerfold.aggregator.uploads.awaited import GivenUp
from layerfold.aggregator.uploads.path import DIGEST
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.reasons import Reason
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn
from layerfold.support.wire._wire import Link

_UNFIT = Reply(is_unfit=True)
_PASSER_S = 600.0
_MOST_TOLD = 2_000
"""Of the bodies given up, so that they fit a frame. The wait for the newest outlasts that for any other."""


class TakingIn:
    def __init__(
        self, host: Host, models: Mapping[str, PhoneRoutes], door: Door, tunnels: Tunnels, out: PassingOn
    ) -> None:
        self._host, self._models, self._door, self._out = host, models, door, out
        self._passers_s = defaultdict[str, dict[str, float]](dict)
        """Scope -> server -> when it last passed an upload on."""
        self._handing_over = Counter[str]()
        self._tasks = set[asyncio.Task[None]]()
        self._lines = set[Answering]()
        tunnels.on_hello = self._on_hello

    def _on_hello(self, hello: Hello, link: Link) -> None:
        if (head := hello.upload) is None:
            self._lines = {one for one in self._lines if not one.has_ended.is_set()}
            return self._lines.add(Answering(link, self._answer, self._out.silence_s))
        tunnel = Inbound(link, self._door, head, lambda scope: bool(self._handing_over[scope]))
        self._tasks.add(task := spawn(self._serve(hello.sender, tunnel)))
        task.add_done_callback(self._tasks.discard)

    async def close(self) -> None:
        for line in self._lines:
            line.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _is_fit(self, scope: str) -> bool:
        return scope in self._models and bool((one := self._host.served.get(scope)) and one.is_serving)

    async def _is_fit_soon(self, scope: str) -> bool:
        """A standby is asked only once the homes have failed."""
        if aggregator := self._host.served.get(scope):
            aggregator.residence.note_homes_failed(now_s())
            await aggregator.serves_soon()
        return self._is_fit(scope)

    async def _serve(self, sender: str, tunnel: Inbound) -> None:
        with contextlib.closing(tunnel):
            await self._take(sender, tunnel.head, tunnel)
            while await tunnel.has_another():
                await self._take(sender, tunnel.head, tunnel)

    async def _take(self, sender: str, head: Upload, tunnel: Inbound) -> None:
        def work() -> Awaitable[object]:
            call = Call(head.method, "", {}, head.headers, head.ticket, b"", False)
            return self._models[head.scope].upload(call, head.digest, tunnel)()

        if not await self._is_fit_soon(head.scope):
            return tunnel.end_with(_UNFIT)
        self._passers_s[head.scope][sender] = now_s()
        tunnel.accept()
        tunnel.end_with(await self._reply(head.scope, work))

    async def _reply(self, scope: str, work: Work) -> Reply:
        try:
            return giving(await work())
        except Exception as error:
            return self._refusing(scope, error)

    def _refusing(self, scope: str, error: Exception) -> Reply:
        """`status` adds up the members' refusals, and the server that the phone hears it from may be none."""
        refusal = as_refusal(error)
        if refusal.reason is not Reason.NOT_RECEIVED and scope in self._models:
            self._models[scope].refusals[refusal.problem.reason] += 1
        return Reply(
            problem=refusal.problem, headers=refusal.headers if isinstance(refusal, WithHeaders) else {}
        )

    def _answer(self, ask: Ask) -> Reply | Awaitable[Reply]:
        if isinstance(ask, messages.HandOver):
            return self._reply(ask.scope, lambda: self._hand_over(ask.scope))
        if isinstance(ask, messages.Turn):
            return giving(self._host.closes.answer(Turn(*astuple(ask)), now_s()))
        if isinstance(ask, messages.Rouse) and not ask.awake_s:
            if (visited := self._host.served.get(ask.scope)) and visited.tracker.is_visiting:
                visited.tracker.fresh.hasten()
            return Reply()
        if not self._is_fit(ask.scope):
            return self._answer_once_fit(ask)
        routes = self._models[ask.scope]
        aggregator = self._host.served[ask.scope]
        try:
            match ask:
                case messages.Admit():
                    got = routes.offered("", ask.request).answer(ask.token, ask.caller)
                    return giving(got) if isinstance(got, ComeBack) else self._reply(ask.scope, got)
                case messages.Weigh():
                    self._out.guesses.note_phone(ask.caller, now_s())
                    return giving(aggregator.desk.need(ask.caller, ask.request))
                case messages.LookUp():
                    return self._reply(ask.scope, lambda: routes.look_up(ask.ticket, ask.digest))
                case messages.Rouse():
                    aggregator.tracker.rouse(ask.awake_s)
                    return Reply()
        except Exception as error:
            return self._refusing(ask.scope, error)

    async def _answer_once_fit(self, ask: Ask) -> Reply:
        if not await self._is_fit_soon(ask.scope):
            return _UNFIT
        return reply if isinstance(reply := self._answer(ask), Reply) else await reply

    # A close counts every body that had reached any server's machine.

    async def _hand_over(self, scope: str) -> list[GivenUp]:
        await self._catch_up(scope)
        aggregator = self._host.served.get(scope)
        given_up = aggregator.uploads.given_up() if aggregator else []
        return [one for one in given_up if DIGEST.fullmatch(one.digest)][-_MOST_TOLD:]

    async def _catch_up(self, scope: str) -> None:
        """With every body that has reached this machine, whether it stays here or is being passed on."""
        since_s = now_s()
        await self._door.hear_uploads()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._host.settings.flush_s):
                for passage in list(self._out.passages.get(scope, ())):
                    await passage.caught_up(since_s)

    async def hear_all(self, scope: str) -> None:
        """As `Door.hear_uploads`, of every server. Uploads for the first model are never passed on."""
        names = (self._out.lines.keys() | self._out.lost_s.keys()) if scope else ()
        self._handing_over[scope] += 1
        try:
            await asyncio.gather(self._catch_up(scope), *(self._hear(scope, name) for name in names))
        finally:
            self._handing_over[scope] -= 1

    async def _hear(self, scope: str, name: str) -> None:
        """The phones of a server that has just been lost get the time to send their bodies again.

        One that has long been out of reach has joined the model, unless its own way here is open.
        """
        lost_s = self._out.lost_s.get(name, -math.inf)
        given_up = list[GivenUp]()
        if line := self._out.lines.get(name):
            try:
                reply = await line.ask(messages.HandOver(scope))
                given_up = [] if reply.problem else reply.as_a(list[GivenUp])
                lost_s = now_s() if reply.problem else max(lost_s, line.ended_s)
            except OutOfReach:
                has_passed = now_s() - self._passers_s[scope].get(name, -math.inf) < _PASSER_S
                lost_s = now_s() if has_passed else line.down_since_s
        if aggregator := self._host.served.get(scope):
            aggregator.orphans.note_lost_visitor(lost_s)
            for one in given_up:
                aggregator.uploads.take_over(one, BodyReader(self._models[scope].bodies, None, 0, b"", False))
