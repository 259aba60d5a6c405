"""Asks other aggregators for sums, answers them, and knows who can reach whom."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol

import msgspec

from layerfold.aggregator.peers import messages
from layerfold.aggregator.peers.messages import Greeting, Question, Request, Tagged
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.aggregator.state.workers import compute
from layerfold.errors import Lost, Unavailable
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Count, Member
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)

GREET_EVERY_S = 120.0
GREET_AGAIN_S = 5.0
"""After a failure. It is also how long a greeting may take, and how long a newcomer has for its first."""
SILENCE_S = 3.0
"""A call ends when no byte has come for this long. One who is working on an answer keeps saying so."""
_LOOK_EVERY_S = 0.25

Answerer = Callable[[Bytes], Coroutine[Any, Any, list[Bytes]]]


class OutOfReach(Unavailable):
    """The way to a member failed, so no other question would fare better."""


class Transport(Protocol):
    async def listen(self, name: str, answer: Answerer) -> Member:
        """Start answering, unless it has already. The record has no address if that was impossible."""

    async def call(self, member: Member, request: Bytes) -> list[Bytes]:
        """It waits as long as the other end is heard from. Failures and silence raise `OutOfReach`."""


class Exchange:
    """For one incarnation."""

    def __init__(self, tracker: Tracker, me: Incarnation, transport: Transport, key: SealKey) -> None:
        self._tracker, self._me, self._transport, self._key = tracker, me, transport, key
        self._requests = messages.seal_of_requests(key)
        self._greeted_by: dict[str, float] = {}
        """Member -> until when its last request, or its being new, counts as reaching us."""
        self._greet_at_s: dict[str, float] = {}
        self.unreachable: set[str] = set()
        """The members whose last greeting from us failed."""

    def cut_off_from(self, view: View) -> list[str]:
        """The names of the members that cannot fetch our sums, which must therefore go through storage."""
        others = (one for one in view.members if one != self._me.id)
        return sorted(
            view.members[one].name for one in others if self._greeted_by.get(one, math.inf) < now_s()
        )

    async def greet_forever(self, poll_s: float) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                view = (await self._tracker.recent()).view
                others = view.members.keys() - {self._me.id}
                # A newcomer's greeting may come before this server has read that it joined.
                kept = {one: s for one, s in self._greeted_by.items() if one in others or s > now_s()}
                self._greeted_by = dict.fromkeys(others, now_s() + GREET_AGAIN_S) | kept
                self._greet_at_s = {one: self._greet_at_s.get(one, 0.0) for one in others}
                self.unreachable &= others
                dozing = self._tracker.to_rouse(view)
                next_look_s = now_s() + self._tracker.spacing_s * self._tracker.is_dozing
                for member, due_s in sorted(self._greet_at_s.items()):
                    if due_s <= next_look_s or (member in dozing and due_s < math.inf):
                        self._greet_at_s[member] = math.inf
                        group.create_task(self._greet(member))
                await self._tracker.pause_or_longer(poll_s)

    async def _greet(self, member: str) -> None:
        try:
            greeting = Greeting(self._tracker.awake_until_s - now_s())
            await self.ask(member, greeting, lambda waited_s: waited_s > GREET_AGAIN_S)
            self.unreachable.discard(member)
        except Unavailable as error:
            if member not in self.unreachable:
                logs.event(logger, "peer_unreachable", logging.WARNING, why=str(error))
            self.unreachable.add(member)
        self._greet_at_s[member] = now_s() + (GREET_AGAIN_S if member in self.unreachable else GREET_EVERY_S)

    async def ask(self, member: str, asks: Greeting | Question, is_late: Callable[[float], bool]) -> Tagged:
        """Give up when the member is fenced, or when `is_late` says so of the seconds waited."""
        record = (await self._tracker.recent()).view.members.get(member)
        if not (record and record.address):
            raise Unavailable(f"{record.name if record else member} takes no requests for sums")
        request = messages.encode_request(Request(self._me.id, member, asks), self._requests)
        began_s, call = now_s(), spawn(self._transport.call(record, request))
        try:
            while not (await asyncio.wait([call], timeout=_LOOK_EVERY_S))[0]:
                if is_late(now_s() - began_s) or member not in (await self._tracker.recent()).view.members:
                    raise Unavailable(f"no answer in {now_s() - began_s:.1f} s")
            frames = call.result()
            size_bytes = sum(map(len, frames))
            seals = messages.seals_of_answer(request, self._key)
            return await compute(self._me, size_bytes, messages.decode_answer, frames, seals)
        # `Lost` too, from another seal key: it says nothing of storage. The others are bytes that are no sum.
        except (Unavailable, ValueError, msgspec.DecodeError) as error:
            kind = OutOfReach if isinstance(error, OutOfReach) else Unavailable
            raise kind(f"{record.name} at {record.address}: {error}") from None
        finally:
            call.cancel()

    async def answer(self, data: Bytes, find: Callable[[Question], Awaitable[Tagged]]) -> list[Bytes]:
        """Nothing for one who lacks the seal key, as storage nodes do, whose certificates are as good."""
        try:
            request = messages.decode_request(data, self._requests)
        except (Lost, ValueError, msgspec.DecodeError):
            return []
        asks, seals = request.asks, messages.seals_of_answer(data, self._key)
        if request.receiver != self._me.id:
            return messages.encode_refusal("another incarnation answers at that address", seals)
        self._greeted_by[request.sender] = now_s() + GREET_EVERY_S + 3 * GREET_AGAIN_S
        if isinstance(asks, Greeting) and asks.awake_s > 0:
            self._tracker.rouse(asks.awake_s)
        try:
            found = Tagged(Count(), []) if isinstance(asks, Greeting) else await find(asks)
            size_bytes = sum(len(part.data) for part in found.parts)
            return await compute(self._me, size_bytes, messages.encode_answer, found, seals)
        except Unavailable as error:
            return messages.encode_refusal(str(error), seals)
