"""A masked round waits and steers for buckets that are too small, and asks for none that cannot fill."""

import asyncio

from layerfold.learning.steering import CLOSED_PRICE
from layerfold.protocol.messages import ComeBack, Invitation
from tests.kit import noised_world
from tests.kit.masked_scenes import check_in, fates, fill
from tests.kit.masked_world import simulated
from tests.simulation.world import why_late

TWO_MAKERS = {"makers": ("acme", "bolt"), "goal": 6, "max_maker_share": 1, "quorum_wait_s": 60}
EVERY = (0, 1, 2)


@simulated
async def test_a_round_that_is_due_waits_for_a_bucket_and_invites_only_phones_that_can_fill_it(world):
    first, second = await world.start(**TWO_MAKERS, aggregator={"bookkeepers": 1})
    await fill(world, 2, "b", (1,), maker="bolt")
    await fill(world, 4, layers=EVERY)
    await asyncio.sleep(20)
    assert "to fill the buckets of bolt" in await why_late(first)
    assert isinstance(await check_in(second, "a"), ComeBack)
    prices = (await check_in(second, "last0", "bolt")).prices
    assert prices[1] < min(prices[0], prices[2]) - 20
    await fill(world, 1, "last", (1,), maker="bolt")
    assert fates(await world.published(1, 20), 1) == (True, 7, [])


@noised_world.simulated
async def test_so_does_a_round_under_a_budget(world):
    server, _ = await world.start(goal=6, quorum_wait_s=60)
    await world.until(lambda: len(world.noises()) == 2)
    await fill(world, 2, "b", (1, 2), maker="bolt")
    await fill(world, 4, layers=(1, 2))
    await asyncio.sleep(20)
    assert "to fill the buckets of bolt" in await why_late(server)
    await fill(world, 1, "last", (1, 2), maker="bolt")
    assert fates(await world.published(1, 20), 1) == (True, 7, [])


@simulated
async def test_a_maker_that_filled_no_bucket_sits_out_until_enough_different_phones_ask(world):
    [server] = await world.start(servers=1, **TWO_MAKERS)
    await fill(world, 2, "b", maker="bolt")
    await fill(world, 4, layers=EVERY)
    assert fates(await world.published(1, 90)) == (True, 4, [("bolt", "too_small", 2)])
    for number in 2, 3:
        await world.terms()
        for phone in "b0", "b1", "b0", "b1":
            assert isinstance(await check_in(server, phone, "bolt"), ComeBack)
        assert "Phones of bolt sit out until 3" in " ".join(server.core.tracker.state.book.scheme.warnings())
        if number == 2:
            await fill(world, 6, layers=EVERY)
            await world.published(2)
    for phone in "b2", "b0":
        assert isinstance(await check_in(server, phone, "bolt"), Invitation)


@simulated
async def test_a_round_that_an_operator_cuts_short_keeps_no_maker_out(world):
    [server] = await world.start(servers=1, **TWO_MAKERS)
    await fill(world, 2, "b", maker="bolt")
    world.configure(ended_round=1)
    await world.published(1)
    await world.terms()
    assert isinstance(await check_in(server, "b0", "bolt"), Invitation)


@simulated
async def test_a_small_makers_phones_are_asked_only_for_the_top_layers_that_they_can_fill(world):
    [server] = await world.start(servers=1, **TWO_MAKERS | {"goal": 15})
    await fill(world, 3, "b", (0,), maker="bolt")
    await fill(world, 12, layers=EVERY)
    await world.published(1)
    await world.terms()
    large, small = await check_in(server, "a"), await check_in(server, "b", "bolt")
    assert large.max_layers >= 3 and max(large.prices) < CLOSED_PRICE
    assert small.max_layers == 1 and [price == CLOSED_PRICE for price in small.prices] == [True, True, False]
