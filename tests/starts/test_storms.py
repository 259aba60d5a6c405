"""Seeded storms, and that the simulation's checks can fail."""

import asyncio
import os
import subprocess
import sys

import pytest

from layerfold.storage.node.etcd import startup
from tests.starts import storm
from tests.starts.world import Loss, simulate


@pytest.mark.parametrize("seed", range(20))
def test_no_write_is_lost_and_the_ledger_comes_back(seed):
    storm.play(seed)


def test_a_seed_repeats_whatever_the_order_of_sets(pytestconfig):
    command = [sys.executable, "-m", "tests.starts.storm", "2"]
    runs = [
        subprocess.check_output(command, cwd=pytestconfig.rootpath, env=os.environ | {"PYTHONHASHSEED": one})
        for one in "12"
    ]
    assert runs[0] == runs[1]


async def an_old_disk_and_a_laggard_start_first(world):
    forgets, knows, lags = world.hosts
    lags.kill()
    image = forgets.volume.image()
    await world.require_service()
    knows.kill()
    world.cut_the_power([forgets, lags], {forgets: image})
    await asyncio.sleep(20)
    await world.heal()


def test_nodes_that_pass_over_a_silent_voter_are_caught_losing_a_write(monkeypatch):
    simulate(an_old_disk_and_a_laggard_start_first)
    decide = startup.decide
    monkeypatch.setattr(startup, "decide", lambda *arguments: decide(*arguments[:4], passes_over=True))
    with pytest.raises(Loss):
        simulate(an_old_disk_and_a_laggard_start_first)
