"""What is still wrong with the storage nodes."""

import signal
from functools import partial

import pytest

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import names
from layerfold.protocol.records import StorageMap
from layerfold.storage import membership, roles, salvage
from tests.kit.node_faults import heir, only_node_with_little_room
from tests.kit.node_lists import named, risks, walk
from tests.storage import model
from tests.storage.rig import Node, Rig, until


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


@pytest.mark.xfail(strict=True, raises=LayerfoldError, reason="it is published once each node has a piece")
async def test_one_disk_has_all_of_a_fresh_version_beside_ledger_nodes(tmp_path):
    async with Rig(tmp_path, 3, ledger_nodes=1) as rig:
        name = names.version_file(1, "weights", data := bytes(1 << 20)).name
        await rig.blobs.put({name: data}, await rig.storage())
        for node in rig.nodes[:3]:
            await salvage.Directories([node.data]).get(name)


@pytest.mark.xfail(
    strict=True, raises=Unavailable, reason="an empty etcd asks every member, with no time limit"
)
async def test_a_node_joins_beside_a_frozen_one(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        rig.nodes[0].signal(signal.SIGSTOP)
        rig.nodes.append(new := Node(rig, "s3"))
        new.start()
        await until(new.info)
        await membership.add(rig.cluster, new.name, new.url, 60)
