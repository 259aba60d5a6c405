"""An aggregator that runs a tenth of the time is never fenced, so it must step aside. Times are virtual."""

import asyncio

import pytest

from layerfold.aggregator.commons import Front
from layerfold.protocol.messages import Receipt
from layerfold.support.clock import now_s
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulated


async def stutter(server, period_s=2.0):
    try:
        while True:
            server.pause()
            await asyncio.sleep(0.9 * period_s)
            server.resume()
            await asyncio.sleep(0.1 * period_s)
    finally:
        server.resume()


@pytest.mark.parametrize("servers", [2, 5])
@simulated
async def test_a_stalling_leader_gives_up_its_phones_and_the_lead_until_it_is_well(world, servers):
    slow, other, *_ = await world.start(servers=servers, goal=1000)
    stuttering = watched(stutter(slow))
    await asyncio.sleep(9)
    assert not slow.is_leader and "stalling" in slow.core.why_unready
    update = world.update("sent away")
    assert await slow.upload(update) == "unavailable"
    assert await slow.check_in("asks") == "unavailable"
    await counted(other, update)
    stuttering.cancel()
    await asyncio.sleep(8)
    assert isinstance(await slow.upload(world.update("later")), Receipt)
    assert not (world.history.landed["fence"] or slow.core.why_unready)


@simulated
async def test_a_close_reads_the_sums_of_one_that_stepped_aside_from_storage(world):
    world.log_chance = 0.5
    slow, other, _ = await world.start(servers=3, goal=4)
    for layer in range(3):
        await counted(slow, world.update(f"early-{layer}", [layer]))
    stuttering = watched(stutter(slow))
    await asyncio.sleep(9)
    await counted(other, world.update("last"))
    await world.until(lambda: world.history.round.phase == "sealed" or world.history.round.number > 1)
    slow.crash()
    sealed_s = now_s()
    assert (await world.published(1)).round.phones == 4
    assert now_s() - sealed_s < 2, "the close waited for its fence"
    stuttering.cancel()


@pytest.mark.parametrize(("servers", "stalling"), [(1, 1), (2, 2), (3, 2)])
@simulated
async def test_nobody_steps_aside_unless_half_are_well(world, servers, stalling):
    everyone = await world.start(servers=servers, goal=1000)
    stuttering = [watched(stutter(server)) for server in everyone[:stalling]]
    await asyncio.sleep(12)
    for index, server in enumerate(everyone):
        assert not server.core.why_unready
        await counted(server, world.update(f"phone-{index}"))
    for task in stuttering:
        task.cancel()


@simulated
async def test_one_pause_is_no_reason_to_step_aside(world):
    paused, _ = await world.start(goal=1000)
    paused.pause()
    await asyncio.sleep(2)
    paused.resume()
    await asyncio.sleep(1)
    assert paused.is_leader and isinstance(await paused.upload(world.update("phone")), Receipt)


@pytest.mark.parametrize("period_s", [0.3, 0.5, 0.7])
@simulated
async def test_one_that_is_steadily_slow_steps_aside_too(world, period_s):
    slow, other = await world.start(goal=1000)
    stuttering = watched(stutter(slow, period_s))
    await world.until(lambda: slow.core.why_unready, within_s=9)
    await asyncio.sleep(4)
    assert other.is_leader and await slow.upload(world.update("sent away")) == "unavailable"
    assert not world.history.landed["fence"]
    stuttering.cancel()


@simulated
async def test_one_that_is_late_by_its_own_computing_keeps_its_phones(world, monkeypatch):
    monkeypatch.setattr(Front, "core_seconds", lambda _: now_s())
    full, _ = await world.start(goal=1000)
    stuttering = watched(stutter(full, 1.0))
    await asyncio.sleep(12)
    assert full.is_leader and not full.core.why_unready
    stuttering.cancel()


@simulated
async def test_servers_that_stall_in_turn_do_not_take_turns_stepping_aside(world):
    first, second = await world.start(goal=1000)
    stuttering = watched(stutter(first, 0.5))
    await world.until(lambda: first.core.why_unready)
    stuttering.cancel()
    await world.until(lambda: not first.core.why_unready)
    stuttering = watched(stutter(second, 0.5))
    for _ in range(100):
        await asyncio.sleep(0.2)
        assert not second.core.why_unready
    stuttering.cancel()
