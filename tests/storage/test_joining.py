"""An empty node on its way to a vote."""

import signal

import psutil
import pytest

from layerfold.protocol import records
from layerfold.storage import membership, roles
from layerfold.storage.messages import Report
from layerfold.storage.node.datadir import MEMORY_FILE, read_memory
from layerfold.storage.node.etcd import startup
from layerfold.storage.node.etcd.admin import EtcdAdmin
from tests.kit.node_faults import one_node_in_this_process
from tests.storage.rig import Node, Rig, a_sum, until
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


@pytest.mark.parametrize("lost", ["its disk", MEMORY_FILE])
async def test_an_emptied_node_catches_up_though_its_settings_list_a_replaced_one(tmp_path, lost):
    async with Rig(tmp_path, 3) as rig:
        replaced, kept, emptied = old = list(rig.nodes)
        rig.nodes.append(new := Node(rig, "s3"))
        new.start()
        await new.says("not in the cluster")
        await membership.replace(rig.cluster, replaced.name, new.name, new.url)
        await until(lambda: replaced.name not in read_memory(kept.data).nodes)
        replaced.kill()
        emptied.kill()
        (emptied.data / lost).unlink() if lost == MEMORY_FILE else emptied.wipe()
        rig.nodes = old
        emptied.start()
        rig.nodes = [*old, new]
        await until(emptied.is_ready)


async def test_a_learner_that_has_got_its_vote_is_no_longer_spared(tmp_path):
    """Writes now rest on it, and the start-up rule counts the voters by this."""
    async with Rig(tmp_path, 1) as rig:
        rig.nodes.append(new := Node(rig, "s1"))
        new.start()
        await new.says("not in the cluster")
        await membership.add(rig.cluster, new.name, new.url)
        report, emptied = (await new.info()).report, Report("waiting", True)
        assert startup.may_go_back(3, [report, emptied, emptied])
        assert not (report.learner or report.is_spared)
