"""Sends one update until it has a receipt or a final refusal."""

import math
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import NamedTuple, cast

from layerfold.client.body import Body
from layerfold.client.machine.asking import Aggregators, Named, bearer, doubting, read_answer, read_problem
from layerfold.client.machine.trust import Anchor
from layerfold.client.machine.world import Broken, Limits, Request, Sending
from layerfold.client.retry import Gains, Setback, judge
from layerfold.errors import LayerfoldError
from layerfold.protocol import model_ids, tickets
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal

_ABOUT_THE_REQUEST = (Reason.BAD_TICKET, Reason.BAD_REQUEST, Reason.NOT_FOUND, Reason.CONFLICT)
"""A counted update gets these too, if its request was spoiled on the way or reached another cluster."""
_LONGEST_WAIT_S = 60
"""No server holds an answer back for so long."""
_HASTE = 0.25
"""Of `first_s`. Leaving before the body costs one handshake, and no bytes: journal/impatient-phones.md."""
_OF_A_REFUSED_METHOD = (*range(400, 406), 501)


class _NoPatch(Setback):
    pass


class _NotReceived(NamedTuple):
    held_bytes: int = 0
    """The start of the upload that this server holds."""
    is_a_server_lost: bool = False
    """The cluster has just given one up."""


async def _look_up(servers: Aggregators, url: str, ticket: str, digest: str) -> Receipt | _NotReceived:
    limits = Limits(whole_s=servers.limit_s(servers.timeouts.answer_s))
    async with servers.exchange(
        Request("GET", f"{url}/v1/updates/{digest}", bearer(ticket), limits)
    ) as answer:
        if answer.status == 200:
            return cast(Receipt, await read_answer(answer, Receipt))
        problem = await read_problem(answer.chunks)
        if problem is None or problem.reason != Reason.NOT_RECEIVED.value:
            raise judge(answer.status, problem)
        offset = answer.headers.get("Upload-Offset", "")
        held_bytes = int(offset) if offset.isdecimal() and len(offset) <= 18 else 0
        return _NotReceived(held_bytes, "Layerfold-Server-Lost" in answer.headers)


async def _look_up_twice(servers: Aggregators, url: str, ticket: str, digest: str) -> Receipt | _NotReceived:
    """A pooled connection may have died while the phone was offline. A dead server costs little more."""
    try:
        return await _look_up(servers, url, ticket, digest)
    except Broken as broken:
        if broken.silent:
            raise
    return await _look_up(servers, url, ticket, digest)


async def _send(
    servers: Aggregators,
    url: str,
    ticket: str,
    body: Body,
    offset: int | None,
    on_begun: Callable[[], None],
    asked_s: float | None = None,
) -> Receipt:
    """An `offset`, even 0, says that the body was begun before, and a full server takes those first."""
    timeouts, headers = servers.timeouts, bearer(ticket)
    if offset is not None:
        headers["Upload-Offset"] = str(offset)
    if servers.take_expect:
        headers["Expect"] = "100-continue"
    receipt_s = servers.limit_s(timeouts.receipt_s)
    headers["Prefer"] = f"wait={int(min(receipt_s, _LONGEST_WAIT_S))}"
    limits = Limits(idle_s=servers.limit_s(timeouts.idle_s), receipt_s=receipt_s, asked_s=asked_s)
    method, sending = "PUT" if offset is None else "PATCH", Sending(body, offset or 0, timeouts)
    request = Request(method, f"{url}/v1/updates/{body.digest}", headers, limits, sending)
    try:
        async with servers.exchange(request) as answer:
            if answer.status == HTTPStatus.EXPECTATION_FAILED and servers.take_expect:
                servers.take_expect = False
                raise Setback("a proxy refuses Expect", stay=True)
            if offset is not None and answer.status in _OF_A_REFUSED_METHOD:
                if problem := await read_problem(answer.chunks):
                    raise judge(answer.status, problem)
                raise _NoPatch("a proxy refuses PATCH", stay=True)
            return cast(Receipt, await read_answer(answer, Receipt))
    except Broken as broken:
        broken.stay = sending.has_begun and not sending.was_unasked  # Then it may hold the start.
        raise
    finally:
        if sending.has_begun:
            on_begun()


async def _checked(
    servers: Aggregators,
    anchor: Anchor,
    url: str,
    ticket: str,
    digest: str,
    asking: Awaitable[Receipt | _NotReceived],
) -> Receipt | _NotReceived:
    """Lets out only a receipt that is signed for this update, and a refusal that is about it."""
    try:
        known = await asking
    except Refusal as refusal:
        if refusal.reason not in _ABOUT_THE_REQUEST:
            raise
        with doubting():
            await anchor.check_server(url)
        if isinstance(known := await _look_up(servers, url, ticket, digest), _NotReceived):
            raise Setback(f"{refusal}, and then not_received", hopeless=True) from None
    if isinstance(known, Receipt):
        # A private round's receipt is signed over a blinded digest, so only these tie it to the update.
        ours = tickets.peek(ticket)
        theirs = model_ids.scope_of(known.model), known.round, known.maker, known.phone
        if known.digest != digest or (ours and (ours.scope, ours.round, ours.maker, ours.phone) != theirs):
            raise Setback("a receipt for another update", hopeless=True)
        with doubting():
            await anchor.check_receipt(known)
    return known


async def find(
    servers: Aggregators, anchor: Anchor, ticket: str, digest: str, patience_s: float | None = None
) -> Receipt | None:
    def attempt(url: str) -> Awaitable[Receipt | _NotReceived]:
        return _checked(servers, anchor, url, ticket, digest, _look_up(servers, url, ticket, digest))

    known = await servers.persist(
        attempt, servers.timeouts.call_patience_s if patience_s is None else patience_s
    )
    return known if isinstance(known, Receipt) else None


async def upload(
    servers: Aggregators,
    anchor: Anchor,
    ticket: str,
    body: Body,
    new_ticket: Callable[[], Awaitable[str | None]],
    named: Named = (),
) -> Receipt:
    """The first attempt needs no look-up: with `Expect`, a stale phone is refused before its body.

    `new_ticket` is tried once, after `key_revoked`. Without one, the old ticket still gets the final answer.
    """
    attempted, may_renew, has_begun, may_patch = False, True, False, True
    gains, cut_at, fell_silent = Gains(body.size_bytes), "", False
    failover = servers.failover(named)
    first_s = servers.timeouts.first_s
    # A phone whose limits have stretched has a slow link, or servers that are all slow.
    may_hurry = len(failover) > 1 and servers.take_expect and servers.limit_s(math.inf) == first_s

    def note_begun() -> None:
        nonlocal has_begun
        has_begun = True

    async def attempt(url: str) -> Receipt:
        nonlocal attempted, cut_at, fell_silent, may_hurry, may_patch
        was_begun, gained = has_begun, gains.count
        try:
            return await under_a_live_ticket(url)
        except Setback as setback:
            setback.keeps_to_the_named = is_full = setback.reason == Reason.OVERLOADED.value
            if is_full and not has_begun:
                attempted = may_hurry = False  # A look-up would find nothing, and costs a full server a read.
            may_patch &= not isinstance(setback, _NoPatch)
            # The long waits of a queue at a full door must not delay a resend, which has precedence.
            setback.progressed |= (has_begun and not was_begun) or gains.count > gained
            if setback.silent and setback.stay:  # The next server knows if it was the link or the server.
                setback.stay, fell_silent = False, True
            elif not fell_silent and (setback.silent or setback.reason or setback.hopeless):
                cut_at = ""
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
        """After a silence or a moment offline, a phone has moved on from the server that holds its start."""
        if isinstance(known := await _look_up(servers, url, ticket, body.digest), Receipt):
            return url, known
        if known.held_bytes or cut_at in ("", url) or known.is_a_server_lost:
            return url, known.held_bytes
        try:
            if isinstance(there := await _look_up_twice(servers, cut_at, ticket, body.digest), Receipt):
                return cut_at, there
            if gains.is_further(cut_at, there.held_bytes):
                return cut_at, there.held_bytes
        except (Setback, LayerfoldError) as error:
            if isinstance(error, Setback) and error.reason == Reason.IN_PROGRESS.value:
                raise
        return url, 0

    async def send_in_haste(url: str) -> Receipt:
        """A server that fails before it has asked for the body leaves nothing to look up at the next."""
        nonlocal attempted, cut_at, may_hurry
        attempted = True
        cut_at = url
        try:
            return await _send(servers, url, ticket, body, None, note_begun, _HASTE * first_s)
        except Broken as broken:
            if not has_begun:
                attempted = False
                may_hurry = not broken.silent
                broken.silent = False  # So short a wait says nothing of the link.
            raise

    async def ask_and_send(url: str) -> Receipt:
        nonlocal attempted, cut_at, fell_silent
        if may_hurry and not (attempted or failover.is_at_the_last_named):
            return await send_in_haste(url)
        asked, (url, known) = url, await ask(url) if attempted else (url, 0)
        if url != asked:
            failover.go_back_to(url)
        attempted, cut_at, fell_silent = True, url, False
        if isinstance(known, Receipt):
            return known
        gains.sending_from(url, known)
        if may_patch and 0 < known < body.size_bytes:
            try:
                return await _send(servers, url, ticket, body, known, note_begun)
            except Setback as setback:
                # Behind a balancer, the server that holds the start may never be the one that gets the rest.
                if setback.reason != Reason.OFFSET_MISMATCH.value:
                    raise
                note_begun()
        return await _send(servers, url, ticket, body, 0 if has_begun and may_patch else None, note_begun)

    return await failover.persist(attempt, servers.timeouts.transfer_patience_s)
