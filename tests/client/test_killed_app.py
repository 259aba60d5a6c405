"""An app that the system kills runs no clean-up, so its cache must be right at every moment."""

import asyncio
import os

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from layerfold.client import Timeouts
from layerfold.client.cache import Cache
from layerfold.client.machine import fetching
from layerfold.client.servers import Servers, open_session
from layerfold.protocol import names
from tests.aggregator.phones import until

DATA = os.urandom(4 << 20)
FILE = names.version_file(1, "frozen", DATA)


@pytest.mark.parametrize("in_a_bundle", [False, True])
@pytest.mark.parametrize("before", [b"", b"wrong" * 1000])
async def test_what_has_arrived_is_on_the_disk_and_is_not_fetched_again(tmp_path, in_a_bundle, before):
    ranges, stalled, sent_bytes, path = [], asyncio.Event(), 3 << 20, tmp_path / FILE.name
    path.write_bytes(before)

    async def serve(request):
        ranges.append(start := request.http_range.start)
        if stalled.is_set():
            return web.Response(status=206, body=DATA[start:])
        await (response := web.StreamResponse(headers={"Content-Length": str(len(DATA))})).prepare(request)
        await response.write(DATA[:sent_bytes])
        await stalled.wait()
        return response

    (app := web.Application()).router.add_get("/v1/files/{name}", serve)
    async with TestServer(app) as server, open_session() as session:
        servers = Servers([str(server.make_url("")).rstrip("/")], session, Timeouts(first_s=600, idle_s=600))

        def fetch():
            return fetching.fetch(servers, Cache(tmp_path), fetching.SERVERS_OWN, FILE.name, len(DATA))

        async def is_saved():
            return path.stat().st_size > sent_bytes - (256 << 10)

        first = asyncio.ensure_future(
            fetching.begin_all(
                servers,
                Cache(tmp_path),
                fetching.SERVERS_OWN,
                names.Bundle("all", "int6"),
                [FILE],
                lambda *_: None,
            )
            if in_a_bundle
            else fetch()
        )
        await until(is_saved)
        at_the_kill = path.read_bytes()
        first.cancel()
        await asyncio.wait([first])
        stalled.set()
        path.write_bytes(at_the_kill)
        assert await fetch() == DATA == path.read_bytes()
    assert ranges[1:] == [len(at_the_kill)]
