"""A cluster that went back overrules no backup, and nor does a release that cannot read one."""

import asyncio
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.cli import control
from layerfold.operator import catalogue, models
from layerfold.operator.backup import Backup
from layerfold.operator.backup_folder import Folder, read_index
from layerfold.protocol import names, records, tokens
from layerfold.storage import connect, every_model, scopes
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Transaction
from tests.kit import releases
from tests.kit.coming_back import BUDGET, config_of, pair, restored
from tests.kit.rescues import forgotten
from tests.kit.several import overview, play, private

__all__ = ["pair", "restored"]
SAFE = Path("safe")
RESUME = "resume", "--last-version=9", "--without-privacy", "--yes"


async def taken(cli, *options):
    return Path((await cli.json("backup", SAFE, *options))["index"])


async def is_held(cluster, name, lets_go=False):
    async with connect(cluster.storage_urls) as storage:
        ledger = scopes.ledger_of(storage.ledger, await models.find(storage.ledger, name))
        if lets_go:
            await ledger.write(Transaction("test", {}, {records.CHANNELS: b"{}"}))
        channels = catalogue.makers_channels(await ledger.read(records.CHANNELS))
    return any(channel.is_held for channel in channels.values())


def losing(cluster, pattern):
    return lambda: [path.unlink() for path in list(cluster.storage[0].data_dir.glob(f"blobs/{pattern}"))]


async def test_a_rescued_clusters_backup_takes_away_no_masks_holders_or_hold(
    cli, start_cluster, maskable_settings, restored
):
    cli.use(cluster := await start_cluster(maskable_settings, holders=3))
    seats = (await config_of(cluster, None, lambda config: replace(config, holders={}))).holders
    async with forgotten(cli, cluster):
        await config_of(cluster, None, lambda config: replace(config, holders=seats))
        await cli.text("settings", "--set=goal=14", "--set=masks.least_phones=14")
        await cli.text("channel", "hold", "--maker=maker-0")
        good = await taken(cli)
    assert not (await config_of(cluster, None)).settings.masking
    assert f"Kept {good.name} too" in await cli.text("backup", SAFE, "--keep=1")
    config = await config_of(new := await restored(SAFE), None)
    assert (config.settings.masking.least_phones, config.holders) == (14, seats)
    assert await is_held(new, "default")


@pytest.mark.parametrize("how", ["restore", "rescue"])
async def test_an_operator_can_still_loosen_what_the_cluster_came_back_with(cli, pair, restored, how):
    await cli.text("channel", "hold", "--maker=maker-0", "--name=de")
    await taken(cli)
    if how == "restore":
        pair = await restored(SAFE)
    else:
        async with forgotten(cli, pair):
            pass
        await taken(cli)
    await cli.text(*RESUME)
    await is_held(pair, "de", lets_go=True)
    newest = await taken(cli, "--keep=1")
    assert set(SAFE.glob("backup-*")) == {newest}
    assert not await is_held(await restored(SAFE), "de")


@pytest.mark.parametrize("name", ["default", "de"])
async def test_the_last_copy_of_a_pinned_version_outlasts_a_rescue_that_lost_it(cli, pair, name):
    async with forgotten(cli, pair, losing(pair, "v1*/*")):
        await play(pair, name)
        await cli.text("pin", 1, f"--name={name}")
        only = await taken(cli)
    await cli.text(*RESUME)
    for _ in range(2):
        newest = await taken(cli, "--keep=1")
    assert set(SAFE.glob("backup-*")) == {only, newest}
    await Backup(only).verify()


async def test_a_model_that_only_an_older_backup_names_keeps_its_spending_and_its_hold_until_given_up(
    cli, pair, restored, tiny_checkpoint, tiny_settings
):
    older = await taken(cli)
    async with forgotten(cli, pair, lambda: losing(pair, f"*_{scope}/*")()):
        scope = (await pair.add_model("fr", tiny_checkpoint, private(tiny_settings))).model.partition(".")[2]
        await cli.text("channel", "hold", "--maker=maker-0", "--name=fr")
        await play(pair, "fr")
        only = await taken(cli)
    await taken(cli, "--keep=1")
    assert not older.exists() and set(Backup(SAFE).absent_models()) == {f"fr.{scope}"}
    new = await restored(SAFE)
    assert (await overview(cli))["privacy"]["epsilon"] >= 8 - 1e-6
    await cli.text(*RESUME)
    await new.add_model("fr", tiny_checkpoint, private(tiny_settings))
    assert await is_held(new, "fr")

    only.unlink()
    await taken(cli, "--keep=1")
    assert not any(SAFE.glob(f"models/{scope}/files/*"))


async def tighten(cli, key):
    await cli.text("settings", "--name=de", "--set=quorum=3", "--set=goal=3", *BUDGET)
    await cli.text("makers", "revoke", "bolt", tokens.key_id(key))
    await cli.text("channel", "hold", "--maker=maker-0", "--name=de")


async def test_a_backup_of_a_later_format_is_heeded_and_left_whole(cli, pair, restored):
    await cli.text("makers", "add", "bolt", key := tokens.public_hex(Ed25519PrivateKey.generate()))
    older = await taken(cli)
    await tighten(cli, key)
    await play(pair, "default")
    newer = await taken(cli)
    needed = read_index(newer).files
    for path in Backup(newer).models["de"].path, newer:
        index = json.loads(path.read_bytes())
        index |= {"format": 99, "ledger_format": 99, "config": "of another shape", "channels": 0}
        data = json.dumps(index).encode()
        path.rename(path.with_suffix(f".{names.digest(data)}")).write_bytes(data)

    assert "To take an older backup, name it" in await cli.error("restore", SAFE, "--check")
    config = await config_of(new := await restored(older), "de")
    assert (config.settings.quorum, config.settings.budget.epsilon) == (3, 8) and "bolt" not in config.makers
    assert await is_held(new, "de")
    await taken(cli, "--keep=1")
    assert len(set(SAFE.glob("backup-*"))) == 2 and all((SAFE / "files" / name).exists() for name in needed)


AS_0_7_0 = """
import pathlib, sys
from layerfold.errors import LayerfoldError
from layerfold.operator import restore
from layerfold.operator.backup import Backup

first = Backup(pathlib.Path(sys.argv[1]))
settings = restore.restored_settings(own := first.models["de"], first)
is_held = restore._channels(own, first)["maker-0"].is_held
print(settings.quorum, settings.budget.epsilon, sorted(restore.restored_makers(first)).count("bolt"), is_held)
try:
    Backup(first.folder.path)
except LayerfoldError as error:
    print(error)
"""


async def test_release_0_7_0_heeds_the_backups_that_were_taken_after_the_upgrade(cli, pair, tmp_path):
    await cli.text("makers", "add", "bolt", key := tokens.public_hex(Ed25519PrivateKey.generate()))
    with mock.patch("layerfold.operator.backup_model.ledger_format.stated", return_value=7):
        older = await taken(cli)
    await tighten(cli, key)
    await taken(cli, "--keep=2")
    env = releases.environment_of("0.7.0", tmp_path / "release")
    said = subprocess.check_output([sys.executable, "-c", AS_0_7_0, older], env=env, text=True)
    assert said.startswith("3 8.0 0 True\n") and "To take an older backup, name it" in said

    (stub,) = Folder(SAFE).listing().stubs
    assert "only the safeguards" in await cli.error("restore", stub, "--check")
    await taken(cli, "--keep=1")
    assert len(list(SAFE.rglob("backup-*"))) == 2, "one for each model, once 0.7.0 has nothing to restore"


@pytest.mark.parametrize("when", ["asking", "writing", "writing, with no pause"])
async def test_a_resume_of_more_models_than_one_transaction_holds_says_what_it_paid(
    cli, start_cluster, restored, tiny_checkpoint, tiny_settings, when
):
    cli.use(old := await start_cluster(private(tiny_settings)))
    await old.add_model("de", tiny_checkpoint, private(tiny_settings))
    await taken(cli)
    new, word, rivals = await restored(SAFE), ("resume", "--spent=7", "--yes"), []

    def overtake(*_):
        first = new.operator_of("default")
        rivals.append(
            lambda: first.change_retention({"versions": 9}) if "no pause" in when else first.pause()
        )
        with ThreadPoolExecutor() as threads:
            threads.submit(asyncio.run, rivals[0]()).result()

    async def write(ledger, transaction, sound=LedgerClient.write):
        done = await sound(ledger, transaction)
        if not rivals and any(
            key.startswith(records.SCOPES) and key.endswith(records.CONFIG) for key in transaction.puts
        ):
            overtake()
        return done

    hook = (control, "confirm", overtake) if when == "asking" else (LedgerClient, "write", write)
    with mock.patch.object(every_model, "fits", return_value=False), mock.patch.object(*hook):
        said = await (cli.text if "no pause" in when else cli.error)(*word)
    if when == "asking":
        assert "changed nothing" in said and not (await config_of(new, "de")).loss.settlement
    elif when == "writing":
        assert "changed nothing" not in said and "lost rounds of de are paid for" in said
        assert "de was paid for earlier" in await cli.text(*word)
    else:
        assert "Resumed 2 models" in said


async def test_a_restore_into_a_cluster_with_a_model_asks_for_an_empty_one(cli, pair):
    assert "whose nodes are empty" in await cli.error("restore", await taken(cli))
