"""The simulated phones' transport, under aiohttp."""

import asyncio
import random
import ssl

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from layerfold.sim.phones.connector import open_session
from layerfold.sim.phones.line import Dialler
from tests.kit.wire import issue


async def echo(request):
    await asyncio.sleep(0.1)  # so that the sender runs out of room
    return web.Response(body=await request.content.read())


async def hang_up(request):
    request.transport.abort()
    return web.Response()


@pytest.fixture(params=["http", "https"])
async def served(request, tmp_path):
    identity, app, context = issue(tmp_path), web.Application(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity.cert, identity.key)
    app.add_routes([web.put("/echo", echo), web.put("/hang-up", hang_up)])
    server = TestServer(app)
    await server.start_server(ssl=context if request.param == "https" else None)
    async with server, open_session(Dialler(identity.ca)) as session:
        yield session, f"{request.param}://localhost:{server.port}"


@pytest.mark.filterwarnings("ignore:Sending a large body")
async def test_bodies_larger_than_every_buffer_arrive_whole_both_ways(served):
    (session, url), body = served, random.randbytes(12 << 20)
    for _ in range(2):
        async with session.put(url + "/echo", data=body) as response:
            await asyncio.sleep(0.1)  # so that reading is paused
            assert await response.content.read() == body


@pytest.mark.filterwarnings("ignore:Sending a large body")
async def test_a_server_that_hangs_up_in_the_middle_of_a_body_ends_the_request(served):
    session, url = served
    with pytest.raises(aiohttp.ClientConnectionError):
        await session.put(url + "/hang-up", data=bytes(12 << 20))
