"""A start while etcd's voters are not the listed nodes, or not those that a disk remembers."""

import asyncio
import shutil
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import astuple

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import membership, roles
from layerfold.storage.node.datadir import read_memory
from layerfold.storage.node.etcd import roll, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from tests.kit.node_faults import one_node_in_this_process, value_at
from tests.storage.rig import Node, Rig, until
from tests.storage.versions import encode


async def list_a_newcomer(rig):
    rig.nodes.append(new := Node(rig, f"s{len(rig.nodes)}"))
    storage = roles.added(await rig.storage(), new.name, new.url, False)
    await rig.set({records.STORAGE: encode(storage), records.RESHAPED: b"{}"})
    return new


async def add_and_copy_the_learner(rig, monkeypatch, held_at):
    """Return a function that puts the copy back."""
    new = await list_a_newcomer(rig)
    with monkeypatch.context() as slow:
        slow.setattr(EtcdAdmin, held_at, held := AsyncMock(side_effect=Unavailable("held")))
        async with one_node_in_this_process(rig, new):
            await until(
                lambda: held.called and (held_at == "add_learner" or wal.last_position(new.data / "etcd"))
            )
    copy = shutil.copytree(
        new.data, rig.directory / f"{new.name}.copy", ignore=shutil.ignore_patterns("*.tmp")
    )
    await rig.start(new)
    await rig.set({"x": new.name.encode()})
    assert {await value_at(node, "x") for node in rig.nodes} == {new.name.encode()}

    def put_back():
        new.wipe()
        copy.rename(new.data)

    return put_back


@pytest.mark.parametrize("held_at", ["add_learner", "claim_place"])
async def test_a_copy_from_before_a_node_voted_counts_as_a_lost_disk(tmp_path, monkeypatch, held_at):
    async with Rig(tmp_path, 2) as rig:
        put_back = await add_and_copy_the_learner(rig, monkeypatch, held_at)
        lost, behind, new = rig.nodes
        behind.kill()
        await rig.set({"x": b"on two"})
        lost.wipe()
        put_back()
        for node in rig.nodes:
            node.start()
        for node in rig.nodes:
            await node.says("too few nodes have a ledger: waiting for the disks of s0, s2")
        await membership.declare_lost(rig.cluster, [lost.name, new.name])
        assert await rig.get(records.RESCUE)


async def test_two_copies_of_learners_stop_no_start(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        copies = [await add_and_copy_the_learner(rig, monkeypatch, "promote") for _ in range(2)]
        await rig.set({"x": b"last"})
        for node in rig.nodes:
            node.kill()
        for put_back in copies:
            put_back()
        await rig.start(*rig.nodes)
        assert (await rig.get("x"), await rig.get(records.RESCUE)) == (b"last", None)


async def test_a_copy_from_when_a_node_voted_alone_does_not_start_beside_the_second(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        first, second = rig.nodes[0], await list_a_newcomer(rig)
        await until(lambda: second.name in read_memory(first.data).nodes)
        put_back = first.copy_disk()
        await rig.start(second)
        await rig.set({"x": b"on both"})
        second.kill()
        put_back()
        for node in rig.nodes:
            node.start()
        await first.says("too few nodes have a ledger")
        await membership.declare_lost(rig.cluster, [first.name])
        await rig.ready()
        assert (await rig.get("x"), await rig.get(records.RESCUE)) == (b"on both", None)


async def test_a_log_that_has_forgotten_a_promotion_is_given_up(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        old, new = rig.nodes[0], await list_a_newcomer(rig)
        admin = EtcdAdmin(rig.peers, (await rig.nodes[1].info()).ledger_url)
        await until(lambda: new.name in read_memory(old.data).nodes)
        put_back = old.copy_disk()
        await rig.start(new)
        before = {member.name: member.id for member in await until(admin.members)}
        put_back()
        await rig.start(old)
        await until(admin.barrier)
        assert before[old.name] not in [member.id for member in await until(admin.members)]


async def test_no_second_newcomer_is_listed_before_the_first_has_its_vote(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        first = await list_a_newcomer(rig)
        rig.nodes.append(second := Node(rig, "s4"))
        second.start()
        await until(second.info)

        async def is_held_up():
            with pytest.raises(Unavailable) as raised:
                await membership.add(rig.cluster, second.name, second.url, 1)
            assert second.name not in (await rig.storage()).nodes
            return "waiting for s3 to join first" in str(raised.value)

        await until(is_held_up)
        await rig.start(first)
        await membership.add(rig.cluster, second.name, second.url)


async def test_a_members_files_say_who_votes_before_and_after_a_snapshot(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        infos, folder = [await node.info() for node in rig.nodes], rig.nodes[0].data / "etcd"
        urls, admin = {info.peer_url for info in infos}, EtcdAdmin(rig.peers, infos[0].ledger_url)

        async def write():
            while not wal.last_snapshot(folder):
                await rig.set({}, ["nothing"])

        await until(lambda: admin.add_learner(Node(rig, "never started").url))
        await until(admin.barrier)
        assert astuple(roll.read(folder))[1:] == (urls, urls, urls, 0)
        await asyncio.gather(*(write() for _ in range(50)))
        assert astuple(roll.read(folder))[1:] == (urls, urls, urls, 0)
        rig.nodes[2].kill()  # Or it might join anew before the list changes, and remove the idle learner.
        await membership.retire(rig.cluster, "s2")
        await until(admin.barrier)
    left = urls - {infos[2].peer_url}
    assert astuple(roll.read(folder)) == (wal.last_position(folder), left, left, left, 1)
