"""Random commands over several models, against a tally of the rounds that really ran."""

import random

import pytest

from tests.kit.account_history import STEPS, History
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
