"""Every model comes back from a restore or a rescue, and none less strict than the evidence shows."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace
from safetensors.numpy import save_file

from layerfold.cli import control
from layerfold.errors import LayerfoldError
from layerfold.models import Checkpoint
from layerfold.operator import models, restore
from layerfold.operator.backup import Backup
from layerfold.operator.coming_back import Shown, with_later
from layerfold.privacy import choice
from layerfold.protocol import model_ids, records, tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.storage import connect, scopes, transactions
from tests.kit.coming_back import BUDGET, config_of, lose_frozen_weights, pair, restored
from tests.kit.operating import upload
from tests.kit.rescues import forgotten, rescue
from tests.kit.several import overview, play, private
from tests.storage.rig import until

__all__ = ["pair", "restored"]


async def test_a_rescue_takes_the_budget_and_the_quorum_from_before_an_adopt(cli, pair):
    async with forgotten(cli, pair):
        await cli.text("settings", "--name=de", "--set=quorum=4", "--set=fleet=900", *BUDGET)
        await play(pair, "de")
        await play(pair, "de")
        await cli.text("init", "--from=de:latest", "--name=fr")
        await play(pair, "fr")
        await cli.text("adopt", "fr:latest", "--name=de", "--without-privacy", "--yes")
        await play(pair, "fr")
    settings = (await config_of(pair, "de")).settings
    assert (settings.budget and settings.budget.epsilon, settings.quorum, settings.fleet) == (8, 4, 900)
    assert "cannot repeat a hold" in await cli.error("release", 0, "--name=de")


async def test_a_lost_model_keeps_its_budget_though_its_last_version_states_none(
    cli, pair, tiny_checkpoint, tiny_settings
):
    await pair.add_model("it", tiny_checkpoint, private(tiny_settings, 1))
    await play(pair, "it")
    async with forgotten(cli, pair):
        await pair.add_model("fr", tiny_checkpoint, private(tiny_settings))
        await play(pair, "fr")
        await cli.text("adopt", "it:latest", "--name=fr", "--yes")
    await cli.text("resume", "--last-version=1", "--without-privacy", "--yes")
    assert (await overview(cli))["privacy"]["epsilon"] >= 8
    await cli.text("init", "--from=fr:0", "--name=fr")
    assert (await config_of(pair, "fr")).settings.budget.epsilon == 8


async def test_masks_come_back_with_their_smallest_bucket_or_are_asked_about(
    cli, start_cluster, tiny_checkpoint, maskable_settings
):
    cli.use(cluster := await start_cluster(maskable_settings, holders=3))
    async with forgotten(cli, cluster):
        await cli.text("settings", "--set=goal=14", "--set=masks.least_phones=14")
        for _ in range(2):
            await cli.text("end-round", "--yes")
        await cluster.add_model(
            "de", tiny_checkpoint, replace(maskable_settings, goal=30, masks=MaskSettings())
        )
    settings = (await config_of(cluster, None)).settings
    assert (settings.masking.least_phones, settings.goal) == (14, 14)
    await cli.text("resume", "--last-version=2", "--without-privacy")
    assert "may have had masks" in await cli.error("init", "--from=de:latest", "--name=de")
    await cli.text("init", "--from=de:latest", "--name=de", "--set=masks=off")

    masked = await cluster.operator.manifest(2)
    of_an_earlier_release = Shown.by([replace(masked, round=replace(masked.round, least_phones=0))], 0.0)
    assert of_an_earlier_release.had_masks
    assert not of_an_earlier_release.over(records.Config(settings=maskable_settings)).settings.masking


async def test_resume_asks_about_masks_if_only_the_operators_settings_know_the_holders(cli, start_cluster):
    cli.use(cluster := await start_cluster(holders=3))
    await config_of(cluster, None, lambda config: replace(config, holders={}))
    await rescue(cli, cluster)
    assert "--without-masks" in await cli.error("resume", "--last-version=0", "--without-privacy")


async def test_a_model_that_was_being_added_gets_a_new_id_and_its_remains_take_no_hold_along(
    cli, pair, tiny_checkpoint, tiny_settings
):
    async with connect(pair.storage_urls) as storage:
        await models.add(storage.ledger, "fr")
    old = {"de": (await pair.operator_of("de").version()).model}
    async with forgotten(cli, pair):
        old["fr"] = (await pair.add_model("fr", tiny_checkpoint, tiny_settings)).model
        await pair.delete_model(old["de"])
        await until(
            lambda: not any(pair.storage[0].data_dir.glob(f"blobs/*{model_ids.scope_of(old['de'])}/*"))
        )
    await cli.text("resume", "--last-version=0", "--without-privacy")
    assert (await pair.add_model("fr", tiny_checkpoint, tiny_settings)).model != old["fr"]
    again = await pair.add_model("de", tiny_checkpoint, tiny_settings)
    await cli.text("channel", "hold", "--maker=maker-0", "--name=de")
    for model in again.model, old["de"]:
        await cli.text("models", "delete", model, "--yes")
    async with connect(pair.storage_urls) as storage:
        assert scopes.models(await storage.ledger.read(records.MODELS)).holds == {"de": ("maker-0",)}


async def test_an_emptied_node_refills_a_lost_models_files(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    cli.use(cluster := await start_cluster(storage_nodes=3, ledger="etcd"))
    scope = model_ids.scope_of((await cluster.add_model("de", tiny_checkpoint, tiny_settings)).model)

    def files(node):
        return {path.name for path in node.data_dir.glob(f"blobs/v0_{scope}/*")}

    await until(lambda: all(any("-published" in name for name in files(node)) for node in cluster.storage))
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        seen = await storage.ledger.read(records.MODELS, records.RESCUE)
        await storage.ledger.write(transactions.models(seen, records.Models(), scope))
    assert "de is LOST" in await rescue(cli, cluster)
    await (emptied := cluster.storage[0]).kill()
    shutil.rmtree(emptied.data_dir)
    await emptied.start()
    await emptied.ready()
    await cli.text("export", "out", "--disk", emptied.data_dir, "--name=de")
    said = await cli.text("backup", "safe")
    assert "NOT backed up: the lost model de" in said
    assert "--name with one of" in await cli.error("export", "saved", "--disk=safe/lost")
    await cli.text(*said.split("`")[1].replace("OUT", "saved").split()[1:])
    assert Path("saved/model.safetensors").read_bytes() == Path("out/model.safetensors").read_bytes()


async def test_a_second_rescue_keeps_the_list_of_a_first_that_no_node_had_marked(cli, start_cluster):
    cli.use(cluster := await start_cluster())

    def unmark():
        for path in cluster.storage[0].data_dir.glob("blobs/v???*/*-published*"):
            path.unlink()

    async with forgotten(cli, cluster, unmark):
        await upload(cluster, "unlucky", 0)
        await rescue(cli, cluster)
    await cli.text("resume", "--last-version=0", "--without-privacy")
    with mock.patch("layerfold.cli.receipts.print", create=True) as printed:
        await cli.text("receipts", (await cluster.operator.version()).version, "--maker=maker-0")
    assert "Not honoured: unlucky" in printed.call_args.args[0]


@pytest.mark.parametrize("how", ["rescue", "restore"])
async def test_a_first_model_with_no_manifest_holds_up_no_other(cli, pair, restored, how):
    await play(cluster := pair, "de")
    await pair.aggregators[0].stop()
    next(pair.storage[0].data_dir.glob("blobs/v0/*-manifest*")).unlink()
    if how == "rescue":
        assert "NO WHOLE VERSION" in await rescue(cli, pair)
    else:
        assert "of the first model" in await cli.error("backup", "safe")
        cluster = await restored(Backup(Path("safe")).path)
    await cli.text("resume", "--name=de", "--last-version=1", "--without-privacy")
    await play(cluster, "de", key=pair.maker_keys["maker-0"])
    await cli.text("init", "--from=de:latest", "--name=fr")
    assert "`layerfold init --from MODEL:latest --name default`" in (await cli.run("status"))[1]
    assert "default" in (await overview(cli))["privacy"]["unprotected"]

    assert "--new-tokenizer" in await cli.error(*(revive := ("init", "--from=de:latest", "--name=default")))
    assert "--last-version" in await cli.text(*revive, "--new-tokenizer")
    await cli.text("resume", "--name=default", "--last-version=0", "--without-privacy")
    [receipt, *_] = await play(cluster, "default", key=pair.maker_keys["maker-0"])
    assert receipt.round > 10**12


async def test_a_restore_that_was_cut_short_lets_nothing_else_in(cli, pair, start_cluster, tiny_checkpoint):
    save_file(tiny_checkpoint.tensors, "tiny.safetensors")
    older = (await cli.json("backup", "safe"))["index"]
    await cli.text("backup", "safe")
    cli.use(new := await start_cluster(checkpoint=None))
    await cli.text("makers", "add", "early", tokens.public_hex(Ed25519PrivateKey.generate()))
    with mock.patch.object(restore.models, "remember", side_effect=LayerfoldError("killed")):
        assert "killed" in await cli.error("restore", older)
    late = "makers", "add", "late", tokens.public_hex(Ed25519PrivateKey.generate())
    for command in ("restore", "safe"), ("init", "tiny.safetensors"), late:
        assert "has begun" in await cli.error(*command)
    await cli.text("restore", older)
    first, second = await config_of(new, None), await config_of(new, "de")
    assert "early" in first.makers and first.makers == second.makers


async def test_an_older_backup_gets_the_newests_revocations_quorum_and_budget_of_a_name(
    cli, pair, restored, tiny_checkpoint, tiny_settings
):
    await cli.text("makers", "add", "bolt", public := tokens.public_hex(Ed25519PrivateKey.generate()))
    older = (await cli.json("backup", "safe"))["index"]
    await cli.text("makers", "revoke", "bolt", tokens.key_id(public))
    await cli.text("settings", "--name=default", "--set=quorum=7", "--set=goal=9")
    await cli.text("models", "delete", "de", "--yes")
    await pair.add_model("de", tiny_checkpoint, private(tiny_settings))
    await cli.text("backup", "safe")
    new = await restored(older)
    first, second = await config_of(new, None), await config_of(new, "de")
    assert "bolt" not in first.makers | second.makers
    assert (first.settings.quorum, first.settings.goal, second.settings.budget.epsilon) == (7, 7, 8)


async def test_a_model_that_only_an_unfinished_backup_saved_counts_as_spent(
    cli, pair, restored, tiny_checkpoint, tiny_settings
):
    await cli.text("backup", "safe")
    await pair.add_model("fr", tiny_checkpoint, private(tiny_settings))
    Path((await cli.json("backup", "safe"))["index"]).unlink()
    await restored("safe")
    assert (await overview(cli))["privacy"]["epsilon"] == pytest.approx(8)


async def test_a_word_for_all_starts_no_model_that_stood_still(
    cli, pair, restored, tiny_checkpoint, tiny_settings
):
    await pair.add_model("fr", tiny_checkpoint, private(tiny_settings))
    await cli.text("pause", "--name=fr")
    await config_of(pair, "de", choice.waiting)
    await cli.text("backup", "safe")
    new = await restored("safe")
    said = await cli.text("resume", "--last-version=0", "--without-privacy", "--yes")
    assert "de waited for a choice" in said and "fr was paused" in said
    assert [(await config_of(new, name)).paused for name in (None, "de", "fr")] == [False, True, True]
    await cli.text("resume", "--name=de", "--without-privacy")

    async def settled():
        return (manifest := await new.operator_of("fr").manifest()).round and manifest

    assert (await until(settled)).privacy.unprotected == ()
    await cli.text("resume", "--name=fr")


async def test_a_deleted_models_receipts_expire_after_a_restore_and_its_damage_stops_no_backup(
    cli, pair, restored
):
    await play(pair, "de")
    await cli.text("backup", "safe")
    await cli.text("models", "delete", "de", "--yes")
    (first := next(Path("safe").glob("models/*/files/v0-manifest*"))).write_bytes(b"damaged")
    assert "backed up every model, but" in await cli.error("backup", "safe")
    first.unlink()
    await restored("safe")
    assert any(Path("safe").glob("models/*/files/*-receipts*"))
    with mock.patch("layerfold.operator.backup.time", mock.Mock(time=lambda: 4e9)):
        await cli.text("backup", "safe")
    assert not any(Path("safe").glob("models/*/files/*-receipts*"))


async def test_backups_after_a_rescue_are_the_newest_though_the_first_model_went_back(cli, pair):
    def lose_the_first():
        for path in pair.storage[0].data_dir.glob("blobs/v[01]/*-weights*"):
            path.unlink()

    async with forgotten(cli, pair, lose_the_first):
        await play(pair, "default")
        await cli.text("backup", "safe")
    assert (await cli.json("backup", "safe"))["index"] == str(Backup(Path("safe")).path)


async def test_joined_settings_keep_the_higher_quorum_and_must_go_together(cli, pair, tiny_settings):
    assert with_later(replace(tiny_settings, quorum=4), private(tiny_settings)).quorum == 4
    unmaskable = replace(tiny_settings, learning=replace(tiny_settings.learning, weights="examples"))
    joined = with_later(unmaskable, replace(tiny_settings, masks=MaskSettings()))
    await config_of(pair, None, lambda config: replace(config, settings=joined))
    await rescue(cli, pair)
    assert "learning.weights" in await cli.error("resume", "--last-version=0", "--without-privacy")


def meanwhile(step):
    """From code that a running loop has called."""
    with ThreadPoolExecutor() as threads:
        threads.submit(asyncio.run, step()).result()


@pytest.fixture
async def budgets(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    await cluster.add_model("de", tiny_checkpoint, private(tiny_settings))
    return cluster


async def test_a_resume_that_a_pause_overtakes_pays_nothing_or_says_so(cli, budgets, restored):
    await cli.text("backup", "backup")
    new, word = await restored("backup"), ("resume", "--spent=7", "--yes")
    for pause in new.operator_of("de").pause, new.operator_of("default").pause_all:
        with mock.patch.object(control, "confirm", lambda *_, pause=pause: meanwhile(pause)):
            assert "changed nothing" in await cli.error(*word)
        assert not (await config_of(new, "de")).loss.settlement

    async def overtaken(client, number, published=control.published):
        await new.operator_of("de").pause()
        await published(client, number)

    with mock.patch.object(control, "published", overtaken):
        said = await cli.error(*word)
    assert (
        "changed nothing" not in said
        and "de was not resumed" in said
        and "lost rounds of de, epsilon 7" in said
    )


async def test_rounds_that_are_paid_for_are_not_called_unpaid(cli, budgets, restored):
    await cli.text("pause", "--name=de")
    await cli.text("backup", "backup")
    await restored("backup")
    await cli.text("resume", "--last-version=0", "--yes")
    found = await overview(cli)
    assert [(one["state"], one["is_unsettled"]) for one in found["models"]][1] == ("paused", False)
    assert not found["privacy"]["unsettled"]


async def test_a_restore_says_what_each_model_came_back_with(cli, pair, start_cluster):
    older = (await cli.json("backup", "backup"))["index"]
    await cli.text("settings", "--name=de", "--set=quorum=3", *BUDGET)
    await cli.text("backup", "backup")
    cli.use(await start_cluster(checkpoint=None))
    first, _, second = (await cli.text("restore", older)).partition("And for de")
    assert "quorum 2, no privacy budget" in first and "quorum 3, a budget of epsilon 8" in second


@pytest.mark.parametrize("how", ["rescue", "restore"])
async def test_a_broken_first_model_waits_for_weights_and_then_keeps_no_broken_version(
    cli, pair, restored, how
):
    await play(cluster := pair, "default")
    lose_frozen_weights(pair, await pair.operator.manifest())
    if how == "rescue":
        await rescue(cli, pair)
    else:
        await cli.error("backup", "safe")
        cluster = await restored(Backup(Path("safe")).path)
    word = "--last-version=1", "--without-privacy"
    await cli.text("resume", "--name=de", *word)
    assert "init --from" in await cli.error("resume", "--name=default", *word)
    assert "init --from" in (await cluster.operator.status()).waiting_for
    assert "--name default`" in await cli.text("init", "--from=de:latest", "--name=default")
    await cli.text("resume", "--name=default", *word)
    for command in "release", "revert":
        await cli.error(command, 1, "--name=default", "--yes")
    await cli.text("backup", "new")
    assert any(Path("new/files").glob("v1-receipts*"))


async def test_an_only_model_that_comes_back_broken_can_be_given_weights(
    cli, start_cluster, restored, tiny_checkpoint, tiny_settings
):
    cli.use(old := await start_cluster())
    lose_frozen_weights(old, await old.operator.manifest())
    await cli.error("backup", "safe")
    new = await restored(Backup(Path("safe")).path)
    with pytest.raises(LayerfoldError, match="keys replace"):
        await new.add_model("de", tiny_checkpoint, tiny_settings)
    await cli.text("keys", "generate", "root.pem")
    await cli.text("keys", "replace", "root.pem", "--new-root")
    await new.add_model("de", tiny_checkpoint, tiny_settings)
    await cli.text("init", "--from=de:0", "--name=default")


async def test_the_cost_of_a_first_models_new_weights_is_not_taken_for_its_own(cli, budgets):
    for name in "default", "de":
        await play(budgets, name)
    own, before = (await budgets.operator.manifest()).privacy, (await overview(cli))["privacy"]["epsilon"]
    await budgets.aggregators[0].stop()
    for path in budgets.storage[0].data_dir.glob("blobs/v[01]/*-manifest*"):
        path.unlink()
    await rescue(cli, budgets)
    await cli.text("init", "--from=de:1", "--name=default", "--new-tokenizer")
    await cli.text("resume", "--name=default", "--last-version=1", f"--spent={own.epsilon}")
    after = await budgets.operator.manifest()
    assert after.privacy.rho - sum(after.inherited.values()) > 1.5 * own.rho, (
        "its own round, and the open one"
    )
    assert after.privacy.epsilon > before


async def test_a_model_adopts_though_a_lost_one_has_its_name(cli, pair):
    lose_frozen_weights(pair, await pair.operator_of("de").manifest())
    assert "de is LOST" in await rescue(cli, pair)
    await cli.text("resume", "--last-version=0", "--without-privacy")
    await cli.text("init", "--from=default:latest", "--name=de")
    await cli.text("adopt", "default:latest", "--name=de", "--yes")


async def test_a_lost_models_name_keeps_its_tokenizer(cli, pair, tiny_checkpoint, tiny_settings):
    with_words = Checkpoint(tiny_checkpoint.layout, tiny_checkpoint.tensors, {"tokenizer.json": b"{}"})
    async with forgotten(cli, pair):
        await pair.add_model("fr", with_words, tiny_settings)
    await cli.text("resume", "--last-version=0", "--without-privacy")
    assert "another tokenizer" in await cli.error("init", "--from=de:0", "--name=fr")


@pytest.mark.parametrize("how", ["restore", "rescue"])
async def test_no_table_of_placement_comes_back(cli, pair, start_cluster, how):
    await pair.aggregators[0].kill()
    async with connect(pair.storage_urls) as storage:
        table = {"": records.Place(("a server that is gone",))}
        seen = await storage.ledger.read(records.PLACEMENT)
        assert await storage.ledger.write(transactions.place(seen, {}, table))
        if how == "rescue":
            assert await storage.ledger.write(transactions.rescue("an id"))
    if how == "rescue":
        await cli.text("nodes", "declare-lost", "storage-0")
    else:
        await cli.text("backup", "safe")
        cli.use(pair := await start_cluster(checkpoint=None))
        await pair.aggregators[0].kill()
        await cli.text("restore", "safe")
    async with connect(pair.storage_urls) as storage:
        assert (await storage.ledger.read(records.ROUND, records.PLACEMENT)).entries.keys() == {records.ROUND}
