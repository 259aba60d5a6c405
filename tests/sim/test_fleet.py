"""The fleet and the client against real servers."""

import asyncio
import importlib.util
from collections import Counter, defaultdict

import numpy as np
import pytest
import tomli_w
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from layerfold.sim.bench.timeline import table
from layerfold.sim.fleet import Churn, Fleet, FleetSettings
from layerfold.sim.phones.population import Population
from layerfold.support import config
from tests.kit.bodies import encode_update
from tests.kit.clients import phone as client_of
from tests.kit.json_command import layerfold
from tests.kit.links import request_in, watched_link

EVERY_FATE = Churn(vanish=0.3, late=0.1, cut=0.15, lost_receipt=0.15, duplicate=0.15)


class Trainers:
    """A source that works as real phones do: it downloads the model and encodes deltas of its own."""

    async def update(self, phone, invitation, client):
        layout, rng = (await client.download(invitation)).manifest.layout, np.random.default_rng(phone.seed)
        deltas = {i: rng.standard_normal(72, np.float32) for i in range(phone.profile.reach, 4)}
        return encode_update(layout, deltas, phone.examples, ["float32", "bfloat16", "int8"][phone.index % 3])


async def test_rounds_with_every_kind_of_churn_count_each_receipt_once(start_cluster, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, goal=80), aggregators=2)
    settings = FleetSettings(churn=EVERY_FATE, downloads="bfloat16")
    fleet = Fleet(cluster.urls, cluster.maker_keys, Population(layers=4), Trainers(), settings)
    reports = [report async for report in fleet.rounds(2)]

    assert [(report.manifest.version, report.problems) for report in reports] == [(1, []), (2, [])]
    assert all(report.manifest.round.phones >= 80 for report in reports)
    outcomes = [outcome for report in reports for outcome in report.outcomes]
    ends = Counter((outcome.fate, outcome.result) for outcome in outcomes)
    assert all(ends[fate, "counted"] for fate in ("plain", "cut", "lost_receipt", "duplicate"))
    assert ends["vanish", "vanished"] and ends["late", "stale"]
    assert all(outcome.sent_bytes == 0 for outcome in outcomes if outcome.fate == "late")
    files = [reports[0].manifest.frozen, *(layer.bfloat16 for layer in reports[0].manifest.layers)]
    assert {one.downloaded_bytes for one in outcomes if one.receipt} == {
        sum(file.size_bytes for file in files)
    }


async def test_a_phone_with_connections_of_its_own_uploads_on_that_of_its_check_in(start_cluster):
    cluster, by_connection = await start_cluster(), defaultdict(list)

    async def note(data, writer):
        by_connection[writer].extend(filter(None, [request_in(data)]))

    calm = Churn(vanish=0, late=0, cut=0, lost_receipt=0, duplicate=0)
    async with watched_link(cluster.urls[0], note) as url:
        settings = FleetSettings(churn=calm, shares_lines=False)
        fleet = Fleet([url], cluster.maker_keys, Population(layers=4), Trainers(), settings)
        assert [report.problems async for report in fleet.rounds(1)] == [[]]
    assert {some.count("POST check-in") for some in by_connection.values()} == {0, 1}
    assert any(some[:1] == ["POST check-in"] and "PUT updates" in some for some in by_connection.values())


async def test_simulate_plays_rounds_of_a_population_smaller_than_its_workers(start_cluster):
    cluster = await start_cluster()
    status, lines, errors = await layerfold(
        "simulate", "-c", cluster.config_path, "--rounds", 3, "--population", 12, "--vanish", 0, "--json"
    )
    assert status == 0, errors
    assert [(line["version"], line["verified"]) for line in lines] == [(1, True), (2, True), (3, True)]


async def test_simulate_masks_for_holders_that_only_the_cluster_lists(start_cluster, maskable_settings):
    cluster = await start_cluster(replace(maskable_settings, goal=40, masks=MaskSettings()), holders=1)
    cluster.config_path.write_text(tomli_w.dumps(config.read_toml(cluster.config_path) | {"holders": {}}))
    status, lines, errors = await layerfold("simulate", "-c", cluster.config_path, "--vanish", 0, "--json")
    assert status == 0 and lines[0]["verified"], errors


async def test_simulate_plays_only_the_model_that_it_names(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster()
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    await cluster.operator_of("de").version()
    command = "simulate", "-c", cluster.config_path, "--population", 12, "--vanish", 0, "--json"
    assert "Pass --name" in (await layerfold(*command))[2]
    status, lines, errors = await layerfold(*command, "--name=de")
    assert (status, [line["verified"] for line in lines]) == (0, [True]), errors
    assert (await cluster.operator.version()).version == 0


async def test_slices_verify_together_and_not_alone(start_cluster, tiny_settings, tmp_path):
    cluster = await start_cluster(replace(tiny_settings, goal=21))
    files = [tmp_path / f"{index}.json" for index in range(2)]
    options = ["-c", cluster.config_path, "--phones", 21, "--processes", 1]
    runs = [
        layerfold("bench", "slice", index, 2, "--out", file, *options) for index, file in enumerate(files)
    ]
    assert [lines[0]["acknowledged"] for _, lines, _ in await asyncio.gather(*runs)] == [11, 10]

    status, (together,), _ = await layerfold("bench", "verify", *files, "--json")
    assert (status, together["acknowledged"], together["verified"]) == (0, 21, True)
    assert together["steady_mb_per_second"] > 0
    status, (alone,), _ = await layerfold("bench", "verify", files[0], "--json")
    assert (status, alone["verified"]) == (1, False)


async def test_slices_play_several_models_and_give_a_timeline(start_cluster, tmp_path):
    cluster = await start_cluster()
    options = ["-c", cluster.config_path, "--phones", 60, "--speed", 50]
    rules = "invite_s=60", "deadline_s=300", "return_rate=0.1", "quorum_wait_s=0"
    status, _, errors = await layerfold(
        "bench", "add-models", 2, *options, *(f"--set={one}" for one in rules)
    )
    assert status == 0, errors
    files = [tmp_path / f"{index}.json" for index in range(2)]
    options += ["--models", 2, "--processes", 1]
    await asyncio.gather(
        *(layerfold("bench", "slice", index, 2, "--out", file, *options) for index, file in enumerate(files))
    )
    logs = [f"--log={node.log_path}" for node in cluster.aggregators]
    status, (result,), errors = await layerfold("bench", "verify", *files, *logs, "--json")
    assert (status, result["totals_recomputed"], set(result["by_model"])) == (0, 2, {"m0", "m1"}), errors
    assert result["acknowledged"] >= 60
    assert all(min(one["steps_s"]) >= 0 for one in result["timeline"]["slowest_closes"])
    assert "| the whole close, over models |" in table.markdown(result)


@pytest.mark.parametrize(("flags", "layer_gb"), [([], 75e-6), (["--lean", "--downloads", "--tls"], 13e-6)])
async def test_bench_measures_and_verifies_a_round(flags, layer_gb):
    quick = ["--aggregator-set", "commit_interval_s=0.1", "--storage-nodes", 1, "--aggregators", 1]
    quick.append("--timeline")
    status, lines, errors = await layerfold(
        "bench", "--phones", 30, "--model", "small", "--processes", 2, "--seed", 1, *quick, *flags, "--json"
    )
    assert status == 0, errors
    result = lines[-1]
    assert (result["acknowledged"], result["verified"]) == (30, True)
    assert result["uploaded_gb"] == pytest.approx(30 * 4 * layer_gb, rel=0.3, abs=0.001)
    for name in "round_seconds", "server_core_seconds", "receipt_p99_seconds", "close_seconds":
        assert result[name] > 0
    work = result["timeline"]["work"]
    changed = result["timeline"]["versions"]["changed_layers"]
    assert changed and (work["receipts"], work["parameters"]) == (30, changed * 18_750)
    assert "| Core-seconds |" in table.markdown(result)
    threads, whole = result["aggregator_core_seconds_by_thread"], result["server_core_seconds"]
    assert 0 < threads["loop"] < whole
    assert result["server_core_seconds_without_downloads"] == pytest.approx(
        whole - threads["downloads"], abs=0.002
    )


async def test_a_storm_holds_slow_uploads_open_while_fast_phones_finish():
    small = ["--model", "small", "--aggregators", 1, "--processes", 1, "--seconds", 2]
    status, lines, errors = await layerfold(
        "bench", "storm", "slow", "--connections", 20, "--fast-phones", 2, *small, "--json"
    )
    assert status == 0, errors
    assert lines[-1]["answers"] == {"held_open": 20}
    assert lines[-1]["fast_phones_during"]["acknowledged"] == 2


def test_a_fleet_without_the_makers_keys_says_so():
    with pytest.raises(LayerfoldError, match="private key of maker-0"):
        Fleet(["http://127.0.0.1:1"], {}, Population(), Trainers(), FleetSettings())


SCHEMES = {
    "plain": {},
    "masked": {"masks": MaskSettings()},
    "private": {"privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)},
}


@pytest.mark.parametrize("kind", SCHEMES)
async def test_a_round_that_had_begun_is_verified_and_the_others_are_noted(
    start_cluster, maskable_settings, kind
):
    settings = replace(maskable_settings, goal=40, **SCHEMES[kind])
    cluster = await start_cluster(settings, holders=int(kind == "masked"))
    async with client_of(cluster, "earlier") as client:
        invitation = await client.invitation(Population(layers=4).phone(0).profile)
        layer = (invitation.private_layers or [3])[0]
        size = (await client.manifest(invitation)).layout.layers[layer].size
        receipt = await client.submit(invitation, {layer: np.full(size, 0.01, np.float32)}, 1)
    command = "simulate", "-c", cluster.config_path, "--rounds", 2, "--vanish", 0, "--json"
    status, lines, errors = await layerfold(*command)
    assert (status, [line["problems"] for line in lines]) == (0, [[], []]), errors
    assert [(line["from_other_clients"], line["layers_not_recomputed"]) for line in lines] == [
        (1, [one.layer for one in receipt.layers]),
        (0, []),
    ]


@pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="needs PyTorch")
async def test_training_another_model_than_the_standin_is_refused_before_any_check_in(start_cluster):
    cluster = await start_cluster(aggregators=1)
    status, _, errors = await layerfold("simulate", "-c", cluster.config_path, "--train", "--workers", 1)
    assert status == 1 and "not the stand-in" in errors
    assert (await cluster.status()).round.invited == 0
