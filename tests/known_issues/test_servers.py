"""Bugs of the aggregators that are still open."""

import asyncio

import pytest

from layerfold.protocol.messages import Invitation
from layerfold.support.clock import now_s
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
