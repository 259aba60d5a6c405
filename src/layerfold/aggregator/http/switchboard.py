"""Every route for phones, and the model that each request is for.

`quick_routes.py` brings the plain requests here, and `full_routes.py` the rest.
"""

from collections import Counter
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from layerfold.aggregator.admission import lots, offers
from layerfold.aggregator.admission.offers import Answer, Later, Offered
from layerfold.aggregator.host import Host
from layerfold.aggregator.http.answers import decoded
from layerfold.aggregator.http.download import caller_of
from layerfold.aggregator.http.file_cache import not_found
from layerfold.aggregator.http.passing_on import PassingOn
from layerfold.aggregator.http.phone_routes import PhoneRoutes, Work
from layerfold.aggregator.http.plain_requests import Call
from layerfold.aggregator.placement import routes
from layerfold.protocol import model_ids, tickets
from layerfold.protocol.messages import CheckIn, ComeBack, DeletedModel, Invitation
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.wire.connection import Connection

_Answer = TypeVar("_Answer", bound=Answer)


class Routed(NamedTuple):
    got: ComeBack | Work
    """The answer, or the work that gives it."""
    refusals: Counter[str]
    """Those of its model."""


class _Unserved(Exception):
    def __init__(self, refusal: Refusal) -> None:
        """That is the answer, unless the list of models has grown."""
        self.refusal = refusal


def _is_replaced(name_or_id: str, scope: str) -> bool:
    """Versions that the phone saw of a deleted model say nothing of the one that has its name now."""
    return model_ids.scope_of(name_or_id) not in (scope, "")


class Switchboard:
    def __init__(self, host: Host, passing: PassingOn) -> None:
        self._host = host
        self._passing = passing
        self._promptly = host.first.patience().run
        self.models: dict[str, PhoneRoutes] = {}
        """By scope."""

    @property
    def first(self) -> PhoneRoutes:
        return self.models[FIRST_SCOPE]

    def route(self, call: Call, connection: Connection | None) -> Routed | None:
        """None if it is no phone's route. The string under each case goes into the reference.

        `connection` is None if the phone has gone. An upload takes it over, and it cannot be used again.
        """
        try:
            return self._route(call, connection)
        except _Unserved:
            return Routed(partial(self._route_after_a_read, call, connection), self.first.refusals)

    async def _route_after_a_read(self, call: Call, connection: Connection | None) -> object:
        try:
            await self._promptly(self._host.fresh)
            routed = self._route(call, connection, has_read=True)
        except Exception as error:
            if connection and call.method in ("PUT", "PATCH"):
                connection.linger()
            raise error.refusal if isinstance(error, _Unserved) else error from None
        assert routed
        return routed.got if isinstance(routed.got, ComeBack) else await routed.got()

    def _route(self, call: Call, connection: Connection | None, has_read: bool = False) -> Routed | None:
        token, name = call.token, call.query.get("model", "")
        work: Work
        match call.method, *call.path.split("/"):
            case "GET", "", "v1", "sealed", *folder, hidden if hidden and len(folder) < 2:
                """For anyone: an [encrypted file](docs/protocol.md#through-a-cdn)."""
                work = partial((its := self._of_files(*folder)).downloads.find_sealed, hidden, call.headers)
            case _ if connection and connection.is_from_plain_port:
                return None
            case "POST", "", "v1", "check-in":
                """For a phone's token: takes a `CheckIn`, and gives an `Invitation` or a `ComeBack`."""
                return self._check_in(call, connection, has_read)
            case "PUT" | "PATCH", "", "v1", "updates", digest if digest:
                """For a ticket: takes an update, or with `PATCH` the rest of one, and gives its `Receipt`."""
                its = self.models[scope := self._of_ticket(token)]
                if not self._passing.counts_here(scope):
                    return Routed(self._passing.upload(its, scope, call, digest, connection), Counter())
                work = its.upload(call, digest, connection)
            case "GET", "", "v1", "updates", digest if digest:
                """For a ticket: the `Receipt`. `HEAD` works too."""
                its = self.models[scope := self._of_ticket(token)]
                if not self._passing.counts_here(scope):
                    return Routed(partial(self._passing.look_up, its, scope, token, digest), Counter())
                work = partial(its.look_up, token, digest)
            case "GET", "", "v1", "files", *folder, file if file and len(folder) < 2:
                """For anyone: a file, a part of one, or a bundle. The status may be 206 or 304."""
                its = self._of_files(*folder)
                work = partial(its.downloads.find, file, call.headers, caller_of(connection, call.headers))
            case "GET", "", "v1", "versions", "latest":
                """For any token: a `VersionRef`, which never goes backward. Add `?seen=` and the highest
                version seen."""
                its = self.models[scope := self._scope(name)]
                seen = "0" if _is_replaced(name, scope) else call.query.get("seen", "0")
                work = partial(its.promptly, its.latest, token, seen)
            case "GET", "", "v1", "versions", number if number:
                """For any token: a `VersionRef`."""
                work = partial((its := self.models[self._scope(name)]).promptly, its.version, token, number)
            case "GET", "", "v1", "release":
                """For any token: the `Release`."""
                work = partial((its := self.models[self._scope(name)]).promptly, its.release, token)
            case "GET", "", "v1", "deleted", scope if scope:
                """For anyone: the `DeletedModel` whose id ended in that scope."""
                its, work = self.first, partial(self._deleted, scope)
            case "GET", "", "v1", "info":
                """For anyone: the `ServerInfo`."""
                # Every phone takes the keys from here, and every model has them.
                able = (scope for scope, one in self._host.served.items() if one.tracker.state)
                its = self.models[self._scope(name) if name else next(able, FIRST_SCOPE)]
                work = partial(its.promptly, its.info, not name)
            case _:
                return None
        return Routed(work, its.refusals)

    async def _deleted(self, scope: str) -> DeletedModel:
        if scope not in (listed := self._host.listed).deleted:
            raise Refusal(Reason.NOT_FOUND, "no model of that scope is known to have been deleted")
        return DeletedModel(sum(rho for one, rho in listed.spent.items() if model_ids.scope_of(one) == scope))

    def _scope(self, name_or_id: str) -> str:
        if (scope := self._host.known(name_or_id)) is None:
            raise _Unserved(self._host.refusal(name_or_id))
        return scope

    def _of_files(self, scope: str = FIRST_SCOPE) -> PhoneRoutes:
        if scope not in self._host.served:
            raise _Unserved(not_found())
        return self.models[scope]

    def _of_ticket(self, text: str) -> str:
        scope = ticket.scope if (ticket := tickets.peek(text)) else FIRST_SCOPE
        if scope not in self._host.served:
            if not self._host.may_have_had(scope):
                raise _Unserved(Refusal(Reason.BAD_TICKET, "the ticket is altered, or from another cluster"))
            raise _Unserved(Refusal(Reason.NO_LONGER_KNOWN, "this ticket's model was deleted or lost"))
        return scope

    def _offered(self, scope: str, name: str, request: CheckIn) -> Offered:
        return self._passing.offered(scope, self.models[scope], self.models[scope].offered(name, request))

    def _check_in(self, call: Call, connection: Connection | None, has_read: bool) -> Routed:
        """The server that refuses a check-in counts that itself."""
        offered = self._offers(call.token, decoded(call.body, CheckIn), has_read)
        scope, first = next(iter(offered.items()))
        refusals = Counter[str]() if first.away else self.models[scope].refusals
        if isinstance(got := offers.answer(call.token, list(offered.values())), ComeBack):
            return Routed(self._with_homes(got, scope, call.token), refusals)
        return Routed(partial(self._answer_later, got, scope, call, connection), refusals)

    async def _answer_later(
        self, later: Later, scope: str, call: Call, connection: Connection | None
    ) -> Answer:
        if isinstance(answer := await later(), Invitation):
            self._host.first.load.downloads.expect(
                lots.claimed(call.token), caller_of(connection, call.headers)
            )
        return self._with_homes(answer, scope, call.token)

    def _with_homes(self, answer: _Answer, scope: str, token: str) -> _Answer:
        """A check-in that comes to one is not passed on: journal/one-connection-a-turn.md."""
        if len(homes := self._host.steward.homes(scope)) > 1:
            homes = tuple(routes.by_phone(homes, tickets.phone_key(*lots.claimed(token) or ("", ""))))
        return replace(answer, homes=homes) if homes else answer

    def _offers(self, token: str, request: CheckIn, has_read: bool) -> dict[str, Offered]:
        """By scope. The request's `homes` are those of the first."""
        if not request.models:
            return {FIRST_SCOPE: self._offered(FIRST_SCOPE, "", request)}
        offered: dict[str, Offered] = {}
        known = {self._host.known(offer.model or model_ids.UNNAMED) for offer in request.models}
        others = request.models if len(known - {None}) > 1 else ()
        for offer in request.models:
            if (scope := self._host.known(offer.model or model_ids.UNNAMED)) is not None:
                seen = 0 if _is_replaced(offer.model, scope) else offer.seen_version
                profile = offer.profile or request.profile
                homes = UNSET if offered else request.homes
                alone = replace(request, profile=profile, seen_version=seen, models=others, homes=homes)
                offered[scope] = self._offered(scope, offer.model, alone)
        if None in known and not offers.allows_any(token, list(offered.values())):
            unknown = (
                one.model
                for one in request.models
                if self._host.known(one.model or model_ids.UNNAMED) is None
            )
            refusal = min(map(self._host.refusal, unknown), key=lambda one: one.reason.final)
            if not (offered and has_read and refusal.reason.final):
                raise _Unserved(refusal)
        return offered
