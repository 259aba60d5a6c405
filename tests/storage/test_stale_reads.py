"""A paused etcd member may answer one read from its past. The sweep must not act on it."""

import asyncio

import pytest

from layerfold.local.ports import Ports
from layerfold.protocol import records
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Snapshot, under
from layerfold.storage.node import serving as process
from layerfold.storage.settings import StorageSettings
from tests.kit.stored_clusters import FIRST_SQLITE, unpack


def before_the_last_version(keys, snapshot):
    if getattr(keys[0], "start", "") == records.version_key(0):
        entries = dict(snapshot.entries)
        return Snapshot(entries.pop(records.version_key(2)).revision - 1, entries)


def before_the_aggregator_joined(keys, snapshot):
    if under(records.SUMS) in keys:
        later = (records.MEMBER, records.SEQUENCE, records.SUMS)
        return snapshot._replace(
            entries={k: e for k, e in snapshot.entries.items() if not k.startswith(later)}
        )


@pytest.mark.parametrize("stale", [before_the_last_version, before_the_aggregator_joined])
async def test_one_stale_read_deletes_nothing(stale, tmp_path, monkeypatch):
    unpack(FIRST_SQLITE, tmp_path)
    data, ports = tmp_path / "cluster/storage-0/data", Ports()
    held = {path for path in data.glob("blobs/*/*") if path.parent.name in ("sums", "v2")}
    honest, chances, done = LedgerClient.read, [], asyncio.Event()

    async def read(self, *keys, after=None):
        snapshot = await honest(self, *keys, after=after)
        chances.extend(filter(None, [past := stale(keys, snapshot)]))
        if len(chances) > 3:
            done.set()
        return past if past and len(chances) == 2 else snapshot

    monkeypatch.setattr(LedgerClient, "read", read)
    for wait in ("keeper.POLL_S", "keeper.IDLE_POLL_S", "shelf.SWEEP_S", "shelf.REREAD_S"):
        monkeypatch.setattr(f"layerfold.storage.node.{wait}", 0.05)
    nodes = {"storage-0": f"http://127.0.0.1:{ports.reserve()}"}
    settings = StorageSettings(name="storage-0", data_dir=str(data), nodes=nodes, ledger="sqlite")
    serving = asyncio.create_task(process.serve(settings))
    await asyncio.wait_for(done.wait(), 60)
    serving.cancel()
    await asyncio.gather(serving, return_exceptions=True)
    ports.release()
    assert held <= set(data.glob("blobs/*/*"))
