"""A round that invites past its deadline waits as long as it lets phones compare."""

import asyncio
import re

import pytest

from layerfold.aggregator.reports.status import Reporter
from layerfold.protocol.scores import Comparison
from layerfold.support.clock import now_s
from tests.simulation.loop import watched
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


async def _overdue_round(world, servers, **settings):
    """Round 2 has a comparison, a deadline of 30 s and no phone."""
    started = await world.start(servers, goal=100, quorum=2, deadline_s=30, **settings)
    world.configure(ended_round=1)
    await world.published(1)
    world.configure(comparison=Comparison(2, world.history.refs[1], world.history.refs[0], 60, "float32"))
    await asyncio.sleep(3)
    return started


async def _fill(world, server):
    for name in "ab":
        await server.check_in(name)
        await counted(server, world.update(name, (1, 2)))


@simulated
async def test_the_wait_does_not_begin_again_with_each_leader(world):
    servers = await _overdue_round(world, 3)
    await asyncio.sleep(40)
    assert (await servers[1].check_in("vanishes")).compare
    await _fill(world, servers[1])
    ready_s = now_s()
    while 2 not in world.history.manifests:
        assert now_s() - ready_s < 75
        await asyncio.sleep(10)
        leader = next((one for one in servers if one.is_leader), servers[0])
        leader.pause()
        await asyncio.sleep(5)
        leader.resume()
    assert now_s() - ready_s > 55 and world.history.landed["lead"] > 4


@simulated
async def test_every_server_says_that_the_round_waits_for_a_comparison(world):
    servers = await _overdue_round(world, 2)
    await asyncio.sleep(40)
    assert (await servers[1].check_in("vanishes")).compare
    await _fill(world, servers[1])
    await asyncio.sleep(20)
    for server in servers:
        status = await Reporter(server.core).status(await server.core.tracker.fresh(), 0)
        assert re.match(r"Waiting up to (39|40|41) s more for phones .* to compare", status.waiting_for)
        assert not status.stalled
    assert not (await servers[0].check_in("vanishes")).compare  # The round would not wait for it.


@simulated
async def test_a_round_does_not_wait_if_nobody_was_invited_late(world):
    [server] = await _overdue_round(world, 1)
    invitation = await server.check_in("vanishes")
    assert invitation.compare and invitation.deadline_s
    await asyncio.sleep(40)
    for name in "ab":
        await counted(server, world.update(name, (1, 2)))
    for name in "cdefg":  # They are turned away, or invited to a round that is ready.
        assert not getattr(await server.check_in(name), "compare", None)
    await world.published(2, within_s=5)


@simulated
async def test_the_round_waits_though_the_server_that_invited_the_phone_is_dead(world):
    server, other = await _overdue_round(world, 2)
    await asyncio.sleep(40)
    assert (await other.check_in("slow")).compare
    other.crash()
    await asyncio.sleep(20)
    await _fill(world, server)
    await asyncio.sleep(50)
    await counted(server, world.update("slow", (1, 2)))
    assert (await world.published(2, within_s=30)).round.phones == 3


@simulated
async def test_no_phone_is_given_time_by_a_round_that_has_begun_to_close(world):
    server, other = await _overdue_round(world, 2)
    await asyncio.sleep(40)
    promise, seal = other.link.trap("overdue"), server.link.trap("seal")
    asking = watched(other.check_in("slow"))
    await asyncio.wait_for(promise.sprung.wait(), 2)
    for name in "ab":
        await counted(server, world.update(name, (1, 2)))
    await world.until(lambda: world.history.round.phase == "closing")
    await promise.release()
    assert not (await asking).compare
    await seal.release()
