"""The commands on a cluster of several models: what they share, and what brings them back."""

import asyncio
import glob
import os
import time
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from safetensors.numpy import save_file

from layerfold.errors import LayerfoldError
from layerfold.operator import models, rekey
from layerfold.operator.new_model import add_model
from layerfold.protocol import keyring, model_ids, records, tokens
from layerfold.protocol.operator import Absence
from layerfold.protocol.reasons import Refusal
from layerfold.storage import connect, every_model, scopes, transactions
from layerfold.storage.interfaces import Transaction, under
from tests.kit.several import contents, metrics_have, overview, phone, play, private
from tests.storage.rig import until
from tests.trust.callers import call


async def of_each(cluster, key, kind):
    async with connect(cluster.storage_urls) as storage:
        return [
            seen.decoded(key, kind) for seen in (await every_model.read(storage.ledger, key)).seen.values()
        ]


async def states(cli):
    return {one["name"]: one["state"] for one in (await cli.json("models"))["models"]}


async def test_a_change_reaches_only_the_model_that_it_names(cli, start_cluster, tiny_checkpoint):
    cli.use(cluster := await start_cluster(checkpoint=None))
    save_file(tiny_checkpoint.tensors, "tiny.safetensors")
    quick = "goal=4 quorum=2 quorum_wait_s=0 invite_s=0 return_rate=0.1 max_maker_share=1"
    init = "init", "tiny.safetensors", *(f"--set={pair}" for pair in quick.split())
    assert (await cli.json(*init, "--name=en"))["model"] == "en"
    await cluster.ready()
    await cli.text("release", 0)
    await cli.text(*init, "--name=de")
    for name, why in (
        ("de", "already"),
        ("en", "already"),
        ("DE", "case"),
        ("default", "first"),
        ("a.b", "letters"),
        ("", "letters"),
    ):
        assert why in await cli.error(*init, f"--name={name}")
    assert "--name" in await cli.error(*init)
    await play(cluster, "de")

    changes = (
        "release 0,promote,rollback,pin 0,unpin 0,revert 0 -y,retention --versions 1 -y,end-round,resume,"
    )
    changes += "settings --set goal=9,compare 0,channel hold --maker maker-0,adopt de:1 -y"
    for command in changes.split(","):
        assert "Pass --name with one of: en, de" in await cli.error(*command.split())
    assert "no model 'fr'" in await cli.error("release", 0, "--name=fr")
    assert "letters" in await cli.error("release", 0, "--name=")
    await cli.text("release", 1, "--name=de")
    assert [one["released"] for one in (await cli.json("models"))["models"]] == [0, 1]
    assert "Model de\nVersion 1 " in await cli.text("status", "--name=de")
    assert (await cli.json("export", "out", "--name=de"))["version"] == 1
    await until(lambda: any(cluster.storage[0].data_dir.glob("blobs/v1_*/*-published*")))
    assert (await cli.json("export", "bare", "--name=de", "--disk", cluster.storage[0].data_dir))[
        "version"
    ] == 1
    assert len(await cli.json("receipts", 1, "--maker=maker-0", "--name=de")) == 4

    narrow = (await cli.text("token", "operator", "--name=de")).strip()
    assert [one["name"] for one in (await call(cluster.urls[0] + "/v1/models", "GET", narrow))[1]] == ["de"]
    assert (await call(cluster.urls[0] + "/v1/admin/status", "GET", narrow))[0] == 403
    await cli.text("pause")
    await cli.text("resume", "--name=de")
    assert await states(cli) == {"en": "paused", "de": "training"}
    await metrics_have(cluster, 'cluster_paused{model="en"} 1', 'cluster_version{model="de"} 1')
    await cli.text("resume", "--all")

    assert "RELEASED" in await cli.error("models", "delete", "de")
    assert "first model" in await cli.error("models", "delete", "en", "--yes")
    await cli.text("models", "delete", "--name=de", "--yes")
    assert await states(cli) == {"en": "training"}
    await cli.text("pin", 0)


@pytest.mark.parametrize("rival", ["revoke", "replace", "delete"])
async def test_a_new_model_misses_no_change_that_lands_beside_it(
    start_cluster, tiny_checkpoint, tiny_settings, rival
):
    cluster = await start_cluster()
    async with connect(cluster.storage_urls) as storage:
        ledger, rivals = storage.ledger, [rival]

        class Overtaken:
            read = ledger.read

            async def write(self, change):
                if change.label == "add" and rivals and rivals.pop():
                    if rival == "revoke":
                        await cluster.operator.revoke_key(
                            "maker-0", (await cluster.operator.makers())["maker-0"][0]
                        )
                    elif rival == "replace":
                        await rekey.endorse(ledger, Ed25519PrivateKey.generate(), "", new_keys=True)
                    else:
                        await models.delete(ledger, storage.blobs, await models.find(ledger, "de"))
                return await ledger.write(change)

        adding = add_model(
            Overtaken(), storage.blobs, "de", tiny_checkpoint, records.Config(settings=tiny_settings)
        )
        if rival == "delete":
            with pytest.raises(LayerfoldError, match="deleted"):
                await adding
            assert not (await ledger.read(under(records.SCOPES))).entries
            return
        await adding
    first, second = await of_each(cluster, records.SECRETS, records.Secrets)
    assert (first.manifest_key, first.keyring) == (second.manifest_key, second.keyring)
    assert ["maker-0" in one.makers for one in await of_each(cluster, records.CONFIG, records.Config)] == [
        rival != "revoke"
    ] * 2
    if rival == "replace":
        await play(cluster, "de", root_key=first.keyring.root_key)


@pytest.mark.parametrize("moment", ["before", "after"])
async def test_each_change_acts_once_and_in_every_model_when_its_aggregator_dies(
    cli, start_cluster, tiny_checkpoint, tiny_settings, monkeypatch, moment
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), os.pathsep)
    cli.use(cluster := await start_cluster(aggregators=2, module="tests.operator.faulty"))
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    await play(cluster, "de")
    victim, [old] = cluster.aggregators[0], (await cli.json("makers", "list"))["maker-0"]
    fault, public = victim.directory / "death in a command", tokens.public_hex(Ed25519PrivateKey.generate())
    # A client passes over a first server that is slow to say that it is ready.
    monkeypatch.setattr(
        "layerfold.operator.client.OperatorClient._ready_first", lambda *_: asyncio.sleep(0, [victim.url])
    )

    async def despite_a_death(*command):
        async def restart():
            await until(lambda: not victim.running)
            await victim.start()

        fault.write_text(moment)
        await asyncio.gather(cli.text(*command), restart())
        return await of_each(cluster, records.CONFIG, records.Config)

    monkeypatch.setitem(type(cluster.operator).__init__.__kwdefaults__, "patience_s", 120)
    assert all(one.paused for one in await despite_a_death("pause"))
    assert all(
        "h" in one.holders
        for one in await despite_a_death("holders", "add", "h", cluster.storage_urls[0], public)
    )
    assert [
        bool(one.comparison)
        for one in await despite_a_death("compare", "de:1", "--against=0", "--name=default")
    ] == [True, False]
    await despite_a_death("adopt", "de:1", "--name=default", "--yes")
    assert (await cluster.operator.version()).version == 1
    assert not any(
        "maker-0" in one.makers for one in await despite_a_death("makers", "revoke", "maker-0", old)
    )
    async with phone(cluster) as client:
        with pytest.raises(Refusal, match="revoked"):
            await client.latest("de")


async def test_sixty_models_share_every_change_of_keys(cli, start_cluster, tiny_checkpoint, tiny_settings):
    """On etcd, whose limits decide what fits. The keyring outgrows one transaction on the way."""
    cli.use(cluster := await start_cluster(ledger="etcd"))
    await cluster.aggregators[0].stop()
    root, config = Ed25519PrivateKey.generate(), records.Config(settings=tiny_settings)
    async with connect(cluster.storage_urls) as storage:
        for number in range(1, records.MOST_MODELS):
            await add_model(storage.ledger, storage.blobs, f"m{number}", tiny_checkpoint, config)
        with pytest.raises(LayerfoldError, match="at most 60"):
            await models.add(storage.ledger, "more")
        for _ in range(17):
            ring = await rekey.endorse(storage.ledger, root, "", new_keys=True)
    secrets = await of_each(cluster, records.SECRETS, records.Secrets)
    assert len(msgspec.json.encode(secrets)) > 1.5 * 2**20
    assert all(keyring.verify(one.keyring, tokens.public_hex(root)) == ring for one in secrets)
    await cli.text("replace-seal-key")
    assert await of_each(cluster, records.SEAL, str) == [None] * 60
    await cluster.aggregators[0].start()
    await cluster.ready()
    await play(cluster, "m59", root_key=tokens.public_hex(root))
    await cluster.operator.revoke_key("maker-0", (await cluster.operator.makers())["maker-0"][0])
    assert not any("maker-0" in one.makers for one in await of_each(cluster, records.CONFIG, records.Config))


async def test_a_token_for_some_models_changes_nothing_that_all_share(start_cluster):
    cluster = await start_cluster()
    narrow = type(cluster.operator)(
        cluster.urls, tokens.sign(cluster.operator_key, "operator", models=["default"])
    )
    for change in (narrow.pause_all(), narrow.add_key("new", "1" * 64), narrow.unseat_holder("h")):
        with pytest.raises(Refusal, match="only for some"):
            await change


async def test_a_restore_keeps_ids_receipts_and_what_deleted_models_spent(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(old := await start_cluster())
    root = (await cli.json("keys", "generate", "root.pem"))["public_key"]
    de = await old.add_model("de", tiny_checkpoint, private(tiny_settings))
    held = await play(old, "de")
    await cli.text("keys", "replace", "root.pem")
    held += [*await play(old, "de", root_key=root), *await play(old, "de", root_key=root)]
    earlier = (await cli.json("backup", "safe"))["index"]
    await old.add_model("gone", tiny_checkpoint, private(tiny_settings))
    await play(old, "gone")
    await cli.text("models", "delete", "gone", "--yes")
    before = await overview(cli)
    await cli.text("backup", "safe")
    await asyncio.gather(*(node.kill() for node in old.nodes))

    cli.use(new := await start_cluster(checkpoint=None))
    await cli.text("restore", earlier)
    await new.ready()
    after = await overview(cli)
    assert [one["id"] for one in after["models"]] == ["", de.model]
    assert after["privacy"]["epsilon"] >= after["privacy"]["epsilon_known"]
    assert after["privacy"]["epsilon_known"] == before["privacy"]["epsilon"] > after["models"][1]["epsilon"]
    await cli.text("keys", "replace", "root.pem")
    said = await cli.error("resume", "--last-version=3", "--yes")
    assert "because of the model default" in said and "--without-privacy --name default`" in said
    assert "--last-version N --name de`" in await cli.error("resume", "--all")
    assert "lost rounds of de" in await cli.error("resume", "--last-version=3", "--without-privacy")
    assert set((await states(cli)).values()) == {"waiting"}
    await cli.text("resume", "--last-version=3", "--without-privacy", "--yes")
    assert set((await states(cli)).values()) == {"training"}
    options = {"key": old.maker_keys["maker-0"], "root_key": root}
    held += [*await play(new, "de", **options), *await play(new, "default", **options)]
    Path("held.json").write_bytes(msgspec.json.encode(held))
    key = next(old.directory.rglob("maker-0.pem"))
    for receipt in held[::4]:
        name = model_ids.name_of(receipt.model)
        await cli.text(
            "receipts", receipt.round, "--maker=maker-0", "--key", key, "--name", name, "--proof=proof"
        )
        assert (await cli.json("check-receipts", "proof", "held.json", "--root-key", root))["in_record"] == 4


async def test_a_rescued_ledger_that_predates_a_model_names_it_and_keeps_its_weights(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster())
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    async with connect(cluster.storage_urls) as storage:
        listed = (await storage.ledger.read(records.MODELS)).entries[records.MODELS].value
        scope = model_ids.scope_of(
            (await cluster.add_model("late", tiny_checkpoint, private(tiny_settings, 4))).model
        )
        await play(cluster, "late")
        trained = await cluster.operator_of("late").manifest()
        await until(lambda: any(cluster.storage[0].data_dir.glob("blobs/v1_*/*-published*")))
        await cluster.aggregators[0].kill()
        await storage.ledger.write(
            Transaction("test", {}, {records.MODELS: listed}, [under(records.prefix_of(scope))])
        )
        await storage.ledger.write(transactions.rescue("an id"))
    assert "The model late is LOST" in await cli.text("nodes", "declare-lost", "storage-0")
    await cluster.aggregators[0].start()
    await cluster.ready()
    assert await states(cli) == {"default": "waiting", "de": "waiting", "late": "lost"}
    assert (await overview(cli))["privacy"]["epsilon"] == pytest.approx(4)
    assert "resume" in await cli.error("init", "--from=late:latest", "--name=late")
    await cli.text("resume", "--last-version=1", "--without-privacy")
    await play(cluster, "de")
    await cli.text("init", "--from=late:latest", "--name=late")
    again = await cluster.operator_of("late").manifest()
    assert contents(again) == contents(trained) and again.privacy.epsilon == pytest.approx(4)
    assert f"late.{scope}" in await cli.error("models", "delete", "late", "--yes")
    await cli.text("models", "delete", f"late.{scope}", "--yes")
    assert (await cli.json("status", "--name=late"))["stalled"], "it keeps its budget, which is spent"
    assert await states(cli) == {"default": "training", "de": "training", "late": "stalled"}


async def test_an_aggregator_is_forgotten_in_every_model(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster())
    de = await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    async with connect(cluster.storage_urls) as storage:
        for scope in ("", model_ids.scope_of(de.model)):
            await scopes.ledger_of(storage.ledger, scope).write(
                transactions.leave([], Absence("gone", time.time(), "stopped"))
            )
    assert (await cli.json("status", "--name=de"))["absent"]
    await cli.text("nodes", "forget", "gone")
    assert await of_each(cluster, records.ABSENT + "gone", dict) == [None, None]


async def test_a_model_that_cannot_be_read_is_named_and_the_others_are_backed_up(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster())
    await cluster.aggregators[0].stop()
    de = await cluster.add_model("de", tiny_checkpoint, private(tiny_settings))
    next(cluster.storage[0].data_dir.glob("blobs/v0_*/*-manifest*")).unlink()
    await cluster.aggregators[0].start()
    await cluster.ready()
    await metrics_have(cluster, 'stalled{model="de"} 1', 'stalled{model="default"} 0')
    assert "every model but de" in await cli.error("backup", "safe")
    assert "WITHOUT de" in await cli.text("restore", *glob.glob("safe/backup-*"), "--check")
    assert "lacks de" in await cli.error("restore", "safe", "--check")
    assert "lacks de" in await cli.error("restore", "safe")
    await cluster.delete_model(de.model)
    assert (await overview(cli))["privacy"]["epsilon"] == pytest.approx(8)


async def test_a_name_keeps_its_holds_and_its_spending_but_not_its_id(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(old := await start_cluster())
    first = await old.add_model("de", tiny_checkpoint, private(tiny_settings))
    await play(old, "de")
    earlier = (await cli.json("backup", "safe"))["index"]
    await cli.text("channel", "hold", "--maker=maker-0", "--name=de")
    await old.delete_model(first.model)
    second = await old.add_model("de", tiny_checkpoint, private(tiny_settings))
    assert "another model" in await cli.error("release", 0, "--name", first.model)
    await cli.text("release", 0, "--name", second.model)
    assert (await cli.json("channel", "--maker=maker-0", "--name=de"))["shipping"]["target"] is None
    await cli.text("settings", "--name=de", "--set=privacy.spent_at_least=6")
    assert (await overview(cli))["privacy"]["epsilon"] == pytest.approx(6)
    await old.delete_model(second.model)
    await cli.text("backup", "safe")

    cli.use(new := await start_cluster(checkpoint=None))
    await cli.text("restore", earlier)
    await new.ready()
    await cli.text("resume", "--last-version=1", "--name=de", "--yes")
    spent = (await new.operator_of("de").manifest()).privacy.epsilon
    assert 6 < spent == pytest.approx((await overview(cli))["privacy"]["epsilon"])


async def test_a_rescue_that_finds_nothing_of_a_model_counts_its_whole_budget(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster())
    await cluster.aggregators[0].stop()
    await cluster.add_model("de", tiny_checkpoint, private(tiny_settings))
    async with connect(cluster.storage_urls) as storage:
        old = (await storage.ledger.read(records.MODELS, under(records.SCOPES))).entries
        await models.delete(storage.ledger, storage.blobs, await models.find(storage.ledger, "de"))
        await until(lambda: not glob.glob("blobs/v0_*/*", root_dir=cluster.storage[0].data_dir))
        await storage.ledger.write(Transaction("test", {}, {key: one.value for key, one in old.items()}))
        await storage.ledger.write(transactions.rescue("an id"))
    await cli.text("nodes", "declare-lost", "storage-0")
    await cluster.aggregators[0].start()
    await cluster.ready()
    assert (await overview(cli))["privacy"]["epsilon"] == pytest.approx(8)


async def test_a_key_is_revoked_in_all_although_the_first_model_cannot_be_read(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster())
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    [key] = (await cluster.operator.makers())["maker-0"]
    await cluster.aggregators[0].stop()
    next(cluster.storage[0].data_dir.glob("blobs/v0/*-manifest*")).unlink()
    await cluster.aggregators[0].start()
    await cluster.ready()
    assert "maker-0" not in await cli.json("makers", "revoke", "maker-0", key)
    await cli.text("pause")
    assert await states(cli) == {"default": "paused", "de": "paused"}
    assert not any("maker-0" in one.makers for one in await of_each(cluster, records.CONFIG, records.Config))


async def test_a_deleted_models_receipts_leave_the_backups_when_their_time_is_up(
    cli, start_cluster, tiny_checkpoint, tiny_settings, monkeypatch
):
    cli.use(cluster := await start_cluster())
    de = await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    await play(cluster, "de")
    earlier = (await cli.json("backup", "safe"))["index"]
    assert "one model's part" in await cli.error("restore", f"safe/models/{model_ids.scope_of(de.model)}")
    await cluster.delete_model(de.model)
    for days, are_kept in ((6, True), (8, False)):
        monkeypatch.setattr(
            "layerfold.operator.backup.time", Mock(time=Mock(return_value=time.time() + days * 86_400))
        )
        await cli.text("backup", "safe")
        assert any(Path("safe/models").rglob("*-receipts.*")) == are_kept
    await cli.text("restore", earlier, "--check")
