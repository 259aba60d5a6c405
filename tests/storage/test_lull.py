"""A node's loops sleep through a lull, and whatever they look at wakes them."""

import asyncio
import os

import pytest

from layerfold.storage import messages
from layerfold.storage.node import lull, serving
from layerfold.storage.node.etcd.inspection import Inspection
from layerfold.storage.node.lull import Lull
from tests.kit.node_faults import one_node_in_this_process
from tests.storage.rig import Rig, until

AN_AGE_S = 1e9


@pytest.fixture(autouse=True)
def soon_calm(monkeypatch):
    monkeypatch.setattr(lull, "CALM_AFTER_S", 0.0)
    monkeypatch.setattr(lull, "_LOOKS_MISSED_S", AN_AGE_S)


@pytest.mark.parametrize("change", ["other signs", None])
async def test_only_a_change_ends_a_long_pause(change):
    quiet, loop = Lull(), asyncio.get_running_loop()
    quiet.note("signs", loop)
    pausing = asyncio.create_task(quiet.pause(0.001, AN_AGE_S))
    await asyncio.sleep(0.01)
    quiet.note("signs", loop)
    await asyncio.sleep(0.01)
    assert not pausing.done()
    await asyncio.to_thread(quiet.note, change, loop)
    await asyncio.wait_for(pausing, 30)


async def test_the_loops_look_for_themselves_while_the_thread_does_not(monkeypatch):
    quiet = Lull()
    await asyncio.wait_for(quiet.pause(0.001, AN_AGE_S), 30)
    quiet.note("signs", asyncio.get_running_loop())
    monkeypatch.setattr(lull, "_LOOKS_MISSED_S", 0.0)
    await asyncio.wait_for(quiet.pause(0.001, AN_AGE_S), 30)


async def test_a_doubt_wakes_a_real_node_and_its_database_is_among_the_signs(tmp_path, monkeypatch):
    states, signs, pause, compare = [], serving._signs, Lull.pause, Inspection.of_everything
    compared, sleepers = [], []

    async def for_ever(self, usual_s, _, *ends):
        sleepers.append(self.is_on and bool(ends))
        await pause(self, usual_s, AN_AGE_S, *ends)

    monkeypatch.setattr(serving, "_signs", lambda state, peers: states.append(state) or signs(state, peers))
    monkeypatch.setattr(Lull, "pause", for_ever)
    monkeypatch.setattr(Inspection, "of_everything", lambda *given: compared.append(1) or compare(*given))
    rig = Rig(tmp_path, 3)
    async with rig, one_node_in_this_process(rig, node := rig.nodes[0]):
        await rig.ready()
        await until(lambda: any(sleepers))
        compared.clear()
        await rig.peers.call(node.url + messages.DOUBT, True, bool, 30)
        await until(lambda: compared)
        state = states[-1]
        await until(state.signs)
        before, database = state.signs(), state.data.etcd / "member/snap/db"
        os.rename(database, aside := tmp_path / "aside")
        assert state.signs() != before
        os.rename(aside, database)
