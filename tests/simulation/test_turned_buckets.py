"""A masked phone turns its bucket's sum. That costs the bucket its weight, and not the maker."""

from contextlib import nullcontext
from unittest import mock

import numpy as np
import pytest

from layerfold.learning.policy import Policy
from layerfold.learning.state import decode_state
from layerfold.masks import arithmetic
from layerfold.protocol.learning_settings import LearningSettings
from tests.kit.masked_world import simulated
from tests.kit.turned import played
from tests.simulation.world import counted


@simulated
async def test_one_phone_that_turns_its_bucket_does_not_get_its_whole_maker_cut(world):
    phones, prepare = {"acme": 12, "bolt": 3, "core": 3}, arithmetic.Frame.prepare
    await world.start(
        servers=1, goal=18, makers=tuple(phones), max_maker_share=1, learning=LearningSettings()
    )
    world.check_version = lambda *_, **__: None
    turning = mock.patch.object(arithmetic.Frame, "prepare", lambda *given: -3 * prepare(*given))
    for version in 1, 2, 3:
        await world.terms()
        for maker, count in phones.items():
            for at in range(count):
                with turning if (version, maker, at) == (3, "acme", 0) else nullcontext():
                    update = world.update(f"{maker}{at}", deltas={0: np.full(4, 1e-6, "f4")}, maker=maker)
                await counted(world.servers[0], update)
        manifest = await world.published(version)
    state = decode_state(world.storage.find(manifest.learning.name))
    assert Policy(state, world.layout, world.history.round.settings).credit("acme", 1) > 0.5


@pytest.mark.parametrize("phones", [12, 6], ids=["two buckets", "one bucket"])
@simulated
async def test_one_phone_that_keeps_turning_its_bucket_does_not_get_its_whole_maker_cut(world, phones):
    found = [one async for one in played(world, phones, {0: -3}, 8)]
    assert min(credit for credit, _ in found) > 0.75
    assert list(found[-1][1].splits) == ["acme"] * (phones == 6)


@pytest.mark.parametrize(("phones", "first_cut"), [(12, 3), (6, 4), (3, 4)])
@simulated
async def test_a_maker_whose_phones_all_turn_is_cut_once_it_has_had_two_buckets_or_a_split(
    world, phones, first_cut
):
    found = [one async for one in played(world, phones, dict.fromkeys(range(phones), -1), 4)]
    assert [credit < 0.25 for credit, _ in found] == [number >= first_cut for number in range(1, 5)]
