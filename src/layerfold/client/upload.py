"""Sends one update until it has a receipt or a final refusal."""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any, cast

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http_writer import StreamWriter

from layerfold.client.body import Body
from layerfold.client.retry import Gains, Setback, judge
from layerfold.client.servers import Servers, bearer, doubting, network_setbacks, read_answer, read_problem
from layerfold.client.trust import Anchor
from layerfold.errors import LayerfoldError
from layerfold.protocol import tickets
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal

_CONTINUE_S = 2.0
"""Some proxies drop "100 Continue". After this long the body goes without it."""
_ABOUT_THE_REQUEST = (Reason.BAD_TICKET, Reason.BAD_REQUEST, Reason.NOT_FOUND, Reason.CONFLICT)
"""A counted update gets these too, if its request was spoiled on the way or reached another cluster."""
_LOOKS_IN_A_LIMIT = 8
_TCP_INFO = struct.Struct("24xI92xQ16xI")
"""Of Linux's `tcp_info`: segments not acknowledged, bytes acknowledged, and bytes not sent."""


def _acknowledged(transport: asyncio.Transport) -> tuple[int, bool] | None:
    """How many bytes the other end has taken, and whether that is all. Only Linux tells."""
    try:
        info = transport.get_extra_info("socket").getsockopt(
            socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size
        )
        in_flight, taken_bytes, unsent_bytes = _TCP_INFO.unpack(info)
    except (AttributeError, OSError, struct.error):
        return None
    return taken_bytes, not (in_flight or unsent_bytes)


class _Payload(aiohttp.Payload):
    """Writes a body from an offset, and pushes the attempt's deadline on while the bytes move."""

    _autoclose = True

    def __init__(self, body: Body, offset: int, deadline: asyncio.Timeout, servers: Servers) -> None:
        super().__init__(body)
        self._size = body.size_bytes - offset
        self._body, self._offset, self._deadline, self._servers = body, offset, deadline, servers
        self._loop = asyncio.get_running_loop()
        self.started = self.is_over = self._is_written = False
        self._taken_bytes = 0
        self._next_look: asyncio.TimerHandle | None = None

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("an update is not text")

    async def write(self, writer: AbstractStreamWriter) -> None:
        self.started, timeouts = True, self._servers.timeouts
        if (transport := cast(StreamWriter, writer).transport) is None:
            raise ConnectionResetError("the connection closed before the body")
        # A write only fills a buffer, which may hold half a minute's worth. So it is the second-best sign.
        is_watched = self._look(transport)
        async for piece in self._body.pieces(self._offset):
            if not is_watched:
                self._allow(timeouts.idle_s)
            await writer.write(piece.data)
        self._is_written = True
        if not (is_watched and self._look(transport)):
            self._allow(timeouts.receipt_s)

    def _look(self, transport: asyncio.Transport) -> bool:
        if self._next_look:
            self._next_look.cancel()
        if self.is_over or (seen := _acknowledged(transport)) is None:
            return False
        (taken_bytes, is_all), servers = seen, self._servers
        idle_s = servers.limit_s(servers.timeouts.idle_s)
        if is_all and self._is_written:
            self._allow(servers.limit_s(servers.timeouts.receipt_s, 1.25))
            return True
        if taken_bytes > self._taken_bytes or is_all:  # then it is the caller that holds the next piece back
            self._allow(idle_s)
        self._taken_bytes = taken_bytes
        self._next_look = self._loop.call_later(idle_s / _LOOKS_IN_A_LIMIT, self._look, transport)
        return True

    def _allow(self, silence_s: float) -> None:
        if not (self.is_over or self._deadline.expired()):
            self._deadline.reschedule(self._loop.time() + silence_s)


async def _look_up(servers: Servers, url: str, ticket: str, digest: str) -> Receipt | int:
    """Return the receipt, or else how many bytes of the upload this server holds."""
    async with (
        asyncio.timeout(servers.limit_s(servers.timeouts.answer_s)),
        servers.session.get(
            f"{url}/v1/updates/{digest}", headers=bearer(ticket), allow_redirects=False
        ) as response,
    ):
        if response.status == 200:
            return cast(Receipt, await read_answer(response, Receipt))
        problem = await read_problem(response)
        if problem is None or problem.reason != Reason.NOT_RECEIVED.value:
            raise judge(response.status, problem)
        offset = response.headers.get("Upload-Offset", "")
        return int(offset) if offset.isdecimal() else 0


async def _send(
    servers: Servers, url: str, ticket: str, body: Body, offset: int | None, on_begun: Callable[[], None]
) -> Receipt:
    """An `offset`, even 0, says that the body was begun before, and a full server takes those first."""
    deadline = asyncio.timeout(servers.limit_s(servers.timeouts.idle_s))
    payload, was_unasked = _Payload(body, offset or 0, deadline, servers), False

    def send_unasked(request: aiohttp.ClientRequest) -> None:
        nonlocal was_unasked
        # aiohttp has no public way to stop waiting. This is the client's one reach into it.
        if request._continue and not request._continue.done():
            was_unasked = True
            request._continue.set_result(True)

    def may_hold_the_start() -> bool:
        return payload.started and not was_unasked

    async def once(request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType) -> Any:
        timer = asyncio.get_running_loop().call_later(_CONTINUE_S, send_unasked, request)
        try:
            # Left alone, aiohttp would answer a broken connection by sending the whole PUT again.
            with network_setbacks(stay=may_hold_the_start):
                return await handler(request)
        finally:
            timer.cancel()

    with network_setbacks(stay=may_hold_the_start):
        async with deadline:
            try:
                async with servers.session.request(
                    "PUT" if offset is None else "PATCH",
                    f"{url}/v1/updates/{body.digest}",
                    data=payload,
                    headers=bearer(ticket) | ({} if offset is None else {"Upload-Offset": str(offset)}),
                    expect100=servers.take_expect,
                    allow_redirects=False,
                    middlewares=(once,),
                ) as response:
                    if response.status == HTTPStatus.EXPECTATION_FAILED and servers.take_expect:
                        servers.take_expect = False
                        raise Setback("a proxy refuses Expect", stay=True)
                    return cast(Receipt, await read_answer(response, Receipt))
            finally:
                payload.is_over = True
                if payload.started:
                    on_begun()


async def _checked(
    servers: Servers, anchor: Anchor, url: str, ticket: str, digest: str, asking: Awaitable[Receipt | int]
) -> Receipt | int:
    """Lets out only a receipt that is signed for this update, and a refusal that is about it."""
    try:
        known = await asking
    except Refusal as refusal:
        if refusal.reason not in _ABOUT_THE_REQUEST:
            raise
        with doubting():
            await anchor.check_server(url)
        if isinstance(known := await _look_up(servers, url, ticket, digest), int):
            raise Setback(f"{refusal}, and then not_received", hopeless=True) from None
    if isinstance(known, Receipt):
        # A private round's receipt is signed over a blinded digest, so only these tie it to the update.
        ours, theirs = tickets.peek(ticket), (known.round, known.maker, known.phone)
        if known.digest != digest or (ours and (ours.round, ours.maker, ours.phone) != theirs):
            raise Setback("a receipt for another update", hopeless=True)
        with doubting():
            await anchor.check_receipt(known)
    return known


async def find(servers: Servers, anchor: Anchor, ticket: str, digest: str) -> Receipt | None:
    def attempt(url: str) -> Awaitable[Receipt | int]:
        return _checked(servers, anchor, url, ticket, digest, _look_up(servers, url, ticket, digest))

    known = await servers.persist(attempt, servers.timeouts.call_patience_s)
    return known if isinstance(known, Receipt) else None


async def upload(
    servers: Servers, anchor: Anchor, ticket: str, body: Body, new_ticket: Callable[[], Awaitable[str | None]]
) -> Receipt:
    """The first attempt needs no look-up: with `Expect`, a stale phone is refused before its body.

    `new_ticket` is tried once, after `key_revoked`. Without one, the old ticket still gets the final answer.
    """
    attempted, may_renew, begun = False, True, asyncio.Event()
    gains, cut_at = Gains(body.size_bytes), ""

    async def attempt(url: str) -> Receipt:
        nonlocal cut_at
        was_begun, gained = begun.is_set(), gains.count
        try:
            return await under_a_live_ticket(url)
        except Setback as setback:
            # The long waits of a queue at a full door must not delay a resend, which has precedence.
            setback.progressed |= (begun.is_set() and not was_begun) or gains.count > gained
            cut_at = "" if setback.silent or setback.reason or setback.hopeless else cut_at
            raise

    async def under_a_live_ticket(url: str) -> Receipt:
        nonlocal ticket, may_renew
        try:
            return await answer(url)
        except Setback as setback:
            if not (may_renew and setback.reason == Reason.KEY_REVOKED.value):
                raise
            may_renew = False
            if not (renewed := await new_ticket()):
                raise
            ticket = renewed
        return await answer(url)

    async def answer(url: str) -> Receipt:
        return cast(Receipt, await _checked(servers, anchor, url, ticket, body.digest, ask_and_send(url)))

    async def ask(url: str) -> tuple[str, Receipt | int]:
        """A phone that was offline for a moment has moved on from the server that holds its start."""
        known = await _look_up(servers, url, ticket, body.digest)
        if known == 0 and cut_at not in ("", url):
            with contextlib.suppress(Setback, LayerfoldError), network_setbacks():
                there = await _look_up(servers, cut_at, ticket, body.digest)
                if isinstance(there, int) and gains.is_further(cut_at, there):
                    return cut_at, there
        return url, known

    async def ask_and_send(url: str) -> Receipt:
        nonlocal attempted, cut_at
        url, known = await ask(url) if attempted else (url, 0)
        attempted, cut_at = True, url
        if isinstance(known, Receipt):
            return known
        gains.sending_from(url, known)
        if 0 < known < body.size_bytes:
            try:
                return await _send(servers, url, ticket, body, known, begun.set)
            except Setback as setback:
                # Behind a balancer, the server that holds the start may never be the one that gets the rest.
                if setback.reason != Reason.OFFSET_MISMATCH.value:
                    raise
                begun.set()
        return await _send(servers, url, ticket, body, 0 if begun.is_set() else None, begun.set)

    return await servers.persist(attempt, servers.timeouts.transfer_patience_s)
