"""Nodes whose lists of each other are of different ages, and nodes that start beside a frozen one."""

import asyncio
import signal

import psutil
import pytest
from msgspec.json import encode

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.records import StorageMap
from layerfold.storage import connect, membership, roles
from layerfold.storage.client import last_cluster
from layerfold.storage.interfaces import Transaction
from layerfold.storage.listing import Listing, Newness
from layerfold.storage.node.datadir import Memory, read_memory
from layerfold.storage.node.etcd import outgrown, wal
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.node.serving import serve
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings
from layerfold.support.config import load
from tests.storage.rig import Node, Rig, until


@pytest.mark.parametrize("renamed", ["s0", "s1"])
async def test_a_member_that_lost_its_quorum_before_it_read_of_a_new_name_hears_of_it(tmp_path, renamed):
    async with Rig(tmp_path, 2) as rig:
        unaware, aware = rig.nodes
        listed = StorageMap(roles.with_leaving((await rig.storage()).nodes, renamed))
        supervisor = psutil.Process(unaware.process.pid)
        supervisor.suspend()  # Its etcd runs on.
        ledger_url = (await aware.info()).ledger_url
        await rig.put_unchecked(ledger_url, {records.STORAGE: encode(listed), records.RESHAPED: b"{}"})
        await until(lambda: read_memory(aware.data).nodes == listed.nodes)
        aware.kill()
        aware.start()
        await aware.says("no ledger majority")
        supervisor.resume()
        await until(aware.is_ready, 45)
        await rig.set({"x": b"1"})


async def grow(rig, count):
    for number in range(len(rig.nodes), count):
        rig.nodes.append(new := Node(rig, f"s{number}"))
        new.start()
        await new.says("not in the cluster")
        await membership.add(rig.cluster, new.name, new.url)
    await until(lambda: all(len(read_memory(node.data).nodes) == count for node in rig.nodes))


async def value_for_a_new_client(rig):
    async def read():
        async with connect([node.url for node in rig.nodes]) as cluster:
            return await cluster.ledger.read("x")

    return (await until(read)).entries["x"].value


async def stop_with_old_disks(rig, count):
    """The nodes that it has now get the disks that they have now, once it has grown."""
    await rig.set({"x": b"old"})
    put_back = [node.copy_disk() for node in rig.nodes]
    await grow(rig, count)
    await rig.set({"x": b"new"})
    for node in rig.nodes:
        node.kill()
    for each in put_back:
        each()


@pytest.mark.parametrize(("before", "after"), [(1, 3), (2, 5)])
async def test_disks_from_a_smaller_cluster_wait_for_the_nodes_in_their_settings(tmp_path, before, after):
    async with Rig(tmp_path, before) as rig:
        await stop_with_old_disks(rig, after)
        for node in rig.nodes[:before]:
            node.start()
        for node in rig.nodes[:before]:
            await node.says("which its disk has never known")
        await rig.start(*rig.nodes[before:])
        await rig.ready()
        assert await value_for_a_new_client(rig) == b"new"


async def serve_alone(old):
    """With their old settings, for a client that is as old. The rig's own would tell them."""
    for node in old:
        node.kill()
    for node in old:
        node.start(listed=old)
    async with connect([node.url for node in old]) as cluster:
        for _ in range(30):
            await until(lambda: cluster.ledger.write(Transaction("test", {}, {"x": b"alone"})))


@pytest.mark.parametrize(("before", "after", "run_on"), [(1, 3, True), (2, 5, True), (2, 5, False)])
async def test_old_disks_with_old_settings_give_way_after_running_alone(tmp_path, before, after, run_on):
    async with Rig(tmp_path, before) as rig:
        await stop_with_old_disks(rig, after)
        old, sound = rig.nodes[:before], rig.nodes[before:]
        for node in old:  # Their terms pass the others'.
            wal.fence(node.data / "etcd", max(wal.last_position(one.data / "etcd") for one in sound))
        for _ in range(2):  # So do their epochs.
            await serve_alone(old)
        if not run_on:  # The second then has the highest term, and no quorum that could show it its ledger.
            old[0].wipe()
            old[1].kill()
            old[0].start()
            old[1].start(listed=old)
        for node in sound:
            node.start()
        await asyncio.gather(*(until(node.info) for node in sound))
        assert await value_for_a_new_client(rig) == b"new"
        await rig.ready()
        assert await value_for_a_new_client(rig) == b"new"


async def test_an_old_disk_with_old_settings_is_told_before_it_starts(tmp_path, monkeypatch):
    async with Rig(tmp_path, 1) as rig:
        put_back = rig.nodes[0].copy_disk()
        await grow(rig, 3)
        await rig.set({"x": b"new"})
        put_back()
        told, launched, tell, launch = [], [], NodeState.told_of, Hands.launch

        def note_the_call(state, heard):
            tell(state, heard)
            told.append(heard)
            monkeypatch.setattr(outgrown, "LISTEN_S", 0)

        async def note_the_start(hands, how):
            launched.append(how)
            await launch(hands, how)

        monkeypatch.setattr(outgrown, "LISTEN_S", 600)  # Until the call, however loaded the machine.
        monkeypatch.setattr(NodeState, "told_of", note_the_call)
        monkeypatch.setattr(NodeState, "called_by", lambda *_: None)  # Other calls come only by chance.
        monkeypatch.setattr(Hands, "launch", note_the_start)
        serving = asyncio.create_task(serve(load(StorageSettings, tmp_path / "s0.toml", {})))
        try:
            await until(lambda: launched)
            assert told and launched[0].empty_as, "it first starts after a barrier, and not on its old log"
            await rig.ready()
        finally:
            serving.cancel()
            await asyncio.wait([serving])


async def replace_the_only_voter(rig, name):
    old = rig.nodes[-1]
    rig.nodes.append(new := Node(rig, name))
    new.start(listed=[old, new])
    await new.says("not in the cluster")
    await membership.replace(rig.cluster, old.name, new.name, new.url)
    old.kill()


async def replaced_twice(rig):
    """The last node has never been listed beside the first, and has only its disk to go by."""
    await replace_the_only_voter(rig, "s1")
    await replace_the_only_voter(rig, "s2")
    (last := rig.nodes[-1]).kill()
    last.start(listed=[last])
    await rig.ready(last)


async def relieved_of_the_ledger(rig):
    rig.nodes.append(new := Node(rig, "l0", is_ledger_node=True))
    new.start()
    await new.says("not in the cluster")
    await membership.move_ledger(rig.cluster, {new.name: new.url})


@pytest.mark.parametrize("change", [replaced_twice, relieved_of_the_ledger])
async def test_an_image_of_a_former_voter_is_told_and_remembers(tmp_path, monkeypatch, change):
    async with Rig(tmp_path, 1) as rig:
        put_back = (first := rig.nodes[0]).copy_disk()
        await change(rig)
        lists = await rig.storage()
        put_back()

        def has_noted_them():
            memory = read_memory(first.data)
            return (memory.heard or memory.listing).map == lists

        monkeypatch.setattr(outgrown, "LISTEN_S", 600)  # Until the call, however loaded the machine.
        monkeypatch.setattr(NodeState, "called_by", lambda *_: None)  # Other calls come only by chance.
        serving = asyncio.create_task(serve(load(StorageSettings, tmp_path / "s0.toml", {})))
        try:
            await until(has_noted_them)
        finally:
            serving.cancel()
            await asyncio.wait([serving])


def test_a_disk_of_an_earlier_release_knows_former_voters_by_the_addresses_that_it_has_seen():
    noted = {"name": "b", "ledger": "etcd", "known_urls": frozenset("abc"), "epoch": 9}
    assert Memory(**noted, nodes={"b": "b"}, reshaped=5).former_voters == {"a", "c"}
    assert Memory(**noted, nodes={"a": "a"}, ledger_nodes={"b": "b"}).former_voters == {"a", "c"}
    assert not Memory(**noted, nodes={"a": "a"}, ledger_nodes={"b": "b"}, reshaped=0).former_voters


async def test_a_restarted_aggregator_refuses_an_old_ledger_and_stops_it_for_good(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        urls, note = [(first := rig.nodes[0]).url], tmp_path / last_cluster.FILE_NAME
        put_back = first.copy_disk()
        await grow(rig, 3)
        async with connect(urls) as cluster, last_cluster.remembering(cluster.peers, urls, str(tmp_path)):
            await until(lambda: cluster.ledger.read("x"))
            await until(note.exists)
        for node in rig.nodes:
            node.kill()
        put_back()
        await serve_alone([first])
        async with connect(urls) as cluster, last_cluster.remembering(cluster.peers, urls, str(tmp_path)):

            async def is_refused_and_knows():
                with pytest.raises(Unavailable):
                    await cluster.ledger.read("x")
                return read_memory(first.data).heard

            await until(is_refused_and_knows)
        first.kill()
        first.start(listed=[first])
        async with connect(urls) as ignorant:

            async def waits():
                return "waiting for s1, s2" in (await ignorant.peers.info(first.url)).detail

            await until(waits)


async def test_settings_that_list_retired_nodes_hold_up_no_start(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        await grow(rig, 2)
        kept, retired = rig.nodes
        await membership.retire(rig.cluster, retired.name)
        await until(lambda: len(read_memory(kept.data).nodes) == 1)
        for node in rig.nodes:
            node.kill()
        await rig.start(kept)


def listing(names, *newness):
    return Listing(StorageMap({name: name for name in names}), Newness(*newness))


def test_a_list_is_outgrown_once_its_voters_are_no_majority():
    assert listing("abc", 0, 9, 9).outgrows(listing("a", 0, 0, 99))
    assert listing("abcde", 0, 9, 9).outgrows(listing("ab", 0, 5, 5))
    assert not listing("abc", 0, 9, 9).outgrows(listing("ab", 0, 5, 5))
    assert not listing("abc", 0, 9, 9).outgrows(listing("a", 1, 5, 5)), "a rescue has come since"


def test_lists_that_earlier_releases_noted_are_ordered_by_their_epochs():
    noted = Memory(name="a", ledger="etcd", nodes={"a": "a"}, epoch=7).listing
    assert Newness(0, 3, 5) < noted.newness < Newness(0, 8, 8)


async def test_nodes_come_back_beside_a_frozen_one_and_keep_their_ledgers(tmp_path):
    async with Rig(tmp_path, 5) as rig:
        frozen, sound, old, emptied, _ = rig.nodes
        put_back = old.copy_disk()
        await rig.set({"x": b"1"})
        frozen.signal(signal.SIGSTOP)
        for node, stop in ((sound, sound.kill), (old, put_back)):
            stop()
            await rig.start(node)
            assert await rig.get("x") == b"1"
        assert "ledger_set_aside" not in sound.log.read_text()

        emptied.wipe()
        emptied.start()

        async def stores_blobs():
            return (await emptied.info()).synced_epoch

        await until(stores_blobs)
        frozen.signal(signal.SIGCONT)
        await rig.ready()
