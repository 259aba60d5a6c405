"""Fixtures and steps for the tests of what a restore or a rescue brings back."""

import pytest
from msgspec import json

from layerfold.operator import models
from layerfold.protocol import model_ids, records
from layerfold.storage import connect, scopes
from layerfold.storage.interfaces import Transaction

BUDGET = [f"--set=privacy.{one}" for one in ("epsilon=8", "rounds=10", "turns=10", "layers=2")]


@pytest.fixture
async def pair(cli, start_cluster, tiny_checkpoint, tiny_settings):
    cli.use(cluster := await start_cluster())
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    return cluster


@pytest.fixture
def restored(cli, start_cluster):
    async def from_backup(source):
        cli.use(new := await start_cluster(checkpoint=None))
        await cli.text("restore", source)
        await new.ready()
        return new

    return from_backup


async def config_of(cluster, name, change=None):
    async with connect(cluster.storage_urls) as storage:
        ledger = scopes.ledger_of(storage.ledger, await models.find(storage.ledger, name))
        config = (await ledger.read(records.CONFIG)).required(records.CONFIG, records.Config)
        if change:
            await ledger.write(Transaction("test", {}, {records.CONFIG: json.encode(change(config))}))
        return config


def lose_frozen_weights(cluster, manifest):
    folder = "_".join(filter(None, ["v0", model_ids.scope_of(manifest.model or "")]))
    next(cluster.storage[0].data_dir.glob(f"blobs/{folder}/*{manifest.frozen.name[-64:]}")).unlink()
