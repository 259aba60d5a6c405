"""What is still wrong with the storage nodes."""

from functools import partial

import pytest

from layerfold.errors import LayerfoldError
from layerfold.protocol.records import StorageMap
from layerfold.storage import membership, roles
from tests.kit.node_faults import heir, only_node_with_little_room
from tests.kit.node_lists import named, risks, walk
from tests.storage import model


@pytest.mark.xfail(reason="two minorities are half of the voters at a step that no order avoids", strict=True)
def test_no_allowed_loss_stops_the_ledger_while_it_moves():
    start, machines = StorageMap(named("s", 3)), named("l", 3)
    roles.check_move(start, machines)
    assert not any(risks(step, machines) for step in walk(start, partial(roles.toward, machines=machines)))


@pytest.mark.xfail(strict=True, raises=LayerfoldError, reason="its etcd would have to start again")
async def test_the_only_node_is_replaced_under_its_name_with_little_room(tmp_path, monkeypatch):
    async with only_node_with_little_room(tmp_path, monkeypatch) as rig:
        await membership.replace(rig.cluster, "s0", "s0", (await heir(rig)).url, 60)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is just what a power cut would have left")
def test_no_snapshot_of_a_disk_loses_a_write_under_start_without_silent_s():
    assert model.Model(terms=1, restarts=2, mishap="frozen", passes_over="any copy").check()[1] is None
