"""Under masks, a comparison leaves no handful of phones over whose scores no bucket would take."""

import pytest

from layerfold.aggregator.masking import comparers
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
