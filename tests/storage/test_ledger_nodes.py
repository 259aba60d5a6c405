"""The ledger on machines of its own."""

import itertools
import os
from functools import partial

import pytest

from layerfold.errors import LayerfoldError
from layerfold.protocol.records import StorageMap
from layerfold.storage import connect, membership, outage, roles
from tests.storage.rig import Node, Rig, until
from tests.storage.versions import History


def named(prefix, count):
    return {f"{prefix}{index}": f"http://{prefix}{index}:1" for index in range(count)}


async def test_the_ledger_moves_to_its_own_machines_and_a_minority_of_each_kind_is_lost(tmp_path):
    async with Rig(tmp_path, 3) as rig, connect([rig.nodes[0].url]) as sleeper:
        history, storing = History(rig), list(rig.nodes)
        await history.publish()
        await history.commit(os.urandom(1000))
        await rig.set({"a": b"before"})
        await sleeper.ledger.read("a")
        machines = [Node(rig, f"l{index}", is_ledger_node=True) for index in range(3)]
        rig.nodes += machines
        for node in machines:
            node.start()
        for node in machines:
            await node.says("not in the cluster")
        with pytest.raises(LayerfoldError, match="move-ledger"):
            await membership.add(rig.cluster, "l0", machines[0].url)
        async with connect([node.url for node in rig.nodes]) as operator:  # as `certs` lists them
            await membership.move_ledger(operator, {node.name: node.url for node in machines})
        await rig.ready()
        rig.blobs.use(await rig.storage())
        assert [node.holds for node in await rig.blobs.health()] == ["blobs"] * 3 + ["ledger"] * 3
        assert all(node.free_bytes for node in await rig.blobs.health())
        assert not any((node.data / "etcd").exists() for node in storing)
        assert (await sleeper.ledger.read("a")).entries["a"].value == b"before"

        storing[0].wipe()
        machines[0].wipe()
        await history.publish()
        for name in history.needed():
            await until(partial(rig.blobs.get, name))
        await rig.start(storing[0], machines[0])
        assert not any(node.blobs() for node in machines)

        # New ledger disks must not found a cluster over the blobs.
        for node in machines:
            node.wipe()
        for node in machines:
            node.start()
        for node in machines:
            await node.says("no node has a readable ledger")
        assert "No ledger node has a ledger" in outage.no_ledger(await rig.blobs.health())


async def test_a_new_cluster_with_ledger_nodes_grows_in_both_roles(tmp_path):
    async with Rig(tmp_path, 1, ledger_nodes=1) as rig:
        history = History(rig)
        await history.publish()
        rig.nodes += [Node(rig, "s1"), Node(rig, "l1", is_ledger_node=True)]
        for node in rig.nodes[2:]:
            node.start()
            await node.says("not in the cluster")
            await membership.add(rig.cluster, node.name, node.url)
        with pytest.raises(LayerfoldError, match="keeps no ledger"):
            await membership.declare_lost(rig.cluster, ["s0"])
        await membership.declare_lost(rig.cluster, ["s0", "l0"])
        for node in rig.nodes[:2]:
            await membership.retire(rig.cluster, node.name)
            await node.says("not in the cluster")
            node.wipe()
        assert await rig.storage() == StorageMap(*({node.name: node.url} for node in rig.nodes[2:]))
        for name in history.needed():
            await until(partial(rig.blobs.get, name))


def test_a_new_name_cannot_be_added_at_a_listed_address():
    """One disk would answer for both names, and count twice."""
    storage = StorageMap(named("s", 3), named("l", 3))
    for name, is_ledger_machine in itertools.product(("s2", "l2"), (False, True)):
        with pytest.raises(LayerfoldError, match=f"nodes replace {name} new"):
            roles.added(storage, "new", storage.everyone[name], is_ledger_machine)
    assert roles.added(storage, "s2", storage.nodes["s2"], False) == storage


async def test_storage_nodes_follow_the_lists_of_a_ledger_that_has_gone_back(tmp_path):
    async with Rig(tmp_path, 2, ledger_nodes=1) as rig:
        first, second, machine = rig.nodes
        put_back = machine.copy_disk()
        for _ in range(50):
            await rig.set({"a": b""})
        second.kill()
        await rig.start(second)  # which raises the epoch past any revision that the copy reaches here
        epoch = (await second.info()).epoch

        async def all_know_it():
            return all([(await node.info()).epoch == epoch for node in rig.nodes])

        await until(all_know_it)
        put_back()
        await rig.start(machine)
        await membership.retire(rig.cluster, second.name)
        assert (await first.info()).nodes == {first.name: first.url}
