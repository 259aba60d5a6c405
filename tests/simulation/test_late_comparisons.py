"""A round that invites past its deadline waits as long as it lets phones compare."""

import asyncio

import pytest

from layerfold.protocol.scores import Comparison
from tests.simulation.world import counted, simulated


@pytest.mark.parametrize("comes", [True, False])
@simulated
async def test_a_phone_that_uses_its_time_to_compare_is_counted_though_others_filled_the_round(world, comes):
    server, other = await world.start(2, goal=100, quorum=2, deadline_s=30)
    world.configure(ended_round=1)
    await world.published(1)
    world.configure(comparison=Comparison(2, world.history.refs[1], world.history.refs[0], 60, "float32"))
    await asyncio.sleep(1000)
    invitation = await other.check_in("slow")
    assert not invitation.deadline_s
    for name in "ab":
        assert (await server.check_in(name)).compare
        await counted(server, world.update(name, (1, 2)))
    await asyncio.sleep(50)
    if comes:
        await counted(other, world.update("slow", (1, 2)))
    assert (await world.published(2, within_s=30)).round.phones == 2 + comes
    assert invitation.compare.overdue_s == 60
