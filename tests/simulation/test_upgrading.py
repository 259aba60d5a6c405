"""A new aggregator raises the ledger's format only once every earlier server has stopped."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from layerfold.aggregator.core import Aggregator
from layerfold.errors import Fatal
from layerfold.protocol import records
from tests.simulation.world import counted, simulated

RUNNING = records.LEDGER_FORMAT


@pytest.fixture(autouse=True)
def refusals():
    """The words with which aggregators have exited."""
    said, run = [], Aggregator.run

    async def noting(aggregator):
        try:
            await run(aggregator)
        except Fatal as error:
            said.append(str(error))

    with mock.patch.object(Aggregator, "run", noting):
        yield said


def next_release():
    """One that cannot write the running format."""
    return mock.patch.multiple(records, LEDGER_FORMAT=RUNNING + 1, OLDEST_WRITTEN_FORMAT=RUNNING + 1)


def stored_format(world):
    return world.ledger.get(records.ROUND, records.Round).format


@pytest.mark.parametrize("idle_s", [0, 200], ids=["busy", "dozing"])
@simulated
async def test_one_new_aggregator_beside_old_ones_changes_nothing(world, refusals, idle_s):
    refusals.clear()
    servers = await world.start(servers=4, aggregator={"bookkeepers": 1})
    await counted(servers[0], world.update("a"))
    for server in servers[:3]:
        server.crash()
    await asyncio.sleep(idle_s)
    with next_release():
        world.new_server(4)
        await world.until(lambda: refusals)
    assert "still runs on the aggregator aggregator-3," in refusals[0] and stored_format(world) == RUNNING
    await counted(servers[3], world.update("b"))
    assert (await world.published(1)).round.phones == 2


@pytest.mark.parametrize("idle_s", [0, 200], ids=["busy", "dozing"])
@pytest.mark.parametrize("how", ["stop", "crash"])
@simulated
async def test_new_aggregators_take_over_from_stopped_ones(world, refusals, how, idle_s):
    servers = await world.start()
    await counted(servers[0], world.update("a"))
    await asyncio.sleep(idle_s)
    for server in servers:
        getattr(server, how)()
    await asyncio.sleep(1)
    world.ledger.watchers.remove(world.history._on_write)  # The history knows no change of format.
    with next_release():
        started = [world.new_server(index) for index in range(3)]
        await world.until(lambda: all(server.core.me for server in started), 2 if how == "stop" else 12)
        assert (stored_format(world), refusals) == (RUNNING + 1, [])
        world.history.round = replace(world.history.round, format=RUNNING + 1)
        world.ledger.watchers.append(world.history._on_write)
        await counted(started[2], world.update("b"))
        assert (await world.published(1)).round.phones == 2
