"""An empty node on its way to a vote."""

import signal

import psutil
import pytest

from layerfold.protocol import records
from layerfold.storage import roles
from layerfold.storage.node.datadir import read_memory
from layerfold.storage.node.etcd.admin import EtcdAdmin
from tests.storage.rig import Node, Rig, a_sum, until
from tests.storage.test_holding import one_node_in_this_process
from tests.storage.versions import History, encode


@pytest.mark.parametrize("moment", ["it is listed", "its etcd starts"])
async def test_writes_go_on_when_a_node_freezes_just_as_another_joins(tmp_path, monkeypatch, moment):
    async with Rig(tmp_path, 3) as rig:
        await (history := History(rig)).publish()
        frozen, add_learner = rig.nodes[0], EtcdAdmin.add_learner
        rig.nodes.append(new := Node(rig, "s3"))
        storage = roles.added(await rig.storage(), new.name, new.url, False)

        async def add_and_freeze(*arguments):
            members = await add_learner(*arguments)
            frozen.signal(signal.SIGSTOP)
            monkeypatch.undo()
            return members

        async def is_stored():
            await rig.blobs.put({a_sum(b"one"): b"one"}, storage)
            return True

        async with one_node_in_this_process(rig, new):
            await new.says("not in the cluster")
            if moment == "it is listed":
                frozen.signal(signal.SIGSTOP)
            else:
                monkeypatch.setattr(EtcdAdmin, "add_learner", add_and_freeze)
            await rig.set({records.STORAGE: encode(storage), records.RESHAPED: b"{}"})
            await until(lambda: psutil.Process(frozen.process.pid).status() == psutil.STATUS_STOPPED)
            await until(is_stored, 45)  # The hung etcd is given up only after 60 s.
            await history.publish()
            await until(lambda: new.blobs().keys() >= history.needed())
            assert not await new.is_ready()
            assert not read_memory(new.data).epoch, "or its log would pass for one that knows today's members"

            frozen.signal(signal.SIGCONT)
            await rig.ready()
            await until(lambda: read_memory(new.data).epoch)
            rig.nodes[1].kill()
            await history.publish()
