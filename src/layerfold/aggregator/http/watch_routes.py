"""The routes by which people and monitors watch the cluster. They matter most when it is down."""

import asyncio
import contextlib
import functools
import math
from typing import NamedTuple

from aiohttp import web
from msgspec import json, structs, to_builtins
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from layerfold.aggregator import absences, metrics
from layerfold.aggregator.admission.checkin import authenticate
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.host import Host
from layerfold.aggregator.http.answers import AGGREGATOR, HOST, bearer, caller, json_answer, problem_answer
from layerfold.aggregator.http.counts import with_counts
from layerfold.aggregator.reports import model_state, shape
from layerfold.aggregator.reports.cluster_metrics import ClusterMetrics
from layerfold.aggregator.reports.overview import OtherStatuses, Overviews, with_overview
from layerfold.aggregator.reports.status import Reporter
from layerfold.errors import Unavailable, public_words
from layerfold.protocol import advice, model_ids, records, tokens
from layerfold.protocol.operator import REACHES_HEADER, NodeHealth, Status
from layerfold.protocol.reasons import Reason, Refusal, whole_number
from layerfold.storage import outage
from layerfold.storage.interfaces import under
from layerfold.support import tls
from layerfold.support.clock import now_s
from layerfold.support.sharing import SharedRead, spawn

_ROLES: tuple[tokens.Role, ...] = ("operator", "scorer", "viewer")
_PATIENCE_S, _WHOLE_S = 5.0, 7.5
"""For the token's read, and for all. With the nodes' health after either, Prometheus is still waiting."""
_AFTER_BLOBS_S = 1.5
_METRICS_HISTORY = 20


class _NoLedger(NamedTuple):
    nodes: list[NodeHealth]
    is_trusted: bool
    """The token was checked against the ledger itself. An earlier read may hold a key that is revoked now."""


async def _for_any_model(request: web.Request, *roles: tokens.Role) -> tokens.Caller:
    state = await request[AGGREGATOR].tracker.fresh_even_without_files()
    return authenticate(state, bearer(request), *roles, for_any_model=True)


def _of_the_shape(host: Host, storage: list[NodeHealth]) -> list[str]:
    servers = host.steward.servers
    demands = list[shape.Demand]()
    nodes = 1
    for one in host.served.values():
        if state := one.tracker.state:
            homes = len(place.homes if (place := one.residence.place) else servers)
            demands += filter(None, [shape.demand_of(state, homes, len(servers), host.settings.has_cdn)])
            nodes = len(state.view.storage.nodes)
    return shape.warnings(demands, servers, nodes, host.settings) + shape.of_disks(demands, storage)


class WatchRoutes:
    def __init__(self, aggregator: Aggregator) -> None:
        self._aggregator, self._tracker = aggregator, aggregator.tracker
        self._reporter = Reporter(aggregator)
        self._health = SharedRead(self._tracker.blobs.health, 0.0)
        self._overviews: Overviews | None = None
        self._lookout = model_state.Lookout()
        self._others = OtherStatuses()

    def _cluster(self, request: web.Request) -> Overviews:
        self._overviews = self._overviews or Overviews(request.app[HOST])
        return self._overviews

    async def models(self, request: web.Request) -> web.Response:
        """For any token but a phone's: the models that it may use."""
        who = await _for_any_model(request, *_ROLES, "maker", "shipper")
        return json_answer(await self._cluster(request).rows(who, self._lookout.look(request.app[HOST])))

    async def overview(self, request: web.Request) -> web.Response:
        who = await _for_any_model(request, *_ROLES)
        return json_answer(await self._cluster(request).whole(who, self._lookout.look(request.app[HOST])))

    async def status(self, request: web.Request) -> web.Response:
        history = whole_number(request.query.get("history", "50"), "history")
        try:
            found = await self._survey(request, history)
        except Unavailable as error:
            raise Unavailable(self._named(request, public_words(error))) from None
        if isinstance(found, Status):
            return json_answer(found)
        refusal = Refusal(Reason.UNAVAILABLE, self._named(request, outage.no_ledger_here(found.nodes)))
        answer = problem_answer(request, refusal)
        in_order = sorted(found.nodes, key=lambda node: node.name)
        answer.headers[REACHES_HEADER] = "".join("0" if node.fault == "down" else "1" for node in in_order)
        if found.is_trusted:
            answer.body = json.encode(to_builtins(refusal.problem) | {"storage": found.nodes})
        return answer

    async def metrics(self, request: web.Request) -> web.Response:
        """This server's own for anyone, and with a token the cluster's too."""
        text = b""
        if request.headers.get("Authorization", "").startswith("Bearer "):  # Not a proxy's password.
            status, storage, others, until_s = None, [], None, now_s() + _WHOLE_S
            try:
                found = await self._survey(request, _METRICS_HISTORY)
                if isinstance(found, Status):
                    status, storage = found, found.storage
                    if found.overview and "model" not in request.query:
                        served = request.app[HOST].served
                        scopes = (model_ids.scope_of(one.id) for one in found.overview.models)
                        beside = [
                            one for one in map(served.get, scopes) if one and one is not self._aggregator
                        ]
                        others = await self._others.of(
                            beside, self._reporter.servers, _METRICS_HISTORY, until_s
                        )
                elif found.is_trusted:
                    storage = found.nodes
            except (Unavailable, Refusal) as error:
                if isinstance(error, Refusal) and error.reason != Reason.UNAVAILABLE:
                    raise
            text = generate_latest(ClusterMetrics(status, storage, others))
        self._set_gauges()
        text += generate_latest(metrics.registry)
        return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _survey(self, request: web.Request, history: int) -> Status | _NoLedger:
        if why := self._aggregator.fitness.of(
            Ailment.BARRED
        ):  # It fences nobody, so the members that it reads may all be dead.
            raise Unavailable(f"This aggregator cannot join: {why}.")
        state, until_s = None, now_s() + _WHOLE_S
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_PATIENCE_S):
                state, who = await caller(request, *_ROLES)
            async with asyncio.timeout_at(until_s):
                counted = await with_counts(self._tracker, state)
                first, missed = request.app[HOST].first, None
                if first is not self._aggregator:
                    missed = await first.tracker.ledger.read(absences.KEYS, under(records.MEMBER))
                looking = spawn(self._lookout.look(request.app[HOST]))
                status, overview = await asyncio.gather(
                    self._reporter.status(counted, history, until_s - _AFTER_BLOBS_S, None, missed, looking),
                    self._cluster(request).unless_alone(who, looking),
                )
                named = functools.partial(self._named, request, has_others=bool(overview))
                return structs.replace(
                    with_overview(status, overview),
                    waiting_for=named(status.waiting_for),
                    warnings=[
                        *map(named, status.warnings),
                        *_of_the_shape(request.app[HOST], status.storage),
                    ],
                )
        nodes = await self._health()
        if not state and outage.ledger_runs(nodes):
            raise Unavailable(self._aggregator.fitness.trouble or "This aggregator cannot read the round.")
        return _NoLedger(nodes, is_trusted=state is not None)

    def _named(self, request: web.Request, words: str, has_others: bool = False) -> str:
        """Each command that is advised names the model, unless the cluster has never had another."""
        if not has_others and request.app[HOST].listed == records.Models():
            return words
        state = self._tracker.state
        return advice.about(model_ids.name_of(state.view.model) if state else None, words)

    def _set_gauges(self) -> None:
        aggregator, settings = self._aggregator, self._aggregator.settings
        metrics.certificate_expiry.set(tls.expires_at(settings.tls, settings.cluster_tls) or math.inf)
        metrics.open_uploads.set(aggregator.entrance.room.held_by_all)
        if self._tracker.state:
            view, book = self._tracker.state
            metrics.version.set(book.base.version)
            metrics.round_phones.set(book.counted)
            metrics.round_seconds.set(book.elapsed_s(now_s()))
            metrics.starved_layers.set(len(book.shortfalls()))
            metrics.is_leader.set(aggregator.me is not None and view.leader == aggregator.me.id)
