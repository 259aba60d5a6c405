"""Features that an operator uses together."""

from pathlib import Path

import pytest

from layerfold.operator.score_report import doubt
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.scores import Comparison, ComparisonResult, Estimate, Figures, verdict_of
from layerfold.protocol.shipping import Audience, Shipping, Trial


async def test_one_privacy_setting_can_be_changed_alone(cli, cluster):
    cli.use(cluster)
    assert "`epsilon`" in await cli.error("settings", "--set", "privacy.rounds=50")
    assert "`epsilon`" in await cli.error("init", "tallow", "--dry-run", "--set", "privacy.rounds=50")
    assert "privacy.epsilon" in await cli.error("settings", "--set", "privacy=on")
    assert "int4" in await cli.error("settings", "--set", "recipe.wire=fp16")
    Path("budget.toml").write_text("[privacy]\nturns = 5\n")
    await cli.text("settings", "--settings", "budget.toml", "--set", "privacy.epsilon=8")
    budget = (await cli.json("settings", "--set", "privacy.spent_at_least=2"))["privacy"]
    assert (budget["epsilon"], budget["turns"], budget["spent_at_least"]) == (8, 5, 2)


async def test_a_new_budgets_delta_follows_from_the_fleet_and_then_stays(cli, cluster):
    async def delta(*pairs):
        return (await cli.json("settings", *(f"--set={pair}" for pair in pairs)))["privacy"]["delta"]

    cli.use(cluster)
    dry = await cli.json("init", "tallow", "--dry-run", "--set=privacy.epsilon=8", "--set=fleet=10000000")
    assert dry["settings"]["privacy"]["delta"] == 1e-8
    for more, due in (("fleet=9999999", 1e-7), ("fleet=50000000", 1e-8), ("privacy.delta=1e-6", 1e-6)):
        assert await delta("privacy.epsilon=8", more) == due
        assert await delta("privacy.epsilon=9", "fleet=200000000") == due
        await cli.text("settings", "--set=privacy=off")


async def test_a_spent_budget_starves_no_layer_and_takes_no_comparison(cli, cluster):
    cli.use(cluster)
    await cli.text("settings", "--set", "privacy.epsilon=8", "--set", "privacy.rounds=2")
    for _ in range(3):
        await cli.text("end-round", "--yes")
    assert "budget is spent" in await cli.error("compare", 2, "--against", 1)
    status = await cli.text("status")
    assert "in 2 of 2 rounds" in status and "Starved" not in status

    await cli.text("settings", "--set", "privacy.epsilon=9")
    await cli.text("end-round", "--yes", 4)
    assert "8.00 of 9, in 0 of 2 rounds" in await cli.text("status")


async def test_a_restore_under_another_authority_says_that_phones_are_locked_out(cli, start_cluster):
    cli.use(await start_cluster(tls=True))
    await cli.text("keys", "generate", "root.key")
    backed_up = (await cli.json("keys", "endorse", "root.key"))["manifest_key"]
    assert "keys endorse" not in await cli.text("status")
    await cli.text("backup", "backup")

    cli.use(await start_cluster(checkpoint=None, tls=True))
    await cli.text("restore", "backup")
    await cli.text("resume", "--without-privacy")
    assert "cannot connect: run `layerfold keys replace ROOT_KEY`" in await cli.text("status")
    assert "may have leaked" in await cli.error("keys", "endorse", "root.key")
    assert (await cli.json("keys", "replace", "root.key"))["manifest_key"] != backed_up
    assert "cannot connect" not in await cli.text("status")
    await cli.text("keys", "endorse", "root.key")


@pytest.mark.parametrize("trial_first", [True, False])
@pytest.mark.parametrize("trial_wins", [True, False])
def test_promote_heeds_a_comparison_made_either_way_round(trial_first, trial_wins):
    release, trial = (VersionRef(number, f"v{number}", "") for number in (1, 2))
    shipping = Shipping(target=release, trial=Trial(trial, Audience(share=0.1)))
    asked = Comparison(3, *((trial, release) if trial_first else (release, trial)), 60, "average")
    figures = Figures(60, *[Estimate(-0.5 if trial_first == trial_wins else 0.5, 0.1)] * 3)
    result = ComparisonResult(asked, verdict_of(figures), {"acme": figures})
    for to_everyone in (True, False):
        assert (doubt([result], shipping, 2, to_everyone) is None) == trial_wins
    unfinished = ComparisonResult(asked)
    assert doubt([unfinished], shipping, 2, True) and not doubt([unfinished], shipping, 2, False)
