"""An error in a real aggregator's chores is named, stops no round, and leaves no descriptor open."""

import os
from pathlib import Path

import numpy as np

from layerfold.local import LocalCluster
from layerfold.local.cluster import Placement
from layerfold.models import Checkpoint
from tests.aggregator.conftest import AGGREGATOR, LAYOUT, SETTINGS
from tests.aggregator.connection import connect
from tests.aggregator.phones import Phones, until

CHORES = ["watching the load and the certificate", "batching requests"]
CHORES += ["forgetting absent aggregators", "collecting garbage"]
SLACK = 20
"""Connections to storage come and go."""


async def test_rounds_go_on_while_every_chore_fails_and_the_chores_come_back(tmp_path):
    (flag := tmp_path / "planted").touch()
    env = {"PLANTED": str(flag), "PYTHONPATH": str(Path(__file__).parents[2])}
    options = {
        "ledger": "sqlite",
        "aggregator_settings": AGGREGATOR,
        "module": "tests.aggregator.planted_chores",
    }
    options["placements"] = dict.fromkeys(["aggregator-0", "storage-0"], Placement(env=env))
    tensors = {s.name: np.zeros(s.shape, np.float32) for layer in LAYOUT.layers for s in layer.tensors}

    async def are_named(count):
        warnings = " ".join((await cluster.status()).warnings)
        return sum(f"{chore} failed with ZeroDivisionError" in warnings for chore in CHORES) == count

    async def has_no_more_descriptors():
        return len(os.listdir(descriptors)) <= before + SLACK

    async with LocalCluster(tmp_path / "cluster", 1, 1, **options) as cluster:
        await cluster.init(Checkpoint(LAYOUT, tensors), SETTINGS)
        phones, descriptors = Phones(cluster, LAYOUT), f"/proc/{cluster.aggregators[0].pid}/fd"
        await until(lambda: are_named(len(CHORES)))
        before = len(os.listdir(descriptors))
        for number in range(3):
            [upload] = await phones.cohort((0, 1), prefix=f"round-{number}-")
            await phones.check_alone_in_its_round(upload, await phones.deliver(upload))
        for _ in range(3 * SLACK):
            await phones.look_up(upload)
        await until(has_no_more_descriptors)
        async with connect(phones) as idle:
            await idle.head("GET", upload.path, upload.ticket, {})
            assert (await idle.answer()).status == 200
            flag.unlink()
            await idle.is_closed_by_the_server()
        await until(lambda: are_named(0))
