"""What every route shares: reading a request, and turning a failure into the protocol's answer."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from layerfold.aggregator import metrics
from layerfold.aggregator.admission.checkin import authenticate
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.host import Host
from layerfold.aggregator.state.reads import Bare, Fresh
from layerfold.errors import Unavailable, public_words
from layerfold.protocol import tokens
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.wire.connection import Connection

logger = logging.getLogger(__name__)

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
HOST = web.AppKey("host", Host)
AGGREGATOR = web.RequestKey("aggregator", Aggregator)
"""That of the model which the request names."""
REFUSALS = web.RequestKey("refusals", Counter[str])
MAX_JSON_BYTES = 64 << 10
MAX_HEADERS = 64
JSON_HEADERS = {"Content-Type": "application/json", "Cache-Control": "no-store"}


class WithHeaders(Refusal):
    def __init__(self, reason: Reason, message: str, headers: dict[str, str], after_s: float = 0) -> None:
        super().__init__(reason, message, after_s)
        self.headers = headers


def json_answer(message: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(message), status=status, headers=JSON_HEADERS)


def as_refusal(error: Exception) -> Refusal:
    if isinstance(error, Refusal):
        return error
    if isinstance(error, Unavailable):
        return Refusal(Reason.UNAVAILABLE, public_words(error))
    logger.error("request_failed", exc_info=error)
    return Refusal(Reason.UNAVAILABLE, "this server failed; see its log")


def note_refusal(refusals: Counter[str], refusal: Refusal) -> None:
    if refusal.reason is not Reason.NOT_RECEIVED:
        refusals[refusal.problem.reason] += 1
        metrics.refusals.labels(refusal.problem.reason).inc()


def headers_of(refusal: Refusal) -> dict[str, str]:
    problem = refusal.problem
    headers = {"Layerfold-Reason": problem.reason}
    if isinstance(refusal, WithHeaders):
        headers |= refusal.headers
    if problem.retry_after_s is not None:
        headers["Retry-After"] = str(math.ceil(problem.retry_after_s))
    return headers


def problem_answer(request: web.Request, refusal: Refusal) -> web.Response:
    response = json_answer(refusal.problem, refusal.reason.status)
    # Operators' own polls would show them phones that were never turned away.
    if not (refusal.reason is Reason.UNAVAILABLE and request.path.startswith(("/v1/admin/", "/v1/models"))):
        note_refusal(request.get(REFUSALS, request.app[HOST].first.refusals), refusal)
    response.headers.update(headers_of(refusal))
    return response


def connection_of(request: web.BaseRequest) -> Connection | None:
    """None once the phone has gone."""
    transport = request.transport
    return transport if isinstance(transport, Connection) and not transport.is_closing() else None


def answering(handler: Handler) -> Handler:
    async def handle(request: web.Request) -> web.StreamResponse:
        try:
            response = await handler(request)
        except Exception as error:
            response = problem_answer(request, request.app[HOST].first.fitness.doubting(as_refusal(error)))
        if not request.content.is_eof():
            response.force_close()
            if connection := connection_of(request):
                connection.linger()
        return response

    return handle


def with_certificate(handler: Handler) -> Handler:
    async def handle(request: web.Request) -> web.StreamResponse:
        if not ((connection := connection_of(request)) and connection.has_peer_certificate):
            # A final refusal of an update would say that it was not counted, and another server may have it.
            reason = Reason.UNAVAILABLE if request.path.startswith("/v1/updates/") else Reason.FORBIDDEN
            raise Refusal(reason, "this server needs a client certificate")
        return await handler(request)

    return handle


def bearer(request: web.Request) -> str:
    return request.headers.get("Authorization", "").partition(" ")[2].strip()


async def caller(request: web.Request, *roles: tokens.Role) -> tuple[Fresh, tokens.Caller]:
    """A linearizable read, and who is calling according to it."""
    state = await request[AGGREGATOR].tracker.fresh_soon()
    return state, authenticate(state, bearer(request), *roles)


async def bare_caller(request: web.Request, *roles: tokens.Role) -> tuple[Bare, tokens.Caller]:
    state = await request[AGGREGATOR].tracker.fresh_even_without_files()
    return state, authenticate(state, bearer(request), *roles)


async def read_body(request: web.Request) -> bytes:
    try:
        if (request.content_length or 0) > MAX_JSON_BYTES:
            raise web.HTTPRequestEntityTooLarge(MAX_JSON_BYTES)
        if request.content.is_eof():
            return await request.read()
        async with asyncio.timeout(request.app[HOST].settings.idle_s):
            return await request.read()
    except web.HTTPRequestEntityTooLarge:
        raise Refusal(Reason.TOO_LARGE, f"a JSON body may have {MAX_JSON_BYTES} bytes") from None
    except TimeoutError:
        raise Refusal(Reason.IDLE_TIMEOUT, "the body stopped arriving") from None
    except (ConnectionError, web.RequestPayloadError):
        raise Refusal(Reason.SHORT_BODY, "the body ended early") from None


async def json_body(request: web.Request, kind: type[T]) -> T:
    return decoded(await read_body(request), kind)


def decoded(body: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Refusal(Reason.BAD_REQUEST, f"the JSON body is not valid: {error}") from None
