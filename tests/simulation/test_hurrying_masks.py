"""Hurrying a masked round drops no bucket that the round would have waited for."""

import asyncio

from tests.kit.masked_scenes import fates, fill
from tests.kit.masked_world import simulated
from tests.simulation.world import counted


@simulated
async def test_a_hurried_round_opens_again_if_an_upload_in_flight_begins_a_bucket(world):
    _, second = await world.start(makers=("acme", "bolt"), goal=100, deadline_s=100, quorum_wait_s=20)
    layers = range(len(world.layout.layers))
    await fill(world, layers=layers)
    tally = second.core._tally
    add = tally.add

    async def add_in_the_close(*given, **named):
        await world.until(lambda: world.history.round.phase == "closing")
        await add(*given, **named)

    tally.add = add_in_the_close
    late = asyncio.ensure_future(counted(second, world.update("late", (0,), maker="bolt")))
    await asyncio.sleep(0.1)
    world.configure(hurried_round=1)
    await late
    await asyncio.sleep(60)
    assert (world.history.landed["reopen"], world.history.round.number) == (1, 1)
    assert fates(await world.published(1, within_s=90))[2] == [("bolt", "too_small", 1)], (
        "after its usual wait"
    )
