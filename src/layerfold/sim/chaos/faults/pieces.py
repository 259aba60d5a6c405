"""The worst loss that promise 5 allows, at the worst moment: just after a receipt, with no writer left."""

import asyncio
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from random import Random

from layerfold.errors import Missing, Unavailable
from layerfold.local import Node
from layerfold.protocol import records
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults.processes import start_one_by_one
from layerfold.sim.chaos.stage import Fault, Stage
from layerfold.storage import Cluster, connect, garbage
from layerfold.support.tasks import each

_TRIES = 20


async def _listed(cluster: Cluster) -> set[str]:
    snapshot = await cluster.ledger.read(records.STORAGE, *garbage.SUM_KEYS)
    if storage := snapshot.decoded(records.STORAGE, records.StorageMap):
        cluster.blobs.use(storage)
    return garbage.live_sums(snapshot)


async def _stop_after_a_receipt(stage: Stage, cluster: Cluster) -> set[str]:
    """Return the sums and logs that the dead aggregators leave. Their round may just have been published."""
    for _ in range(_TRIES):
        count = len(stage.load.wire.acknowledged)
        await stage.load.until(lambda: len(stage.load.wire.acknowledged) > count, "no receipt")  # noqa: B023
        await stage.kill(stage.aggregators)
        with suppress(Unavailable):
            if listed := await _listed(cluster):
                return listed
        await stage.start(stage.aggregators)
    return set()


async def destroy_largest_holders(
    stage: Stage, rng: Random, witness: Callable[[set[str]], None] | None = None
) -> bool:
    """If nothing seems lost, `witness` is given the blobs that should be left, before any node returns."""

    def held(node: Node) -> int:
        files = (path.name for path in node.data_dir.glob("blobs/sums/*"))
        counts = Counter(name.partition("~")[0] for name in files)
        return sum(counts[name] for name in listed)

    async with connect(stage.cluster.storage_urls, stage.cluster.identity) as cluster:
        listed = await _stop_after_a_receipt(stage, cluster)
        nodes = sorted(rng.sample(stage.blob_nodes, len(stage.blob_nodes)), key=held, reverse=True)
        doomed = nodes[: (len(nodes) - 1) // 2]
        fired = await stage.kill(doomed) and bool(listed)
        await stage.wipe(doomed)
        try:
            async with asyncio.timeout(stage.load.wire.stall_s):
                await each(sorted(listed), lambda name: _require(cluster, name))
                if witness:
                    with suppress(Unavailable):
                        witness(listed & await _listed(cluster))
        except TimeoutError:
            raise Stall("the nodes that are left did not give every listed sum and log") from None
    await start_one_by_one(stage, rng, stage.aggregators + doomed)
    return fired


async def _require(cluster: Cluster, name: str) -> None:
    while True:
        with suppress(Unavailable):
            with suppress(Missing):
                await cluster.blobs.get(name)
                return
            if name not in await _listed(cluster):  # A commit that was on its way may have replaced it.
                return
            raise Stall(f"an acknowledged update did not outlast the loss of a minority: {name}")
        await asyncio.sleep(0.2)


FAULTS = (Fault("destroy_largest_holders_after_receipt", "all", destroy_largest_holders, weight=3),)
