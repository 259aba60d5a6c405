"""A round whose logs would fill the storage nodes' disks, on real servers."""

import asyncio
import contextlib
import os
from pathlib import Path

import numpy as np
import pytest

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update
from layerfold.sim import shapes
from layerfold.sim.bench.local import round_settings
from tests.storage.rig import until

LAYOUT = shapes.of_sizes([200_000] * 4)
PHONES = 60
"""Enough for the logs to reach their bound."""


async def upload(cluster, phone):
    rng = np.random.default_rng(phone)
    deltas = {index: shapes.generate(layer, 1e-4, rng) for index, layer in enumerate(LAYOUT.layers)}
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=str(phone))
    async with Client(cluster.urls, token) as client:
        while not isinstance(invitation := await client.check_in(Profile(4)), Invitation):
            await asyncio.sleep(0.05)
        return await client.upload(invitation, encode_update(LAYOUT, deltas, 1, "int4"))


@pytest.mark.parametrize(("nodes", "aggregators"), [(1, 1), (3, 2)])
async def test_commits_stop_while_the_disks_still_have_room_to_publish(
    start_cluster, monkeypatch, nodes, aggregators
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), os.pathsep)
    receipts = []

    async def upload_all():
        for phone in range(PHONES):
            with contextlib.suppress(LayerfoldError):
                receipts.append(await upload(cluster, phone))

    async def is_a_disk_full():
        return any("the disk is full" in node.detail for node in (await cluster.operator.status()).storage)

    async def has_stopped():
        return uploading.done() or await is_a_disk_full()

    async def is_published():
        with contextlib.suppress(LayerfoldError):
            return (await cluster.operator.version()).version == 1

    settings = round_settings(1000, None, {"quorum": 1})
    options = {"storage_nodes": nodes, "aggregators": aggregators, "module": "tests.operator.faulty"}
    cluster = await start_cluster(settings, shapes.filled(LAYOUT, 0), **options)
    layers = (await cluster.operator.manifest()).layers
    first_bytes = sum(file.size_bytes for layer in layers for file in layer.stored())
    for node in cluster.storage:
        (node.directory / "small disk").write_text(str(int(3.3 * first_bytes)))
    uploading = asyncio.create_task(upload_all())
    try:
        await until(has_stopped, 180)
    finally:
        uploading.cancel()
    assert receipts and await cluster.operator.hurry_round(1)
    await until(is_published)
    record = (await cluster.operator.manifest(1)).round
    assert len(receipts) <= record.phones <= len(receipts) + 1 and not record.unhonoured
    assert all(layer.applied and layer.phones == record.phones for layer in record.layers)
