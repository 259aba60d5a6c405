"""Answers a check-in that offers several models, from the one that needs the phone most."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

from layerfold.aggregator.admission.checkin import Candidate, Desk
from layerfold.protocol.messages import CheckIn, ComeBack, Invitation
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.tokens import Caller

Answer = Invitation | ComeBack
Later = Callable[[], Awaitable[Answer]]


class Offered(NamedTuple):
    name: str
    request: CheckIn
    """As if it were for this model alone."""
    desk: Desk
    invite: Callable[[Candidate], Awaitable[Answer]]

    def answer(self, token: str, caller: Caller | None = None) -> ComeBack | Later:
        got = self.desk.check_in(token, self.request, caller)
        return got if isinstance(got, ComeBack) else partial(self.invite, got)


def answer(token: str, offers: Sequence[Offered]) -> ComeBack | Later:
    """Only one model says when to come back, since each holds a phone to the time that it has told."""
    caller = None
    if len(offers) > 1 and (asked := next((one for one in offers if one.desk.has_state), None)):
        caller = asked.desk.proven(token)
    if caller is None:
        return offers[0].answer(token)
    allowed = [one for one in offers if caller.may_use(one.name)]
    needs = [(need, one) for one in allowed if (need := one.desk.need(caller, one.request))]
    if not needs:
        return (allowed or offers)[0].answer(token)
    needs.sort(key=lambda pair: pair[0], reverse=True)
    got, rest = needs[0][1].answer(token, caller), [one for need, one in needs[1:] if need.has_place]
    return partial(_first_invitation, got, rest, token, caller) if rest else got


async def _first_invitation(got: ComeBack | Later, rest: list[Offered], token: str, caller: Caller) -> Answer:
    """Only the ledger may show that the phone is counted already, or is resting between private turns."""
    try:
        said = got if isinstance(got, ComeBack) else await got()
    except Refusal:
        if not rest:
            raise
    else:
        if isinstance(said, Invitation) or not rest:
            return said
    return await _first_invitation(rest[0].answer(token, caller), rest[1:], token, caller)
