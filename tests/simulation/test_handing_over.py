"""A model with one home outlasts each fault of that server which a cluster of one model outlasts.

These servers have no lines, so a visitor learns of a complaint only by its own reads, 24 s apart.
"""

import asyncio
from unittest import mock

import pytest

from layerfold.aggregator import dates
from layerfold.aggregator.fitness import Ailment
from layerfold.protocol import records
from layerfold.protocol.messages import Invitation
from layerfold.trust.seal import SealKey
from tests.kit import masked_world, noised_world
from tests.kit.masked_scenes import cut_off, fates, stop
from tests.simulation.placed import beside_a_first_model, on_one_home
from tests.simulation.world import SEAL_KEY, counted, simulated

DAY_S = 86_400


async def fill(world, server, name="p"):
    await world.terms()
    for at in range(4):
        await counted(server, world.update(f"{name}{at}", (0, 1)))


@pytest.mark.parametrize("cut", [1, 2])
@masked_world.simulated
async def test_whoever_reaches_the_holders_leads_until_the_home_does_again(world, cut):
    home, *_ = servers = await on_one_home(world)
    whole = world.send
    for server in servers[:cut]:
        cut_off(world, server)
    await fill(world, home)
    assert fates(await world.published(1)) == (True, 4, []) and servers[cut].is_leader

    leads = world.history.landed["lead"]
    await asyncio.sleep(120)
    await fill(world, home, "q")
    assert fates(await world.published(2, within_s=15)) == (True, 4, [])
    assert world.history.landed["lead"] == leads and servers[3 - cut].core.tracker.is_visiting

    world.send = whole
    await world.until(lambda: home.is_leader and servers[cut].core.tracker.is_visiting, 120)


@noised_world.simulated
async def test_a_makers_noise_comes_though_the_only_home_cannot_reach_its_holder(world):
    home, _ = await on_one_home(world, 2)
    cut_off(world, home, "bolt")
    world.configure(ended_round=1)
    await world.published(1)
    await world.until(lambda: world.noises() == {"acme", "bolt"})


@masked_world.simulated
async def test_nobody_joins_while_nobody_reaches_the_holders(world):
    home, *_ = await on_one_home(world)
    stop(world, "h0", "h1", "h2")
    joins = world.history.landed["join"]
    await fill(world, home)
    await asyncio.sleep(120)
    assert world.history.landed["join"] == joins and home.is_leader


@pytest.mark.parametrize("ailment", [Ailment.SCRATCH_FAILED, Ailment.WRONG_DATE])
@pytest.mark.parametrize("sick", [1, 2])
@simulated
async def test_an_ailing_home_serves_only_while_no_other_server_is_well(world, ailment, sick):
    home, *_ = servers = await on_one_home(world, goal=100)
    await home.process.start(home.core.tracker.fresh())
    for server in servers[:sick]:
        server.core.fitness.note(ailment, "planted")
    assert isinstance(await home.check_in("a"), Invitation)
    await world.until(lambda: servers[sick].core.is_serving and not home.core.is_serving)
    assert await home.check_in("b") == "unavailable"
    assert isinstance(await servers[sick].check_in("b"), Invitation)

    joins = world.history.landed["join"]
    await asyncio.sleep(120)
    assert servers[sick].core.is_serving and world.history.landed["join"] == joins
    home.core.fitness.note(ailment, None)
    await world.until(lambda: home.core.is_serving and servers[sick].core.tracker.is_visiting, 120)


@simulated
async def test_an_only_home_that_keeps_stalling_steps_aside(world):
    home, standby = await on_one_home(world, 2, goal=100)
    for _ in range(30):
        home.core.tracker.rouse()
        home.pause()
        await asyncio.sleep(1.2)
        home.resume()
        await asyncio.sleep(0.8)
    assert standby.is_leader and home.core.fitness.of(Ailment.SLOW)


@pytest.mark.parametrize(
    ("aggregators_s", "nodes_s", "is_wrong"),
    [
        ([DAY_S, DAY_S + 6], [], True),
        ([-DAY_S], [-DAY_S], True),
        ([DAY_S], [], False),
        ([DAY_S], [0], False),
        ([DAY_S, 0], [DAY_S], False),
        ([0], [DAY_S] * 3, False),
        ([60, 60], [60] * 3, False),
    ],
)
def test_a_date_is_wrong_only_if_most_clocks_side_with_another_aggregator(aggregators_s, nodes_s, is_wrong):
    assert dates.is_outvoted(aggregators_s, nodes_s) == is_wrong


@simulated
async def test_a_model_with_no_seal_key_takes_the_first_models_whoever_comes_first(world):
    await beside_a_first_model(world)
    await world.start(servers=0)
    with mock.patch("tests.simulation.world.SEAL_KEY", SealKey(b"x" * 32)):
        stale = world.new_server(0)
    await asyncio.sleep(10)
    assert "seal key" in (stale.core.fitness.of(Ailment.BARRED) or "")
    await counted(world.new_server(1), world.update("a"))
    assert world.ledger.get(records.SEAL, str) == SEAL_KEY.fingerprint


@simulated
async def test_a_first_model_that_nobody_can_join_keeps_no_other_from_its_seal_key(world):
    first = await beside_a_first_model(world)
    first.servers[0].crash()
    del first.ledger.entries[records.SEAL]
    await world.start(servers=1)
    assert first.ledger.get(records.SEAL, str) == SEAL_KEY.fingerprint
