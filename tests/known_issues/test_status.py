"""What `status` still gets wrong."""

import asyncio
import json

import pytest
from aiohttp.test_utils import make_mocked_request

from layerfold.aggregator.http.answers import AGGREGATOR
from layerfold.aggregator.http.watch_routes import WatchRoutes
from layerfold.protocol import tokens
from tests.simulation.world import KEY, simulate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="being cut off looks the same as an outage")
def test_a_revoked_key_reads_no_nodes_from_an_aggregator_that_is_cut_off():
    async def main(world):
        [server] = await world.start(servers=1)
        headers = {"Authorization": f"Bearer {tokens.sign(KEY, 'viewer')}"}
        server.link.refuses = lambda label: True
        await asyncio.sleep(1)
        world.configure(operators={})
        request = make_mocked_request("GET", "/", headers, app={AGGREGATOR: server.core})
        return json.loads((await WatchRoutes(server.core).status(request)).body)

    assert "storage" not in simulate(main)
