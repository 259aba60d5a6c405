"""A round that is published with nothing in it. The README lists this."""

import asyncio
from unittest import mock

import pytest

from layerfold.privacy import worth
from layerfold.protocol.privacy import BudgetSettings
from tests.simulation.world import counted, simulated


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="paid for nothing"),
    reason="turns are counted in rounds, so a fleet that has used them gets more only as rounds pass",
)
@simulated
async def test_a_round_below_q_stays_open_though_the_fleet_is_out_of_turns(world):
    budget = BudgetSettings(epsilon=50, rounds=8, turns=2, layers=2)
    server, _ = await world.start(2, goal=30, deadline_s=30, fleet=60, privacy=budget)
    world.configure(is_public=True)
    with mock.patch.object(worth, "least_phones", lambda *_: 20):
        for number in 1, 2:
            await asyncio.gather(
                *(counted(server, world.update(f"{number}-{at}", (1, 2))) for at in range(30))
            )
            await world.published(number)
        await counted(server, world.update("straggler", (1, 2)))
        await asyncio.sleep(300)
