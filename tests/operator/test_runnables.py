"""A runnable model in a running cluster. The servers never look inside one, so these are any bytes."""

import asyncio
import shutil
import sys

import pytest

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.operator import runnables
from layerfold.protocol import records, tokens
from layerfold.storage import connect, transactions
from tests.client.front_end import front_end
from tests.kit.rescues import rescue
from tests.storage.rig import blobs_in
from tests.trust.callers import until


async def add(cluster, version, content):
    manifest = await cluster.operator.manifest(version)
    async with connect(cluster.storage_urls) as nodes:
        data = runnables.noted(content, 0.97, manifest)
        return await runnables.publish(nodes.ledger, nodes.blobs, manifest, data)


async def kept(cluster, version):
    async with connect(cluster.storage_urls) as nodes:
        return await runnables.stored(nodes.ledger, nodes.blobs, version)


def token_of(cluster, maker, role="phone"):
    return tokens.sign(cluster.maker_keys[maker], role, maker=maker, subject="a")


async def shipped(cluster, maker="maker-0"):
    """The bytes of a phone's runnable model, whose signature must hold."""
    async with Client(cluster.urls, token_of(cluster, maker)) as client:
        file = (await client.release()).target.runnable
    return file and await cluster.operator.file(file.name)


def held(node):
    return [name for name in blobs_in(node.data_dir) if "-runnable." in name]


async def test_it_is_tried_held_promoted_and_rolled_back(cli, start_cluster, train_round, monkeypatch):
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    await train_round(cluster)
    await cli.text("release", 0)
    zero = await add(cluster, 0, b"zero")
    assert await shipped(cluster) is None
    hold = ["channel", "hold", "--maker", "maker-1"]
    await cli.text(*hold)
    assert "version 0 with a runnable model" in await cli.text("release", 0)
    assert [await shipped(cluster), await shipped(cluster, "maker-1")] == [zero, None]
    await cli.text("channel", "approve", *hold[2:])
    assert await shipped(cluster, "maker-1") == zero

    one = await add(cluster, 1, b"one")
    assert await add(cluster, 1, b"another") == one
    await cli.text("release", 1, "--maker", "maker-0")
    assert [await shipped(cluster), await shipped(cluster, "maker-2")] == [one, zero]
    await cli.text("promote", "--yes")
    assert [await shipped(cluster, "maker-2"), await shipped(cluster, "maker-1")] == [one, zero]
    await cli.text("export", "out", "--release")
    with open("out/model.onnx", "rb") as file:
        assert file.read() == one
    await cli.text("rollback")
    assert await shipped(cluster) == zero

    monkeypatch.setitem(sys.modules, "onnxscript", None)
    assert "a runnable model needs onnxscript" in await cli.error("release", 2)
    assert await shipped(cluster) == zero
    await cli.text("release", 2, "--no-runnable")
    assert await shipped(cluster) is None


async def test_one_from_a_file_must_be_whole_and_of_that_version(cli, start_cluster, train_round, tmp_path):
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    manifest, path = await cluster.operator.manifest(1), tmp_path / "model.onnx"
    path.write_bytes(data := runnables.noted(b"one", 0.97, manifest))
    assert "other weights" in await cli.error("runnable", 0, "--from", path)
    assert (await cli.json("runnable", 1, "--from", path))["agreement"] == 0.97
    path.write_bytes(runnables.noted(b"another", 0.97, manifest))
    assert "already has another" in await cli.error("runnable", 1, "--from", path)
    for damaged in b"", data[:-1], b"O" + data[1:]:
        path.write_bytes(damaged)
        assert "damaged" in await cli.error("runnable", 1, "--from", path)
    assert await kept(cluster, 1) == data


async def test_an_answer_with_another_file_or_with_none_is_not_believed(start_cluster):
    cluster = await start_cluster()
    await add(cluster, 0, b"zero")
    await cluster.operator.release(0)
    for old, new in (b"-runnable.", b"0-runnable."), (b'"runnable":', b'"other":'):

        async def forged(request, forward, old=old, new=new):
            answer = await forward()
            answer.body = answer.body.replace(old, new)
            return answer

        async with (
            front_end(cluster.urls[0], forged) as url,
            Client([url], token_of(cluster, "maker-0")) as client,
        ):
            with pytest.raises(LayerfoldError, match="runnable model is not signed"):
                await client.release()


async def test_every_node_keeps_it_for_as_long_as_the_weights(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster(storage_nodes=3))
    await train_round(cluster)
    data = await add(cluster, 0, b"zero" * 500_000)
    for node in cluster.storage:  # Its round is still open.
        await node.kill()
        shutil.rmtree(node.data_dir)
        await node.start()
        await cluster.ready()
        assert held(node)
    await cli.text("pin", 0)
    await cli.text("retention", "--versions", 2, "--yes")
    for _ in range(3):
        await train_round(cluster)
    assert await kept(cluster, 0) == data and all(map(held, cluster.storage))
    await cli.text("unpin", 0, "--yes")

    async def is_gone():
        return not any(map(held, cluster.storage))

    await until(is_gone)


async def test_a_node_that_has_not_read_the_entry_again_does_not_sweep_it(
    start_cluster, train_round, monkeypatch
):
    """With many versions a node puts that read off. Here nothing tells it to read."""

    def untold(*given):
        (transaction := add_runnable(*given)).puts.pop(records.PRUNED)
        return transaction

    async def has_marked(version):
        return any(name.startswith(f"v{version}-published") for name in blobs_in(cluster.storage[0].data_dir))

    cluster, add_runnable = await start_cluster(), transactions.add_runnable
    await until(lambda: has_marked(0))
    monkeypatch.setattr(transactions, "add_runnable", untold)
    data = await add(cluster, 0, b"zero")
    await train_round(cluster)  # A second would prune, and so tell it.
    await until(lambda: has_marked(1))
    assert await kept(cluster, 0) == data


async def test_a_restore_brings_it_back(cli, start_cluster, train_round, tmp_path):
    old, new = await asyncio.gather(start_cluster(), start_cluster(checkpoint=None))
    await train_round(old)
    data = await add(old, 0, b"zero")
    await old.operator.release(0)
    cli.use(old)
    await cli.text("backup", tmp_path / "backup")
    cli.use(new)
    await cli.text("restore", tmp_path / "backup")
    await new.ready()
    await cli.text("resume", "--without-privacy")
    new.maker_keys = old.maker_keys
    await train_round(new)
    await cli.text("release", 0)
    assert await shipped(new) == data


@pytest.mark.parametrize("how", ["restore", "rescue"])
async def test_the_number_that_a_loss_gives_the_released_weights_ships_it_too(cli, start_cluster, how):
    cli.use(old := await start_cluster())
    data, cluster = await add(old, 0, b"zero"), old
    await old.operator.release(0)
    if how == "rescue":
        await rescue(cli, old)
    else:
        await cli.text("backup", "backup")
        cli.use(cluster := await start_cluster(checkpoint=None))
        await cli.text("restore", "backup")
        await cluster.ready()
        cluster.maker_keys = old.maker_keys
    await cli.text("resume", "--last-version=0", "--without-privacy")
    await cli.text("release", (await cluster.operator.version()).version)
    assert await shipped(cluster) == data


@pytest.mark.parametrize("is_lost", [False, True])
async def test_a_lost_one_stops_no_backup_or_rescue_and_can_be_made_again(
    cli, start_cluster, train_round, is_lost
):
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    data = await add(cluster, 1, b"one")
    await cluster.operator.release(1)
    await (node := cluster.storage[0]).kill()
    for path in node.data_dir.glob("blobs/*/*-runnable.*") if is_lost else ():
        path.unlink()
    await node.start()
    await cluster.ready()
    await cli.text("backup", "backup")
    await rescue(cli, cluster)
    await cli.text("resume", "--last-version", 1, "--without-privacy")
    assert (await add(cluster, 1, b"again") == data) != is_lost
