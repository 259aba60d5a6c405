"""An operator who was not asked has allowed a round to close early, and not to give anything up."""

import asyncio
from unittest import mock

from layerfold.learning import optimiser
from tests.simulation.world import counted, simulated, why_late


@simulated
async def test_a_hurried_round_closes_only_once_every_layer_has_q(world):
    [server] = await world.start(servers=1, goal=100)
    await counted(server, world.update("a", (0, 1)))
    world.configure(hurried_round=1)
    await asyncio.sleep(30)
    assert world.history.round.phase == "open"
    seal = server.link.trap("seal")
    await counted(server, world.update("b", (2,)))
    await asyncio.wait_for(seal.sprung.wait(), 5)


@simulated
async def test_a_hurried_round_does_not_pass_over_a_step_that_fails(world):
    [server] = await world.start(servers=1, goal=100)
    await counted(server, world.update("a", (0, 1, 2)))
    with mock.patch.object(optimiser, "step", side_effect=ValueError("planted")):
        world.configure(hurried_round=1)
        await asyncio.sleep(30)
        assert (world.history.round.number, world.history.round.phase) == (1, "sealed")
        assert "`layerfold end-round`" in await why_late(server)
