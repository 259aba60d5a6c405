"""What is still wrong with the storage nodes."""

from functools import partial
from unittest.mock import AsyncMock

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol.records import StorageMap
from layerfold.storage import roles
from layerfold.storage.node.etcd import joining, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from tests.storage.rig import Rig, until
from tests.storage.test_changes import named, risks, walk
from tests.storage.test_holding import one_node_in_this_process


@pytest.mark.xfail(reason="two minorities are half of the voters at a step that no order avoids", strict=True)
def test_no_allowed_loss_stops_the_ledger_while_it_moves():
    start, machines = StorageMap(named("s", 3)), named("l", 3)
    roles.check_move(start, machines)
    assert not any(risks(step, machines) for step in walk(start, partial(roles.toward, machines=machines)))


@pytest.mark.xfail(reason="two logs of four voters are no quorum", raises=AssertionError)
async def test_two_disks_lost_while_a_third_node_joins_anew_need_no_command(tmp_path, monkeypatch):
    async with Rig(tmp_path, 5) as rig:
        restarted, lost = rig.nodes[0], rig.nodes[1:3]
        with monkeypatch.context() as slow:
            slow.setattr(joining.Joining, "_keeps_identity", AsyncMock(return_value=False))  # a silent host
            slow.setattr(EtcdAdmin, "promote", AsyncMock(side_effect=Unavailable("still catching up")))
            async with one_node_in_this_process(rig, restarted):
                await until(lambda: EtcdAdmin.promote.called and wal.last_position(restarted.data / "etcd"))
                for node in rig.nodes[1:]:
                    node.wipe() if node in lost else node.kill()
        for node in rig.nodes:
            node.start()
        await until(lost[0].is_ready, 20)
