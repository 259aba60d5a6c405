"""Changes of the nodes when no node has room for the whole copies that it owes."""

import contextlib
import os
from functools import partial

import psutil
import pytest

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import membership, roles
from layerfold.storage.node import disk, refill
from tests.kit.node_faults import (
    every_node_in_this_process,
    heir,
    one_node_in_this_process,
    only_node_with_little_room,
    run_killed_at_each_step,
)
from tests.storage.rig import Node, Rig, until
from tests.storage.versions import History, encode


@contextlib.asynccontextmanager
async def full_cluster(tmp_path, monkeypatch, free_bytes=200 << 20):
    """Three nodes with one piece each of the newest version and of a sum. Nodes that join later have room."""
    monkeypatch.setattr("layerfold.storage.client.spread.PATIENCE_S", 60)
    monkeypatch.setattr("layerfold.storage.client.blobs.BlobClient._is_for_each", lambda *_: False)
    monkeypatch.setattr(refill, "RETRY_UNWRITTEN_S", 1)
    async with Rig(tmp_path, 3) as rig, every_node_in_this_process(rig) as running:
        await (history := History(rig)).publish()
        await until(lambda: all(node.blobs().keys() >= history.needed() for node in rig.nodes))
        with monkeypatch.context() as slow:
            slow.setattr(refill.Refill, "_store", lambda *_: ())
            await history.publish(layer_bytes=200_000)
            await history.commit(os.urandom(100_000))
            monkeypatch.setattr(disk.Disk, "free_bytes", lambda _: free_bytes)
        for node in rig.nodes:
            await node.says("the disk is full")
        # Each node writes a version's marker for itself, if it has room.
        yield rig, {name for name in history.needed() if "published" not in name}, running


async def larger(rig, name):
    node = Node(rig, name)
    node.data = rig.directory / f"larger-{name}"
    rig.nodes = [other for other in rig.nodes if other.name != name] + [node]
    node.start()
    await node.says("not in the cluster")
    return node


async def test_full_nodes_are_replaced_one_after_another(tmp_path, monkeypatch):
    # As a disk ends up that fills by itself.
    async with full_cluster(tmp_path, monkeypatch, disk.RESERVE_BYTES + 1) as (rig, needed, _):
        for old, name in (("s2", "s3"), ("s1", "s1")):
            command = partial(membership.replace, rig.cluster, old, name, (await larger(rig, name)).url, 120)
            await run_killed_at_each_step(monkeypatch, rig, command)
            await rig.check_outlasts_any_minority(needed)
        await History(rig).publish(2)


async def test_a_dead_node_is_replaced_beside_full_ones(tmp_path, monkeypatch):
    async with full_cluster(tmp_path, monkeypatch) as (rig, needed, running):
        new = await larger(rig, "s3")
        running[2].cancel()
        await until(running[2].done)
        await membership.replace(rig.cluster, "s2", "s3", new.url, 120)
        await rig.check_outlasts_any_minority(needed)


async def test_a_node_leaves_full_ones_only_once_they_can_do_without_its_pieces(tmp_path, monkeypatch):
    async with full_cluster(tmp_path, monkeypatch) as (rig, needed, _):
        before = await rig.storage()
        with pytest.raises(Unavailable, match="too few pieces"):
            await membership.retire(rig.cluster, "s2", 15)
        assert await rig.storage() == before
        await membership.add(rig.cluster, "s3", (await larger(rig, "s3")).url, 120)

        piece = next(path for name, path in rig.nodes[0].blobs().items() if name[:3] == "v1-" and "~" in name)
        sound = piece.read_bytes()
        piece.write_bytes(b"rot")
        with pytest.raises(Unavailable, match="too few pieces"):
            await membership.retire(rig.cluster, "s2", 15)
        piece.write_bytes(sound)
        await rig.blobs.get(piece.name.partition("~")[0], likely_at=rig.nodes[0].url)

        await membership.retire(rig.cluster, "s2", 120)
        await rig.check_outlasts_any_minority(needed)


async def test_a_file_that_is_on_no_node_keeps_no_full_one_from_being_replaced(tmp_path, monkeypatch):
    async with full_cluster(tmp_path, monkeypatch) as (rig, needed, _):
        lost = min(name for name in needed if name.startswith("v0-weights"))
        for node in rig.nodes:
            node.blobs()[lost].unlink()
        await membership.replace(rig.cluster, "s2", "s3", (await larger(rig, "s3")).url, 60)
        await rig.check_outlasts_any_minority(needed - {lost})


async def test_a_frozen_member_is_found_by_full_nodes(tmp_path, monkeypatch):
    async with full_cluster(tmp_path, monkeypatch) as (rig, needed, _):
        new = await larger(rig, "s3")
        children = [(one, one.as_dict(["cmdline"], [])) for one in psutil.Process().children()]
        [etcd] = (one for one, about in children if "--name=s2" in about["cmdline"])
        etcd.suspend()
        await membership.replace(rig.cluster, "s2", "s3", new.url, 120)
        await rig.check_outlasts_any_minority(needed)


async def test_no_second_node_is_added_to_full_ones_while_the_first_has_copied_nothing(tmp_path, monkeypatch):
    async with full_cluster(tmp_path, monkeypatch) as (rig, _, _):
        rig.nodes.append(small := Node(rig, "s3"))
        async with one_node_in_this_process(rig, small):
            await small.says("not in the cluster")
            storage = roles.added(await rig.storage(), small.name, small.url, False)
            await rig.set({records.STORAGE: encode(storage), records.RESHAPED: b"{}"})
            with pytest.raises(Unavailable, match="too few pieces"):
                await membership.add(rig.cluster, "s4", (await larger(rig, "s4")).url, 25)
            assert await rig.storage() == storage


async def test_the_only_node_is_replaced_under_its_name_with_little_room(tmp_path, monkeypatch):
    async with only_node_with_little_room(tmp_path, monkeypatch, 17) as rig:
        old, new = rig.nodes[0], await heir(rig)
        await membership.replace(rig.cluster, "s0", "s0", new.url, 120)
        assert (await rig.storage()).nodes == {"s0": new.url}
        assert new.blobs().keys() >= old.blobs().keys()


async def test_the_only_node_is_replaced_under_another_name_when_it_might_not_restart(tmp_path, monkeypatch):
    async with only_node_with_little_room(tmp_path, monkeypatch, 10) as rig:
        old, new = rig.nodes[0], await heir(rig)
        with pytest.raises(LayerfoldError, match="give the new node another name"):
            await membership.replace(rig.cluster, "s0", "s0", new.url, 60)
        new.wipe()
        old.name, new.name = "s0", "s1"
        new.start()
        await new.says("not in the cluster")
        await membership.replace(rig.cluster, "s0", "s1", new.url, 120)
        assert (await rig.storage()).nodes == {"s1": new.url}
        assert new.blobs().keys() >= old.blobs().keys()
