"""A model with no whole version, and a lost one, come back as strict as the disks show them to have been."""

from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from msgspec import json

from layerfold.operator.backup import Backup
from layerfold.privacy import accounting
from layerfold.protocol import model_ids, records
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import DEFAULT_DELTA
from layerfold.storage import connect, salvage, scopes, transactions
from layerfold.storage.interfaces import Transaction, under
from tests.kit.coming_back import BUDGET, config_of, lose_frozen_weights, pair, restored
from tests.kit.operating import upload
from tests.kit.rescues import forgotten, rescue
from tests.kit.several import overview, phone, play, private
from tests.storage.rig import until

__all__ = ["pair", "restored"]
RHO_OF_6 = accounting.rho_of(6, DEFAULT_DELTA)
REVIVE = "init", "--from=de:latest", "--name=default", "--new-tokenizer"


def lose(cluster, pattern):
    for path in list(cluster.storage[0].data_dir.glob(f"blobs/{pattern}")):
        path.unlink()


async def spent_by(cluster, name):
    account = (await cluster.operator_of(name).manifest()).privacy
    return account.epsilon if account else 0.0


async def test_a_broken_first_model_keeps_the_quorum_budget_and_spending_of_its_manifests(cli, pair):
    first = await pair.operator.manifest()
    async with forgotten(cli, pair, lambda: lose_frozen_weights(pair, first)):
        await cli.text("settings", "--name=default", "--set=quorum=4", *BUDGET)
        await play(pair, "default")
        [receipt, *_] = await play(pair, "default")
        spent = await spent_by(pair, "default")
    settings = (await config_of(pair, None)).settings
    assert (settings.quorum, settings.budget and settings.budget.epsilon) == (4, 8)
    assert (await pair.operator.version()).version > receipt.round, "no version goes backward"
    await cli.text("resume", "--name=de", "--last-version=0", "--without-privacy")
    await cli.text(*REVIVE)
    word = "resume", "--name=default", "--last-version=2"
    assert "have a budget" in await cli.error(*word, "--without-privacy")
    await cli.text(*word, "--spent=0")
    assert await spent_by(pair, "default") > spent > 0
    assert receipt.phone in await cli.text("receipts", 2, "--maker=maker-0", "--name=default")


async def test_a_broken_first_model_shows_that_the_ledgers_key_was_replaced(cli, pair):
    first = await pair.operator.manifest()
    async with forgotten(cli, pair, lambda: lose_frozen_weights(pair, first)):
        await cli.text("keys", "generate", "root.pem")
        await cli.text("keys", "replace", "root.pem", "--new-root")
        await play(pair, "default")
    assert "keys replace" in await cli.error("resume", "--name=de", "--last-version=0", "--without-privacy")


async def test_the_nodes_keep_what_is_left_of_a_broken_first_models_weights(cli, pair):
    first = await pair.operator.manifest()
    async with forgotten(cli, pair, lambda: lose_frozen_weights(pair, first)):
        await play(pair, "default")
    async with connect(pair.storage_urls) as storage:
        for key in map(records.version_key, (0, 1)):
            assert (await storage.ledger.read(key)).required(key, records.VersionEntry).has_weights


async def test_an_only_model_with_no_whole_version_is_not_rescued_and_nothing_changes(cli, start_cluster):
    async def ledger():
        keys = records.ROUND, records.CONFIG, records.SECRETS, records.RESCUE, under(records.VERSION)
        return {key: one.value for key, one in (await storage.ledger.read(*keys)).entries.items()}

    cli.use(cluster := await start_cluster())
    await play(cluster, "default")
    lose_frozen_weights(cluster, await cluster.operator.manifest())
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        await until(lambda: storage.ledger.write(transactions.rescue("an id")))
        before = await ledger()
        assert "restore a backup" in await cli.error("nodes", "declare-lost", "storage-0")
        after = await ledger()
    assert not json.decode(after.pop(records.RESCUE), type=records.Rescue).is_finished
    assert after == {key: value for key, value in before.items() if key != records.RESCUE}


@pytest.mark.parametrize("lost", ["v0/*-weights*", "v0/*-manifest*"])
async def test_a_broken_first_models_dropped_receipts_are_listed(cli, pair, lost):
    await upload(pair, "unlucky", 0)
    await pair.aggregators[0].kill()
    lose(pair, lost)
    assert "NO WHOLE VERSION" in await rescue(cli, pair)
    await cli.text("resume", "--name=de", "--last-version=0", "--without-privacy")
    number = (await cli.json(*REVIVE))["version"]
    await cli.text("resume", "--name=default", "--last-version=0", "--without-privacy")
    with mock.patch("layerfold.cli.receipts.print", create=True) as printed:
        await cli.text("receipts", number, "--maker=maker-0", "--name=default")
    assert "Not honoured: unlucky" in printed.call_args.args[0]


async def test_a_lost_models_dropped_receipts_are_printed(cli, pair):
    async with phone(pair) as client:
        invitation = await client.invitation(Profile(2), ["de"])
        receipt = await client.submit(invitation, {0: np.full(72, 0.01, np.float32)}, 1)
    lose_frozen_weights(pair, await pair.operator_of("de").manifest())
    assert f"Not honoured: maker-0/{receipt.phone}, layers [0]" in await rescue(cli, pair)


async def test_an_older_broken_backup_gets_the_account_of_the_newest(
    cli, start_cluster, restored, tiny_settings
):
    cli.use(old := await start_cluster(private(tiny_settings)))
    lose_frozen_weights(old, await old.operator.manifest())
    await cli.error("backup", "safe")
    older = Backup(Path("safe")).path
    await play(old, "default")
    spent = await spent_by(old, "default")
    await cli.error("backup", "safe")
    assert await spent_by(await restored(older), "default") >= spent > 0


@pytest.mark.parametrize("is_broken", [False, True])
async def test_a_rescue_keeps_spending_that_was_declared_after_the_last_version(cli, pair, is_broken):
    first = await pair.operator.manifest()
    async with forgotten(cli, pair, lambda: is_broken and lose_frozen_weights(pair, first)):
        await cli.text("pause")
        await cli.text("settings", "--name=default", *BUDGET, "--set=privacy.spent_at_least=6")
    assert (await config_of(pair, None)).declared_rho == pytest.approx(RHO_OF_6)


@pytest.fixture
async def lost_model(cli, pair, tiny_checkpoint, tiny_settings):
    """`fr` has a budget of 8, and was then declared to have spent 9 of 12. Gives its scope."""
    async with forgotten(cli, pair):
        ref = await pair.add_model("fr", tiny_checkpoint, private(tiny_settings))
        await play(pair, "fr")
        await cli.text("pause", "--name=fr")
        await cli.text("settings", "--name=fr", "--set=privacy.epsilon=12", "--set=privacy.spent_at_least=9")
    await cli.text("resume", "--last-version=0", "--without-privacy", "--yes")
    return model_ids.scope_of(ref.model)


@pytest.mark.parametrize("left", ["both", "the ledger", "the disks, as release 0.6.0 left them"])
async def test_whatever_is_made_of_a_lost_model_has_its_declared_spending(cli, pair, lost_model, left):
    assert (await overview(cli))["privacy"]["epsilon"] >= 8.99
    if left == "the ledger":
        lose(pair, "*/*-declared*")
    elif left != "both":
        async with connect(pair.storage_urls) as storage:
            gone = scopes.key_in(lost_model, records.CONFIG)
            await storage.ledger.write(Transaction("test", {}, {}, [gone]))
    await cli.text("init", "--from=fr:latest", "--name=copy")
    assert await spent_by(pair, "copy") >= 8.99

    await cli.text("backup", "safe")
    await cli.text("export", "saved", "--disk=safe/lost", "--name=fr")
    await cli.text("init", "saved", "--name=exported", "--set=quorum=2")
    assert await spent_by(pair, "exported") >= 8.99


async def test_a_node_mends_a_lost_models_declaration(pair, lost_model):
    await (node := pair.storage[0]).kill()
    lose(pair, "*/*-declared*")
    await node.start()
    await until(lambda: any(node.data_dir.glob("blobs/*/*-declared*")))
    assert await salvage.declared_rho(salvage.Directories([node.data_dir], lost_model)) > RHO_OF_6


async def test_a_model_with_no_manifest_still_counts_with_its_declared_spending(cli, pair):
    await cli.text("pause", "--name=default")
    await cli.text("settings", "--name=default", *BUDGET, "--set=privacy.spent_at_least=6")
    await pair.aggregators[0].kill()
    lose(pair, "v0/*-manifest*")
    await cli.error("backup", "safe")
    assert Backup(Path("safe")).index.accounts.spent == {"": pytest.approx(RHO_OF_6)}
