"""An update with a receipt is applied, whatever becomes of key holders, their links and makers' keys."""

import asyncio

import pytest

from layerfold.protocol.messages import Receipt
from tests.kit import noised_world
from tests.kit.masked_scenes import fates, fill, stop
from tests.kit.masked_world import simulated
from tests.simulation.loop import PROCESS
from tests.simulation.world import KEY, KEY_ID, counted


def cut_off(world, server, *holders):
    send = world.send

    async def unless_cut(url, body):
        if PROCESS.get() is server.process and url.split("/")[2] in (holders or world.holders):
            await asyncio.sleep(30)
            raise TimeoutError
        return await send(url, body)

    world.send = unless_cut


@simulated
async def test_rounds_open_while_the_leader_alone_cannot_reach_the_holders(world):
    leader, *_ = await world.start(servers=3, aggregator={"bookkeepers": 1})
    cut_off(world, leader)
    world.configure(ended_round=1)
    await world.published(1)
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@pytest.mark.parametrize("after_the_votes", [False, True])
@simulated
async def test_a_round_closes_while_only_one_aggregator_reaches_the_holders(world, after_the_votes):
    leader, second, third = await world.start(servers=3)
    for holder in world.holders.values():
        holder.silent_on = "release" if after_the_votes else "vote"
    await fill(world)
    await world.until(lambda: world.history.landed["votes" if after_the_votes else "seal"])
    cut_off(world, leader, "h0", "h1", "h2")
    cut_off(world, second, "h2", "h3", "h4")
    for holder in world.holders.values():
        holder.silent_on = None
    assert fates(await world.published(1)) == (True, 4, []) and third.is_leader


@noised_world.simulated
async def test_a_makers_noise_comes_though_the_leader_cannot_reach_its_holder(world):
    leader, _ = await world.start()
    cut_off(world, leader, "bolt")
    world.configure(ended_round=1)
    await world.published(1)
    await world.until(lambda: world.noises() == {"acme", "bolt"})


@simulated
async def test_the_lead_stays_while_nobody_reaches_the_holders(world):
    await world.start(servers=3)
    stop(world, "h0", "h1")
    await fill(world)
    await asyncio.sleep(90)
    assert world.history.landed["lead"] == 1


def only_the_new_key(world):
    """The world's makers vouch with a key of their own, and then with the one that signs tokens."""
    world.keys["acme"] = KEY
    return world.config.makers | {"acme": {KEY_ID: world.config.makers["acme"][KEY_ID]}}


def pin(world, makers, *holders):
    for holder in map(world.holders.get, holders or world.holders):
        holder.trust = holder.core.trust = holder.trust._replace(makers=makers)


@simulated
async def test_a_revoked_keys_voucher_is_refused_but_its_earlier_receipt_stands(world):
    first, second = await world.start(goal=5, aggregator={"bookkeepers": 1})
    early, late = world.update("early", (0, 1)), world.update("late", (0, 1))
    await counted(first, early)
    world.configure(makers=only_the_new_key(world))
    await asyncio.sleep(3)
    assert await second.upload(late) == "key_revoked" and isinstance(await second.upload(early), Receipt)
    answered, world.history.answered = world.history.answered, lambda *_: None
    assert await second.deliver(late) == "bad_token" and isinstance(await second.upload(early), Receipt)
    world.history.answered = answered
    await fill(world)
    assert fates(await world.published(1)) == (True, 5, [])


@pytest.mark.parametrize("old_phones", [1, 3])
@simulated
async def test_a_key_that_holders_drop_after_its_receipts_costs_only_its_own_phones(world, old_phones):
    await world.start(goal=3 + old_phones)
    world.may_drop.add("no_key")
    await fill(world, old_phones, "old")
    pin(world, only_the_new_key(world))
    await fill(world, 3)
    assert fates(manifest := await world.published(1)) == (True, 3, [("acme", "no_key", old_phones)])
    assert manifest.round.scores


@simulated
async def test_so_does_one_that_they_drop_after_their_votes(world):
    await world.start(goal=6)
    world.may_drop.add("no_key")
    for holder in world.holders.values():
        holder.silent_on = "release"
    await fill(world, 3, "old")
    makers = only_the_new_key(world)
    await fill(world, 3)
    await world.until(lambda: world.history.landed["votes"])
    pin(world, makers)
    for holder in world.holders.values():
        holder.silent_on = None
    assert fates(await world.published(1)) == (True, 3, [("acme", "no_key", 3)])


@simulated
async def test_the_plan_waits_for_a_silent_holder_that_may_have_dropped_a_key(world):
    await world.start()
    world.may_drop.add("no_key")
    await fill(world, 1, "old")
    pin(world, only_the_new_key(world), "h0", "h1", "h2")
    stop(world, "h0")
    await fill(world, 3)
    await asyncio.sleep(30)
    world.holders["h0"].is_up = True
    assert fates(await world.published(1)) == (True, 3, [("acme", "no_key", 1)])


@noised_world.simulated
async def test_under_a_budget_a_dropped_key_leaves_the_other_phones_with_the_noise(world):
    server, _ = await world.start(goal=5)
    world.check_version = lambda *_, **__: None  # It takes a maker's phones to share one fate.
    await world.until(lambda: len(world.noises()) == 2)
    await counted(server, world.update("old", (1, 2)))
    pin(world, only_the_new_key(world))
    await fill(world, layers=(1, 2))
    assert fates(await world.published(1), 2) == (True, 4, [("acme", "no_key", 1)])
