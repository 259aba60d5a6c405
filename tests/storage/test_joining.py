"""An empty node on its way to a vote."""

import asyncio
import contextlib
import signal

import psutil
import pytest

from layerfold.protocol import records
from layerfold.storage import membership, roles
from layerfold.storage.messages import Report
from layerfold.storage.node.datadir import MEMORY_FILE, read_memory
from layerfold.storage.node.etcd import startup
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.settings import address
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
            await until(is_stored, 45)
            await history.publish()
            await until(lambda: new.blobs().keys() >= history.needed())
            await rig.ready(new)

            frozen.signal(signal.SIGCONT)
            await rig.ready()
            await until(lambda: read_memory(new.data).epoch)
            rig.nodes[1].kill()
            await history.publish()


@pytest.mark.parametrize("fault", ["is frozen", "lists old members"])
async def test_a_node_is_added_beside_a_member_that(tmp_path, fault):
    """One whose disk hangs answers from its memory. etcd asks the first address first."""
    async with Rig(tmp_path, 3) as rig, contextlib.AsyncExitStack() as stack:
        bad = min(rig.nodes, key=lambda node: node.url)
        if fault == "is frozen":
            bad.signal(signal.SIGSTOP)
        else:
            peer = address((await bad.info()).peer_url)
            reader, writer = await asyncio.open_connection(*peer)
            writer.write(b"GET /members HTTP/1.0\r\n\r\n")
            old_answer = await reader.read()
            writer.close()
            bad.kill()

            async def answer(reader, writer):
                with contextlib.closing(writer):
                    if b"/members " in await reader.read(4096):
                        writer.write(old_answer)

            async def listen():
                with contextlib.suppress(OSError):  # Its etcd may have yet to die.
                    return await asyncio.start_server(answer, *peer)

            stack.callback((await until(listen)).close)
        rig.nodes.append(new := Node(rig, "s3"))
        new.start()
        await until(new.info)
        await membership.add(rig.cluster, new.name, new.url, 90)
        await rig.set({"x": b"1"})  # Three of four must vote.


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
