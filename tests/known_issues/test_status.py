"""What `status` still gets wrong."""

import asyncio

import pytest

from tests.simulation.test_status import status_of
from tests.simulation.world import simulate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="aggregators that have gone are known by name")
def test_a_lost_aggregator_is_missed_though_another_has_its_name():
    async def main(world):
        [server] = await world.start(servers=1)
        twin = world.new_server(0)
        await asyncio.sleep(5)
        twin.crash()
        await asyncio.sleep(20)
        return await status_of(server)

    assert simulate(main).absent
