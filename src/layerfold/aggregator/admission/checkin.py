"""Answers a check-in: at once if the phone is turned away, and after a read of the ledger if it may not be.

Checking a signature costs more than the rest of an answer, so in a rush most phones are turned away
unchecked. Neither that answer nor the time that it takes may tell a stranger anything of the phone that he
names. So that name's lot and past are looked at only once its token has proved genuine.
"""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import NamedTuple, Protocol

import jwt
from msgspec import UNSET
from msgspec.structs import replace

from layerfold.aggregator import metrics
from layerfold.aggregator.admission import lots
from layerfold.aggregator.admission.gate import Admission, Need
from layerfold.aggregator.admission.lots import Applicant
from layerfold.aggregator.admission.overdue import will_wait_for_a_comparison, would_lose_its_scores
from layerfold.aggregator.admission.recall import LEEWAY
from layerfold.aggregator.settings import OWN_FILES, AggregatorSettings
from layerfold.aggregator.state.notary import Notary
from layerfold.aggregator.state.reads import Bare, Fresh, State
from layerfold.aggregator.state.scheme import Guest
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.aggregator.turn_counts import TurnCounts
from layerfold.privacy import lost_rounds
from layerfold.protocol import keyring, model_ids, tickets, tokens
from layerfold.protocol.messages import CheckIn, ComeBack, ComeBackReason, Compare, Invitation, TurnReport
from layerfold.protocol.privacy import Bound
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.scores import OVERDUE_COMPARISON_S
from layerfold.support.clock import now_s
from layerfold.support.sharing import Memo

_LONGEST_REST_S = 3 * 86_400
"""Between private turns. Nothing can call a phone back, and a change of the budget gives it a new turn."""
_ROUNDS_WITHOUT_MASKS = 100
"""How long a phone that cannot mask stays away: about as long as any phone of a large fleet does."""
_MOST_PROVEN = 100_000
_answers = functools.cache(metrics.check_ins.labels)


class Candidate(NamedTuple):
    """A check-in that needs a read of the ledger."""

    token: str
    request: CheckIn
    caller: tokens.Caller | None = None
    """If its token has been found genuine."""


def _verified(state: State | Bare, token: str, signed_by: str = "") -> tokens.Caller:
    config, secrets = state.view.config, state.view.secrets
    cluster = keyring.cluster_id(secrets.keyring, secrets.first_key)
    is_real = state.view.is_public and not config.settings.simulated_phones
    return tokens.verify(
        token, config.makers, config.operators, cluster, config.bound_keys if is_real else (), signed_by
    )


def authenticate(
    state: State | Bare, token: str, *roles: tokens.Role, for_any_model: bool = False, signed_by: str = ""
) -> tokens.Caller:
    """With no `roles`, any will do."""
    caller = _verified(state, token, signed_by)
    if caller.role in tokens.MAKERS_ROLES and lost_rounds.holds_the_round(state.view.config.loss):
        raise Refusal(
            Reason.UNAVAILABLE, "the ledger was rescued, and may not know that a key was revoked", 30
        )
    if roles and caller.role not in roles:
        due = "" if roles[1:] else f". It needs the token of: {roles[0]}"  # A command may go on to need more.
        raise Refusal(Reason.FORBIDDEN, f"no {caller.role}'s token allows this{due}")
    if not (for_any_model or caller.may_use(state.view.model)):
        raise Refusal(
            Reason.FORBIDDEN, f"the token is not for the model {model_ids.name_of(state.view.model)}"
        )
    return caller


def require_version(state: Fresh, seen: int) -> None:
    if seen > (latest := state.view.round.base.version):
        raise Refusal(Reason.BEHIND, f"the latest version here is {latest}, and you have seen {seen}")


def _come_back(reason: ComeBackReason, wait_s: float) -> ComeBack:
    _answers(reason).inc()
    return ComeBack(reason, round(wait_s * (1 - LEEWAY), 3), round(wait_s * (1 + LEEWAY), 3))


class Desks(Protocol):
    """Of every model that this server has."""

    def desk_of(self, name: str) -> "Desk | None": ...

    def every_desk(self) -> Iterable["Desk"]: ...


class Desk:
    def __init__(
        self,
        settings: AggregatorSettings,
        tracker: Tracker,
        notary: Notary,
        admission: Admission,
        require_fit: Callable[[View], None],
        is_counted: Callable[[State, str], Awaitable[bool]],
        beat: Callable[[], Coroutine[None, None, None]],
        desks: Desks,
        servers_for: Callable[[str, str], tuple[str, ...]],
    ) -> None:
        """`require_fit` refuses unless this server could count an update. `servers_for` gives addresses."""
        self._settings, self._tracker, self._notary = settings, tracker, notary
        self._admission, self._require_fit, self._is_counted = admission, require_fit, is_counted
        self.turns = TurnCounts(tracker.ledger, settings.poll_s)
        self._desks, self._servers_for = desks, servers_for
        self._announce = Memo[int, None](lambda _: beat(), 1)
        """A round's first invitation waits for a beat, so that a close knows that there may be more."""
        self._round, self._proven = 0, set[int]()
        """Hashes of the tokens found genuine in this round. Only its phone has such a token."""

    async def answer(self, token: str, request: CheckIn) -> Invitation | ComeBack:
        got = self.check_in(token, request)
        return got if isinstance(got, ComeBack) else await self.invite(got)

    @property
    def has_state(self) -> bool:
        return self._tracker.state is not None

    async def prove(self, token: str) -> tokens.Caller:
        """As `proven`, by a fresh read, whatever its role."""
        return _verified(await self._tracker.fresh_in_time(), token)

    def proven(self, token: str) -> tokens.Caller | None:
        """If it is a phone's, for whichever models."""
        with contextlib.suppress(Refusal):
            if (state := self._tracker.state) and (caller := _verified(state, token)).role == "phone":
                return caller
        return None

    def is_signed(self, token: str) -> bool:
        """By a maker's key, whatever it says. No date is looked at."""
        with contextlib.suppress(jwt.PyJWTError, UnicodeError):
            if state := self._tracker.state:
                return bool(tokens.signed_claims(token, *state.view.config.makers.values()))
        return False

    async def require_signed(self, token: str) -> None:
        """By a fresh read, and with the refusal that `invite` would give."""
        state = await self._tracker.fresh_in_time()
        if not self.is_signed(token):
            authenticate(state, token, "phone")

    def is_beyond(self, request: CheckIn) -> bool:
        """The round has masks, and the app has none, or older ones. `check_in` would turn it away."""
        return bool((state := self._tracker.state) and state.book.scheme.is_beyond(request))

    def need(self, caller: tokens.Caller, request: CheckIn) -> Need | None:
        """No I/O. None if this server cannot answer for the model."""
        if (state := self._tracker.state) is None:
            return None
        view, book = state
        if view.config.paused or not book.scheme.can_invite(caller, request):
            return Need()
        try:
            self._require_fit(view)
        except Refusal:
            return None
        applicant = Applicant.of(view, caller.maker, caller.subject, request.profile, is_proven=True)
        need = self._admission.need(view, book, applicant, now_s())
        is_done = applicant.phone in book.receipts
        return Need(is_willing=need.is_willing, soonness=need.soonness) if is_done else need

    def check_in(
        self, token: str, request: CheckIn, caller: tokens.Caller | None = None
    ) -> ComeBack | Candidate:
        """No I/O. No more become candidates than there are places, but for those that ask again."""
        admission, state, claim = self._admission, self._tracker.state, lots.claimed(token)
        if state is None:
            return Candidate(token, request)
        view, book = state
        self._require_fit(view)
        if not claim or claim[0] not in view.config.makers or request.seen_version > book.base.version:
            return Candidate(token, request)
        if self.is_beyond(request):  # Such phones must not thin the others' draw.
            if request.masks:
                raise Refusal(Reason.FORBIDDEN, "this app is too old for masked rounds: update it")
            return _come_back("not_sampled", min(admission.rounds_s(_ROUNDS_WITHOUT_MASKS), _LONGEST_REST_S))
        if self._round != book.number:
            self._round, self._proven = book.number, set()
        is_known, at_s = bool(caller) or hash(token) in self._proven, now_s()
        is_checked = is_known or admission.has_time_to_check(view, book, at_s)
        caller = self._prove(state, token) if is_checked and not is_known else caller
        applicant = Applicant.of(view, *claim, request.profile, is_known or bool(caller), token)
        admission.arrived(applicant, at_s)
        reason = admission.refusal(view, book, applicant, at_s)
        if not applicant.is_proven and reason in (None, "not_sampled"):
            is_spot_checked = admission.spot_checks(view, token)
            if not is_checked and (is_checked := is_spot_checked or not reason):
                caller = self._prove(state, token)
            if caller is None and is_spot_checked:
                return Candidate(token, request)
            applicant = applicant._replace(is_proven=bool(caller))
            reason = admission.refusal(view, book, applicant, at_s) if caller else "not_sampled"
        if not reason:
            admission.offer(view, book, applicant, at_s)
            return Candidate(token, request, caller)

        def is_genuine() -> bool:
            nonlocal is_checked, caller
            if not is_checked:
                is_checked, caller = True, self._prove(state, token)
            return is_known or bool(caller)

        return _come_back(reason, admission.send_away_s(view, book, applicant, is_genuine, at_s))

    def _prove(self, state: State, token: str) -> tokens.Caller | None:
        try:
            caller = authenticate(state, token, "phone")
        except Refusal:
            return None
        if len(self._proven) < _MOST_PROVEN:
            self._proven.add(hash(token))
        return caller

    async def invite(self, candidate: Candidate) -> Invitation | ComeBack:
        admission, (token, request, caller) = self._admission, candidate
        phone = tickets.phone_key(caller.maker, caller.subject) if caller else None
        view, book = state = await self._tracker.fresh_in_time(phone)
        self._require_fit(view)
        # Another model or server may have found it genuine, by other rules or another date.
        caller = authenticate(state, token, "phone", signed_by=caller.key_id if caller else "")
        require_version(state, request.seen_version)
        applicant = Applicant.of(
            view, caller.maker, caller.subject, request.profile, is_proven=True, token=token
        )
        resting_rounds = await book.scheme.rounds_of_rest(applicant.phone)
        if not resting_rounds and admission.would_train_in_vain(view, book, applicant, now_s()):
            resting_rounds = 1
        reason: ComeBackReason | None
        if resting_rounds or not book.scheme.can_invite(caller, request):
            reason = "not_sampled"
        elif await self._is_counted(state, applicant.phone):
            reason = "already_counted"
        elif book.maker_is_full(caller.maker, now_s()):
            reason = "maker_full"
        elif would_lose_its_scores(state):
            reason = "round_closing"
        elif not (reason := admission.refusal(view, book, applicant, now_s())):
            admission.invite(view, book, applicant, now_s())
        wait_s = admission.send_away_s(view, book, applicant, lambda: True, now_s())
        if reason:
            admission.withdraw(applicant)
            return _come_back(reason, wait_s + self._rest_s(resting_rounds, request))
        invitation = await self._invitation(state, caller, request, wait_s)
        if request.lacks_account and invitation.budget:
            invitation = replace(invitation, counted_in=await self._counted_in(applicant.phone) or UNSET)
        await self._announce(book.number)
        _answers("invited").inc()
        if request.last_turn:
            self._note(caller, request.last_turn)
        return invitation

    async def _counted_in(self, phone: str) -> dict[str, Bound]:
        found = {}
        trackers = [desk._tracker for desk in self._desks.every_desk()]
        # A visitor's last read may be of an earlier round.
        visited = (
            one for one in trackers if one.is_visiting and one.state and one.state.book.settings.budget
        )
        await asyncio.gather(*(one.fresh(self._settings.poll_s) for one in visited), return_exceptions=True)
        for desk in self._desks.every_desk():
            if desk is not self and (state := desk._tracker.state) and (budget := state.book.settings.budget):
                is_resting = await state.book.scheme.rounds_of_rest(phone)
                if is_resting or await desk._is_counted(state, phone):
                    found[model_ids.name_of(state.view.model)] = Bound(budget.epsilon, budget.delta)
        return found

    def _note(self, caller: tokens.Caller, report: TurnReport) -> None:
        if not report.model:
            self.turns.add(caller.maker, report)
        elif caller.may_use(report.model) and (its := self._desks.desk_of(report.model)):
            its.turns.add(caller.maker, report)

    async def _invitation(
        self, state: Fresh, caller: tokens.Caller, request: CheckIn, wait_s: float
    ) -> Invitation:
        (view, book), profile = state, request.profile
        short = book.wanted_of(caller.maker) if book.is_due(now_s()) else None
        unfilled = book.counts.unfilled.get(caller.maker, ()) if short else ()
        guest = Guest(caller.maker, caller.subject, profile, list(book.toward_quorum), short, unfilled)
        invited_s = self._admission.invited_s(tickets.phone_key(caller.maker, caller.subject))
        places = self._settings.places(view.model)
        deadline_s = max(0.0, book.settings.deadline_s - book.elapsed_s(now_s()))
        # Before a wait lets more be invited.
        compare = await self._compare(state, caller.maker, request, is_overdue=not deadline_s)
        draft = Invitation(
            ticket="",
            round=book.number,
            base=await self._notary.latest(state),
            deadline_s=deadline_s,
            prices=[],
            max_layers=book.settings.max_layers,
            files_url=places.files_url or OWN_FILES,
            files_suffix=places.files_suffix,
            sealed_url=places.sealed_url,
            part_bytes=self._settings.part_bytes,
            recipe=book.settings.recipe,
            next_check_in_s=round(wait_s + self._rest_s(book.scheme.gap - 1, request), 3),
            compare=compare,
            servers=self._servers_for(caller.maker, caller.subject) or UNSET,
            kit=self._notary.kit(view, book.scheme.kit(view)),
        )
        invitation = book.scheme.invite(draft, guest)
        ticket = tickets.Ticket(
            book.number,
            caller.maker,
            caller.subject,
            caller.key_id,
            profile,
            invitation.private_layers,
            invited_s=invited_s,
        )
        return replace(invitation, ticket=self._notary.issue(view, ticket))

    def _rest_s(self, rounds: int, request: CheckIn) -> float:
        """A phone has one clock, so it does not rest from one model if it offers others."""
        return (
            min(self._admission.rounds_s(rounds), _LONGEST_REST_S) if rounds and not request.models else 0.0
        )

    async def _compare(self, state: State, maker: str, request: CheckIn, is_overdue: bool) -> Compare | None:
        """Each maker's first phones are asked, since they have the most time for two more downloads."""
        view, book = state
        asked = view.comparison
        if asked is None:
            return None
        most = book.scheme.most_comparers(maker, asked.phones)
        if self._admission.invited_of(maker, view, book, now_s()) > most:
            return None
        given = asked.for_phones()
        if given.precision == "int8" and request.masks is UNSET:
            return None  # An app of 0.4.0 would score the float32 files, and not say so.
        if is_overdue and not await will_wait_for_a_comparison(self._tracker, state):
            return None
        refs = [await self._notary.version(view, ref) for ref in given.versions]
        return Compare(tuple(refs), given.precision, OVERDUE_COMPARISON_S)
