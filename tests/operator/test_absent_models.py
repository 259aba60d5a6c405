"""What outlasts a model that is deleted or not restored, and backups of one that has lost files."""

import asyncio
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.operator import rekey
from layerfold.operator.backup import Backup
from layerfold.protocol import keyring, model_ids, receipts, tokens
from layerfold.storage import connect
from tests.kit.several import overview, play, private
from tests.trust.callers import call


async def test_every_later_keyring_vouches_for_a_deleted_models_rounds_and_no_more(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster())
    de, root = await cluster.add_model("de", tiny_checkpoint, tiny_settings), Ed25519PrivateKey.generate()
    (receipt, *_), scope = await play(cluster, "de"), model_ids.scope_of(de.model)
    await cluster.delete_model(de.model)

    async def check(cluster, new_keys, is_replaced=True):
        async with connect(cluster.storage_urls) as storage:
            ring = await rekey.endorse(storage.ledger, root, "", new_keys=new_keys)
        key = ring.receipt_key(receipt.round, scope)
        assert keyring.is_signed(key, receipt.signature, receipts.statement(receipt).encode())
        assert ring.receipt_key(receipt.round + 2, scope) == ring.manifest_key
        assert (key != ring.manifest_key) == bool(ring.earlier_keys) == is_replaced

    await check(cluster, False, is_replaced=False)
    for new_keys in True, False, True:
        await check(cluster, new_keys)
    await cli.text("backup", "safe")
    cli.use(new := await start_cluster(checkpoint=None))
    await cli.text("restore", "safe")
    await check(new, True)


@pytest.mark.parametrize("older_has_one, newest_has_one", [(False, True), (True, False), (True, True)])
async def test_an_older_backup_keeps_the_holds_and_the_spending_that_the_newest_knows_of_a_name(
    cli, start_cluster, tiny_checkpoint, tiny_settings, older_has_one, newest_has_one
):
    cli.use(old := await start_cluster())
    model = "de", tiny_checkpoint, private(tiny_settings)
    earlier = older_has_one and await old.add_model(*model)
    older = (await cli.json("backup", "safe"))["index"]
    if newest_has_one:
        if earlier:
            await old.delete_model(earlier.model)
        await old.add_model(*model)
    await cli.text("channel", "hold", "--maker=maker-0", "--name=de")
    if not newest_has_one:
        await old.delete_model(earlier.model)
    await cli.text("backup", "safe")

    cli.use(new := await start_cluster(checkpoint=None))
    assert ("NOT restored: de." in (said := await cli.text("restore", older))) == newest_has_one
    assert ("And of de:" in said) == older_has_one
    await new.ready()
    await cli.text("resume", "--without-privacy", "--name=default")
    if not earlier:
        await new.add_model(*model)
    await cli.text("release", 0, "--name=de")
    token = tokens.sign(old.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with asyncio.timeout(120):
        while (answer := await call(new.urls[0] + "/v1/release?model=de", "GET", token))[0] in (429, 503):
            await asyncio.sleep(0.1)
    assert answer[1].get("reason") == "not_found", answer
    if newest_has_one:
        spent = (await overview(cli))["privacy"]
        assert spent["epsilon"] >= spent["epsilon_known"] == pytest.approx(8)


@pytest.mark.parametrize(
    "rounds, lost, base",
    [(0, "weights", 0), (1, "weights", 0), (1, "manifest", 0), (1, "receipts", 1)],
)
async def test_a_backup_has_all_that_storage_has_not_lost(
    cli, start_cluster, tiny_checkpoint, tiny_settings, rounds, lost, base
):
    cli.use(old := await start_cluster())
    await old.add_model("de", tiny_checkpoint, tiny_settings)
    for _ in range(rounds):
        await play(old, "default")
    manifests = [await old.operator.manifest(version) for version in range(rounds + 1)]
    name = (await old.operator.version()).manifest
    if lost == "weights":
        name = max(layer.float32.name for layer in manifests[-1].layers)
    elif lost == "receipts":
        name = manifests[-1].round.receipts[0].name
    await old.aggregators[0].stop()
    (old.storage[0].data_dir / "blobs" / f"v{rounds}" / name).unlink()
    assert "but 1 of the files of the first model" in await cli.error("backup", "safe", "--versions=1")
    assert "name an older one" in await cli.error("restore", "safe", "--check")
    assert "WITHOUT the files" in await cli.text("restore", Backup(Path("safe")).path, "--check")

    cli.use(new := await start_cluster(checkpoint=None))
    assert "name an older one" in await cli.error("restore", "safe")
    assert (await cli.json("restore", Backup(Path("safe")).path))["restored_from"] == base
    await new.ready()
    await cli.text("resume", "--without-privacy")
    await play(new, "de", key=(key := old.maker_keys["maker-0"]))
    if rounds:
        restored = await new.operator.manifest()
        assert [one.float32 for one in restored.layers] == [one.float32 for one in manifests[base].layers]
        await play(new, "default", key=key)
        await cli.text("backup", "again")
