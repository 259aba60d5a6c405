"""What a model takes over from a deleted one of its name."""

import random

import pytest

from tests.kit.account_history import History
from tests.kit.several import private
from tests.operator.conftest import cli

__all__ = ["cli"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a namesake's own rounds are carried")
async def test_a_name_keeps_the_cost_of_the_weights_that_it_once_had(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(private(tiny_settings)))
    history = History(cli, cluster, random.Random(0))
    await history.copy("default")  # to "de"
    await history.train("de")
    await history.copy("de")  # to "fr"
    await history.delete("fr")
    await history.copy("default")  # to "fr" again
    await history.check()
