"""The table of routes, and the small ones: health and the web page."""

import functools
import mimetypes
from importlib import resources

from aiohttp import web

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.host import Host
from layerfold.aggregator.http import channel_routes, full_routes
from layerfold.aggregator.http.answers import (
    AGGREGATOR,
    HOST,
    MAX_JSON_BYTES,
    REFUSALS,
    Handler,
    answering,
    bearer,
    json_answer,
    with_certificate,
)
from layerfold.aggregator.http.changes import marks
from layerfold.aggregator.http.maker_routes import MakerRoutes
from layerfold.aggregator.http.operator_routes import OperatorRoutes
from layerfold.aggregator.http.switchboard import Switchboard
from layerfold.aggregator.http.version_routes import VersionRoutes
from layerfold.aggregator.http.watch_routes import WatchRoutes
from layerfold.protocol import model_ids, tickets
from layerfold.protocol.reasons import Reason, Refusal

_PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}
_PAGE_FILES = {
    file.name: file.read_bytes()
    for file in (resources.files(__package__) / "dashboard").iterdir()
    if file.is_file()
}


async def _page(request: web.Request) -> web.Response:
    name = request.match_info.get("name", "index.html")
    if name not in _PAGE_FILES:
        raise full_routes.no_route()
    kind = mimetypes.guess_type(name)[0]
    return web.Response(body=_PAGE_FILES[name], content_type=kind, charset="utf-8", headers=_PAGE_HEADERS)


async def _health(request: web.Request) -> web.Response:
    host = request.app[HOST]
    tracker = next(iter(host.served.values())).tracker
    health = {"alive": True, "public": host.settings.is_public}
    # The first `init` must know this, and before it no credential can be checked.
    return json_answer(health if tracker.state else {**health, "room": tracker.budget.room([])})


async def _readiness(request: web.Request) -> web.Response:
    """Ready while it can serve any model, so that a balancer does not let one model stop the others.

    With a ticket, only its model counts.
    """
    served, ticket = request.app[HOST].served, tickets.peek(bearer(request))
    first, *others = [served[ticket.scope]] if ticket and ticket.scope in served else served.values()
    if (why := first.why_unready) and all(one.why_unready for one in others):
        reason = Reason.DRAINING if first.fitness.of(Ailment.DRAINING) else Reason.UNAVAILABLE
        return json_answer(Refusal(reason, why).problem, 503)
    troubles = (
        words
        for one in (first, *others)
        for words in (one.why_unready, *one.supervisor.failing, one.fitness.of(Ailment.SCRATCH_FAILED))
    )
    failing = list(dict.fromkeys(filter(None, troubles)))
    return json_answer({"ready": True, "failing": failing} if failing else {"ready": True})


async def _answer_expect_later(request: web.Request) -> None:
    """The upload route sends "100 Continue" itself, once it wants the body."""


def _routes_of(aggregator: Aggregator) -> list[tuple[str, str, Handler]]:
    operators, versions = OperatorRoutes(aggregator), VersionRoutes(aggregator)
    makers = MakerRoutes(aggregator)
    watch = WatchRoutes(aggregator)
    return [
        ("GET", "/v1/receipts/{number}", makers.receipts),
        ("GET", "/v1/receipts/{number}/unhonoured", makers.unhonoured),
        ("GET", "/v1/receipts/{number}/proof", makers.proof),
        ("GET", "/v1/maker", makers.figures),
        ("GET", "/v1/maker/channel", channel_routes.show),
        ("POST", "/v1/maker/channel", channel_routes.change),
        ("GET", "/v1/maker/marks", marks),
        ("GET", "/v1/admin/status", watch.status),
        ("GET", "/v1/models", watch.models),
        ("GET", "/v1/admin/models", watch.overview),
        ("POST", "/v1/admin/models/pause", operators.pause_all),
        ("GET", "/v1/admin/marks", marks),
        ("POST", "/v1/admin/pause", operators.pause),
        ("POST", "/v1/admin/resume", operators.pause),
        ("POST", "/v1/admin/rounds/{number}/end", operators.end_round),
        ("POST", "/v1/admin/rounds/{number}/hurry", operators.hurry_round),
        ("PATCH", "/v1/admin/settings", operators.settings),
        ("PATCH", "/v1/admin/retention", operators.retention),
        ("GET", "/v1/admin/room", operators.room),
        ("GET", "/v1/admin/room-left", operators.room_left),
        ("GET", "/v1/admin/makers", operators.makers),
        ("PUT", "/v1/admin/makers/{maker}/keys/{key}", operators.add_key),
        ("PUT", "/v1/admin/makers/{maker}/only-key/{key}", operators.add_key),
        ("DELETE", "/v1/admin/makers/{maker}/keys/{key}", operators.revoke_key),
        ("PUT", "/v1/admin/holders/{name}", operators.seat_holder),
        ("DELETE", "/v1/admin/holders/{name}", operators.unseat_holder),
        ("DELETE", "/v1/admin/absent/{name}", operators.forget),
        ("POST", "/v1/admin/retention/deletions", versions.deletions),
        ("GET", "/v1/admin/release", versions.shipping),
        ("POST", "/v1/admin/release", versions.release),
        ("POST", "/v1/admin/release/promote", versions.promote),
        ("POST", "/v1/admin/release/rollback", versions.roll_back),
        ("PUT", "/v1/admin/pins/{version}", versions.pin),
        ("DELETE", "/v1/admin/pins/{version}", versions.pin),
        ("POST", "/v1/admin/comparison", versions.compare),
        ("GET", "/v1/admin/comparisons/{version}", versions.comparisons),
        ("POST", "/v1/admin/revert", versions.revert),
        ("POST", "/v1/admin/evaluations", operators.evaluation),
        ("GET", "/metrics", watch.metrics),
        ("GET", "/", _page),
        ("GET", "/dashboard/{name}", _page),
    ]


class _ByModel:
    """Takes a request to the handler of the model that it names."""

    def __init__(self, host: Host) -> None:
        self._host, self._routes = host, {host.first: _routes_of(host.first)}

    def routes(self) -> list[tuple[str, str, Handler]]:
        listed = enumerate(self._routes[self._host.first])
        return [(method, path, functools.partial(self._handle, at)) for at, (method, path, _) in listed]

    async def _handle(self, at: int, request: web.Request) -> web.StreamResponse:
        named = request.query.get("model", "")
        is_for_all = not named and (request.path == "/metrics" or "any_model" in request.query)
        aggregator = request[AGGREGATOR] = (
            self._host.spokesman if is_for_all else await self._host.named(named)
        )
        if "." in named and self._host.served.get(model_ids.scope_of(named)) is not aggregator:
            raise Refusal(Reason.NOT_FOUND, f"there is no model {named!r:.60}: another model has that name")
        request[REFUSALS] = aggregator.refusals
        self._routes = {one: self._routes.get(one) or _routes_of(one) for one in self._host.served.values()}
        return await self._routes[aggregator][at][-1](request)


def make_app(host: Host, phones: Switchboard) -> web.Application:
    app, routes = web.Application(client_max_size=MAX_JSON_BYTES), _ByModel(host).routes()
    app[HOST] = host
    guard = with_certificate if host.settings.tls and host.settings.tls.ca else lambda handler: handler
    app.add_routes(web.route(method, path, answering(guard(handler))) for method, path, handler in routes)
    for_phones = answering(guard(functools.partial(full_routes.answer, phones)))

    async def upload(request: web.Request) -> web.StreamResponse:
        (response := await for_phones(request)).force_close()
        return response

    for method in ("PUT", "PATCH"):
        app.router.add_route(method, "/v1/updates/{digest}", upload, expect_handler=_answer_expect_later)
    # A load balancer's checks need no certificate.
    app.add_routes([web.get("/healthz", answering(_health)), web.get("/readyz", answering(_readiness))])
    app.router.add_route("*", "/{rest:.*}", for_phones)
    return app
