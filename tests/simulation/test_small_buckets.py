"""A masked round waits and steers for buckets that are too small, and asks for none that cannot fill."""

import asyncio

from msgspec.structs import replace

from layerfold.learning import rests
from layerfold.learning.steering import CLOSED_PRICE
from layerfold.protocol.messages import ComeBack, Invitation
from tests.kit import noised_world
from tests.kit.masked_scenes import check_in, fates, fill
from tests.kit.masked_world import MASKS, simulated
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


async def play(world, bolts):
    number = world.history.round.number
    await fill(world, bolts, "b", maker="bolt")
    await fill(world, 6 - bolts, layers=EVERY)
    await world.published(number, 90)
    await world.terms()
    await asyncio.sleep(5)


async def is_invited(world):
    [answer] = {isinstance(await check_in(one, "b0", "bolt"), Invitation) for one in world.servers}
    return answer


@simulated
async def test_a_maker_that_fills_no_bucket_twice_running_sits_out_and_then_gets_a_whole_round(world):
    first, *_ = await world.start(servers=3, **TWO_MAKERS)
    invited = []
    for bolts in 2, 3, 2, 2, 0, 0, 0, 0, 2:
        await play(world, bolts)
        invited.append(await is_invited(world))
    assert invited == [True, True, True, False, False, False, False, True, False]
    assert "Phones of bolt sit out until round 26" in " ".join(
        first.core.tracker.state.book.scheme.warnings()
    )


@simulated
async def test_a_rest_ends_when_buckets_get_another_size(world):
    world.check_version = lambda *_, **__: None  # It knows only the usual size of codes.
    await world.start(servers=1, **TWO_MAKERS, masks=replace(MASKS, least_phones=4, most_phones=12))
    await play(world, 2)
    world.configure(settings=replace(world.config.settings, masks=MASKS))
    await play(world, 2)
    assert await is_invited(world)


def test_a_rest_does_not_come_back_with_an_older_versions_state():
    found = rests.after({"bolt": rests.Rest(1)}, {"bolt": 2}, version=7, least_phones=3, has_waited=True)
    assert rests.in_force(found, 7, 3)["bolt"].rounds_left and not rests.in_force(found, 12, 3)


@simulated
async def test_it_is_let_back_into_a_round_that_cannot_close_without_it(world):
    await world.start(**TWO_MAKERS | {"deadline_s": 30, "quorum_wait_s": 10})
    await play(world, 2)
    await play(world, 2)
    assert not await is_invited(world)
    await asyncio.sleep(150)
    assert await is_invited(world)


@simulated
async def test_rounds_that_an_operator_cuts_short_keep_no_maker_out(world):
    await world.start(servers=1, **TWO_MAKERS)
    for number in 1, 2:
        await fill(world, 2, "b", maker="bolt")
        world.configure(ended_round=number)
        await world.published(number)
    await world.terms()
    assert await is_invited(world)


@simulated
async def test_a_small_makers_phones_are_asked_only_for_as_many_layers_as_they_can_fill(world):
    [server] = await world.start(servers=1, **TWO_MAKERS | {"goal": 15})
    await fill(world, 3, "b", (0,), maker="bolt")
    await fill(world, 12, layers=EVERY)
    await world.published(1)
    await world.terms()
    large, small = await check_in(server, "a"), await check_in(server, "b", "bolt")
    assert large.max_layers >= 3 and max(large.prices) < CLOSED_PRICE
    assert small.max_layers == 1 and [price == CLOSED_PRICE for price in small.prices] == [True, True, False]
