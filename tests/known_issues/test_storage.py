"""What is still wrong with the storage nodes."""

import contextlib
from functools import partial

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol.records import StorageMap
from layerfold.storage import membership, roles
from layerfold.storage.node.disk import Disk
from tests.storage.rig import Node, Rig
from tests.storage.test_changes import named, risks, walk
from tests.storage.test_holding import one_node_in_this_process
from tests.storage.versions import History


@pytest.mark.xfail(reason="two minorities are half of the voters at a step that no order avoids", strict=True)
def test_no_allowed_loss_stops_the_ledger_while_it_moves():
    start, machines = StorageMap(named("s", 3)), named("l", 3)
    roles.check_move(start, machines)
    assert not any(risks(step, machines) for step in walk(start, partial(roles.toward, machines=machines)))


@pytest.mark.xfail(reason="full nodes cannot make the copies that a new list needs", raises=Unavailable)
async def test_a_cluster_whose_disks_are_all_full_takes_a_larger_one(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig, contextlib.AsyncExitStack() as stack:
        for node in rig.nodes:
            await stack.enter_async_context(one_node_in_this_process(rig, node))
            await rig.ready()
        await (history := History(rig)).publish()
        rig.nodes.append(new := Node(rig, "s3"))
        new.start()
        await new.says("not in the cluster")

        async def put_and_fill(blobs):
            await History.put(history, blobs)
            monkeypatch.setattr(Disk, "free_bytes", lambda _: 200 << 20)

        history.put = put_and_fill
        await history.publish(layer_bytes=200_000)
        await membership.replace(rig.cluster, "s2", new.name, new.url, 20)
