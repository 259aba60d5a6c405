"""A node that says ready holds what the ledger needs of it, and can write."""

import asyncio
import contextlib
import errno
import os
import shutil
import signal
import threading
from functools import partial

import pytest

from layerfold.protocol import records
from layerfold.storage import membership
from layerfold.storage.node import disk, refill, scrub, state
from layerfold.storage.node.disk import Disk
from tests.kit.node_faults import one_node_in_this_process, run_killed_at_each_step
from tests.storage.rig import Node, Rig, until
from tests.storage.versions import History


@contextlib.asynccontextmanager
async def lone_node(tmp_path):
    rig = Rig(tmp_path, 1, ledger="sqlite", scrub_interval_s=0.2)
    async with rig, one_node_in_this_process(rig, rig.nodes[0]):
        await rig.ready()
        yield rig.nodes[0]


def spoil(monkeypatch, path, *calls):
    """As ext4 answers for an inode with a bad checksum."""

    def failing(real, *arguments, **options):
        if any(str(argument).startswith(str(path)) for argument in arguments[:2]):
            raise OSError(errno.EBADMSG, "Bad message", str(path))
        return real(*arguments, **options)

    for call in calls:
        monkeypatch.setattr(os, call, partial(failing, getattr(os, call)))


async def test_the_scrub_misses_a_folder_and_a_sum_that_have_vanished(tmp_path):
    async with Rig(tmp_path, 3, scrub_interval_s=1) as rig:
        history, node = History(rig), rig.nodes[0]
        for _ in range(3):
            await history.publish()
        live = await history.commit(os.urandom(100_000), on_every_node=True)
        await until(lambda: node.files(live) and node.blobs().keys() >= history.needed() - {live})
        (node.data / "blobs/v1").rename(tmp_path / "gone")
        await until(lambda: node.blobs().keys() >= history.files[1])
        node.files(live)[0].unlink()
        await until(lambda: live in node.blobs())


async def test_a_read_misses_a_file_that_has_vanished(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        history, node = History(rig), rig.nodes[0]
        await history.publish()
        await history.publish()
        node.kill()
        await rig.start(node)
        node.blobs()[name := history.entries[0].ref.manifest].unlink()

        async def is_back():
            await rig.blobs.get(name, likely_at=node.url)
            return name in node.blobs()

        await until(is_back)


async def test_a_node_starts_again_on_a_disk_that_is_mounted_under_it(tmp_path):
    async with Rig(tmp_path, 3, ledger_nodes=1) as rig:
        history, node = History(rig), rig.nodes[0]
        await history.publish()
        node.kill()
        shutil.copytree(node.data, late := tmp_path / "late")
        await rig.start(node)
        await history.publish()
        await history.commit(os.urandom(100_000), on_every_node=True)
        await until(lambda: node.files(history.sums[0]) and node.blobs().keys() >= history.files[1])
        node.signal(signal.SIGSTOP)
        node.data.rename(tmp_path / "hidden")
        late.rename(node.data)
        node.signal(signal.SIGCONT)
        await until(lambda: node.blobs().keys() >= history.needed())
        await rig.ready()
        await rig.check_outlasts_any_minority(history.needed())


@pytest.mark.parametrize("is_folder", [False, True])
async def test_a_node_with_a_damaged_inode_runs_on_and_is_not_ready(tmp_path, monkeypatch, is_folder):
    monkeypatch.setattr(refill, "RETRY_UNWRITTEN_S", 1)
    async with Rig(tmp_path, 3, ledger_nodes=0, scrub_interval_s=1) as rig:
        history, node = History(rig), rig.nodes[0]
        for _ in range(3):
            await history.publish()
        await until(lambda: node.blobs().keys() >= history.needed())
        path = node.blobs()[history.manifest.frozen.name]
        async with one_node_in_this_process(rig, node):
            await rig.ready()
            with monkeypatch.context() as damaged:
                spoil(damaged, path.parent if is_folder else path, "stat", "open", "rename", "listdir")
                await node.says("Bad message")
                await history.publish()
                await until(lambda: {file.name for file in node.data.glob("blobs/v3/*")} >= history.files[3])
                assert not await node.is_ready()
            await rig.ready()


async def test_a_full_disk_is_swept_though_it_cannot_store_the_newest_manifest(tmp_path, monkeypatch):
    monkeypatch.setattr(refill, "RETRY_UNWRITTEN_S", 1)
    async with Rig(tmp_path, 3) as rig:
        history, node = History(rig), rig.nodes[0]
        for _ in range(3):
            await history.publish()
        await until(lambda: node.blobs().keys() >= history.needed())
        old, free_bytes = node.data / "blobs/v1", Disk.free_bytes
        monkeypatch.setattr(
            Disk, "free_bytes", lambda own: disk.RESERVE_BYTES if old.exists() else free_bytes(own)
        )
        async with one_node_in_this_process(rig, node):
            await node.says("the disk is full")
            await history.publish()
            await rig.set({records.PRUNED: b""}, [records.version_key(1)])
            await until(lambda: node.blobs().keys() >= history.files[3])
            await rig.ready()


async def test_an_idle_node_with_a_full_disk_is_not_ready(tmp_path, monkeypatch):
    async with lone_node(tmp_path) as node:
        monkeypatch.setattr(Disk, "free_bytes", lambda _: disk.RESERVE_BYTES)
        info = await node.info()
        assert (info.ready, info.detail, info.fault) == (False, "the disk is full", "disk")


async def test_a_node_whose_disk_hangs_is_not_ready(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "SPARE_S", 0.1)
    thawed, fsync = threading.Event(), os.fsync
    async with lone_node(tmp_path) as node:
        with monkeypatch.context() as frozen:
            frozen.setattr(state, "HUNG_S", 0.3)
            frozen.setattr(os, "fsync", lambda descriptor: thawed.wait(100) and fsync(descriptor))
            try:
                await node.says("the disk has not answered")
            finally:
                thawed.set()
        await until(node.is_ready)


async def test_a_loop_that_fails_is_shown_and_started_again(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfold.support.supervisor.SHOWN_S", 2)

    def fail(_):
        raise OSError(errno.EMFILE, "Too many open files")

    async with lone_node(tmp_path) as node:
        with monkeypatch.context() as short:
            short.setattr(Disk, "folders", fail)
            await node.says("Too many open files")
            assert not await node.is_ready()
        await until(node.is_ready)


async def test_a_node_that_is_added_again_is_not_ready_until_it_has_refilled(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        history, node = History(rig), rig.nodes[0]
        await history.publish()
        async with one_node_in_this_process(rig, node):
            await rig.ready()
            await membership.retire(rig.cluster, node.name)
            await node.says("not in the cluster")
            await history.publish()
            asked, may_answer, fetch = asyncio.Event(), asyncio.Event(), refill.Refill.copy

            async def slow(own, wanted, *arguments, **options):
                if wanted:
                    asked.set()
                    await may_answer.wait()
                return await fetch(own, wanted, *arguments, **options)

            monkeypatch.setattr(refill.Refill, "copy", slow)
            adding = asyncio.create_task(membership.add(rig.cluster, node.name, node.url))
            await until(asked.is_set)
            is_ready = await node.is_ready()
            may_answer.set()
            await adding
            assert not is_ready


async def test_the_ledger_starts_after_a_power_cut_on_a_disk_that_it_had_nearly_filled(tmp_path, monkeypatch):
    async with Rig(tmp_path, 1) as rig:
        [node] = rig.nodes
        await rig.set({"a": b"kept"})

        def free_bytes(_):
            return (20 if any(node.data.glob("etcd/member/wal/*.tmp")) else 20 + 64) << 20

        await until(lambda: free_bytes(None) == 20 << 20)
        monkeypatch.setattr(Disk, "free_bytes", free_bytes)
        async with one_node_in_this_process(rig, node):
            assert await rig.get("a") == b"kept"


@pytest.mark.parametrize(("free_mib", "is_renamed"), [(250, True), (1, False)])
async def test_a_full_node_is_replaced_under_its_name_and_renamed_only_if_it_can_start_again(
    tmp_path, monkeypatch, free_mib, is_renamed
):
    async with Rig(tmp_path, 3) as rig, one_node_in_this_process(rig, old := rig.nodes[2]):
        await (history := History(rig)).publish()
        await history.commit(os.urandom(100_000))
        await rig.ready()
        rig.nodes[2] = new = Node(rig, old.name)
        new.data = tmp_path / "new"
        new.start()
        await new.says("not in the cluster")
        monkeypatch.setattr(Disk, "free_bytes", lambda _: free_mib << 20)
        command = partial(membership.replace, rig.cluster, new.name, new.name, new.url, 120)
        lists = await run_killed_at_each_step(monkeypatch, rig, command)
        assert [len(storage.nodes) for storage in lists] == ([3, 3, 4, 3] if is_renamed else [3, 2, 3])
        assert lists[-1].nodes[old.name] == new.url
        await rig.check_outlasts_any_minority(history.needed())
