import asyncio
from unittest.mock import Mock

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


async def test_a_large_rounds_receipts_may_take_longer_than_another_answer(monkeypatch):
    loop, asked_for_health = asyncio.get_running_loop(), asyncio.Event()
    monkeypatch.setattr(loop, "time", clock := Mock(return_value=loop.time()))

    async def slowly(request):
        if request.path == "/healthz":
            asked_for_health.set()
        elif request.path.startswith("/v1/receipts/"):
            clock.return_value += 1.5
            await asked_for_health.wait()
        return web.json_response([])

    async with RawTestServer(slowly) as server:
        assert (
            await OperatorClient([str(server.make_url(""))], "", patience_s=0, timeout_s=1).receipts(1) == []
        )


async def test_a_server_that_answers_for_its_health_is_given_the_time_for_receipts():
    checks, enough = [], asyncio.Event()

    async def works_on(request):
        if request.path != "/healthz":
            await enough.wait()
        elif len(checks) == 2:
            enough.set()
        checks.append(request.path)
        return web.json_response([])

    async with RawTestServer(works_on) as server:
        client = OperatorClient([str(server.make_url(""))], "", patience_s=0, timeout_s=1)
        assert await client.receipts(1) == []
    assert checks == ["/healthz"] * 3 + ["/v1/receipts/1"]


async def test_a_client_in_use_does_not_wait_out_a_frozen_server_for_receipts(monkeypatch):
    monkeypatch.setattr("layerfold.operator.client._RECEIPTS_TIMEOUTS", 3600)
    served, frozen, thawed = [], [], asyncio.Event()

    async def answer(request):
        if request.host in frozen:
            await thawed.wait()
        if request.path.startswith("/v1/receipts/"):
            served.append(request.host)
        return web.json_response([])

    async with RawTestServer(answer) as first, RawTestServer(answer) as second:
        client = OperatorClient([str(one.make_url("")) for one in (first, second)], "", timeout_s=1)
        await client.receipts(1)
        frozen.append(served[-1])
        try:
            assert await asyncio.wait_for(client.receipts(1), 30) == []
            assert served[-1] not in frozen
        finally:
            thawed.set()
