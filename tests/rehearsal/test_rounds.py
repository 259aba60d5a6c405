"""Rehearsed rounds of a tiny model. The training runs in the test's own process, except under the command."""

import contextlib
import json
import math
import re
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from layerfold.sim.rehearsal import live

pytest.importorskip("transformers")

from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator.budget_plan import BudgetPlan
from layerfold.protocol import weights
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import encode_update
from layerfold.sim.rehearsal import crew, player, report, session, users
from layerfold.sim.rehearsal.judge import Judge
from layerfold.sim.rehearsal.progress import alone_in
from layerfold.sim.rehearsal.run import Options, Run, Watcher, first_version
from layerfold.sim.rehearsal.scale import Scale
from layerfold.sim.rehearsal.servers import Round
from layerfold.sim.rehearsal.shelf import Shelf, Version
from tests.kit import texts
from tests.kit.json_command import layerfold

PLAIN = RoundSettings(goal=6, quorum=1, quorum_wait_s=0, invite_s=0, return_rate=0.1)
PRIVATE = RoundSettings(goal=5000, privacy=BudgetSettings(epsilon=8, rounds=6, turns=2, layers=2))


class Here:
    count = 1

    async def run(self, work, *arguments):
        return work(*arguments)


class Stage:
    def __init__(self, place, first):
        self.place, self.first = place, first
        self.folder = users.read(texts.save_users(place / "text"))

    async def play(self, name, settings, watcher=None, afresh=False, **options):
        run = Run(self.first, self.folder, settings, Options(phones=6, **options), self.place / name)
        run.take_up(afresh)
        await run.play(Here(), await Judge.of(Here(), self.folder, self.first, 4), watcher or Watcher())
        return run


@pytest.fixture
async def stage(tmp_path, monkeypatch):
    monkeypatch.setattr(player.Player, "_current", None)
    texts.save_model(tmp_path)
    shelf, checkpoint = Shelf(tmp_path / "first"), open_checkpoint(str(tmp_path / "model"), Patterns(), {})
    return Stage(tmp_path, Version(shelf, await first_version(checkpoint, shelf), "average"))


@pytest.mark.parametrize("settings", [PLAIN, PRIVATE], ids=["plain", "private"])
async def test_a_stopped_run_goes_on_to_the_same_weights(stage, settings):
    def stop(rounds_done):
        if rounds_done > 2.4:
            raise InterruptedError

    whole = await stage.play("whole", settings, rounds=4)
    with pytest.raises(InterruptedError):
        await stage.play("stopped", settings, Watcher(on_phones=stop), rounds=4)
    played = []
    resumed = await stage.play("stopped", settings, Watcher(on_round=lambda n, _: played.append(n)), rounds=4)
    assert played == [3, 4] and resumed.progress == whole.progress
    assert whole.progress.version.layers != stage.first.manifest.layers
    assert {path.name for path in (stage.place / "stopped/files").iterdir()} == whole.progress.needed()


async def test_another_run_is_neither_continued_nor_lost(stage):
    run = await stage.play("run", PLAIN, rounds=1)
    with pytest.raises(LayerfoldError, match=r"differs from this in its settings, seed\. Pass --afresh"):
        await stage.play("run", replace(PLAIN, quorum=2), rounds=2, seed=1)
    (damaged := stage.place / "run/files" / run.progress.version.layers[-1].float32.name).write_bytes(b"0")
    with pytest.raises(LayerfoldError, match=f"{damaged.name} is missing or damaged"):
        await stage.play("run", PLAIN, rounds=2)
    assert (await stage.play("run", PLAIN, afresh=True, rounds=1)).progress == run.progress
    with (
        alone_in(stage.place),
        pytest.raises(LayerfoldError, match="another rehearsal"),
        alone_in(stage.place),
    ):
        pass


async def test_a_budget_trains_only_its_layers_and_ends_with_its_period(stage):
    run = await stage.play("run", PRIVATE, rounds=50)
    result, steps = report.Result.of(run, []), [layer.steps for layer in run.progress.version.layers]
    assert run.done == result.points[-1].round == 6 and steps == [0, 6, 6]
    assert result.points[-1].epsilon == pytest.approx(8, abs=0.001)
    assert result.points[-1].days == pytest.approx(6 / 144)
    assert result.notes == ["These layers never changed: transformer.h.0"]


@pytest.mark.parametrize(("masks", "draws"), [("off", 1), (MaskSettings(), 3)], ids=["plain", "masked"])
async def test_a_few_phones_stand_as_far_above_the_noise_as_the_plan_says_of_the_goal(stage, masks, draws):
    settings = replace(PRIVATE, masks=masks, privacy=replace(PRIVATE.budget, layers=1))
    shelf, base = stage.first.shelf, stage.first.manifest
    round = await Round.open(shelf, base, Scale.of(settings, stage.folder, 6), 0)
    same = np.full(size := base.layout.layers[-1].size, 1 / math.sqrt(size), np.float32)
    for user in stage.folder.users[:6]:
        profile = user.profile(base.layout, settings)
        await round.count(
            user, profile, round.invite(user, profile), encode_update(base.layout, {2: same}, 1)
        )
    state = weights.decode_state(shelf.read((await round.close(1)).layers[-1].state.name))
    total = 10 * state["private_momentum"]
    plan = BudgetPlan.of(settings, None, base.layout, 3)
    assert total @ same == pytest.approx(5000 / plan.noise_multiplier / math.sqrt(draws), rel=0.01)
    assert total.std() == pytest.approx(1, abs=0.06)


async def test_shortcuts_are_taken_only_where_they_change_little(stage):
    quick, exact = [await stage.play(str(one), PLAIN, rounds=3, is_exact=one) for one in (False, True)]
    assert quick.progress.is_quick and not exact.progress.is_quick
    assert quick.progress.by_layer == exact.progress.by_layer
    first, *_, last = (point.overall.loss for point in exact.progress.points)
    assert quick.progress.points[-1].overall.loss == pytest.approx(last, abs=(first - last) / 20)
    striding = await stage.play("striding", replace(PLAIN, recipe=RecipeSettings(rate=3.0)), rounds=1)
    assert striding.progress.is_quick is False


async def test_a_user_with_too_little_text_is_named_and_replaced(stage):
    for number in range(6):
        (stage.place / f"text/maker-{number % 3}/terse {number}.txt").write_text("a")
    stage.folder = users.read(stage.place / "text")
    tokenizer = player.Player.of(stage.first).tokenizer
    tokenizer.eos_token = None
    run = await stage.play("run", PLAIN, rounds=2)
    assert run.progress.uploads == 12 and "terse" in report.Result.of(run, []).notes[0]


async def test_the_command_gives_a_real_clusters_curve(stage, start_cluster):
    model, text, out = (stage.place / name for name in ("model", "text", "out"))
    cluster = await start_cluster(PLAIN, open_checkpoint(str(model), Patterns(), {}), makers=texts.MAKERS)
    (settings := stage.place / "six.toml").write_bytes(msgspec.toml.encode(PLAIN))
    common = "--rounds", 3, "--workers", 1, "--passages", 4, "--json"
    status, played, errors = await layerfold("simulate", "--text", text, "-c", cluster.config_path, *common)
    assert status == 0, errors
    assert [line["outcomes"] for line in played] == [{}, *[{"counted": 6}] * 3]
    status, (results,), errors = await layerfold(
        "rehearse", model, text, settings, "--exact", "--out", out, *common
    )
    assert status == 0, errors
    real = [line["point"]["overall"]["loss"] for line in played]
    rehearsed = [point["overall"]["loss"] for point in results["six"]["points"]]
    assert real[-1] < real[0] and rehearsed == pytest.approx(real, abs=(real[0] - real[-1]) / 100)
    assert json.loads((out / "results.json").read_text()) == results
    assert (out / "curves.png").read_bytes().startswith(b"\x89PNG")


async def test_simulate_names_the_users_for_whom_a_round_would_wait_in_vain(tmp_path):
    for name in "ann", "terse":
        (path := tmp_path / f"acme/{name}.txt").parent.mkdir(exist_ok=True)
        path.write_text("hello")
    operator, workers = AsyncMock(), AsyncMock(count=1)
    operator.status.return_value.round.settings = replace(PLAIN, goal=2)
    operator.version.side_effect = [Mock(version=0)] * 2 + [Mock(version=1)]
    workers.run.side_effect = lambda *given: (
        live._SILENT if given[3].paths[0].stem == "terse" else live._COUNTED
    )
    rounds = live._Rounds(operator, workers, users.read(tmp_path), {"acme": None}, 0)
    with pytest.raises(LayerfoldError, match=r"terse\.txt had too little text.*--set goal=1`"):
        await rounds.play(Mock(**{"manifest.layout.layers": []}), 1)


async def test_settings_that_diverge_are_a_result_and_the_others_go_on(stage, monkeypatch):
    monkeypatch.setattr(crew, "started", lambda *_: contextlib.nullcontext(Here()))
    wild = replace(PLAIN, recipe=RecipeSettings(rate=3.0))
    checkpoint = open_checkpoint(str(stage.place / "model"), Patterns(), {})
    follow = player.Player.follow

    def diverging(self, invitation, *rest):
        if invitation.recipe.rate > 1 and invitation.round > 1:
            self.trainer.parameters[0][0].detach().fill_(math.nan)
        return follow(self, invitation, *rest)

    monkeypatch.setattr(player.Player, "follow", diverging)
    given = {"wild": wild, "tame": PLAIN}, Options(rounds=2, passages=4), stage.place, None, False, []
    results = await session.rehearse(checkpoint, stage.folder, *given)
    assert [(one.has_failed, one.points[-1].round) for one in results.values()] == [(True, 1), (False, 2)]
    assert any(
        re.search(r"round 2 failed on .*\.txt: the loss is nan", line) for line in report.lines(results)
    )


async def test_a_dry_run_says_what_a_budget_buys(stage):
    budget = "--set", "privacy.epsilon=8", "--set", "privacy.rounds=1200", "--set", "privacy.layers=2"
    dry_run = "init", stage.place / "model", "--dry-run", "--json", "--set", "fleet=1600000", *budget
    status, (result,), errors = await layerfold(*dry_run)
    plan = msgspec.convert(result["budget"], BudgetPlan)
    assert (plan.days, plan.phones, plan.gap) == (pytest.approx(8.33, abs=0.01), 4000, 400), errors
    assert plan.layers == ["transformer.h.1", "transformer.h.2"] and status == 0
    assert plan.least_phones == math.ceil(100 * plan.noise_multiplier)
    assert "8.33 days" in plan.lines()[1] and "2 of 3 will train" in plan.lines()[2]
