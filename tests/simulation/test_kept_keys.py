"""Holders promise to keep a round's box key before the round can give a receipt."""

import asyncio
import itertools

import pytest

from layerfold.holder.disk import Disk
from tests.kit import masked_world
from tests.kit.masked_scenes import fates, fill, stop
from tests.kit.masked_world import simulated


@pytest.fixture(autouse=True)
def real_disks(tmp_path, monkeypatch):
    """The simulated disk never deletes a key."""
    numbers, made = itertools.count(), []

    class Restartable(Disk):
        def __init__(self):
            super().__init__(tmp_path / str(next(numbers)), "holder")
            self._database.execute("PRAGMA synchronous = OFF")
            made.append(self)

        def __deepcopy__(self, _):
            return self

    monkeypatch.setattr(masked_world, "Disk", Restartable)
    yield
    for disk in made:
        disk.close()


def pass_days(world, days):
    """Every holder restarts, and has made a new box key on each of those days."""
    for holder in world.holders.values():
        settings, last = holder.trust.settings, holder.disk.keys()[-1]
        for _ in range(days):
            holder.disk.add_key(last.made_s, last.label, settings.kept_keys, settings.open_round_keys)
        holder.start()


@simulated
async def test_a_receipt_is_honoured_though_no_holder_is_reached_again_for_fifteen_days(world):
    await world.start(goal=40, deadline_s=600)
    stop(world, *world.holders)
    await fill(world)
    pass_days(world, 15)
    world.configure(ended_round=1)
    assert fates(await world.published(1)) == (True, 4, [])


@simulated
async def test_a_round_has_no_terms_until_enough_holders_have_promised(world):
    await world.start()
    world.holders["h0"].silent_on = world.holders["h1"].silent_on = "keep"
    await fill(world)
    await world.published(1)
    await asyncio.sleep(25)
    assert 2 not in world.rounds
    world.holders["h1"].silent_on = None
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_a_holder_that_lost_its_promise_with_an_old_disk_is_asked_again(world):
    await world.start(goal=40, deadline_s=600)
    await fill(world)
    await asyncio.sleep(10)
    for holder in world.holders.values():
        holder.disk.note_finished(world.rounds[1].digest)
        holder.start()
    await asyncio.sleep(10)
    pass_days(world, 15)
    world.configure(ended_round=1)
    assert fates(await world.published(1)) == (True, 4, [])
