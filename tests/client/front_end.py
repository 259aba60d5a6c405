"""A proxy that reads requests, and lets a test make each answer."""

import re
from contextlib import asynccontextmanager

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

_OF_ONE_HOP = ("host", "expect", "connection", "content-length", "date", "server")


def _passed_on(headers):
    return {name: value for name, value in headers.items() if name.lower() not in _OF_ONE_HOP}


@asynccontextmanager
async def front_end(upstream, hook):
    """Gives its URL. `await hook(request, forward)` answers, and `await forward(**headers)` asks upstream."""

    async def handle(request):
        async def forward(path=request.path_qs, **changed):
            headers, body = _passed_on(request.headers) | changed, await request.read() or None
            async with session.request(request.method, upstream + path, headers=headers, data=body) as got:
                return web.Response(body=await got.read(), status=got.status, headers=_passed_on(got.headers))

        return await hook(request, forward)

    app = web.Application(client_max_size=1 << 30)
    app.router.add_route("*", "/{rest:.*}", handle)
    async with aiohttp.ClientSession() as session, Server(app) as server:
        yield str(server.make_url(""))


@asynccontextmanager
async def recording(upstream):
    """Gives its URL, and what it has seen: the versions that were fetched, and the first upload's size."""
    requests = {}

    async def note(request, forward):
        if request.method == "PUT":
            requests.setdefault("upload", request.content_length)
        elif version := re.search(r"v\d+(?=-)", request.path):
            requests[version[0]] = True
        return await forward()

    async with front_end(upstream, note) as url:
        yield url, requests
