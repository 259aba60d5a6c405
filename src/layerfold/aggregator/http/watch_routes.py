"""The routes by which people and monitors watch the cluster. They matter most when it is down."""

import asyncio
import contextlib
import math

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from layerfold.aggregator import metrics
from layerfold.aggregator.admission.checkin import authenticate
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.http.answers import bearer, caller, json_answer, problem_answer, whole_number
from layerfold.aggregator.http.counts import with_counts
from layerfold.aggregator.reports.cluster_metrics import ClusterMetrics
from layerfold.aggregator.reports.status import Reporter
from layerfold.errors import Unavailable
from layerfold.protocol import tokens
from layerfold.protocol.operator import NodeHealth, Status
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import outage
from layerfold.support import tls
from layerfold.support.clock import now_s
from layerfold.support.sharing import SharedRead

_ROLES: tuple[tokens.Role, ...] = ("operator", "scorer", "viewer")
_PATIENCE_S, _WHOLE_S = 5.0, 7.5
"""For the token's read, and for all. With the nodes' health after either, Prometheus is still waiting."""
_AFTER_BLOBS_S = 1.5
_METRICS_HISTORY = 20


class WatchRoutes:
    def __init__(self, aggregator: Aggregator) -> None:
        self._aggregator, self._tracker = aggregator, aggregator.tracker
        self._reporter = Reporter(aggregator)
        self._health = SharedRead(self._tracker.blobs.health, 0.0)

    async def status(self, request: web.Request) -> web.Response:
        found = await self._survey(request, whole_number(request.query.get("history", "50"), "history"))
        if isinstance(found, Status):
            return json_answer(found)
        refusal = Refusal(Reason.UNAVAILABLE, outage.no_ledger(found, by_aggregator=True))
        answer = problem_answer(request, refusal)
        answer.body = msgspec.json.encode(msgspec.structs.asdict(refusal.problem) | {"storage": found})
        return answer

    async def metrics(self, request: web.Request) -> web.Response:
        """This server's own for anyone, and with a token the cluster's too."""
        text = b""
        if request.headers.get("Authorization", "").startswith("Bearer "):  # Not a proxy's password.
            status, storage = None, []
            try:
                found = await self._survey(request, _METRICS_HISTORY)
                status, storage = (found, found.storage) if isinstance(found, Status) else (None, found)
            except (Unavailable, Refusal) as error:
                if isinstance(error, Refusal) and error.reason != Reason.UNAVAILABLE:
                    raise
            text = generate_latest(ClusterMetrics(status, storage))
        self._set_gauges()
        text += generate_latest(metrics.registry)
        return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _survey(self, request: web.Request, history: int) -> Status | list[NodeHealth]:
        """Without the ledger there is only the nodes' health, for a token that the last read accepts."""
        if why := self._aggregator.barred:  # It fences nobody, so the members that it reads may all be dead.
            raise Unavailable(f"This aggregator cannot join: {why}.")
        state, until_s = None, now_s() + _WHOLE_S
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_PATIENCE_S):
                state, _ = await caller(request, *_ROLES)
            async with asyncio.timeout_at(until_s):
                counted = await with_counts(self._tracker, state)
                return await self._reporter.status(counted, history, until_s - _AFTER_BLOBS_S)
        if last := self._tracker.state:
            authenticate(last, bearer(request), *_ROLES)
        nodes = await self._health()
        # A ledger that runs without this server may have revoked the token's key since.
        if state or (last and not outage.ledger_runs(nodes)):
            return nodes
        # The token could not be checked, so this says only what holds the ledger up.
        if outage.ledger_runs(nodes):
            raise Unavailable(self._aggregator.trouble or "This aggregator cannot read the round.")
        raise Unavailable(outage.no_ledger(nodes, by_aggregator=True))

    def _set_gauges(self) -> None:
        aggregator, settings = self._aggregator, self._aggregator.settings
        metrics.certificate_expiry.set(tls.expires_at(settings.tls, settings.cluster_tls) or math.inf)
        metrics.open_uploads.set(aggregator.uploads.open)
        if self._tracker.state:
            view, book = self._tracker.state
            metrics.version.set(book.base.version)
            metrics.round_phones.set(book.counted)
            metrics.round_seconds.set(book.elapsed_s(now_s()))
            metrics.starved_layers.set(len(book.shortfalls()))
            metrics.is_leader.set(aggregator.me is not None and view.leader == aggregator.me.id)
