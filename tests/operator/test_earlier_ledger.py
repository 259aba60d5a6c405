"""Commands that write the config straight to the ledger leave an earlier release's cluster alone."""

from functools import partial

import pytest
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator import catalogue, kits
from layerfold.protocol import records
from tests.simulation.link import Link, Weather
from tests.simulation.world import simulated


@simulated
async def test_no_config_is_written_that_its_aggregators_could_not_read(world):
    await world.start(servers=0)
    world.ledger.watchers, link, before = [], Link(world.storage, Weather()), world.config
    world.ledger.set(records.ROUND, replace(world.history.round, format=records.LEDGER_FORMAT - 1))
    for command in partial(catalogue.set_operators, link, {}), partial(kits.publish, link, link, b"kit", 8):
        with pytest.raises(LayerfoldError, match="finish the upgrade"):
            await command()
    assert world.config == before
