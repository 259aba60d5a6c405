"""A masked sum that a server spoils is made again from storage. The world holds versions against bodies."""

import asyncio
from unittest import mock

import pytest

from layerfold.aggregator.masking import checks
from layerfold.aggregator.masking.cells import CellSums
from layerfold.aggregator.schemes import masked
from tests.kit.masked_scenes import fates, fill
from tests.kit.masked_world import simulated
from tests.simulation.world import counted, why_late


def spoil(server, at):
    server.core._tally.sums.layers[0].whole()[0].data[at] ^= 1


@pytest.mark.parametrize("at", [0, 8, 1000], ids=["cell", "phones", "codes"])
@pytest.mark.parametrize("is_logged", [False, True])
@simulated
async def test_a_live_sum_that_differs_at_the_close_is_made_again(world, at, is_logged):
    await world.start(goal=99)
    world.log_chance = float(is_logged)
    await fill(world)
    for server in world.servers:
        spoil(server, at)
    world.configure(ended_round=1)
    assert fates(await world.published(1)) == (True, 4, [])


@simulated
async def test_a_spoiled_sum_never_takes_the_place_of_a_sound_one(world):
    [server] = await world.start(servers=1)
    await fill(world, 1, "first")
    spoil(server, 1000)
    await fill(world, 3)
    assert fates(await world.published(1)) == (True, 4, [])


@simulated
async def test_a_sum_that_is_wrong_in_storage_too_waits_and_is_given_up_only_as_lost(world):
    [server] = await world.start(servers=1, goal=6, makers=("acme", "bolt"))
    await counted(server, world.update("first", (0, 1), maker="bolt"))
    spoil(server, 1000)
    with mock.patch.object(CellSums, "checked", lambda _, __, part: part):
        await fill(world, 2, "b", maker="bolt")
        await fill(world, 3)
    await asyncio.sleep(30)
    assert "end-round" in await why_late(server) and 1 not in world.history.manifests
    world.may_drop.add("lost")
    world.configure(ended_round=1)
    assert fates(await world.published(1)) == (True, 3, [("bolt", "lost", 3)])


@simulated
async def test_updates_that_were_committed_and_logged_without_checks_are_applied(world):
    first, second = await world.start(goal=6)
    world.log_chance = 1.0

    def without_checks(data, upload, bits):  # as by release 0.5.0
        return checks.read(data, upload, bits)._replace(checks=dict.fromkeys(upload.codes, b""))

    with mock.patch.object(masked, "checks", mock.Mock(read=without_checks)):
        await fill(world)
    second.crash()
    for phone in "fifth", "sixth":
        await counted(first, world.update(phone, (0, 1)))
    assert fates(await world.published(1)) == (True, 6, [])
