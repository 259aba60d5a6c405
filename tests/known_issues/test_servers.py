"""Bugs of the aggregators that are still open."""

import asyncio

import pytest

from benchmarks.admission_model import Cluster, WalkIns, play
from layerfold.aggregator.bodies.buffers import BufferPool
from layerfold.aggregator.load import Load
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import Unavailable
from tests.simulation.test_arrived import close_round
from tests.simulation.test_capacity import SMALL
from tests.simulation.world import simulate


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("no server can tell a phone that was cut off elsewhere from one that only says so")
def test_a_phone_cannot_pass_a_full_door_by_saying_that_it_was_cut_off():
    load = Load(AggregatorSettings(storage=["unused"]))
    load.plan(SMALL)
    uploads = [load.let_upload_in(1000) for _ in range(100)]
    load.observe(0, 100_000 / load.uploads.allowed_s * 0.9, 1, 1)
    load.uploads.observe(100_000 / load.uploads.allowed_s * 0.9 * 3, 3)
    uploads.append(load.let_upload_in(1000))
    if load.has_room_for_upload(0, False, 4):
        pytest.fail("the door should be shut")
    assert not load.has_room_for_upload(0, True, 4)


@known("the first flight follows the last round's trips, and alone jams a CDN that has shrunk so far")
def test_a_round_closes_in_twice_its_deadline_when_the_cdn_falls_to_a_fortieth():
    vars(cluster := Cluster(SMALL, 2)).update(slowness=0.5, capacity_per_s={"cdn": 1000})
    play(cluster, crowds := [WalkIns(cluster, 16)], 1)
    cluster.capacity_per_s = {"cdn": 1000 / 180 / 40}
    assert play(cluster, crowds, seconds=2 * SMALL.deadline_s)


@known("a write that times out looks the same as one on a link that is only full")
def test_an_aggregator_whose_writes_hang_while_the_nodes_answer_holds_a_close_for_under_20_s():
    async def time_out(*_):
        await asyncio.sleep(15)
        raise Unavailable("no answer")

    async def main(world):
        leader, other = await world.start(goal=1)
        other.link.put = time_out
        await other.upload(world.update("arrived"), patience_s=1)
        await close_round(world, leader)
        await world.published(1, within_s=20)

    simulate(main)


@known("a body that is read back from its file must be in memory whole")
async def test_a_body_over_a_tenth_of_memory_mb_is_read_back_within_that_tenth():
    async with BufferPool(1 << 20).lend(2 << 20, lambda: True, of_any_size=True) as buffer:
        assert len(buffer) <= 1 << 20
