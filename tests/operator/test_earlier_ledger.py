"""Commands that write the config straight to the ledger leave an earlier release's cluster alone."""

from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.models import Checkpoint
from layerfold.operator import catalogue, kits, rescue
from layerfold.operator.initialise import initialise
from layerfold.protocol import records
from layerfold.protocol.operator import NodeHealth
from tests.simulation.link import Link, Weather
from tests.simulation.storage import Storage
from tests.simulation.world import simulated


@simulated
async def test_no_config_is_written_that_its_aggregators_could_not_read(world):
    await world.start(servers=0)
    world.ledger.watchers, link, before = [], Link(world.storage, Weather()), world.config
    world.ledger.set(records.ROUND, replace(world.history.round, format=records.OLDEST_WRITTEN_FORMAT - 1))
    for command in partial(catalogue.set_operators, link, {}), partial(kits.publish, link, link, b"kit", 8):
        with pytest.raises(LayerfoldError, match="no aggregator of this release"):
            await command()
    assert world.config == before


@simulated
async def test_no_round_is_written_that_its_nodes_could_not_read(world):
    await world.start(servers=0)
    link = Link(empty := Storage(world.rng, 3), Weather())
    nodes = [
        *(await link.health())[:1],
        NodeHealth("old", "", True, ""),
        NodeHealth("off", "", False, "", fault="down"),
    ]
    link.health, before = mock.AsyncMock(return_value=nodes), dict(empty.ledger.entries)
    weights = Checkpoint(world.layout, {f"l{i}.w": np.ones((2, 2), np.float32) for i in range(3)})
    for command in (
        partial(initialise, link, link, weights, world.config),
        partial(rescue.declare_lost, mock.Mock(ledger=link, blobs=link), ["off"], None),
    ):
        with pytest.raises(LayerfoldError, match="still runs on the node old,"):
            await command()
    assert empty.ledger.entries == before
