import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer, TestServer

from layerfold.operator.client import OperatorClient


@pytest.mark.parametrize(
    ("states", "asked"),
    [
        (["silent", "silent", "ready"], 2),
        (["cut off", "ready"], 1),
        (["cut off", "cut off"], 0),
    ],
)
async def test_a_command_goes_to_a_ready_aggregator_first(states, asked):
    paused, thawed = [], asyncio.Event()

    def aggregator(index):
        async def answer(request):
            if request.method == "POST":
                paused.append(index)
            if states[index] == "silent":
                await thawed.wait()
            status = 503 if (request.path, states[index]) == ("/readyz", "cut off") else 200
            return web.json_response({"changes": 1, "scores": 1}, status=status)

        app = web.Application()
        app.router.add_route("*", "/{path:.*}", answer)
        return TestServer(app)

    servers = [aggregator(index) for index in range(len(states))]
    for server in servers:
        await server.start_server()
    try:
        await OperatorClient([str(server.make_url("")) for server in servers], "token").pause()
    finally:
        thawed.set()
        for server in servers:
            await server.close()
    assert paused == [asked]


async def test_a_large_rounds_receipts_may_take_longer_than_another_answer():
    async def slowly(request):
        await asyncio.sleep(1.5)
        return web.json_response([])

    async with RawTestServer(slowly) as server:
        assert (
            await OperatorClient([str(server.make_url(""))], "", patience_s=0, timeout_s=1).receipts(1) == []
        )
