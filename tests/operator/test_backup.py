import asyncio
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator.backup import Backup, back_up
from layerfold.operator.client import OperatorClient
from layerfold.operator.restore import fresh_number, restore
from layerfold.protocol import tokens
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.reasons import Refusal
from layerfold.storage import connect
from layerfold.storage.node.datadir import read_memory
from layerfold.support.tasks import each
from tests.aggregator.phones import until
from tests.kit.operating import manifest_of
from tests.storage.rig import until as eventually
from tests.trust.callers import call


async def test_a_restore_never_reuses_a_version_or_release_number(
    cli, start_cluster, train_round, tiny_settings
):
    cluster = await start_cluster(replace(tiny_settings, learning=LearningSettings(optimiser="adam")))
    key = cluster.maker_keys["maker-0"]
    token = tokens.sign(key, "phone", maker="maker-0", subject="p0")
    cli.use(cluster)
    saved_ticket, saved_receipt = (await train_round(cluster))[0]
    saved = await manifest_of(cluster)
    unreleased = (await cli.json("backup", "safe"))["index"]
    await cli.text("release", 0)
    await cli.text("backup", "safe")
    lost_ticket, lost_receipt = (await train_round(cluster))[0]
    versions, releases = [2], [(await cli.json("release", 2))["number"]]
    assert "already has a model" in await cli.error("restore", "safe")

    for source in ("safe", "safe", unreleased):
        for node in cluster.aggregators + cluster.storage:
            await node.kill()
        cluster = await start_cluster(checkpoint=None)
        cli.use(cluster)
        came_back = await cli.json("restore", source)
        number = came_back["version"]
        assert came_back["makers"]["maker-0"] == [tokens.key_id(tokens.public_hex(key))]
        assert bool(came_back["release_then"]["target"]) == (source != unreleased)
        await cluster.ready()
        restored = await manifest_of(cluster)
        assert restored.version == number > max(versions)
        assert (restored.layers, restored.learning, restored.round) == (saved.layers, saved.learning, None)
        assert await manifest_of(cluster, 1) == saved
        status = await cluster.status()
        assert status.paused and status.release is None
        assert [old.version for old in status.history] == [0, 1, number]

        async with Client(cluster.urls, token) as phone:
            assert await phone.receipt(saved_ticket, saved_receipt.digest) == saved_receipt
            with pytest.raises(Refusal, match="no_longer_known"):
                await phone.receipt(lost_ticket, lost_receipt.digest)
            with pytest.raises(Refusal, match="not_found"):
                await phone.release()
        assert "no earlier release" in await cli.error("rollback")
        await cli.text("resume", "--without-privacy")
        lost_ticket, lost_receipt = (await train_round(cluster, key))[0]
        assert (await manifest_of(cluster)).layers[0].steps == 2
        versions.append(number + 1)
        releases.append((await cli.json("release", number + 1))["number"])
        assert releases[-1] > max(releases[:-1])


async def test_a_damaged_or_interrupted_restore_changes_nothing_and_can_be_repeated(
    cli, start_cluster, train_round, tiny_checkpoint, tiny_settings
):
    source = await start_cluster()
    cli.use(source)
    await train_round(source)
    assert (await cli.json("backup", "newest", "--versions", 1))["versions_with_weights"] == 1
    whole = await cli.json("backup", "safe")
    assert await cli.json("restore", "safe", "--check") == whole
    assert Path(whole["index"]).stat().st_mode & 0o077 == 0
    with pytest.raises(LayerfoldError, match="clock"):
        fresh_number(Backup(Path("safe")), time.time() - 3600)

    assert fresh_number(Backup(Path("safe")), 0, above=10**15) == 10**15 + 1000

    shutil.copytree("safe", "good")
    target = await start_cluster(checkpoint=None)
    cli.use(target)
    damaged = next(Path("safe/files").glob("v0-weights*"))
    damaged.write_bytes(damaged.read_bytes()[:-1])
    assert f"{damaged.name} is damaged" in await cli.error("restore", "safe")
    assert not list(target.storage[0].data_dir.glob("blobs/v*/*"))

    class Full:
        async def health(self):
            return []

        def use(self, storage):
            pass

        async def put(self, blobs, storage):
            raise Unavailable("the disks are full")

    async with connect(target.storage_urls) as storage:
        with pytest.raises(Unavailable):
            await restore(storage.ledger, Full(), Backup(Path("good")), target.operator_key, patience_s=0)
    with pytest.raises(LayerfoldError, match="restore into this cluster has begun"):
        await target.init(tiny_checkpoint, tiny_settings)
    await cli.text("restore", "newest")
    await target.ready()
    assert "not kept" in await cli.error("export", "out", "--version", 0)

    cli.use(source)
    await cli.text("backup", "safe")
    await cli.text("restore", "safe", "--check")
    cli.use(await start_cluster())
    assert "another cluster" in await cli.error("backup", "safe")


async def test_a_backup_that_retention_overtakes_is_still_whole(start_cluster, train_round, tmp_path):
    cluster = await start_cluster()
    await train_round(cluster)
    old_layer = (await manifest_of(cluster, 0)).layers[0].float32.name

    class Overtaken:
        async def get(self, name):
            if name == old_layer:
                files = list(cluster.storage[0].data_dir.rglob(name))  # Its folder is about to vanish.
                await cluster.operator.change_retention({"versions": 1})
                async with asyncio.timeout(60):
                    while any(path.exists() for path in files):
                        await asyncio.sleep(0.1)
            return await storage.blobs.get(name)

    async with connect(cluster.storage_urls) as storage:
        summary = await back_up(storage.ledger, Overtaken(), tmp_path / "safe")
    assert (summary.version, summary.versions_with_weights) == (1, 1)
    assert await Backup(tmp_path / "safe").verify() == summary


async def test_a_backup_that_rounds_keep_overtaking_saves_all_but_the_optimisers_state(
    start_cluster, train_round, tiny_settings, tmp_path, monkeypatch
):
    cluster = await start_cluster(replace(tiny_settings, learning=LearningSettings()))
    await train_round(cluster)
    monkeypatch.setattr("layerfold.operator.backup_model._ATTEMPTS", 1)
    asked = []

    class TooSlow:
        async def get(self, name):
            asked.append(name)
            if "-state." in name:
                raise Missing(name)
            return await storage.blobs.get(name)

    monkeypatch.setattr(
        "layerfold.operator.backup_model.each", lambda items, work, at_once=1: each(items, work, 1)
    )
    async with connect(cluster.storage_urls) as storage:
        summary = await back_up(storage.ledger, TooSlow(), tmp_path / "safe")
    assert "-state." in next(name for name in asked if "-manifest." not in name)
    assert summary.lacks_state and (await Backup(tmp_path / "safe").verify()).version == 1


async def test_earlier_backups_lose_their_receipts_when_the_cluster_has(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    first = (await cli.json("backup", "safe"))["index"]
    await cli.text("backup", "safe")
    assert len(list(Path("safe/files").glob("v1-receipts.*"))) == 1

    async def has_forgotten():
        code, _ = await cli.run("receipts", 1, "--maker", "maker-0")
        return code != 0

    await cli.text("retention", "--receipt-days", 0.000001, "--yes")
    await until(has_forgotten)
    await cli.text("retention", "--receipt-days", 7)
    await train_round(cluster)
    await cli.text("backup", "safe")
    assert [path.name.partition(".")[0] for path in Path("safe/files").glob("*-receipts.*")] == [
        "v2-receipts"
    ]

    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", first)
    await restored.ready()
    assert (await manifest_of(restored, 1)).round.phones == 4
    maker = OperatorClient(
        restored.urls, tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0")
    )
    with pytest.raises(Refusal, match="no longer kept"):
        await maker.receipts(1)


async def test_a_lost_rounds_ticket_is_not_called_bad_when_its_key_was_lost_too(
    cli, start_cluster, train_round
):
    cli.use(cluster := await start_cluster())
    [(kept, _), *_] = await train_round(cluster)
    await cli.text("backup", "safe")
    await cli.text("keys", "generate", "root")
    await cli.text("keys", "replace", "root")
    await cluster.operator.status()
    [(lost, receipt), *_] = await train_round(cluster)
    cli.use(restored := await start_cluster(checkpoint=None))
    await cli.text("restore", "safe")
    await restored.ready()
    for ticket, reason in ((lost, "no_longer_known"), (kept + "0", "bad_ticket"), ("x.y", "bad_ticket")):
        _, problem = await call(f"{restored.urls[0]}/v1/updates/{receipt.digest}", "GET", ticket)
        assert problem["reason"] == reason


async def test_a_restore_keeps_the_list_of_reverts(cli, start_cluster):
    cli.use(old := await start_cluster())
    for _ in range(2):
        await cli.text("revert", 0, "--yes")
    await cli.text("backup", "safe")
    before = (await old.status()).reverts
    cli.use(cluster := await start_cluster(checkpoint=None))
    await cli.text("restore", "safe")
    await cluster.ready()
    assert (await cluster.status()).reverts == before and len(before) == 2


async def test_a_backup_is_taken_and_restored_beside_suspended_votes(cli, start_cluster, train_round):
    async def with_a_dead_node(**options):
        cluster = await start_cluster(
            storage_nodes=3, storage_settings={"suspend_vote_after_s": 2}, **options
        )
        *alive, dead = cluster.storage
        await dead.kill()
        await eventually(lambda: all(read_memory(node.data_dir).proven_removals for node in alive))
        cli.use(cluster)
        return cluster

    await train_round(source := await with_a_dead_node())
    await cli.text("backup", "safe")
    saved, new = await manifest_of(source), await with_a_dead_node(checkpoint=None)
    await asyncio.gather(*(node.kill() for node in source.nodes))
    await cli.text("restore", "safe")
    for node in new.storage[:2]:
        await node.kill()
    await asyncio.gather(*(node.start() for node in new.storage[:2]))
    await asyncio.gather(*(node.ready() for node in (*new.storage[:2], *new.aggregators)))
    assert (await manifest_of(new)).version > saved.version
    await new.storage[2].start()
    await new.ready()
