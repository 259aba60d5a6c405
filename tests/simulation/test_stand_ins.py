"""A private round that cannot close without a maker goes on while that maker's holder is down."""

import asyncio

import pytest
from msgspec.structs import replace

from layerfold.aggregator.reports.status import Reporter
from layerfold.protocol.messages import ComeBack
from tests.kit.masked_scenes import check_in, fates, fill, stop
from tests.kit.noised_world import simulated

STUCK_S = 60
RULES = dict(holders=7, deadline_s=40, quorum_wait_s=5, max_maker_share=1)


async def invited(world, within_s):
    """Waits until acme's phones are."""
    await world.terms()
    for _ in range(within_s):
        if not isinstance(await check_in(world.servers[0], f"probe{world.rng.random()}"), ComeBack):
            return True
        await asyncio.sleep(1)
    return False


async def played(world, within_s):
    """By acme's phones alone. Returns the draws that its bucket had."""
    number = world.history.round.number
    assert await invited(world, within_s)
    await fill(world, name=f"p{number}-", layers=(1, 2))
    assert fates(await world.published(number), 2) == (True, 4, [])
    return [draw for draw, roll in world.opened_draws(number, 2).items() if roll.maker == "acme"]


async def lose_acme(world, is_foreseen=True):
    """After round 1. Its holder is silent by the next terms, or it answers all but the request for noise."""
    await world.start(**RULES)
    await world.until(lambda: len(world.noises()) == 2)
    world.holders["acme"].silent_on = "all" if is_foreseen else "noise"
    return await played(world, 5)


@pytest.mark.parametrize("is_foreseen", [True, False])
@simulated
async def test_five_holders_stand_in_take_their_noise_back_and_step_down(world, is_foreseen):
    [own] = await lose_acme(world, is_foreseen)
    assert not await invited(world, 30)
    first = await played(world, STUCK_S)
    assert len(first) == 5 and not any(draw.parents for draw in first)
    second = await played(world, 3 if is_foreseen else 15)
    assert {draw.parents[2] for draw in second} == {draw.source for draw in first}
    await invited(world, 15)
    await asyncio.sleep(12)
    server = world.servers[0]
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    assert any("other holders' noise" in one and "acme" in one for one in status.warnings)
    world.holders["acme"].silent_on = None
    await world.until(lambda: "acme" in world.noises())
    [back] = await played(world, 3)
    assert back.parents[2] == own.source


@simulated
async def test_nobody_stands_in_while_the_other_makers_fill_the_rounds(world):
    await lose_acme(world)
    for number in 2, 3:
        await world.until(lambda: "bolt" in world.noises())
        await asyncio.sleep(30)
        await fill(world, name=f"b{number}-", layers=(1, 2), maker="bolt")
        await world.published(number)
    assert {draw.source.round for draw in world.draws.values() if draw.maker == "acme"} == {1}


@simulated
async def test_the_noise_of_stand_ins_that_no_phone_needed_never_reaches_the_weights(world):
    await lose_acme(world)
    assert await invited(world, STUCK_S)
    await fill(world, name="b", layers=(1, 2), maker="bolt")
    assert fates(await world.published(2), 2) == (True, 4, [])
    assert [roll.maker for roll in world.opened_draws(2, 2).values()] == ["bolt"]


@simulated
async def test_a_stand_in_that_fails_is_replaced_and_receipts_outlast_those_that_drew(world):
    await lose_acme(world)
    world.holders["bolt"].silent_on = "codes"
    assert await invited(world, 2 * STUCK_S)
    await fill(world, 2, "early", (1, 2))
    stop(world, "h0")
    world.servers.pop(0).crash()
    await fill(world, 2, "late", (1, 2))
    assert fates(await world.published(2), 2) == (True, 4, [])


@simulated
async def test_nobody_stands_in_while_a_holder_of_an_earlier_release_answers(world):
    await lose_acme(world)
    greet = (old := world.holders["h3"].core).greet
    old.greet = lambda: replace(greet(), knows_stand_ins=False)
    assert not await invited(world, 2 * STUCK_S)
    old.greet = greet
    assert len(await played(world, 15)) == 5
