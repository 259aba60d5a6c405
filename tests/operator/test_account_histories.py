"""Random commands over several models, against a tally of the rounds that really ran."""

import json
import random

import pytest

from layerfold.privacy.accounting import epsilon_of
from layerfold.protocol import records
from layerfold.storage import connect
from tests.fixtures import fields
from tests.kit.account_history import DELTA, STEPS, History
from tests.kit.seeds import SHIFT
from tests.kit.several import private


@pytest.mark.parametrize("seed", [0, 1, 9, 10])
async def test_the_account_covers_the_tally_never_falls_and_stays_within_each_budget(
    cli, start_cluster, tiny_settings, seed
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    await History(cli, cluster, random.Random(seed + SHIFT)).play(STEPS)


@pytest.mark.parametrize("seed", range(4))
async def test_it_does_so_through_restores_and_rescues(cli, start_cluster, tiny_settings, seed):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    history = History(cli, cluster, random.Random(seed + SHIFT))
    for kind in divmod(seed % 4, 2):
        await history.play(5)
        await history.take((history.restore, history.rescue)[kind], start_cluster)
    await history.play(5)


@pytest.mark.parametrize("between", ["nothing", "restore", "rescue"])
async def test_a_name_keeps_the_cost_of_the_weights_that_it_once_had(
    cli, start_cluster, tiny_settings, between
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    history = History(cli, cluster, random.Random(0))
    await history.copy("default")  # to "de"
    await history.train("de")
    await history.copy("de")  # to "fr"
    await history.delete("fr")
    if between != "nothing":
        await getattr(history, between)("default", start_cluster)
    await history.copy("default")  # to "fr" again
    await history.check()


async def test_the_previous_release_keeps_that_cost_and_hands_it_to_a_namesake(
    cli, start_cluster, tiny_settings
):
    """It drops the fields that it does not know, and adds up the ids that begin with the name."""
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    history = History(cli, cluster, random.Random(0))
    await history.train("default")
    await history.copy("default")  # to "de"
    await history.train("de")
    await history.check()
    before = dict(history.stated)
    await history.delete("de")
    async with connect(cluster.storage_urls) as storage:
        stored = json.loads(bytes((await storage.ledger.read(records.MODELS)).entries[records.MODELS].value))
    assert stored.keys() <= json.loads(fields.path_of(7).read_text())["protocol.records.Models"].keys()
    handed_on = sum(rho for model, rho in stored["spent"].items() if model.startswith("de."))
    assert handed_on == pytest.approx(before["de"])
    await history.check()
    assert history.stated["all models"] == pytest.approx(before["all models"])


@pytest.mark.parametrize("source", ["in the backup", "added later"])
async def test_lost_versions_are_not_priced_by_their_count_unasked_since_an_adopt_leaves_no_trace(
    cli, start_cluster, tiny_settings, source
):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    history = History(cli, cluster, random.Random(0))
    await cli.text("backup", "safe")
    await history.copy("default")
    await history.train("de")
    if source == "in the backup":
        await cli.text("backup", "safe")
    await history.adopt("default")
    last = (await history.lose_rounds("default"))["default"]
    await history.start_from_the_backup(start_cluster)

    word = "resume", "--name=default", f"--last-version={last}"
    asked = await cli.error(*word)
    assert "`adopt`" in asked and "--spent" in asked and (await history.cluster.status()).unsettled
    await cli.text(*word, f"--spent={epsilon_of(history.stated['default'], DELTA)}")
    assert (await history.cluster.operator.manifest()).privacy.rho >= history.stated["default"]


async def test_the_count_of_lost_versions_covers_a_revert(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    history = History(cli, cluster, random.Random(0))
    await history.train("default")
    await cli.text("backup", "safe")
    await history.revert("default")
    last = (await history.lose_rounds("default"))["default"]
    await history.start_from_the_backup(start_cluster)
    await cli.text("resume", f"--last-version={last}", "--yes")
    await history.check()
