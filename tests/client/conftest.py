import socket
from contextlib import AsyncExitStack

import pytest
from aiohttp.test_utils import TestServer as Server

from tests.client.fake_aggregator import FakeAggregator


@pytest.fixture
async def serve():
    async with AsyncExitStack() as stack:

        async def start(ssl=None):
            fake = FakeAggregator()
            server = Server(fake.app())
            await server.start_server(ssl=ssl)
            stack.push_async_callback(server.close)
            fake.url = str(server.make_url(""))
            return fake

        yield start


@pytest.fixture
async def fake(serve):
    return await serve()


@pytest.fixture
def dead_url():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reserved.getsockname()[1]}"


@pytest.fixture
def in_order(monkeypatch):
    monkeypatch.setattr("layerfold.client.servers.random.sample", lambda urls, _: urls)
