"""Rescues of a cluster that has one storage node, with SQLite."""

import asyncio
import contextlib

from layerfold.protocol import model_ids
from layerfold.storage import connect, transactions
from tests.storage.rig import until


async def rescue(cli, cluster, its_id="an id"):
    await cluster.aggregators[0].kill()
    async with connect(cluster.storage_urls) as storage:
        await until(lambda: storage.ledger.write(transactions.rescue(its_id)))
    said = await cli.text("nodes", "declare-lost", "storage-0")
    await cluster.aggregators[0].start()
    await cluster.ready()
    return said


@contextlib.asynccontextmanager
async def forgotten(cli, cluster, before_the_start=lambda: None, its_id="an id"):
    """The ledger is rescued as it was before the block, and the disk keeps all files."""
    (node,), blobs = cluster.storage, cluster.storage[0].data_dir / "blobs"
    await node.kill()
    older = {path: path.read_bytes() for path in node.data_dir.glob("ledger.sqlite*")}
    await node.start()
    await cluster.ready()
    yield
    for name in await cluster.operator.model_names():
        ref = await cluster.operator_of(name).version()
        folder = "_".join(filter(None, [f"v{ref.version}", model_ids.scope_of(ref.model)]))
        await until(lambda folder=folder: any(blobs.glob(f"{folder}/*-published*")))
    await asyncio.gather(node.kill(), cluster.aggregators[0].kill())
    for path in node.data_dir.glob("ledger.sqlite*"):
        path.unlink()
    for path, data in older.items():
        path.write_bytes(data)
    before_the_start()
    await node.start()
    await rescue(cli, cluster, its_id)
