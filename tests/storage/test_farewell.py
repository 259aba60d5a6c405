"""A node that was stopped in good order starts again beside a dead one, and no old copy of it does."""

import asyncio
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from layerfold.protocol import records
from layerfold.storage import membership, messages
from layerfold.storage.node.datadir import DataDir, read_memory
from layerfold.storage.node.etcd import folder
from layerfold.storage.settings import StorageSettings
from layerfold.support import files
from layerfold.trust.authority import Authority
from tests.kit.node_faults import value_at
from tests.storage.rig import Rig, until


async def stop(node):
    node.process.terminate()
    await asyncio.to_thread(node.process.wait, 90)
    node.kill()


def copy_of(node, part=""):
    """Return a function that puts it back."""
    copy = shutil.copytree(node.data / part, f"{node.data}.copy", ignore=shutil.ignore_patterns("*.tmp"))

    def put_back():
        shutil.rmtree(node.data / part)
        shutil.move(copy, node.data / part)

    return put_back


async def pass_for_a_snapshot(node):
    """Which would have kept its log's inode."""
    async with DataDir(StorageSettings(name=node.name, data_dir=str(node.data), nodes={})) as data:
        data.remember(last_stop=replace(data.memory.last_stop, log_hash=folder.log_hash(data)))


async def waits_for(node, dead):
    async def does():
        info = await node.info()
        assert not info.running
        return info.report and info.detail == f"no ledger majority: waiting for {dead.name}"

    node.start()
    await until(does)


@pytest.mark.parametrize("count", [3, 4])
async def test_nodes_are_restarted_in_turn_beside_a_dead_one(tmp_path, count):
    async with Rig(tmp_path, count) as rig:
        rig.nodes[-1].kill()
        for node in rig.nodes[:2]:
            await rig.set({node.name: b"1"})
            await stop(node)
            await rig.start(node)
            assert await value_at(node, node.name) == b"1"
        assert await rig.get(records.RESCUE) is None


async def test_every_member_takes_a_new_authority_beside_a_dead_node(tmp_path):
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])
    async with Rig(tmp_path, 3, identity) as rig:
        *alive, dead = rig.nodes
        dead.kill()
        lives = {(await node.info()).life for node in alive}
        both = (
            Path(path).read_bytes() for path in (identity.ca, Authority.open_or_create(tmp_path / "new").ca)
        )
        files.write(Path(identity.ca), b"".join(both))

        async def have_restarted():
            return lives.isdisjoint([(await node.info()).life for node in alive])

        await until(have_restarted)
        await rig.ready(*alive)
        await rig.set({"x": b"1"})


@pytest.mark.parametrize("way", ["barrier", "farewell", "best logs"])
async def test_a_copy_from_that_stop_is_not_vouched_for_after_any_start(tmp_path, way):
    async with Rig(tmp_path, 3) as rig:
        node, witness, dead = rig.nodes
        if way != "barrier":
            dead.kill()
        await stop(node)
        assert node.url in (await witness.info()).farewells
        put_back = copy_of(node)
        if way == "best logs":
            dead.start()
            await dead.says(f"waiting for {node.name}")
        await rig.start(node)
        await rig.set({"x": b"1"})
        dead.kill()
        node.kill()
        put_back()
        await pass_for_a_snapshot(node)
        await waits_for(node, dead)


async def test_a_witness_that_was_passed_over_forgets_the_farewell(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        node, witness, other = rig.nodes
        other.kill()
        await stop(node)
        witness.signal(signal.SIGSTOP)
        for one in (node, other):
            one.start()
            await until(one.info)
        await membership.declare_lost(rig.cluster, [witness.name])
        await rig.ready(node, other)
        witness.signal(signal.SIGCONT)

        async def has_forgotten():
            return not (await witness.info()).farewells

        await until(has_forgotten)


async def test_a_node_whose_answer_was_lost_is_no_witness(tmp_path):
    """A start by the real witness would have left its note standing."""
    async with Rig(tmp_path, 3) as rig:
        node, witness, late = rig.nodes
        late.kill()
        await stop(node)
        witness.kill()
        late.start()
        said = messages.Farewell(node.url, read_memory(node.data).last_stop.life)
        await until(lambda: rig.peers.call(late.url + messages.FAREWELL, said, bool, 60))
        await waits_for(node, witness)


async def test_copied_files_are_not_vouched_for_by_a_witness_that_may_have_missed_a_start(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        node, _, dead = rig.nodes
        dead.kill()
        await stop(node)
        copy_of(node)()
        await waits_for(node, dead)


@pytest.mark.parametrize("is_put_back_first", [True, False])
async def test_an_old_log_is_not_vouched_for(tmp_path, is_put_back_first):
    async with Rig(tmp_path, 3) as rig:
        node, _, dead = rig.nodes
        put_back = copy_of(node, "etcd/member/wal")
        await rig.set({"x": b"1"})
        await value_at(node, "x")
        dead.kill()
        await rig.set({"y": b"1"})
        if is_put_back_first:
            put_back()
        await stop(node)
        if not is_put_back_first:
            assert read_memory(node.data).last_stop
            put_back()
        await waits_for(node, dead)
