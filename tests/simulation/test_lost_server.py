"""The phones of a lost server have waited long already, and no others are hurried. Times are virtual."""

import asyncio

import pytest

from layerfold.support.clock import now_s
from tests.simulation.world import counted, simulated


@pytest.mark.parametrize(("is_lost", "offset"), [(True, "0"), (True, None), (False, "0")])
@simulated
async def test_only_a_resend_soon_after_a_fence_is_committed_early(world, is_lost, offset):
    frozen, other = await world.start(goal=1000, aggregator={"commit_interval_s": 1.5})
    if is_lost:
        frozen.pause()
    await asyncio.sleep(5)
    await counted(other, world.update("first"))
    began_s = now_s()
    assert (await other.upload(world.update("second"), offset=offset)).phone == "second"
    assert (now_s() - began_s < 0.7) == (is_lost and offset == "0")
    await asyncio.sleep(15)
    assert not other.core.tracker.has_lost_a_member
