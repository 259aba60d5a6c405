"""Real nodes on small disks keep room for the open round's version, and stay sound when they refuse."""

import asyncio
import contextlib
import os

import msgspec
import pytest

from layerfold.errors import NoRoom, Unavailable
from layerfold.protocol import names, records
from layerfold.storage.client.joint_puts import JointPuts
from layerfold.storage.node import disk, room
from layerfold.storage.node.earmarks import Room, whole_blocks
from tests.kit.node_faults import every_node_in_this_process, one_node_in_this_process
from tests.storage.rig import Rig, a_sum, until
from tests.storage.versions import History, encode

KB = 1 << 10
CLOSE_BYTES = 1000 * KB


def used_bytes(root):
    found = 0
    for path in root.glob("*/*"):
        with contextlib.suppress(FileNotFoundError):
            found += whole_blocks(path.stat().st_size)
    return found


@contextlib.asynccontextmanager
async def small_disks(rig, monkeypatch, spare_bytes):
    """Version 0 is published, and each disk has room for a close and that much more."""
    monkeypatch.setattr("layerfold.storage.client.spread.PATIENCE_S", 60)
    monkeypatch.setattr(room, "most_written", lambda _: {"muon": Room(CLOSE_BYTES, 10)})
    async with rig, every_node_in_this_process(rig) as running:
        await (history := History(rig)).publish()
        await until(lambda: all(node.blobs().keys() >= history.needed() for node in rig.nodes))
        size_bytes = disk.RESERVE_BYTES + used_bytes(rig.nodes[0].data / "blobs") + CLOSE_BYTES + spare_bytes
        monkeypatch.setattr(disk.Disk, "free_bytes", lambda own: size_bytes - used_bytes(own.root))
        yield history, running


def weights(size_bytes):
    return {names.version_file(1, "weights", data := os.urandom(size_bytes)).name: data}


def commit(size_bytes, sequence=9):
    return {a_sum(data := os.urandom(size_bytes), sequence): data}


async def seal(history):
    opened = records.decode_round((await history.rig.ledger.read(records.ROUND)).entries[records.ROUND].value)
    await history.rig.set({records.ROUND: encode(msgspec.structs.replace(opened, phase="sealed"))})


async def test_a_dead_nodes_copies_leave_the_room_for_the_version(tmp_path, monkeypatch):
    rig = Rig(tmp_path, 3, suspend_vote_after_s=1)
    async with small_disks(rig, monkeypatch, 400 * KB) as (history, running):
        name = await history.commit(os.urandom(600 * KB), on_every_node=True)
        running[2].cancel()

        async def have_tried():
            return all([name in one.blobs() or (await one.info()).is_full for one in rig.nodes[:2]])

        await until(have_tried)
        assert not any(name in node.blobs() for node in rig.nodes)
        await seal(history)
        await history.put(weights(CLOSE_BYTES))


async def test_a_node_that_refuses_stays_ready_and_takes_the_close_at_once(tmp_path, monkeypatch):
    async with small_disks(rig := Rig(tmp_path, 1, ledger="sqlite"), monkeypatch, 400 * KB) as (history, _):
        await history.commit(os.urandom(300 * KB))
        storage = await rig.storage()
        for refused in (commit(200 * KB), commit(200 * KB, names.REPLAY_SEQUENCE), weights(200 * KB)):
            with pytest.raises(NoRoom, match="keeps for the versions"):
                await rig.blobs.put(refused, storage)
        [health] = await rig.blobs.health()
        assert (health.ready, health.fault, health.cause) == (True, None, "full")
        assert rig.peers.at(health.url).is_trusted
        await seal(history)
        await rig.blobs.put(weights(CLOSE_BYTES), storage)


async def test_a_deletion_makes_room_for_the_write_that_carries_it(tmp_path, monkeypatch):
    monkeypatch.setattr("layerfold.storage.client.blobs.DELETE_WITHIN_S", 600)
    async with small_disks(rig := Rig(tmp_path, 1, ledger="sqlite"), monkeypatch, 400 * KB) as (history, _):
        await history.commit(b"first")
        await rig.blobs.put(old := commit(300 * KB), storage := await rig.storage())
        await rig.blobs.put(old, storage)  # A retry takes no more room.
        await rig.blobs.delete(old)
        await rig.blobs.put(commit(300 * KB), storage)


async def test_a_write_that_fits_does_not_share_the_fate_of_one_that_does_not(tmp_path, monkeypatch):
    async with small_disks(rig := Rig(tmp_path, 1, ledger="sqlite"), monkeypatch, 400 * KB) as (history, _):
        await history.commit(b"first")
        joint, storage = JointPuts(rig.blobs), await rig.storage()
        puts = (joint.put(commit(size_bytes), storage) for size_bytes in (500 * KB, 100 * KB))
        large, small = await asyncio.gather(*puts, return_exceptions=True)
        assert isinstance(large, NoRoom) and small is None


async def test_a_node_keeps_the_room_before_it_has_read_the_ledgers_versions(tmp_path, monkeypatch):
    async with small_disks(rig := Rig(tmp_path, 1, ledger="sqlite"), monkeypatch, 400 * KB) as (
        history,
        running,
    ):
        await history.commit(os.urandom(300 * KB))
        storage = await rig.storage()
        running[0].cancel()
        await until(running[0].done)
        monkeypatch.setattr("layerfold.storage.node.keeper.Keeper._turn", lambda _: asyncio.sleep(0))

        async def refuses():
            with contextlib.suppress(Unavailable), pytest.raises(NoRoom):
                return await rig.blobs.put(commit(200 * KB), storage)
            return (await rig.nodes[0].info()).is_full

        async with one_node_in_this_process(rig, rig.nodes[0]):
            await until(refuses)
