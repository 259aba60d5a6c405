"""Brings the phones' routes a request that aiohttp has parsed: an unusual one, or any that follows one."""

import contextlib

from aiohttp import web

from layerfold.aggregator.http.answers import REFUSALS, bearer, connection_of, json_answer, read_body
from layerfold.aggregator.http.download import Downloads, Found
from layerfold.aggregator.http.plain_requests import Call
from layerfold.aggregator.http.switchboard import Switchboard
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.reasons import Reason, Refusal


def no_route() -> Refusal:
    return Refusal(Reason.NOT_FOUND, "no such route; this server speaks protocol 1, under /v1/")


def _is_upload(request: web.Request) -> bool:
    return request.method in ("PUT", "PATCH") and "digest" in request.match_info


def start_of_body(request: web.BaseRequest) -> bytes:
    """The parser would drop it if the phone hung up. This leans on aiohttp's inside, hence its pin."""
    content = request.content
    # Once the connection is lost, reading would raise that.
    early = b"".join(iter(content.read_nowait, b"") if connection_of(request) else content._buffer)
    content.feed_eof()
    return early


async def answer(phones: Switchboard, request: web.Request) -> web.StreamResponse:
    method = "GET" if request.method == "HEAD" else request.method
    headers = {name.lower(): value for name, value in reversed(request.raw_headers)}
    is_check_in = (method, request.path) == ("POST", "/v1/check-in")
    body = start_of_body(request) if _is_upload(request) else await read_body(request) if is_check_in else b""
    call = Call(method, request.path, request.query, headers, bearer(request), body, request.keep_alive)
    if (routed := phones.route(call, connection_of(request))) is None:
        raise no_route()
    del call, body  # A slow upload keeps it no longer than it must.
    got, request[REFUSALS] = routed
    found = got if isinstance(got, ComeBack) else await got()
    if isinstance(found, Found):
        return await _send(phones.first.downloads, found, request)
    return json_answer(found)


async def _send(downloads: Downloads, file: Found, request: web.Request) -> web.StreamResponse:
    if file.is_small:
        return web.Response(body=b"".join(file.parts), status=file.status, headers=file.headers)
    downloads.require_room(file, connection_of(request))
    response = web.StreamResponse(status=file.status, headers=file.headers)
    response.content_length = file.size_bytes
    if request.method == "GET" and (connection := connection_of(request)):
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            await downloads.send(file, connection)
    return response
