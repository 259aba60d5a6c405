"""Under masks, a comparison leaves no handful of phones over whose scores no bucket would take."""

import asyncio

import pytest

from layerfold.aggregator.masking import comparers
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.scores import Comparison
from tests.kit.masked_scenes import check_in, fill
from tests.kit.masked_world import simulated


@pytest.mark.parametrize(("phones", "asked"), [(8, 8), (40, 6)])
@simulated
async def test_all_of_a_makers_phones_compare_unless_the_rest_will_fill_a_bucket(world, phones, asked):
    [server] = await world.start(servers=1, goal=phones, invite_s=0, phone_s=0)
    await fill(world, phones)
    await world.published(1)
    refs = world.history.refs
    await world.terms()
    world.configure(comparison=Comparison(3, refs[1], refs[0], 6, "float32"))
    await fill(world, phones)
    await world.published(2)
    await world.terms()
    invitations = [await check_in(server, f"p{at}") for at in range(8)]
    assert [bool(one.compare) for one in invitations] == [at < asked for at in range(8)]


@pytest.mark.parametrize("asked", [1, 60, 500])
def test_a_maker_that_comes_about_as_expected_has_no_group_of_under_ten(asked):
    for expected in range(30, 2000):
        most, chance = comparers.most_asked(asked, expected, 10), 3 * int(expected**0.5)
        for phones in range(expected - chance, expected + chance):
            assert min(most, phones) >= 10 and not 0 < phones - most < 10


@simulated
async def test_a_round_that_waits_only_for_comparisons_invites_no_phone_without_one(world):
    """Those few would send another kind of report, which has no bucket."""
    [server] = await world.start(servers=1, goal=100, deadline_s=30)
    world.configure(ended_round=1)
    await world.published(1)
    world.configure(comparison=Comparison(3, world.history.refs[1], world.history.refs[0], 60, "float32"))
    world.configure(ended_round=2)
    await world.published(2)
    await asyncio.sleep(40)
    for name in "slow", "p0", "p1", "p2":
        assert (await check_in(server, name)).compare
    await fill(world, 3)
    await asyncio.sleep(20)
    assert 3 not in world.history.manifests
    for name in "slow", "late":
        assert isinstance(await check_in(server, name), ComeBack)
    await world.published(3, 60)
