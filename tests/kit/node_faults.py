"""Faults for real storage nodes: damage, full disks, lost writes and killed commands."""

import asyncio
import contextlib
import io
import os
import re

import pytest

from layerfold.errors import Unavailable
from layerfold.storage import roles
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Transaction
from layerfold.storage.node import disk, serving
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.settings import StorageSettings
from tests.storage.rig import Node, Rig, a_sum, until
from tests.storage.versions import History


@contextlib.asynccontextmanager
async def one_node_in_this_process(rig, node):
    """So that its disk can be given faults."""
    node.kill()
    nodes = {other.name: other.url for other in rig.nodes}
    settings = StorageSettings(
        name=node.name, data_dir=str(node.data), nodes=nodes, cluster_tls=rig.identity, **rig.settings
    )
    running = asyncio.create_task(serving.serve(settings))
    try:
        yield running
    finally:
        running.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await running


@contextlib.asynccontextmanager
async def every_node_in_this_process(rig):
    async with contextlib.AsyncExitStack() as stack:
        running = []
        for node in rig.nodes:
            running.append(await stack.enter_async_context(one_node_in_this_process(rig, node)))
            await rig.ready()
        yield running


def put(store, data, name=None):
    name, source = name or a_sum(data), io.BytesIO(data)

    def fill(view, hashing):
        source.readinto(view)
        if hashing:
            hashing.update(bytes(view))

    store.write([(name, len(data))], fill)
    return name


def flipped(text):
    return text[:3] + bytes([text[3] ^ 1]) + text[4:]


def write_over(path, old, new):
    """In place, so that the running member sees it."""
    with path.open("r+b") as file:
        for found in re.finditer(re.escape(old), file.read()):
            os.pwrite(file.fileno(), new, found.start())


async def flip_a_bit(node, text, database="etcd/member/snap/db"):
    await until(lambda: text in (node.data / database).read_bytes())
    write_over(node.data / database, text, flipped(text))


async def fill(rig, key_of):
    with pytest.raises(Unavailable, match="space exceeded"):
        for number in range(1000):
            transaction = Transaction("fill", {}, {key_of(number): os.urandom(1 << 20)})
            try:
                await rig.ledger.write(transaction)
            except Unavailable as error:
                if "space exceeded" in str(error):
                    raise


@contextlib.asynccontextmanager
async def only_node_with_little_room(tmp_path, monkeypatch, free_mib):
    async with Rig(tmp_path, 1) as rig, one_node_in_this_process(rig, rig.nodes[0]):
        await rig.ready()
        await History(rig).publish()

        def free_bytes(_):
            spare_files = len(list(rig.nodes[0].data.glob("etcd/member/wal/*.tmp")))
            return free_mib + 64 * (1 - spare_files) << 20

        monkeypatch.setattr(disk.Disk, "free_bytes", free_bytes)
        await rig.nodes[0].says("the disk is full")
        yield rig


async def heir(rig):
    """Of the only node."""
    rig.nodes[0].name = roles.leaving("s0")
    rig.nodes.append(new := Node(rig, "s0"))
    new.data = rig.directory / "heir"
    new.start()
    await until(new.info)
    return new


class Killed(BaseException):
    pass


async def run_killed_at_each_step(monkeypatch, rig, command, after_each=None):
    """Each run dies just after it changes the lists or etcd's members, until one has nothing left to do."""
    lists, write, remove = [await rig.storage()], rig.ledger.write, EtcdAdmin.remove

    async def write_and_die(transaction):
        revision = await write(transaction)
        if (storage := await rig.storage()) != lists[-1]:
            lists.append(storage)
            if after_each:
                await after_each(storage)
            raise Killed
        return revision

    async def remove_and_die(admin, member):
        await remove(admin, member)
        if admin._peers is rig.peers and member.name not in removed:  # and not a node in this process
            removed.add(member.name)
            raise Killed

    removed = set()
    with monkeypatch.context() as patched:
        patched.setattr(rig.ledger, "write", write_and_die)
        patched.setattr(EtcdAdmin, "remove", remove_and_die)
        while True:
            try:
                await command()
            except Killed:
                continue
            return lists


async def value_at(node, key):
    """What this node's own member says."""
    ledger = LedgerClient(node.rig.peers, only=node.url)
    return (await until(lambda: ledger.read(key))).entries[key].value


async def commit_on_two_then_forget_on_one(rig):
    """Leaves every node down, with the value 2 on `knows` alone."""
    knows, forgets, lags = rig.nodes
    await rig.set({"x": b"1"})
    assert [await value_at(node, "x") for node in rig.nodes] == [b"1"] * 3
    put_back = forgets.copy_disk()
    lags.kill()
    await rig.set({"x": b"2"})
    knows.kill()
    put_back()


def overwrite(path, old, new):
    data = path.read_bytes()
    assert old in data
    path.write_bytes(data.replace(old, new))
