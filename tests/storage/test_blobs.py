import contextlib
import gc
import os
import signal
import ssl
import weakref

import aiohttp
import numpy as np
import pytest

from layerfold.errors import Missing, Unavailable
from layerfold.protocol import names, records
from layerfold.storage import messages, salvage
from layerfold.storage.client import spread, transfer
from layerfold.storage.client.peer import Peer
from layerfold.storage.node import disk
from layerfold.storage.node.earmarks import BLOCK_BYTES
from layerfold.trust.authority import Authority
from tests.storage.rig import Rig, a_sum, until


def sums(*sizes):
    return {a_sum(data, layer=layer): data for layer, data in enumerate(map(os.urandom, sizes))}


async def test_a_blob_that_some_node_lacked_is_freed_without_a_collection(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        blobs = sums(2 << 20)
        (name,) = blobs
        await rig.blobs.put(blobs, await rig.storage())
        for path in rig.nodes[0].files(name):
            path.unlink()
        gc.disable()
        try:
            buffers = [weakref.ref((await rig.blobs.get(name)).obj) for _ in range(20)]
            # A thread may keep its last result.
            await until(lambda: sum(buffer() is not None for buffer in buffers) <= 1)
        finally:
            gc.enable()


async def test_what_a_dead_or_silent_node_was_sent_is_freed_without_a_collection(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfold.storage.client.peer.RETRY_REFUSED_S", 0)
    async with Rig(tmp_path, 5) as rig:
        storage, buffers = await rig.storage(), []
        await rig.blobs.put(sums(1), storage)
        rig.nodes[0].kill()
        rig.nodes[1].signal(signal.SIGSTOP)
        gc.disable()
        try:
            for _ in range(6):
                buffers.append(weakref.ref(data := np.frombuffer(os.urandom(1 << 20), np.uint8)))
                await rig.blobs.put({a_sum(data.data): data.data}, storage)
            del data
            rig.nodes[1].kill()
            await until(lambda: not any(buffer() is not None for buffer in buffers))
        finally:
            gc.enable()


async def test_blobs_outlive_a_minority_and_never_come_back_wrong(tmp_path, monkeypatch):
    monkeypatch.setattr(spread, "PATIENCE_S", 20)
    async with Rig(tmp_path, 3) as rig:
        storage = await rig.storage()
        blobs = sums(0, 1, BLOCK_BYTES, disk.CHUNK_BYTES, 2 * disk.CHUNK_BYTES + 1)
        await rig.blobs.put(blobs, storage)
        for name, data in blobs.items():
            assert await rig.blobs.get(name) == data
        await rig.check_outlasts_any_minority(blobs)

        small, *_, large = list(blobs)[2:]
        await until(lambda: all(node.files(small) for node in rig.nodes))
        assert sum(path.stat().st_size for node in rig.nodes for path in node.files(large)) < 1.51 * len(
            blobs[large]
        )
        for name, may_rot in ((small, 2), (large, 1)):
            for node in rig.nodes[:may_rot]:
                node.files(name)[0].write_bytes(b"rot")
            assert [await rig.blobs.get(name) for _ in range(5)] == [blobs[name]] * 5
            rig.nodes[may_rot].files(name)[0].write_bytes(b"rot")
            with pytest.raises(Missing):
                await rig.blobs.get(name)

        with pytest.raises(Unavailable, match="another hash"):
            await rig.blobs.put({a_sum(b"this"): bytes(spread.WHOLE_BYTES)}, storage)
        with pytest.raises(Unavailable, match="another hash"):
            await rig.blobs.put({a_sum(b"this"): b"that"}, storage)
        with pytest.raises(Unavailable, match="not a blob's name"):
            await rig.blobs.put({"../node.json": b""}, storage)
        assert not any(a_sum(b"this") in node.blobs() for node in rig.nodes)

        monkeypatch.undo()
        rig.nodes[0].signal(signal.SIGSTOP)
        more = sums(*[10] * 100, *[spread.WHOLE_BYTES] * 20)
        await rig.blobs.put(more, storage)
        for node in rig.nodes[1:]:  # The stopped node has nothing, and either of these may yet be lost.
            alone = salvage.Directories([node.data])
            assert {name: bytes(await alone.get(name)) for name in more} == more
        rig.nodes[0].kill()
        rig.nodes[1].kill()
        assert {name: await rig.blobs.get(name) for name in more} == more
        with pytest.raises(Unavailable, match="needs 2 of 3"):
            await rig.blobs.put(sums(10), storage)
        with pytest.raises(Unavailable) as doubt:
            await rig.blobs.get(a_sum(b"never stored"))
        assert not isinstance(doubt.value, Missing)


async def test_a_name_that_may_not_exist_waits_for_no_frozen_node(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await rig.blobs.put(blobs := sums(10, 2 * disk.CHUNK_BYTES), await rig.storage())
        rig.nodes[0].signal(signal.SIGSTOP)
        assert {name: await rig.blobs.get(name, may_not_exist=True) for name in blobs} == blobs
        with pytest.raises(Missing) as missing:
            await rig.blobs.get(a_sum(b"never stored"), may_not_exist=True)
        assert rig.nodes[0].url + ":" not in str(missing.value)  # It names every node that it saw time out.


async def test_with_mutual_tls_every_port_wants_a_certificate(tmp_path):
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])
    async with Rig(tmp_path, 3, identity) as rig:
        blobs = sums(disk.CHUNK_BYTES + 5)
        await rig.blobs.put(blobs, await rig.storage())
        rig.nodes[0].wipe()
        await rig.start(rig.nodes[0])
        assert {name: await rig.blobs.get(name) for name in blobs} == blobs
        assert await rig.get(records.STORAGE)

        info = await rig.nodes[1].info()
        without_certificate = ssl.create_default_context(cafile=identity.ca)
        async with aiohttp.ClientSession() as session:
            for path, status in {"/healthz": 200, "/v1/node": 403}.items():
                assert (await session.get(rig.nodes[1].url + path, ssl=without_certificate)).status == status
            for path in (messages.BLOBS, messages.HELD, messages.DELETE, messages.SMALL):
                asking = session.post(rig.nodes[1].url + path, json=list(blobs), ssl=without_certificate)
                assert (await asking).status == 403
            for url in (f"{info.ledger_url}/version", f"{info.peer_url}/version"):
                with pytest.raises(aiohttp.ClientError):
                    await session.get(url, ssl=without_certificate)


@pytest.mark.parametrize("is_secure", [False, True])
async def test_a_node_that_refuses_a_large_write_is_heard(tmp_path, is_secure):
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"]) if is_secure else None
    async with Rig(tmp_path, 1, identity) as rig:
        with pytest.raises(Unavailable, match="not a blob's name"):
            await rig.blobs.put({"unsound": bytes(64 << 20)}, await rig.storage())


@pytest.mark.parametrize("is_writing", [True, False])
async def test_a_connection_is_replaced_before_its_key_has_sealed_too_much(tmp_path, monkeypatch, is_writing):
    opened, real = [], transfer.Channel
    monkeypatch.setattr(transfer, "CONNECTION_BYTES", 250_000)
    monkeypatch.setattr(transfer, "Channel", lambda stream: opened.append(real(stream)) or opened[-1])
    async with Rig(tmp_path, 1) as rig:
        storage, blobs = await rig.storage(), sums(*[100_000] * 9)
        for name, data in blobs.items():
            await rig.blobs.put({name: data}, storage)
        if not is_writing:
            opened.clear()
            assert {name: await rig.blobs.get(name) for name in blobs} == blobs
        assert [(one.body_bytes // 100_000, one.stream.fileno()) for one in opened] == [(3, -1)] * 3


async def test_a_deletion_goes_with_the_next_write(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfold.storage.client.blobs.DELETE_WITHIN_S", 600)
    monkeypatch.setattr(spread, "PATIENCE_S", 600)
    async with Rig(tmp_path, 3) as rig:
        old, new, storage = sums(5, spread.WHOLE_BYTES), sums(spread.WHOLE_BYTES), await rig.storage()
        await rig.blobs.put(old, storage)
        await until(lambda: all(len(node.blobs()) == 2 for node in rig.nodes))
        await rig.blobs.delete(old)
        await rig.blobs.put(new, storage)
        await until(lambda: all(len(node.blobs()) == 1 and node.files(*new) for node in rig.nodes))


async def test_only_a_sound_copy_written_since_its_node_started_is_counted(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfold.storage.client.blobs.PATIENCE_S", 60)
    monkeypatch.setattr("layerfold.storage.client.blobs.DELETE_WITHIN_S", 0)
    async with Rig(tmp_path, 1) as rig:
        [node], blobs, storage = rig.nodes, sums(5, 6, 7), await rig.storage()
        sound, deleted, damaged = blobs

        async def short():
            return await rig.blobs.short_of_copies(blobs, storage)

        await rig.blobs.put(blobs, storage)
        await rig.blobs.delete([deleted])
        await until(lambda: not node.files(deleted))
        node.blobs()[damaged].write_bytes(b"rot")
        await rig.peers.call(node.url + messages.CHECK, [damaged], bool, 60)
        assert await short() == [deleted, damaged]
        node.kill()
        await rig.start(node)
        assert await short() == [sound, deleted, damaged]


@pytest.mark.parametrize(("slow_count", "is_late"), [(1, True), (2, True), (3, False)])
def test_a_transfer_is_late_only_beside_a_faster_majority(slow_count, is_late):
    peers = [Peer(str(index), None) for index in range(5)]
    transfers = [peer.begin(20_000_000) for peer in peers[:slow_count]]
    for one in transfers:
        one.began_s -= 10
    assert [one.notice_if_late(peers) for one in transfers] == [is_late] * slow_count


def test_a_nearly_full_disk_leaves_room_for_the_ledger(tmp_path, monkeypatch):
    store = disk.Disk(tmp_path)
    store.prepare()
    monkeypatch.setattr(store, "free_bytes", lambda: disk.RESERVE_BYTES)
    with pytest.raises(OSError, match="full"):
        store.write([(a_sum(b"x"), 1)], None)
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


async def test_a_node_that_hears_no_other_refuses_a_copy_so_that_the_writer_sends_it(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        lone, *others = rig.nodes
        asked = messages.Copying([names.version_file(7, "weights", b"any").name], others[0].url, patience_s=1)
        with contextlib.ExitStack() as frozen:
            for node in others:
                node.process.send_signal(signal.SIGSTOP)
                frozen.callback(node.process.send_signal, signal.SIGCONT)
            with pytest.raises(Unavailable, match="no other node answers"):
                await rig.peers.call(lone.url + messages.COPY, asked, bool, 60)


async def test_nodes_copy_a_version_from_each_other_and_only_from_listed_nodes(tmp_path, monkeypatch):
    for module in ("spread", "blobs"):
        monkeypatch.setattr(f"layerfold.storage.client.{module}.PATIENCE_S", 60)
    async with Rig(tmp_path, 4) as rig:
        storage, sent, put = await rig.storage(), [], transfer.Link.put
        monkeypatch.setattr(transfer.Link, "put", lambda *given: sent.append(given[1]) or put(*given))
        files = {names.version_file(7, "weights", data).name: data for data in map(os.urandom, [1 << 20] * 3)}
        await rig.blobs.put(files, storage)
        assert len(sent) == 1
        for name, data in files.items():
            assert [path.read_bytes() for node in rig.nodes for path in node.files(name)] == [data] * 4
        absent = names.version_file(7, "weights", b"absent").name
        for wanted in [absent], ["../name"], [absent] * 33:
            with pytest.raises(Unavailable):
                asked = messages.Copying(wanted, "http://127.0.0.1:1")
                await rig.blobs._peers.call(rig.nodes[0].url + messages.COPY, asked, bool, 30)
        assert await rig.nodes[0].is_ready()
