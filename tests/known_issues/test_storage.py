"""What is still wrong with the storage nodes."""

from functools import partial

import pytest

from layerfold.protocol.records import StorageMap
from layerfold.storage import connect, membership, roles
from tests.kit.node_lists import named, risks, walk
from tests.storage import model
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
