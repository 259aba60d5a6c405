import aiohttp

from layerfold.protocol import records
from layerfold.storage import connect
from layerfold.storage.interfaces import under
from layerfold.storage.settings import address


async def test_a_read_of_the_live_keys_goes_through_etcds_log_and_changes_nothing(start_cluster):
    cluster = await start_cluster(storage_nodes=3, aggregators=0, checkpoint=None)
    host, port = address(cluster.storage_urls[0])

    async def log_index():
        async with aiohttp.request("POST", f"http://{host}:{port + 1}/v3/maintenance/status") as answer:
            return int((await answer.json(content_type=None))["raftIndex"])

    await cluster.ready()
    async with connect(cluster.storage_urls) as storage:
        before = await log_index()
        snapshots = [await storage.ledger.read(under(records.LIVE)) for _ in range(50)]
        assert await log_index() >= before + 45
    assert records.STORAGE in snapshots[-1].entries
    assert len({snapshot.revision for snapshot in snapshots}) < 10
