"""The metrics and their alert rules, and what `status` remembers of servers and backups."""

import asyncio
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import aiohttp
import prometheus_client
import pytest
import tomli_w
from prometheus_client.parser import text_string_to_metric_families

from layerfold.holder import metrics as holder_metrics
from layerfold.operator import survey
from layerfold.operator.settings import load
from layerfold.protocol import tokens
from layerfold.storage.node.listener import MAX_CONNECTIONS
from tests.kit import several
from tests.kit.operating import status_says
from tests.storage.rig import until
from tests.trust.callers import call

DEPLOY = Path(__file__).parents[2] / "deploy"


async def scrape(url, token=None):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    async with aiohttp.ClientSession(headers=headers) as session, session.get(f"{url}/metrics") as response:
        if not response.ok:
            return response.status
        text = await response.text()
    samples = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
    found = {
        (sample.name.removeprefix("layerfold_"), *sample.labels.values()): sample.value for sample in samples
    }
    return found | {"text": text}


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")
def test_the_alert_rules_fire_when_they_should():
    subprocess.run(["promtool", "test", "rules", DEPLOY / "alerts_test.yml"], check=True)


async def test_every_metric_in_the_rules_is_exported_and_makers_are_named_only_to_a_token(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    [url], viewer = cluster.urls, tokens.sign(cluster.operator_key, "viewer")
    await cli.text("settings", "--set", "privacy.epsilon=8", "--set", "learning.optimiser=muon")
    await cli.text("settings", "--set", "privacy.layers=2")
    await cli.text("end-round", "--yes")
    assert (await scrape(url, viewer))["cluster_backup_time_seconds",] == 0
    await cli.text("backup", "backups")
    backup, found = (await cli.json("status"))["backup"], await scrape(url, viewer)
    assert (backup["version"], backup["taken_at"]) == (1, found["cluster_backup_time_seconds",])
    assert (found["cluster_maker_phones", "maker-3"], found["cluster_epsilon_budget",]) == (0, 8)
    used = set(re.findall(r"\b(?:layerfold|process)_\w+", (DEPLOY / "alerts.yml").read_text()))
    of_a_holder = prometheus_client.generate_latest(holder_metrics.registry).decode()
    assert used <= set(re.findall(r"# TYPE (\w+)", found["text"] + of_a_holder))

    first_layer = (await cli.json("status"))["round"]["first_layer"]
    assert first_layer > 0 and (await cli.text("status")).count("below Q") == 4 - first_layer

    assert "maker-" not in (await scrape(url))["text"]
    assert await scrape(url, tokens.sign(cluster.maker_keys["maker-0"], "maker", maker="maker-0")) == 403
    await cluster.storage[0].kill()
    for found in await asyncio.gather(scrape(url, viewer), scrape(url, "nonsense")):
        assert found["cluster_ledger_up",] == 0 and "storage-0" not in found["text"]


async def test_status_advises_on_an_aggregator_that_has_lost_the_ledger_too(cli, start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(DEPLOY.parent), os.pathsep)
    cli.use(cluster := await start_cluster(storage_nodes=3, module="tests.operator.faulty"))
    await (other := cluster.add_aggregator()).start()
    await other.ready()
    (other.directory / "firewall").write_text(" ".join(cluster.storage_urls[1:]))
    cut_at_s = time.monotonic()

    async def has_lost_the_ledger():
        """It believes for 10 s that a node serves it."""
        asked_after_s = time.monotonic() - cut_at_s
        status, _ = await call(other.url + "/v1/admin/release", "GET", cluster.operator_token)
        assert status == 503 or asked_after_s < 12
        return status == 503

    await until(has_lost_the_ledger)
    warnings = json.loads((await cli.run("status", "--json"))[1])["warnings"]
    assert "cannot reach storage-1, storage-2, though others can: mend its network" in " ".join(warnings)

    async def said(path):
        async with session.get(cluster.urls[1] + path) as answer:
            assert answer.status == 503
            return await answer.text()

    async with aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {cluster.operator_token}"}
    ) as session:
        for text in await asyncio.gather(*map(said, ("/v1/admin/status", "/v1/admin/release", "/readyz"))):
            assert "storage-" not in text and "127.0.0.1" not in text


async def test_servers_that_have_gone_or_keep_restarting_are_remembered(cli, start_cluster):
    cli.use(cluster := await start_cluster(aggregators=2))
    (stays, goes), [node] = cluster.aggregators, cluster.storage
    await goes.kill()
    await status_says(cli, "`layerfold nodes forget aggregator-1`")
    assert (await scrape(stays.url, cluster.operator_token))["cluster_aggregator_up", goes.name] == 0
    assert "has gone" in await cli.error("nodes", "forget", stays.name)
    await cli.text("nodes", "forget", goes.name)
    assert (await cluster.status()).absent == []
    [line] = (
        one for one in map(json.loads, stays.log_path.read_text().splitlines()) if one["event"] == "operator"
    )
    assert line["key_id"] and line["changes"] == {"absent.aggregator-1": {"from": True, "to": False}}
    for _ in range(3):
        await node.kill()
        await node.start()
        await node.ready()
    await status_says(cli, "storage-0 keeps restarting: 4 times")


async def test_settings_with_only_a_token_say_what_they_lack(cli):
    Path("operator.toml").write_text(tomli_w.dumps({"aggregators": ["http://127.0.0.1"], "token_file": "t"}))
    assert "operator_key" in await cli.error("token", "viewer")
    assert "`storage`" in await cli.error("backup", "backups")


async def test_an_aggregator_that_took_an_empty_cluster_ends_once_the_real_disk_is_back(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    [server], [node] = cluster.aggregators, cluster.storage
    await asyncio.gather(server.kill(), node.kill())
    real = node.data_dir.rename(node.directory / "unmounted")
    await node.start()
    logged = len(server.log_path.read_text())
    await server.start(wait=False)
    async with asyncio.timeout(60):
        while "no model" not in server.log_path.read_text()[logged:]:
            await asyncio.sleep(0.1)
        await node.stop()
        shutil.rmtree(node.data_dir)
        real.rename(node.data_dir)
        await node.start()
        while server.running:
            await asyncio.sleep(0.1)
    await server.start()  # As its unit would.
    await server.ready()
    assert (await cli.json("status"))["version"] == 0


async def test_status_does_not_wait_for_an_aggregator_that_the_cluster_has_given_up(
    cli, start_cluster, monkeypatch
):
    cli.use(cluster := await start_cluster(aggregators=2))
    cluster.aggregators[0].pause()
    await status_says(cli, "GONE since")
    monkeypatch.setattr(survey, "_ANSWER_S", 3600)
    async with asyncio.timeout(60):
        found = await survey.diagnose(load(cluster.config_path), 1)
    assert f"Aggregator {cluster.urls[0]} has not answered" in found.warnings


async def test_a_revert_is_listed_after_its_version_has_left_the_history(cli, start_cluster, train_round):
    cli.use(cluster := await start_cluster())
    await train_round(cluster)
    first = await cluster.operator.revert(0)
    await status_says(cli, f"Version {first}\n")
    second = await cluster.operator.revert(1)
    await status_says(cli, f"Version {second}\n")
    status = await cluster.operator.status(1)
    assert [(each.version, each.reverted_to) for each in status.reverts] == [(first, 0), (second, 1)]


def test_the_unit_allows_a_thread_for_each_connection():
    [most] = re.findall(r"(?m)^TasksMax=(\d+)$", (DEPLOY / "layerfold-storage.service").read_text())
    assert int(most) > MAX_CONNECTIONS + 1000


async def test_metrics_count_a_second_models_warnings_of_holders(
    start_cluster, tiny_checkpoint, maskable_settings
):
    cluster = await start_cluster(holders=1)
    await cluster.add_model("de", tiny_checkpoint, maskable_settings)
    await cluster.operator_of("de").change_settings({"masks": {"bits": 12}, "goal": 100})
    await cluster.holders[0].kill()
    await several.metrics_have(cluster, 'layerfold_cluster_warnings{model="de"} 1.0')
