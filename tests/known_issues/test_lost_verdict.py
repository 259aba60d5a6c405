"""A verdict that is lost with its model. The README lists this."""

import pytest

from layerfold.operator import copies, models
from layerfold.protocol import model_ids
from layerfold.storage import connect
from tests.kit.several import play
from tests.trust.callers import model_of


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="went with"),
    reason="only `adopt` copies another model's verdicts",
)
async def test_a_verdict_from_after_the_adoption_outlasts_the_experiment(
    start_cluster, tiny_checkpoint, tiny_settings
):
    cluster = await start_cluster()
    trial = await cluster.add_model("trial", tiny_checkpoint, tiny_settings)
    for _ in range(2):
        await play(cluster, "trial")
    async with connect(cluster.storage_urls) as storage:
        source = await copies.find(storage, "trial:1")
        await model_of(
            cluster,
            await copies.lend(storage, "default", source, lambda copy: cluster.operator.adopt(1, copy)),
        )
        await cluster.operator_of("trial").compare(1, 2)
        await play(cluster, "trial")
        assert await cluster.operator.comparisons(1)
        await models.delete(storage.ledger, storage.blobs, model_ids.scope_of(trial.model))
    assert await cluster.operator.comparisons(1), "it went with the experiment"
