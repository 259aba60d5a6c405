"""What is still wrong with the storage nodes."""

from functools import partial

import pytest

from layerfold.protocol.records import StorageMap
from layerfold.storage import connect, membership, roles
from tests.kit.node_lists import named, risks, walk
from tests.storage import model, model_world
from tests.storage.rig import Node, Rig, until


class OldLedger(Exception):
    pass


@pytest.mark.xfail(reason="two minorities are half of the voters at a step that no order avoids", strict=True)
def test_no_allowed_loss_stops_the_ledger_while_it_moves():
    start, machines = StorageMap(named("s", 3)), named("l", 3)
    roles.check_move(start, machines)
    assert not any(risks(step, machines) for step in walk(start, partial(roles.toward, machines=machines)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just what a power cut would have left")
def test_no_snapshot_of_a_disk_loses_a_write_under_start_without_silent_s():
    assert model.Model(terms=1, restarts=2, mishap="frozen", passes_over="any copy").check()[1] is None


NO_RELAY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node passes on another's report")


@pytest.mark.parametrize("is_cut", [False, pytest.param(True, marks=NO_RELAY)])
def test_three_nodes_start_after_a_full_stop_across_one_cut_link(is_cut):
    class World(model_world.World):
        def ask(self, urls):
            return super().ask([url for url in urls if not (is_cut and url == model_world.url(2))])

    nodes = model.Node(phase="waiting"), model.Node(), model.Node(phase="waiting")
    (world := World(model.Model(), nodes, 0, model_world.Ledger())).run()
    assert world.node.phase == "starting"


@pytest.mark.xfail(strict=True, raises=OldLedger, reason="it is just the cluster as that once was")
async def test_a_restored_machine_that_no_node_can_call_serves_no_old_ledger(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        put_back = (first := rig.nodes[0]).copy_disk()
        rig.nodes.append(heir := Node(rig, "s1"))
        heir.start()
        await until(heir.info)
        await membership.replace(rig.cluster, first.name, heir.name, heir.url, 120)
        await rig.set({"x": b"1"})
        heir.kill()
        put_back()
        first.start([first])
        async with connect([first.url]) as old_client:
            if not (await until(lambda: old_client.ledger.read("x"))).entries:
                raise OldLedger
