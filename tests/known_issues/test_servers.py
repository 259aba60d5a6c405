"""Bugs of the aggregators that are still open."""

import asyncio

import pytest

from layerfold.protocol.messages import Invitation
from layerfold.support.clock import now_s
from tests.kit.arrivals import invited_update
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the close waits 2 x flush_s for its phones")
@simulated
async def test_a_round_whose_leader_falls_silent_as_it_closes_is_published_within_10_s(world):
    """journal/slow-aggregators.md says why that and the promise to count arrived bodies cannot both hold."""
    leader, other = await world.start(goal=1)
    for phone in ("vanishes", "another"):
        assert isinstance(await leader.check_in(phone), Invitation)
    await asyncio.sleep(2)
    await counted(other, world.update("another"))
    while world.history.round.phase == "open":
        await asyncio.sleep(0.001)
    leader.link.refuses, began_s = lambda label: True, now_s()
    await world.published(1, within_s=30)
    assert now_s() - began_s <= 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other carrier's phones still check in")
@simulated
async def test_phones_that_sit_out_one_carriers_outage_are_not_replaced(world):
    [server] = await world.start(servers=1, goal=60, invite_s=10, deadline_s=200, phone_s=30, return_rate=1)
    ends_s, invited = now_s() + 80, []

    async def visit(number):
        if isinstance(invitation := await server.check_in(f"p{number}"), Invitation):
            invited.append(number)
            await asyncio.sleep(max(10, (ends_s - now_s()) * (number % 2)))
            await server.upload(invited_update(world, f"p{number}", invitation))

    for number in range(1200):
        if number < 100 or number % 2 == 0:
            watched(visit(number))
        await asyncio.sleep(0.1)
        if world.history.round.number > 1:
            break
    assert (await world.published(1, within_s=100)).round.phones >= 0.9 * len(invited)
