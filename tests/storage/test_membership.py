import asyncio
import json
import math
import os
import time
from functools import partial
from unittest.mock import Mock

import psutil
import pytest

from layerfold.errors import LayerfoldError
from layerfold.protocol import records
from layerfold.storage import connect, membership, messages, roles
from layerfold.storage.node.etcd import running
from tests.kit.node_faults import one_node_in_this_process, run_killed_at_each_step
from tests.storage.rig import Node, Rig, until
from tests.storage.versions import History, encode


def newcomer(rig, name, is_ledger_node=False):
    node = Node(rig, name, is_ledger_node)
    rig.nodes = [other for other in rig.nodes if other.name != name] + [node]
    node.start()
    return node


async def test_every_original_node_can_leave_and_nothing_is_lost(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        history = History(rig)
        await history.publish()
        await history.commit(os.urandom(100_000))
        with pytest.raises(LayerfoldError, match="the only storage node"):
            await membership.retire(rig.cluster, "s0")
        for name in ("s1", "s2"):
            node = newcomer(rig, name)
            await node.says(f"layerfold nodes add {name} {node.url}")
            with pytest.raises(LayerfoldError, match=f"is called '{name}'"):
                await membership.add(rig.cluster, "typo", node.url)
            await membership.add(rig.cluster, name, node.url)
            assert node.blobs().keys() >= history.files[0]
            await rig.check_outlasts_any_minority(history.needed())
        first, second, _ = rig.nodes
        await first.says("its settings is out of date")

        await history.commit(os.urandom(100_000))
        fourth = newcomer(rig, "s3")
        await fourth.says("not in the cluster")
        await membership.replace(rig.cluster, "s0", "s3", fourth.url)
        await first.says("not in the cluster")
        first.wipe()
        rig.nodes.remove(first)
        await rig.check_outlasts_any_minority(history.needed())

        second.wipe()
        moved = newcomer(rig, "s1")
        await moved.says("not in the cluster")
        await membership.replace(rig.cluster, "s1", "s1", moved.url)

        put_back = fourth.copy_disk()
        fourth.wipe()
        await rig.start(fourth)
        put_back()  # It holds an identity that etcd has since removed.
        await rig.start(fourth)
        await rig.check_outlasts_any_minority(history.needed())
        assert (await rig.storage()).nodes == {node.name: node.url for node in rig.nodes}
        for node in rig.nodes:
            node.kill()
        await rig.start(*rig.nodes)
        await history.publish()
        assert all(node.blobs().keys() >= history.files[0] for node in rig.nodes)

        # From two to one, the node that leaves is needed for the vote that lets it go.
        for node in rig.nodes[:2]:
            await membership.retire(rig.cluster, node.name)
            await node.says("not in the cluster")
            node.kill()
        await history.publish()


async def test_a_node_that_works_is_replaced_under_its_name_without_a_step_down(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        history, (victim, _, old) = History(rig), rig.nodes
        rig._stack.callback(old.kill)
        await history.publish()
        await history.commit(os.urandom(100_000))
        rig.nodes[2] = new = Node(rig, old.name)
        new.data = tmp_path / "new"
        new.start()
        await new.says("not in the cluster")

        began = time.time()

        async def lose_a_disk(storage):
            if len(storage.nodes) == 3 and new.url in storage.nodes.values():
                victim.wipe()
                victim.start()

        command = lambda: membership.replace(rig.cluster, new.name, new.name, new.url, 120)  # noqa: E731
        lists = await run_killed_at_each_step(monkeypatch, rig, command, lose_a_disk)
        assert [len(storage.nodes) for storage in lists] == [3, 3, 4, 3]
        assert min(json.loads(await rig.get(records.STARTS + new.name))) > began
        old.wipe()
        assert lists[-1].nodes == {node.name: node.url for node in rig.nodes}
        await rig.ready()
        await rig.check_outlasts_any_minority(history.needed())


async def test_a_dead_nodes_replacement_and_a_move_finish_when_they_are_run_again(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        history = History(rig)
        await history.publish()
        await history.commit(os.urandom(100_000))
        rig.nodes.pop().wipe()
        await (new := newcomer(rig, "s3")).says("not in the cluster")
        await run_killed_at_each_step(
            monkeypatch, rig, lambda: membership.replace(rig.cluster, "s2", "s3", new.url, 120)
        )
        await rig.check_outlasts_any_minority(history.needed())

        machines = [newcomer(rig, f"l{index}", is_ledger_node=True) for index in range(3)]
        for node in machines:
            await node.says("not in the cluster")
        urls = {node.name: node.url for node in machines}
        lists = await run_killed_at_each_step(
            monkeypatch, rig, lambda: membership.move_ledger(rig.cluster, urls, 120)
        )
        assert (len(lists), lists[-1].voters) == (7, urls)
        await history.publish()


async def test_rotten_pieces_are_mended_before_a_node_leaves(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        history, (rotten, _, leaving) = History(rig), rig.nodes
        await history.publish()
        live = await history.commit(os.urandom(100_000), on_every_node=True)
        rotten.files(live)[0].write_bytes(b"rot")

        async def erase(_):
            leaving.wipe()

        await run_killed_at_each_step(
            monkeypatch, rig, lambda: membership.retire(rig.cluster, leaving.name, 120), erase
        )
        await rig.check_outlasts_any_minority([live])


async def test_a_node_with_the_last_sound_copy_of_an_older_version_is_read_before_it_goes(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        history, (rotten, *leaving) = History(rig), rig.nodes
        for _ in range(3):
            await history.publish()
        await until(lambda: all(node.blobs().keys() >= history.needed() for node in rig.nodes))
        for name in history.files[1]:
            if "manifest" not in name:
                rotten.blobs()[name].write_bytes(b"rot")
        for node in leaving:
            await membership.retire(rig.cluster, node.name, 120)
            node.wipe()
        await rig.check_outlasts_any_minority(history.needed())


async def test_a_node_that_has_left_is_read_from_and_waited_for_while_it_is_needed(tmp_path):
    async with Rig(tmp_path, 3, ledger_nodes=1) as rig:
        history, (emptied, _, leaving, _) = History(rig), rig.nodes
        await history.publish()
        live = await history.commit(os.urandom(100_000), on_every_node=True)
        leaving.kill()
        emptied.wipe()
        storage = await rig.storage()
        del storage.nodes[leaving.name]
        await rig.set(
            {records.STORAGE: encode(storage), records.RESHAPED: encode({leaving.name: leaving.url})}
        )
        await rig.start(emptied)
        with pytest.raises(LayerfoldError, match="1 blobs are on no listed node"):
            await membership.retire(rig.cluster, leaving.name, 120)
        leaving.start()
        await until(leaving.info)
        await membership.retire(rig.cluster, leaving.name, 120)
        leaving.wipe()
        await rig.check_outlasts_any_minority([live])


async def test_a_reinstalled_host_replaces_its_old_node_under_a_new_name(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await (history := History(rig)).publish()
        await history.commit(os.urandom(100_000))
        (node := rig.nodes[2]).wipe()
        node.name = "s3"
        node.start()
        await node.says("not in the cluster")
        await membership.replace(rig.cluster, "s2", "s3", node.url, 60)
        assert (await rig.storage()).nodes == {one.name: one.url for one in rig.nodes}
        await rig.check_outlasts_any_minority(history.sums)


async def test_one_node_grows_to_three_that_all_list_each_other(tmp_path, monkeypatch):
    async with Rig(tmp_path, 1) as rig:
        history = History(rig)
        await history.publish()
        rig.nodes += (new := [Node(rig, "s1"), Node(rig, "s2")])
        for node in new:
            node.start()
        for node in new:
            await until(node.info)
        with pytest.raises(LayerfoldError, match="in its own settings"):
            await membership.add(rig.cluster, "s1", new[0].url.replace("127.0.0.1", "localhost"), 5)
        for node in new:
            command = partial(membership.add, rig.cluster, node.name, node.url, 120)
            await run_killed_at_each_step(monkeypatch, rig, command)
        await rig.check_outlasts_any_minority(history.needed())
        await history.publish()


async def test_a_node_is_not_renamed_while_the_ledger_needs_its_vote(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        down, _, old = rig.nodes
        rig._stack.callback(old.kill)
        rig.nodes[2] = new = Node(rig, old.name)
        new.data = tmp_path / "new"
        new.start()
        await new.says("not in the cluster")
        before = await rig.storage()
        down.kill()
        with pytest.raises(LayerfoldError, match="s0: no answer"):
            await membership.replace(rig.cluster, new.name, new.name, new.url, 15)
        assert await rig.storage() == before


async def test_the_only_node_is_replaced_under_its_name(tmp_path, monkeypatch):
    async with Rig(tmp_path, 1) as rig:
        history, [old] = History(rig), rig.nodes
        rig._stack.callback(old.kill)
        await history.publish()
        await history.commit(os.urandom(100_000))
        rig.nodes = [new := Node(rig, old.name)]
        new.data = tmp_path / "new"
        new.start()
        await until(lambda: rig.peers.info(new.url, strangers=True))
        command = partial(membership.replace, rig.cluster, "s0", "s0", new.url, 120)
        with pytest.raises(LayerfoldError, match=f'"s0.leaving" = "{old.url}"'):
            await command()

        new.wipe()
        old.kill()
        new.data, empty = old.data, new.data  # Its only disk must not be called a stranger's.
        new.start()
        await until(new.info)
        async with connect([new.url], None) as cluster:
            with pytest.raises(LayerfoldError, match=f"start it with its disk at {old.url}"):
                await membership.replace(cluster, "s0", "s0", new.url, 120)
        new.kill()
        new.data, rig.nodes = empty, [old]
        await rig.start(old)

        old.name, rig.nodes = "s0.leaving", [old, new]
        new.start()
        await until(new.info)
        async with connect([old.url, new.url], None) as cluster:  # as `certs` lists them
            assert await cluster.ledger.read(records.STORAGE)
        lists = await run_killed_at_each_step(monkeypatch, rig, command)
        assert [len(storage.nodes) for storage in lists] == [1, 1, 2, 1]
        assert lists[-1].nodes == {"s0": new.url}
        old.wipe()
        new.kill()
        await rig.start(new)  # with settings that still name the old one
        await rig.check_outlasts_any_minority(history.needed())
        await history.publish()


async def test_a_node_that_freezes_while_it_hashes_holds_no_change_past_its_wait(tmp_path, monkeypatch):
    monkeypatch.setattr(membership, "LAST_STEP_S", 0)
    async with Rig(tmp_path, 3) as rig:
        await History(rig).publish()
        await membership.retire(rig.cluster, "s2", 120)
        call = rig.peers.call

        async def never_hashed(url, *arguments):
            return await (asyncio.Future() if url.endswith(messages.CHECK) else call(url, *arguments))

        monkeypatch.setattr(rig.peers, "call", never_hashed)
        with pytest.raises(LayerfoldError, match="gave up after 3 s"):
            await asyncio.wait_for(membership.retire(rig.cluster, "s2", 3), 60)


async def test_a_node_whose_address_has_changed_is_shown_and_taken_back(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await (history := History(rig)).publish()
        await history.commit(os.urandom(100_000))
        rig.nodes.pop().kill()
        moved = newcomer(rig, "s2")  # on the same disk

        async def is_shown():
            return f"a node of that name runs at {moved.url}" in (await rig.blobs.health())[2].detail

        await until(is_shown, 60)
        await membership.replace(rig.cluster, "s2", "s2", moved.url, 120)
        assert {(node.url, node.ready) for node in await rig.blobs.health()} >= {(moved.url, True)}
        await rig.check_outlasts_any_minority(history.needed())


def close_peer_ports(monkeypatch):
    """To the command, as the manual's firewall does."""
    monkeypatch.setattr(asyncio, "open_connection", Mock(side_effect=ConnectionRefusedError))


async def test_no_node_is_renamed_whose_restart_would_wait_for_a_frozen_one(tmp_path, monkeypatch):
    monkeypatch.setattr(running, "FROZEN_GLANCES", math.inf)  # It stays frozen for the whole command.
    async with Rig(tmp_path, 3) as rig, one_node_in_this_process(rig, rig.nodes[0]):
        await rig.ready()
        close_peer_ports(monkeypatch)
        before, old = await rig.storage(), rig.nodes[2]
        rig.nodes.append(new := Node(rig, old.name))
        new.data = rig.directory / "heir"
        new.start([node for node in rig.nodes if node is not old])
        await new.says("not in the cluster")
        children = [(one, one.as_dict(["cmdline"], [])) for one in psutil.Process().children()]
        [etcd] = (one for one, about in children if "--name=s0" in about["cmdline"])
        etcd.suspend()
        with pytest.raises(LayerfoldError, match=r"too few nodes are caught up \(s0"):
            await membership.replace(rig.cluster, old.name, old.name, new.url, 25)
        assert await rig.storage() == before


@pytest.mark.parametrize("is_listed", [False, True])
async def test_a_node_whose_etcd_is_frozen_is_replaced(tmp_path, monkeypatch, is_listed):
    async with Rig(tmp_path, 3) as rig:
        close_peer_ports(monkeypatch)
        await (history := History(rig)).publish()
        await history.commit(os.urandom(100_000))
        await (new := newcomer(rig, "s3")).says("not in the cluster")
        [etcd] = psutil.Process(rig.nodes[0].process.pid).children()
        etcd.suspend()
        if is_listed:  # It froze just after the command had looked.
            storage = roles.added(await rig.storage(), "s3", new.url, False)
            await rig.set({records.STORAGE: encode(storage), records.RESHAPED: b"{}"})
        await membership.replace(rig.cluster, "s0", "s3", new.url, 120)
        await rig.check_outlasts_any_minority(history.needed())
