"""Answers a check-in: at once if the phone is turned away, and after a read of the ledger if it may not be.

Checking a signature costs more than the rest of an answer, so most phones are turned away unchecked. Such an
answer must tell a stranger nothing of the phone that he names. It never depends on the phone's past, and
whether a forged token is called bad does not depend on the name's lot.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from layerfold.aggregator import metrics
from layerfold.aggregator.admission import lots
from layerfold.aggregator.admission.gate import Admission, Applicant
from layerfold.aggregator.settings import OWN_FILES, AggregatorSettings
from layerfold.aggregator.state.notary import Notary
from layerfold.aggregator.state.tracker import State, Tracker, now_s
from layerfold.aggregator.state.view import View
from layerfold.protocol import tickets, tokens
from layerfold.protocol.messages import CheckIn, ComeBack, ComeBackReason, Compare, Invitation
from layerfold.protocol.privacy import Bound
from layerfold.protocol.reasons import Reason, Refusal

_LONGEST_REST_S = 3 * 86_400
"""Between private turns. Nothing can call a phone back, and a change of the budget gives it a new turn."""
_LEEWAY = 0.1
"""The server spreads phones out itself, so one that always takes `after_s` does no harm."""


class Candidate(NamedTuple):
    """A check-in that needs a read of the ledger."""

    token: str
    request: CheckIn
    caller: tokens.Caller | None = None
    """If its token has been found genuine."""


def authenticate(state: State, token: str, *roles: tokens.Role) -> tokens.Caller:
    """With no `roles`, any will do."""
    caller = tokens.verify(token, state.view.config.makers, state.view.config.operators)
    if roles and caller.role not in roles:
        raise Refusal(Reason.FORBIDDEN, f"this needs the token of: {' or '.join(roles)}")
    return caller


def require_version(state: State, seen: int) -> None:
    if seen > (latest := state.view.round.base.version):
        raise Refusal(Reason.BEHIND, f"the latest version here is {latest}, and you have seen {seen}")


def _genuine(state: State, token: str) -> tokens.Caller | None:
    try:
        return authenticate(state, token, "phone")
    except Refusal:
        return None


def _come_back(reason: ComeBackReason, wait_s: float) -> ComeBack:
    metrics.check_ins.labels(reason).inc()
    return ComeBack(reason, round(wait_s * (1 - _LEEWAY), 3), round(wait_s * (1 + _LEEWAY), 3))


class Desk:
    def __init__(
        self,
        settings: AggregatorSettings,
        tracker: Tracker,
        notary: Notary,
        admission: Admission,
        require_fit: Callable[[View], None],
        is_counted: Callable[[State, str], Awaitable[bool]],
    ) -> None:
        """`require_fit` refuses unless this server could count an update."""
        self._settings, self._tracker, self._notary = settings, tracker, notary
        self._admission, self._require_fit, self._is_counted = admission, require_fit, is_counted
        self._round, self._invited_tokens = 0, set[int]()
        """Their hashes. Only the phone has its token, so one that lost its answer may be let through."""

    async def answer(self, token: str, request: CheckIn) -> Invitation | ComeBack:
        got = self.check_in(token, request)
        return got if isinstance(got, ComeBack) else await self.invite(got)

    def check_in(self, token: str, request: CheckIn) -> ComeBack | Candidate:
        """No I/O. About as many become candidates as there are places."""
        admission, state, claim = self._admission, self._tracker.state, lots.claimed(token)
        admission.arrived()
        if state is None:
            return Candidate(token, request)
        view, book = state
        self._require_fit(view)
        if not claim or claim[0] not in view.config.makers or request.seen_version > book.base.version:
            return Candidate(token, request)
        applicant, at_s = Applicant.of(view, *claim, request.profile), now_s()
        reason = admission.refusal(view, book, applicant, at_s)
        if reason in (None, "not_sampled", "maker_full"):
            if self._round == book.number and hash(token) in self._invited_tokens:
                return Candidate(token, request)
            is_spot_checked = admission.spot_checks(view, token)
            caller = _genuine(state, token) if is_spot_checked or not reason else None
            if (caller and not reason) or (is_spot_checked and not caller):
                return Candidate(token, request, caller)
        wait_s = admission.send_away_s(view, book, applicant, lambda: bool(_genuine(state, token)), at_s)
        return _come_back(reason or "not_sampled", wait_s)

    async def invite(self, candidate: Candidate) -> Invitation | ComeBack:
        admission, (token, request, caller) = self._admission, candidate
        # An invitation names a version, so it needs a read that cannot be behind any earlier answer.
        view, book = state = await self._tracker.fresh_in_time()
        self._require_fit(view)
        if caller is None or caller.key_id not in view.config.makers.get(caller.maker, ()):
            caller = authenticate(state, token, "phone")
        require_version(state, request.seen_version)
        applicant = Applicant.of(view, caller.maker, caller.subject, request.profile, is_proven=True)
        resting_rounds = book.private.turns.rounds_to_wait(applicant.phone) if book.private else 0
        reason: ComeBackReason | None
        if resting_rounds or await self._is_counted(state, applicant.phone):
            reason = "already_counted"
        elif book.maker_is_full(caller.maker, now_s()):
            reason = "maker_full"
        elif not (reason := admission.refusal(view, book, applicant, now_s())):
            admission.invite(view, book, applicant, now_s())
        wait_s = admission.send_away_s(view, book, applicant, lambda: True, now_s())
        if reason:
            return _come_back(
                reason,
                wait_s + (min(admission.rounds_s(resting_rounds), _LONGEST_REST_S) if resting_rounds else 0),
            )
        if self._round != book.number:
            self._round, self._invited_tokens = book.number, set()
        if len(self._invited_tokens) < 2 * admission.invited_here:  # A phone may sign any number of them.
            self._invited_tokens.add(hash(token))
        metrics.check_ins.labels("invited").inc()
        return await self._invitation(state, caller, request, wait_s)

    async def _invitation(
        self, state: State, caller: tokens.Caller, request: CheckIn, wait_s: float
    ) -> Invitation:
        (view, book), profile, layers = state, request.profile, tuple[int, ...]()
        is_due, private = book.is_due(now_s()), book.private
        prices = book.policy.prices(caller.maker, profile, book.by_layer, is_due)
        if private and private.period:
            phone = tickets.phone_key(caller.maker, caller.subject)
            layers = private.assign(
                phone, profile, book.settings.max_layers, book.shortfalls() if is_due else ()
            )
            prices, wait_s = (
                private.prices(layers),
                wait_s + min(self._admission.rounds_s(private.period.gap - 1), _LONGEST_REST_S),
            )
        ticket = tickets.Ticket(book.number, caller.maker, caller.subject, caller.key_id, profile, layers)
        cdn_url, suffix = self._settings.cdn
        return Invitation(
            ticket=self._notary.issue(view, ticket),
            round=book.number,
            base=await self._notary.version(view, view.round.base),
            deadline_s=max(0.0, book.settings.deadline_s - book.elapsed_s(now_s())),
            prices=prices,
            max_layers=len(layers) or book.settings.max_layers,
            files_url=cdn_url or OWN_FILES,
            files_suffix=suffix,
            recipe=book.settings.recipe,
            next_check_in_s=round(wait_s, 3),
            private_layers=layers,
            budget=Bound(private.budget.epsilon, private.budget.delta) if private else None,
            compare=await self._compare(state, caller.maker),
        )

    async def _compare(self, state: State, maker: str) -> Compare | None:
        """Each maker's first phones are asked, since they have the most time for two more downloads."""
        view, book = state
        asked = view.comparison
        if asked is None or self._admission.invited_of(maker, view, book, now_s()) > asked.phones:
            return None
        refs = [await self._notary.version(view, ref) for ref in (asked.candidate, asked.against)]
        return Compare(tuple(refs), asked.precision)
