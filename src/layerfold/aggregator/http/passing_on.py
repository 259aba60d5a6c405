"""Passes a phone's request on to a server that its model lives on. `taking_in.py` is the other end."""

import asyncio
import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Coroutine, Iterator
from functools import partial
from typing import cast

from msgspec.structs import replace

from layerfold.aggregator import metrics
from layerfold.aggregator.admission import lots
from layerfold.aggregator.admission.gate import Need
from layerfold.aggregator.admission.offers import Answer, Away, Offered
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.host import Host
from layerfold.aggregator.http.answers import WithHeaders
from layerfold.aggregator.http.door import CROWDED
from layerfold.aggregator.http.phone_routes import PhoneRoutes, Work, patience_s
from layerfold.aggregator.http.plain_requests import Call
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement import handing_over
from layerfold.aggregator.placement.bodies import Passage, expects_continue
from layerfold.aggregator.placement.guesses import Guesses
from layerfold.aggregator.placement.lines import Line
from layerfold.aggregator.placement.messages import Admit, Ask, LookUp, Reply, Rouse, Upload, Weigh
from layerfold.aggregator.placement.residence import Residence, Way
from layerfold.aggregator.placement.tunnels import Tunnels
from layerfold.aggregator.uploads.attempt import Attempt
from layerfold.aggregator.uploads.path import DIGEST, RECEIPT_WAIT_S
from layerfold.protocol import tickets
from layerfold.protocol.messages import ComeBack, Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tokens import Caller
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn
from layerfold.support.wire.connection import Connection

_SILENCE_IN_FENCINGS = 0.6
_LOOK_UP_IN_ANSWERS = 1.2
"""A home that takes longer is slow, and the phone gives this server only 4 s."""
_PASSED_HEADERS = b"content-length", b"expect", b"upload-offset", b"prefer"
_MOST_OF_A_PHONE = 4
"""Open at once. A phone whose link was cut silently leaves one behind for a moment."""
_ROOMY_BODIES, _ROOMY_BYTES, _LEAST_ROOM_BYTES = 64, 1 << 20, 1 << 18
_ROUSE_EVERY_S, _CALL_EVERY_S = 30.0, 5.0
_ANSWER_EARLY_S, _LONGEST_CUT_S = 1.0, 6.0
"""The phone must send again while a close still waits for it."""


async def _no_need(_: Caller) -> Need:
    return Need()


_SENT_HOME = Away(_no_need, lambda _: Need(), lambda *_: CROWDED)


def _value(reply: Reply, kind: object) -> object:
    if problem := reply.problem:
        refusal = WithHeaders(Reason(problem.reason), problem.message, reply.headers)
        refusal.problem = problem
        raise refusal
    return reply.as_a(cast(type[object], kind))


def _has_gone(line: Line, head: Upload, waited_s: float) -> bool:
    """A home that can be reached keeps the phone's patience itself. For any other, this server must."""
    if waited_s >= line.silence_s / 2:
        line.probe()
    is_due = waited_s + _ANSWER_EARLY_S >= min(patience_s(head.headers), _LONGEST_CUT_S)
    return (is_due and not line.is_up) or waited_s >= 2 * RECEIPT_WAIT_S


class PassingOn:
    """A request tries the model's homes, then its standby. If none will have it, this server stands in."""

    def __init__(self, host: Host, tunnels: Tunnels) -> None:
        self._host = host
        self._steward = host.steward
        self._tunnels = tunnels
        self.silence_s = _SILENCE_IN_FENCINGS * host.settings.fence_after_s
        self.lines: dict[str, Line] = {}
        """By name, to every other server. With one model they serve only to show a death at once."""
        self.lost_s: dict[str, float] = {}
        """Since when each server that has just left the cluster had been out of reach."""
        self.passages = defaultdict[str, set[Passage]](set)
        """By scope."""
        self.guesses = Guesses()
        self._of_phones = Counter[str]()
        self._roused_until_s: dict[str, float] = {}
        self._called_s: dict[str, float] = {}
        """By scope: when the visitors were last called."""
        self._complaining = set[str]()
        self._rousing = set[asyncio.Task[object]]()

    def follow_servers(self) -> None:
        me = self._steward.name
        at_s = now_s()
        wanted = {name: one for name, one in self._steward.servers.items() if name != me}
        for name in [name for name, line in self.lines.items() if line.server != wanted.get(name)]:
            line = self.lines.pop(name)
            self.lost_s[name] = at_s if line.is_up else line.down_since_s
            line.close()
        for name in wanted.keys() - self.lines.keys():
            self.lines[name] = Line(self._tunnels, me, wanted[name], self.silence_s, self._host.note_dead)
        self.lost_s = {name: lost_s for name, lost_s in self.lost_s.items() if at_s - lost_s < RECEIPT_WAIT_S}

        if any(not line.is_up for line in self.lines.values()):
            self._stand_in_if_cut_off()

    def _stand_in_if_cut_off(self) -> None:
        """Before any phone comes, since no close waits for a body at a visitor that is out of reach."""
        for aggregator in self._host.served.values():
            homes = place.homes if (place := aggregator.residence.place) else ()
            if (lines := [self.lines[name] for name in homes if name in self.lines]) and not any(
                line.is_up for line in lines
            ):
                aggregator.residence.note_cut_off(max(line.down_since_s for line in lines), now_s())

    def close(self) -> None:
        for line in self.lines.values():
            line.close()
        for task in self._rousing:
            task.cancel()

    def _lines_to(self, names: list[str], aggregator: Aggregator, way: Way) -> Iterator[Line]:
        """The lines to those servers, in order. They end early where this server's own turn comes."""
        for name in names:
            if name == self._steward.name:
                aggregator.residence.note_homes_failed(now_s())
                if aggregator.is_serving or aggregator.is_joining:
                    return
            if line := self.lines.get(name):
                yield line
        lines = [self.lines.get(name) for name in names]
        down_s = (math.inf if not line or line.is_up else line.down_since_s for line in lines)
        aggregator.residence.note_unserved(way, max(down_s, default=math.inf), now_s())

    async def _ask(self, names: list[str], ask: Ask) -> Reply | None:
        """None if the request is this server's to answer."""
        aggregator = self._steward.aggregator(ask.scope)
        for line in self._lines_to(names, aggregator, "ask"):
            with contextlib.suppress(OutOfReach):
                if not (reply := await line.ask(ask)).is_unfit:
                    aggregator.residence.note_served("ask")
                    return reply
        return None

    def after_a_look(self, scope: str, aggregator: Aggregator) -> None:
        if aggregator.tracker.is_visiting:
            self._rouse_members(scope, aggregator)
        else:
            self._call_visitors(scope, aggregator)

    def _tell(self, asking: Coroutine[None, None, object]) -> None:
        """Nobody waits for the answer, and a failure costs only time."""
        self._rousing.add(task := spawn(asking))
        task.add_done_callback(self._rousing.discard)

    def _call_visitors(self, scope: str, aggregator: Aggregator) -> None:
        """As a complaint begins. By themselves they would read it only after a deep doze."""
        me, state = aggregator.me, aggregator.tracker.state
        if not (scope and me and state and handing_over.has_a_complaint(state.view, me.id)):
            self._complaining.discard(scope)
        elif (
            scope not in self._complaining and now_s() - self._called_s.get(scope, -math.inf) >= _CALL_EVERY_S
        ):
            self._complaining.add(scope)
            self._called_s[scope] = now_s()
            for line in self.lines.values():
                self._tell(line.ask(Rouse(scope, 0.0)))

    def _rouse_members(self, scope: str, aggregator: Aggregator) -> None:
        """An operator's command at a visitor writes to the ledger, which a dozing member would read late."""
        until_s = aggregator.tracker.awake_until_s
        if self.lines and until_s > max(now_s(), self._roused_until_s.get(scope, 0.0) + _ROUSE_EVERY_S):
            self._roused_until_s[scope] = until_s
            self._tell(self._ask(self._steward.for_check_in(scope, ""), Rouse(scope, until_s - now_s())))

    # Check-ins

    def offered(self, scope: str, routes: PhoneRoutes, here: Offered) -> Offered:
        if not self._steward.is_placing:
            return here
        self._steward.glance(scope)
        # Phones that go by older homes would leave a new one without its share of them.
        is_misled = here.request.homes and {*here.request.homes} != {*self._steward.homes(scope)}
        aggregator = self._host.served[scope]
        if aggregator.residence.is_home and not (is_misled or aggregator.gives_way):
            return here
        if self._leaves_it_to_the_homes(scope, aggregator.residence):
            return here._replace(away=_SENT_HOME)
        away = Away(
            lambda caller: routes.promptly(self._need, scope, here, caller),
            lambda caller: self.guesses.need(scope, caller, now_s()),
            lambda token, caller: partial(self._admit_if_genuine, routes, scope, here, token, caller),
        )
        return here._replace(away=away)

    def _leaves_it_to_the_homes(self, scope: str, residence: Residence) -> bool:
        """In a crowd a passed-on phone costs several direct ones: journal/crowds-and-several-models.md."""
        if not self._host.front.is_crowded() or residence.is_wanted(now_s()):
            return False
        lines = map(self.lines.get, residence.place.homes if residence.place else ())
        return bool(self._steward.homes(scope)) and all(line and line.is_up for line in lines)

    async def _need(self, scope: str, here: Offered, caller: Caller) -> Need | None:
        names = self._steward.for_check_in(scope, tickets.phone_key(caller.maker, caller.subject))
        reply = await self._ask(names, Weigh(scope, here.request, caller))
        if not reply:
            return here.desk.need(caller, here.request)
        if need := cast(Need | None, _value(reply, Need | None)):
            self.guesses.note_need(scope, caller, need, now_s())
        return need

    async def _admit_if_genuine(
        self, routes: PhoneRoutes, scope: str, here: Offered, token: str, caller: Caller | None
    ) -> Answer:
        """A stranger takes no place that a phone needs. The home judges the rest of the token."""
        if caller:
            self.guesses.note_phone(caller, now_s())
        elif not here.desk.is_signed(token):  # With one offer, a home of 0.7.0 would take a caller on trust.
            try:
                await routes.among_strangers(here.desk.require_signed, token)
            except Refusal as refusal:
                routes.refusals[refusal.problem.reason] += 1
                raise
        return await routes.promptly(self._admit, scope, here, token, caller)

    async def _admit(self, scope: str, here: Offered, token: str, caller: Caller | None) -> Answer:
        names = self._steward.for_check_in(scope, tickets.phone_key(*lots.claimed(token) or ("", "")))
        if reply := await self._ask(names, Admit(scope, token, here.request, caller)):
            metrics.passed_on.labels("check_in").inc()
            if isinstance(answer := cast(Answer, _value(reply, Answer)), ComeBack) and caller:
                self.guesses.note_no_place(scope, caller)
            return answer
        await self._steward.aggregator(scope).serves_soon()
        got = here.answer(token, caller)
        return got if isinstance(got, ComeBack) else await got()

    # Uploads

    def counts_here(self, scope: str) -> bool:
        """Every server is a member of the first model."""
        aggregator = self._host.served[scope]
        if not scope or aggregator.residence.place is None:
            return True
        me = aggregator.me
        state = aggregator.tracker.state
        stays_for_the_round = bool(me and state and me.id in state.view.sequences)
        return (aggregator.residence.is_home or stays_for_the_round) and aggregator.is_serving

    async def _ticket(self, routes: PhoneRoutes, scope: str, text: str, digest: str) -> tickets.Ticket | None:
        """None if it or the digest is bad, so that this server refuses it as any other would."""
        if not DIGEST.fullmatch(digest):
            return None
        notary = self._steward.aggregator(scope).notary
        with contextlib.suppress(Refusal):
            return notary.signed_ticket(text) or await routes.among_strangers(notary.ticket, text)
        return None

    async def look_up(self, routes: PhoneRoutes, scope: str, text: str, digest: str) -> Receipt:
        """Any server could answer, but only the home can say how much it holds of a cut upload."""
        if ticket := await self._ticket(routes, scope, text, digest):
            names = self._steward.for_turn(scope, ticket.maker, ticket.phone)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LOOK_UP_IN_ANSWERS * self._host.settings.answer_s):
                    if reply := await self._ask(names, LookUp(scope, text, digest)):
                        return cast(Receipt, _value(reply, Receipt))
        return await routes.look_up(text, digest)

    def upload(
        self, routes: PhoneRoutes, scope: str, call: Call, digest: str, phone: Connection | None
    ) -> Work:
        waits = expects_continue(call.headers)
        passage = Passage(phone, call.body, int(call.headers.get(b"content-length") or 0), waits)
        return partial(self._upload, routes, scope, replace(call, body=b""), digest, passage)

    async def _upload(
        self, routes: PhoneRoutes, scope: str, call: Call, digest: str, passage: Passage
    ) -> object:
        try:
            if ticket := await self._ticket(routes, scope, call.token, digest):
                headers = {name: call.headers[name] for name in _PASSED_HEADERS if name in call.headers}
                head = Upload(scope, call.method, call.token, digest, headers)
                if reply := await self._pass_or_give_up(routes, head, ticket, passage):
                    metrics.passed_on.labels("upload").inc()
                    return _value(reply, Receipt)
            return await routes.upload(replace(call, body=passage.give_back()), digest, passage.phone)()
        finally:
            passage.end()

    async def _pass_or_give_up(
        self, routes: PhoneRoutes, head: Upload, ticket: tickets.Ticket, passage: Passage
    ) -> Reply | None:
        """None if this server can count it itself. A close waits for a body that it must turn away."""
        aggregator = self._steward.aggregator(head.scope)
        try:
            with self._room_for(ticket, passage):
                reply = await self._pass(head, ticket, passage)
                # A body that a visitor read would be in nobody's beat, so no close would wait for it.
                if not (reply or await aggregator.serves_soon()):
                    raise Refusal(Reason.UNAVAILABLE, "no server that this model lives on answers")
                return reply
        except Refusal as refusal:
            attempt = Attempt(head.ticket, head.digest, None, passage.rest(routes.bodies), now_s())
            aggregator.uploads.turn_away(attempt, refusal)
            raise

    @contextlib.contextmanager
    def _room_for(self, ticket: tickets.Ticket, passage: Passage) -> Iterator[None]:
        room = self._steward.aggregator(ticket.scope).entrance.room
        phone = tickets.phone_key(ticket.maker, ticket.phone)
        if self._of_phones[phone] >= _MOST_OF_A_PHONE:
            raise Refusal(Reason.IN_PROGRESS, "another upload by this phone is still arriving")
        if not room.has(1):
            raise Refusal(Reason.OVERLOADED, "this server has too many open uploads", 5)
        room.take(1)
        self._of_phones[phone] += 1
        self.passages[ticket.scope].add(passage)
        try:
            yield
        finally:
            room.take(-1)
            self.passages[ticket.scope].discard(passage)
            if left := self._of_phones.pop(phone) - 1:
                self._of_phones[phone] = left

    @property
    def open_bodies(self) -> int:
        return len(self._of_phones)

    async def _pass(self, head: Upload, ticket: tickets.Ticket, passage: Passage) -> Reply | None:
        aggregator = self._steward.aggregator(head.scope)
        aggregator.fitness.require_none(Ailment.DRAINING)
        names = self._steward.for_turn(head.scope, ticket.maker, ticket.phone)
        for line in self._lines_to(names, aggregator, "upload"):
            if tunnel := await self._accepted(line, head, passage):
                aggregator.residence.note_served("upload")
                room_bytes = _ROOMY_BYTES if self.open_bodies <= _ROOMY_BODIES else _LEAST_ROOM_BYTES
                reply = None
                try:
                    async with line.while_it_lasts():
                        reply = await passage.carry(tunnel, room_bytes, partial(_has_gone, line, head))
                    return reply
                except OutOfReach:
                    raise Refusal(Reason.UNAVAILABLE, "the server that had this update has gone", 0) from None
                finally:
                    if reply and reply.keeps_tunnel:
                        self._tunnels.keep(line.server, tunnel)
                    else:
                        tunnel.close()
        return None

    async def _accepted(self, line: Line, head: Upload, passage: Passage) -> Connection | None:
        with contextlib.suppress(OutOfReach), contextlib.ExitStack() as unless_taken:
            await line.require_up()
            probing = asyncio.get_running_loop().call_later(self.silence_s / 6, line.probe)
            try:
                tunnel = await self._tunnels.for_upload(line.server, head, self.silence_s)
                unless_taken.callback(tunnel.close)
                if await passage.is_accepted(tunnel, lambda waited_s: waited_s >= self.silence_s):
                    unless_taken.pop_all()
                    return tunnel
            finally:
                probing.cancel()
        return None
