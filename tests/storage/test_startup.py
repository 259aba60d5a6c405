"""Old, empty and corrupt disks, on real etcd."""

import asyncio
import os
import shutil
import signal
import subprocess

import psutil
import pytest

from layerfold.errors import LayerfoldError
from layerfold.protocol import records
from layerfold.storage import connect, gateway, membership, messages
from layerfold.storage.node.disk import Disk
from layerfold.storage.node.etcd import child, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.serving import serve
from layerfold.storage.settings import StorageSettings, address
from layerfold.support.config import load
from tests.kit.node_faults import commit_on_two_then_forget_on_one, overwrite, value_at
from tests.storage.rig import Rig, until


async def test_plain_etcd_loses_a_committed_write_to_an_old_disk(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await commit_on_two_then_forget_on_one(rig)
        plain = []
        try:
            for node in rig.nodes[1:]:
                settings = load(StorageSettings, tmp_path / f"{node.name}.toml", {})
                command = child.command(
                    settings, node.data / "etcd", {node.name: settings.etcd_peer_url}, None
                )
                plain.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            url, request = settings.etcd_client_url + gateway.TXN, gateway.read_request("x")
            async with connect([rig.nodes[0].url]) as bare:  # It asks no node to vouch for these members.
                reply = await until(lambda: bare.peers.call(url, request, gateway.Reply, 2))
            assert reply.snapshot().entries["x"].value == b"1"
        finally:
            for process in plain:
                process.kill()
                process.wait()


async def test_the_same_disks_keep_the_write_under_the_start_up_rule(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await commit_on_two_then_forget_on_one(rig)
        knows, forgets, lags = rig.nodes
        assert wal.last_position(knows.data / "etcd") > wal.last_position(forgets.data / "etcd")
        for node in (forgets, lags):
            node.start()
        for node in (forgets, lags):
            await node.says("no ledger majority: waiting for s0")
            assert not psutil.Process(node.process.pid).children()
        await rig.start(knows)
        await rig.ready()
        assert [await value_at(node, "x") for node in rig.nodes] == [b"2"] * 3


async def test_a_node_comes_back_by_itself_from_any_disk(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        first, second, third = rig.nodes

        async def comes_back(node):
            value, epoch = (
                os.urandom(8),
                (await rig.ledger.read(records.STORAGE)).revision_of(records.STORAGE),
            )
            await rig.set({"x": value})
            await rig.start(node)
            assert await value_at(node, "x") == value
            assert await value_at(node, "kept") == b"a value to keep"
            assert (await rig.ledger.read(records.STORAGE)).revision_of(records.STORAGE) > epoch

        put_back = first.copy_disk()
        await rig.set({"kept": b"a value to keep"})
        await value_at(first, "kept")
        put_back()
        await comes_back(first)

        second.wipe()
        await comes_back(second)

        third.kill()
        overwrite(next(third.data.glob("etcd/member/wal/*.wal")), b"a value to keep", b"a value to kelp")
        (third.data / "node.json").write_bytes(b"\xff" * 100)
        await comes_back(third)

        # The database has no checksums: etcd starts on this one, and would answer wrongly.
        first.process.terminate()
        assert first.process.wait() == 0
        overwrite(first.data / "etcd/member/snap/db", b"a value to keep", b"a value to kelp")
        await comes_back(first)
        assert "differs from the other nodes" in first.log.read_text()


async def test_etcd_is_restarted_when_it_dies_and_dies_with_its_node(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        (node,) = rig.nodes
        await rig.set({"x": b"1"})
        supervisor = psutil.Process(node.process.pid)
        (first,) = supervisor.children()
        first.kill()
        await until(lambda: supervisor.children() not in ([], [first]))
        assert await value_at(node, "x") == b"1"
        (second,) = supervisor.children()
        supervisor.kill()

        def gone():
            try:
                return second.status() == psutil.STATUS_ZOMBIE
            except psutil.NoSuchProcess:
                return True

        await until(gone)


async def test_five_nodes_restart_together_with_one_old_and_one_empty_disk(tmp_path):
    async with Rig(tmp_path, 5) as rig:
        put_back = rig.nodes[4].copy_disk()
        rig.nodes[0].kill()
        rig.nodes[1].kill()
        await rig.set({"x": b"on three"})
        rig.nodes[2].kill()
        rig.nodes[3].wipe()
        put_back()
        await rig.start(*rig.nodes)
        assert {await value_at(node, "x") for node in rig.nodes} == {b"on three"}

        # Two empty members that started together would each wait for ever for the other's version.
        for node in rig.nodes[:2]:
            node.wipe()
        await rig.start(*rig.nodes[:2])


async def test_empty_nodes_are_told_to_do_without_a_dead_host_by_their_settings(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        for node in rig.nodes:
            node.wipe()
        for node in (left := rig.nodes[:2]):
            node.start()
        for node in left:
            await node.says("waiting for s2")
        async with connect([node.url for node in rig.nodes]) as cluster:
            with pytest.raises(LayerfoldError, match="--forget HOST"):
                await membership.declare_lost(cluster, ["s2"])
        assert "a new cluster needs every node" in (await left[0].info()).detail


async def test_lost_nodes_are_waited_for_until_an_operator_declares_them_lost(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, gone = rig.nodes
        await rig.set({"x": b"1"})
        await value_at(survivor, "x")
        survivor.kill()
        emptied.wipe()
        gone.wipe()
        survivor.start()
        emptied.start()
        await survivor.says("waiting for s2")
        await emptied.says("waiting for s2")
        await membership.declare_lost(rig.cluster, ["s2"])
        await survivor.says("too few nodes have a ledger")
        await membership.declare_lost(rig.cluster, ["s1", "s2"])
        await rig.ready(survivor, emptied)
        assert await value_at(emptied, "x") == b"1"


async def test_beside_a_silent_member_an_emptied_node_catches_up_before_it_votes(tmp_path):
    async with Rig(tmp_path, 5) as rig:
        emptied, silent, *others = rig.nodes
        admin = EtcdAdmin(rig.peers, (await others[0].info()).ledger_url)
        before = {member.name: member.id for member in await admin.members()}
        await rig.set({"x": b"1"})
        silent.signal(signal.SIGSTOP)
        emptied.wipe()
        emptied.start()
        await rig.ready(emptied)
        assert await value_at(emptied, "x") == b"1"
        after = {member.name: member.id for member in await admin.members()}
        assert [name for name in before if before[name] != after[name]] == ["s0"]
        silent.signal(signal.SIGCONT)

        # With no majority the service waits and says why, and members that kept running start again.
        for node in others:
            node.kill()
        await emptied.says("no ledger majority: waiting for s2, s3, s4")
        await rig.start(*others)
        await rig.ready()
        # Members must not go on asking each other to stop.
        stops = [node.log.read_text().count('"etcd_stopped"') for node in rig.nodes]
        assert stops[1] >= 1
        assert max(stops) <= len(others)
        assert await value_at(silent, "x") == b"1"


async def test_a_full_disk_delays_a_start_and_costs_no_ledger(tmp_path, monkeypatch):
    async with Rig(tmp_path, 1) as rig:
        (node,) = rig.nodes
        await rig.set({"x": b"1"})
        node.kill()
        monkeypatch.setattr(Disk, "free_bytes", lambda _: 0)
        serving = asyncio.create_task(serve(load(StorageSettings, tmp_path / "s0.toml", {})))
        try:
            await node.says("the disk is full")
            monkeypatch.undo()
            assert await value_at(node, "x") == b"1"
        finally:
            serving.cancel()
            await asyncio.wait([serving])


async def until_it_has_looked_for(dead, waiting, times):
    heads = []

    async def hang_up(reader, writer):
        heads.append(await reader.read(4096))
        writer.close()

    async with await asyncio.start_server(hang_up, *address(dead.url)):
        await until(lambda: sum(f"{waiting.name}={waiting.url}".encode() in head for head in heads) >= times)


async def test_a_word_that_nodes_are_lost_does_not_reach_a_later_start(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        behind, emptied, knows = rig.nodes
        await membership.declare_lost(rig.cluster, [emptied.name, knows.name])
        late = messages.Word((await emptied.info()).life, frozenset([emptied.name, knows.name]))
        await rig.peers.call(emptied.url + messages.LOST, late, bool, 5)
        knows.kill()
        shutil.rmtree(emptied.data / "etcd")
        psutil.Process(emptied.process.pid).children()[0].kill()
        await emptied.says("no ledger majority: waiting for s2")
        await until_it_has_looked_for(knows, emptied, times=10)
        assert not psutil.Process(emptied.process.pid).children()
        await rig.start(knows)
        await rig.ready(behind, emptied)


async def test_members_that_ran_on_without_a_majority_get_the_word_once_they_stop(tmp_path):
    async with Rig(tmp_path, 5) as rig:
        for node in rig.nodes[2:]:
            node.kill()
        rig.nodes[2].start()
        await rig.nodes[2].says("waiting for s3, s4")
        await membership.declare_lost(rig.cluster, ["s3", "s4"])
        await rig.ready(*rig.nodes[:3])
