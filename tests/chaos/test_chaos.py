"""Real runs of the chaos tool: clean seeds pass, and each planted bug is caught."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from layerfold.sim.chaos import harm, model, network, run
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.checker import check
from layerfold.sim.chaos.faults import models
from layerfold.sim.chaos.launch import launch
from layerfold.sim.chaos.node import LATE_LIVE_SUMS
from layerfold.sim.chaos.plan import Plan, Report
from layerfold.sim.chaos.planted import BUGS, STALE_VISITOR
from layerfold.sim.chaos.record import OF_DELETED, Deletion, Exchange, Record, Swept
from layerfold.sim.chaos.run import judge
from layerfold.sim.chaos.stage import Fault

PATIENT = ("--stall-seconds", "120")

pytestmark = pytest.mark.skipif(
    not (shutil.which("etcd") or (Path(sys.executable).parent / "etcd").exists()), reason="needs etcd"
)


def chaos(*arguments):
    command = [sys.executable, "-m", "layerfold", "chaos", "--json", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.stdout, done.stderr
    return done.returncode, json.loads(done.stdout.splitlines()[-1])


def make_live_sums_late(folder, last_round):
    (folder / "switches").mkdir()
    (folder / "switches" / LATE_LIVE_SUMS).write_text(str(last_round))


@pytest.mark.parametrize("seed", ["0", "1", "2 --private"])
def test_a_seed_keeps_every_promise(seed):
    status, report = chaos("--seed", *seed.split(), "--seconds", 8, "--storage-nodes", 3, *PATIENT)
    assert (status, report["violations"], report["stall"]) == (0, 0, None), report
    assert report["faults_fired"] >= 2
    assert report["acknowledged"] > 0 and report["layers_stepped"] > 0
    assert bool(report["faults_left_out"]) == bool(network.why_unavailable())


def test_models_stay_apart_and_the_checker_would_see_it_if_not(tmp_path):
    options = "--models", 2, "--seconds", 5, "--storage-nodes", 3, "--keep", tmp_path
    status, report = chaos(*options, "--fault", "*_model", "--fault", "crash_after_commit", *PATIENT)
    assert (status, report["violations"], report["stall"]) == (0, 0, None), report
    kept, (trial, *_) = Path(report["kept"]), tmp_path.glob("*/models/trial.*/record.jsonl")
    trespass = Exchange(ask="trespass", server="", subject="ticket", began_s=0, status=200)
    of_another = json.dumps({"version": 0, "manifest": "absent", "signature": "", "model": "other"})
    for path, forged in (
        (kept / "forged.swept", Swept("node", "1" * 16, "", 1)),
        (kept / "forged.swept", Swept("node", OF_DELETED, "", 1)),
        (trial, trespass),
        (trial, replace(trespass, ask="version", answer=of_another)),
        (trial, Deletion(0, is_done=True)),
    ):
        true = path.read_bytes() if path == trial else b""
        path.write_bytes(true + msgspec.json.encode(forged))
        verdict = judge(kept, Report())
        assert "models_apart" in verdict.promises_broken, forged
        path.write_bytes(true)


@pytest.mark.parametrize("bug", BUGS)
async def test_the_checker_catches_a_planted_bug(bug, tmp_path):
    plan = Plan(seed=0, seconds=0, storage_nodes=1, faults=(), plant=bug, stall_s=120)
    report = await launch(False, plan, tmp_path)
    assert BUGS[bug] in report.promises_broken, report
    assert not report.passed


async def test_the_checker_catches_a_visitor_that_answers_from_memory(tmp_path):
    plan = Plan(seed=0, seconds=0, storage_nodes=1, faults=(), plant=STALE_VISITOR, models=7, stall_s=120)
    assert "versions_only_rise" in (report := await launch(False, plan, tmp_path)).promises_broken, report


@pytest.mark.parametrize("more", [(), ("--private",)], ids=["no budget", "a budget"])
def test_four_of_nine_holders_wiped_in_a_close_lose_nothing(more):
    status, report = chaos("--masked", *more, "--fault", "wipe_four_*ing_holders", "--seconds", 8, *PATIENT)
    assert (status, report["violations"], report["stall"]) == (0, 0, None), report
    assert report["faults_fired"] > 0 and report["layers_stepped"] > 0


@pytest.mark.parametrize(("bug", "promise"), [("second_plan", "privacy"), ("double_count", "counted_once")])
async def test_the_checker_catches_a_planted_bug_under_masks(bug, promise, tmp_path):
    plan = Plan(seed=2, seconds=0, storage_nodes=1, faults=(), plant=bug, masked=True, stall_s=120)
    assert promise in (report := await launch(False, plan, tmp_path)).promises_broken, report


async def test_masked_steps_are_recomputed_under_the_default_optimiser_and_buckets(tmp_path):
    settings = model.settings(1, masked=True)
    assert (settings.masks, settings.learning) == (model.MaskSettings(), model.LearningSettings())
    plan = Plan(seed=1, seconds=0, storage_nodes=1, faults=(), masked=True, stall_s=120)
    report = await launch(False, plan, tmp_path)
    assert report.passed and report.versions >= 2 and report.largest_bucket >= 10, report
    assert report.layers_stepped and not report.layers_not_recomputed


@pytest.mark.parametrize(
    ("bug", "private", "findings"),
    [
        ("dropped_buckets", False, ["though its phones are honest", "published with no layer at quorum"]),
        ("heavy_buckets", False, ["did not take the weighted mean"]),
        ("lost_momentum", False, ["is not the step that its total gives"]),
        ("false_wrap", True, ["is not the step that its phones and each maker's noise give"]),
    ],
)
async def test_the_checker_catches_a_wrong_masked_step(bug, private, findings, tmp_path):
    plan = Plan(seed=7, seconds=0, storage_nodes=1, faults=(), masked=True, stall_s=120)
    report = await launch(False, replace(plan, plant=bug, private=private), tmp_path)
    found = "\n".join(one.detail for one in check(Record(tmp_path)).violations)
    assert [words for words in findings if words not in found] == [], report


@pytest.mark.parametrize("bug", ["zombie_live_sum", "double_count"])
async def test_a_miscount_is_caught_though_the_first_closes_take_its_shares_from_storage(bug, tmp_path):
    make_live_sums_late(tmp_path, 3)
    await test_the_checker_catches_a_planted_bug(bug, tmp_path)


async def test_a_miscount_under_masks_is_caught_though_every_close_takes_its_shares_from_storage(tmp_path):
    make_live_sums_late(tmp_path, 1000)
    await test_the_checker_catches_a_planted_bug_under_masks("double_count", "counted_once", tmp_path)


async def test_a_planted_piece_too_few_is_caught(tmp_path):
    plan = Plan(seed=0, seconds=0, storage_nodes=3, faults=(), plant="piece_too_few", stall_s=120)
    assert "did not outlast the loss of a minority" in (await launch(False, plan, tmp_path)).stall


async def test_a_piece_too_few_is_caught_though_the_first_loss_does_no_harm(tmp_path, monkeypatch):
    losses = iter([AsyncMock()])
    real = harm.destroy_largest_holders
    monkeypatch.setattr(harm, "destroy_largest_holders", lambda *given: next(losses, real)(*given))
    plan = Plan(seed=0, seconds=0, storage_nodes=3, faults=(), plant="piece_too_few", stall_s=120)
    assert "did not outlast the loss of a minority" in (await run.run_local(False, plan, tmp_path)).stall


async def test_a_stalled_run_still_checks_every_models_receipts(tmp_path, monkeypatch):
    async def stall(stage, _):
        running = stage.load.running
        await stage.load.until(lambda: any(one.wire.acknowledged for one in running[1:]), "no second model")
        await stage.kill(stage.aggregators)
        stage.storage[0].pause()
        raise Stall("planted")

    monkeypatch.setattr(run, "FAULTS", [Fault("stall", "all", stall), *models.FAULTS])
    report = await run.run_local(False, Plan(seed=0, seconds=300, storage_nodes=1, stall_s=120), tmp_path)
    assert re.fullmatch(r"stall, in which the run's cores were \d+% idle: planted", report.stall)
    assert report.acknowledged > 0 and not report.passed
    assert (report.receipts_unchecked, report.violations) == (0, 0), report


@pytest.mark.parametrize("option", ["--fault", "--plant"])
def test_a_misspelt_name_is_refused_with_the_right_ones(option):
    command = [sys.executable, "-m", "layerfold", "chaos", option, "kil_leader"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 1
    assert "kil_leader. There are: " in done.stderr
