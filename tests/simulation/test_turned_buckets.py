"""A masked phone turns its bucket's sum. That costs its bucket, and not its maker."""

import pytest

from tests.kit.masked_world import simulated
from tests.kit.turned import played


@simulated
async def test_one_phone_that_keeps_turning_its_bucket_costs_only_that_bucket_until_it_stops(
    world,
):
    rounds = await played(world, 12, {0: -3}, 6, last_turned=5)
    assert min(one.credit for one in rounds) > 0.75 and not any(one.named for one in rounds)
    assert [one.suspects for one in rounds] == [set()] * 2 + [{"acme"}] * 4
    for one in rounds[3:5]:
        [dropped] = one.outcome.dropped
        assert (dropped.maker, dropped.why, dropped.cells) == ("acme", "turned", (one.first_cell,))
        assert (dropped.phones, one.outcome.opened) == (3, 15)
    assert not rounds[5].outcome.dropped


@pytest.mark.parametrize("phones", [12, 3])
@simulated
async def test_a_maker_whose_phones_all_turn_is_cut_and_named_once_it_has_been_split(world, phones):
    rounds = await played(world, phones, dict.fromkeys(range(phones), -1), 4)
    assert [(one.credit < 0.25, one.named) for one in rounds] == [(False, set())] * 3 + [(True, {"acme"})]
    assert not any(one.outcome.dropped for one in rounds)
