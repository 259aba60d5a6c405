"""A kit in a running cluster. The servers never look inside one, so these are any bytes."""

import asyncio
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest

from layerfold.client import Client
from layerfold.models import Checkpoint, tensor_files
from layerfold.operator import kits
from layerfold.operator.backup import Backup
from layerfold.protocol import keyring, names, tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect, transactions
from layerfold.storage.client.blobs import BlobClient
from tests.storage.rig import blobs_in
from tests.trust.callers import call, until


async def publish(cluster, data, window=128):
    async with connect(cluster.storage_urls) as nodes:
        return await kits.publish(nodes.ledger, nodes.blobs, data, window)


async def offered(cluster, phone):
    """The bytes of an invitation's kit, whose signature must hold."""
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=phone)
    async with Client(cluster.urls, token) as client:

        async def invited():
            return isinstance(answer := await client.check_in(Profile(1)), Invitation) and answer

        invitation = await until(invited)
    if not (kit := invitation.kit):
        return None
    key = (await call(f"{cluster.urls[0]}/v1/info"))[1]["manifest_key"]
    text = f"layerfold kit 1 {invitation.base.manifest} {kit.name} {kit.size_bytes}"
    assert keyring.is_signed(key, kit.signature, text.encode())
    return await cluster.operator.file(kit.name)


async def test_a_kit_is_kept_by_every_node_until_it_is_replaced(cluster, train_round):
    async def each_holds_only(kit):
        async def probe():
            held = ([name for name in blobs_in(node.data_dir) if "-kit." in name] for node in cluster.storage)
            return all(names == [kit.name] for names in held)

        await until(probe)

    assert await offered(cluster, "a") is None
    first = await publish(cluster, data := b"first" * 500_000, window=64)
    assert await offered(cluster, "b") == data
    assert any("The kit reads 64 tokens" in warning for warning in (await cluster.status()).warnings)
    for _ in range(3):
        await train_round(cluster)
    await each_holds_only(first)
    assert (await publish(cluster, data)).name == first.name

    second = await publish(cluster, b"second")
    assert await offered(cluster, "c") == b"second"
    for _ in range(2):
        await train_round(cluster)
    await each_holds_only(second)
    assert (await cluster.status()).kit == second.name


async def test_a_kit_from_a_file_needs_no_extra_and_must_be_whole_and_this_models(
    cli, start_cluster, tiny_checkpoint, tiny_settings, tmp_path, monkeypatch
):
    cli.use(cluster := await start_cluster())
    other = Checkpoint(tiny_checkpoint.layout, tiny_checkpoint.tensors, {"config.json": b"[]"})
    await cluster.add_model("de", other, tiny_settings)
    manifest = decode_manifest(await cluster.operator.file((await cluster.operator.version()).manifest))
    data = kits.noted(tensor_files.encode({"plan": np.frombuffer(b"a plan", np.uint8)}), 64, manifest)
    (path := tmp_path / "kit").write_bytes(data)
    monkeypatch.setitem(sys.modules, "onnxscript", None)
    assert "another model" in await cli.error("kit", "--from", path, "--name=de")
    assert (await cli.json("kit", "--from", path, "--name=default"))["window"] == 64
    assert await cluster.operator.file((await cluster.status()).kit) == data
    path.write_bytes(path.read_bytes().replace(b"a plan", b"a flan"))
    assert "damaged" in await cli.error("kit", "--from", path, "--name=default")


async def test_a_kit_that_a_later_command_has_overtaken_is_not_stored(
    cli, start_cluster, tmp_path, monkeypatch
):
    def overtaken(*_):
        asyncio.run(publish(cluster, b"later"))
        return b"older", 128

    cli.use(cluster := await start_cluster())
    monkeypatch.setattr(kits, "read", overtaken)
    for _ in "the first kit", "the same again":
        assert "another kit was stored" in await cli.error("kit", "--from", tmp_path / "kit")
    assert await offered(cluster, "a") == b"later"


async def test_a_new_kit_outlasts_the_replacement_of_every_disk_in_its_round(start_cluster):
    cluster = await start_cluster(storage_nodes=3)
    kit = await publish(cluster, data := b"kit" * 100_000)
    for node in cluster.storage:
        await node.kill()
        shutil.rmtree(node.data_dir)
        await node.start()
        await cluster.ready()
        assert any(node.data_dir.glob(f"blobs/*/{kit.name}"))
    assert await offered(cluster, "a") == data


async def test_a_restore_brings_back_a_kit_that_no_version_lists_yet(cli, start_cluster, tmp_path):
    old, new = await asyncio.gather(start_cluster(), start_cluster(checkpoint=None))
    await publish(old, b"kit")
    cli.use(old)
    await cli.text("backup", tmp_path / "backup")
    cli.use(new)
    await cli.text("restore", tmp_path / "backup")
    await new.ready()
    await cli.text("resume", "--without-privacy")
    new.maker_keys = old.maker_keys
    assert await offered(new, "a") == b"kit"


async def test_a_backup_takes_the_kit_that_replaces_the_one_it_was_about_to_copy(
    cli, start_cluster, monkeypatch
):
    cli.use(cluster := await start_cluster())
    await publish(cluster, b"old")
    get = BlobClient.get

    async def replaced(blobs, name, **more):
        if "-kit." in name and names.matches(name, b"old"):
            await publish(cluster, b"new")
            for path in cluster.storage[0].data_dir.glob(f"blobs/*/{name}"):  # as the next sweep does
                path.unlink(missing_ok=True)
        return await get(blobs, name, **more)

    monkeypatch.setattr(BlobClient, "get", replaced)
    await cli.text("backup", "backup")
    found = Backup(Path("backup"))
    assert found.index.config.kit and found.folder.read(found.index.config.kit.name) == b"new"


@pytest.mark.parametrize("is_lost", [False, True])
async def test_a_rescue_keeps_the_kit_if_the_disks_have_it(cli, start_cluster, train_round, is_lost):
    cli.use(cluster := await start_cluster())
    await publish(cluster, b"kit")
    await train_round(cluster)
    await (node := cluster.storage[0]).kill()
    for path in node.data_dir.glob("blobs/*/*-kit.*") if is_lost else ():
        path.unlink()
    await node.start()
    await cluster.ready()
    assert (await cli.json("backup", "backup"))["lost_kits"] == ["default"] * is_lost
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as nodes:
        assert await nodes.ledger.write(transactions.rescue("an id"))
    await cli.text("nodes", "declare-lost", node.name)
    await cluster.aggregators[0].start()
    await cluster.ready()
    await cli.text("resume", "--last-version", 1, "--without-privacy")
    assert await offered(cluster, "a") == (None if is_lost else b"kit")
