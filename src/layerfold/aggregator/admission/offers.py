"""Answers a check-in that offers several models, from the one that needs the phone most."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from layerfold.aggregator.admission.checkin import Candidate, Desk
from layerfold.aggregator.admission.gate import Need
from layerfold.errors import Unavailable
from layerfold.protocol.messages import CheckIn, ComeBack, Invitation
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.tokens import Caller

Answer = Invitation | ComeBack
Later = Callable[[], Awaitable[Answer]]


class Away(NamedTuple):
    """Asks the model's home."""

    need: Callable[[Caller], Awaitable[Need | None]]
    guess: Callable[[Caller], Need | None]
    """From what the home has lately said of another phone. None if it must be asked."""
    answer: Callable[[str, Caller | None], ComeBack | Later]


class Offered(NamedTuple):
    name: str
    request: CheckIn
    """As if it were for this model alone. It keeps its `models` only if another of them is served."""
    desk: Desk
    invite: Callable[[Candidate], Awaitable[Answer]]
    prove: Callable[[str], Awaitable[Caller]]
    away: Away | None = None
    """If the model lives on other servers."""

    def answer(self, token: str, caller: Caller | None = None) -> ComeBack | Later:
        if self.away:
            return self.away.answer(token, caller)
        got = self.desk.check_in(token, self.request, caller)
        return got if isinstance(got, ComeBack) else partial(self.invite, got)


def allows_any(token: str, offers: Sequence[Offered]) -> bool:
    """True only if that is certain with no read."""
    caller = next((one.desk.proven(token) for one in offers if one.desk.has_state), None)
    return bool(caller and any(caller.may_use(one.name) for one in offers))


def answer(token: str, offers: Sequence[Offered]) -> ComeBack | Later:
    """Only one model says when to come back, since each holds a phone to the time that it has told."""
    if len(offers) == 1:
        return offers[0].answer(token)
    asked = next((one for one in offers if one.desk.has_state), offers[0])
    if caller := asked.desk.proven(token):
        return _from_the_neediest(token, caller, offers)

    async def after_a_read() -> Answer:
        got = _from_the_neediest(token, await asked.prove(token), offers)
        return got if isinstance(got, ComeBack) else await got()

    return after_a_read


def _from_the_neediest(token: str, caller: Caller, offers: Sequence[Offered]) -> ComeBack | Later:
    allowed = [one for one in offers if caller.may_use(one.name)]
    allowed = [one for one in allowed if not one.desk.is_beyond(one.request)] or allowed
    if len(allowed) < 2 or caller.role != "phone":
        return (allowed or offers)[0].answer(token, caller if allowed and caller.role == "phone" else None)
    away = {at: one.away for at, one in enumerate(allowed) if one.away}
    # Only the first model's home hears of each of a phone's check-ins, and so knows a newcomer.
    told = {at: None if allowed[0].away else home.guess(caller) for at, home in away.items()}
    if all(told.values()):
        return _by_need(token, caller, allowed, told)

    async def ask(at: int) -> None:
        with contextlib.suppress(Refusal):
            told[at] = await away[at].need(caller)

    async def after_asking() -> Answer:
        asks = [ask(at) for at, need in told.items() if not need]
        await (asyncio.gather(*asks) if asks[1:] else asks[0])
        got = _by_need(token, caller, allowed, told)
        return got if isinstance(got, ComeBack) else await got()

    return after_asking


def _by_need(
    token: str, caller: Caller, allowed: Sequence[Offered], told: Mapping[int, Need | None]
) -> ComeBack | Later:
    """`told` has the needs of the models that live elsewhere, by their place in `allowed`."""
    found = [told[at] if one.away else one.desk.need(caller, one.request) for at, one in enumerate(allowed)]
    needs = [(need, one) for need, one in zip(found, allowed, strict=True) if need]
    if not needs:
        return allowed[0].answer(token)
    needs.sort(key=lambda pair: pair[0], reverse=True)
    soonest = max(needs, key=lambda pair: (pair[0].is_willing, pair[0].soonness))[1]
    rest = [one for need, one in needs[1:] if need.has_place or one is soonest]
    got = needs[0][1].answer(token, caller)
    return partial(_first_invitation, got, rest, token, caller) if rest else got


async def _first_invitation(got: ComeBack | Later, rest: list[Offered], token: str, caller: Caller) -> Answer:
    """Only the ledger may show that the phone is counted already, or is resting between private turns."""
    try:
        said = got if isinstance(got, ComeBack) else await got()
    except (Refusal, Unavailable):
        if not rest:
            raise
    else:
        if isinstance(said, Invitation) or not rest:
            return said
    return await _first_invitation(rest[0].answer(token, caller), rest[1:], token, caller)
