"""Every release opens the clusters that earlier ones left beside a dark site, and their copies in a store."""

import json

import numpy as np
import pytest

from layerfold.operator import backup_offsite
from layerfold.operator.backup import Backup
from layerfold.operator.backup_folder import Folder
from layerfold.operator.restore import restore
from layerfold.protocol import names, records
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect
from layerfold.storage.node.etcd import roll
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.trust.keys import load_key
from tests.aggregator.phones import until
from tests.kit.stored_clusters import (
    ABOVE,
    FIXTURES,
    BesideADarkSite,
    FolderStore,
    check_receipts,
    extract,
    opened,
    publish,
    step_to,
)

MODELS = ["de", "default", "es", "fr"]


@pytest.fixture(params=sorted(path.name for path in FIXTURES.glob("sites-*.tar.xz")))
def stored(request, tmp_path):
    return extract(request.param, tmp_path)


@pytest.mark.skipif(not find_etcd(), reason="needs etcd")
async def test_two_sites_publish_the_whitened_round_and_the_third_gets_its_vote_back(stored, tmp_path):
    due = decode_manifest(json.dumps(stored["finished"]))
    async with opened(tmp_path, kind=BesideADarkSite) as cluster:
        await check_receipts(cluster, stored["updates"])
        after = await publish(cluster.operator, due.version)
        for found, layer in zip(after.round.layers, due.round.layers, strict=True):
            assert (found.total_hash, found.whitening) == (layer.total_hash, layer.whitening)
        assert any(layer.whitening for layer in due.round.layers)
        # Another processor rounds otherwise. Covariances that began anew would change the step far more.
        step, due_step = await step_to(cluster.operator, due.version), np.array(stored["step"])
        assert np.linalg.norm(step - due_step) < 1e-3 * np.linalg.norm(due_step)
        status = await cluster.status()
        assert status.release.target.runnable.name == stored["runnable"]
        assert names.matches(stored["runnable"], await cluster.operator.file(stored["runnable"]))

        async def is_all_served_here():
            served = [(await cluster.operator_of(name).status()).aggregators for name in MODELS]
            return all([one.name for one in each] == ["aggregator-0"] for each in served)

        await until(is_all_served_here)

        async def all_vote():
            return len(roll.read(cluster.storage[0].data_dir / "etcd").voters) == 3

        assert not await all_vote()
        cluster.storage.append(cluster.dark)
        await cluster.dark.start()
        await until(all_vote)


async def test_a_stored_copy_in_an_object_store_is_fetched_and_restored(stored, start_cluster, tmp_path):
    store, folder = FolderStore(tmp_path / "store"), Folder(tmp_path / "fetched")
    await backup_offsite.fetch(store, folder, load_key(tmp_path / "key"))
    cluster = await start_cluster(checkpoint=None)
    async with connect(cluster.storage_urls) as storage:
        await restore(storage.ledger, storage.blobs, Backup(folder.path), cluster.operator_key, above=ABOVE)
        table = (await storage.ledger.read(records.PLACEMENT)).decoded(records.PLACEMENT, records.Placement)
    assert stored["placement"] and not table
    await cluster.ready()
    assert sorted(await cluster.operator.model_names()) == MODELS
    last = await cluster.operator.manifest(stored["finished"]["version"] - 1)
    assert (await cluster.operator.manifest()).layers == last.layers
    assert names.matches(stored["runnable"], await cluster.operator.file(stored["runnable"]))
