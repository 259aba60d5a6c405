"""Losses beyond the promises, in the middle of a masked close. Only the holders' rule must outlast them."""

import asyncio
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from random import Random

from layerfold.operator import rescue, restore
from layerfold.operator.backup import Backup, back_up
from layerfold.privacy.lost_rounds import Word
from layerfold.sim.chaos import switches
from layerfold.sim.chaos.faults.membership import operating
from layerfold.sim.chaos.stage import Stage
from layerfold.storage import Cluster


async def _stop_in_a_close(stage: Stage, rng: Random) -> None:
    switch = switches.HOLD + rng.choice(("vote", "release"))
    with stage.switches.on(switch):
        await stage.load.until(lambda: stage.switches.felt_by(switch), "no holder was asked")
        await stage.kill(stage.aggregators + stage.storage)


@asynccontextmanager
async def _coming_back(stage: Stage) -> AsyncIterator[Cluster]:
    await asyncio.gather(*(node.start() for node in stage.storage))
    async with operating(stage) as cluster:
        yield cluster
        word = Word(stage.load.reader.seen_version + 1, without_privacy=not stage.seal_key)
        await rescue.settle(cluster.ledger, cluster.blobs, word)
    await stage.start(stage.aggregators)
    await stage.ready(stage.storage + stage.aggregators)
    await stage.cluster.operator.resume()


async def _rescue(stage: Stage, rng: Random, _: Path) -> None:
    """The ledger that is left has an open round, whose buckets holders have opened since."""
    survivor, *lost = rng.sample(stage.groups[-1], len(stage.groups[-1]))
    count = len(stage.load.wire.acknowledged)
    await stage.load.until(lambda: len(stage.load.wire.acknowledged) > count, "no receipt")
    await stage.kill([survivor])
    await stage.load.progress()
    await _stop_in_a_close(stage, rng)
    stage.note("lose the ledgers of", lost)
    for node in lost:
        await asyncio.to_thread(shutil.rmtree, node.data_dir / "etcd")
    async with _coming_back(stage) as cluster:
        await rescue.declare_lost(cluster, [node.name for node in lost], stage.cluster.operator_key)


async def _restore(stage: Stage, rng: Random, folder: Path) -> None:
    async with operating(stage) as cluster:
        await back_up(cluster.ledger, cluster.blobs, folder, 1)
    await stage.load.progress()
    await _stop_in_a_close(stage, rng)
    await stage.wipe(stage.storage + stage.aggregators)
    async with _coming_back(stage) as cluster:
        await stage.ready(stage.storage)
        await restore.restore(cluster.ledger, cluster.blobs, Backup(folder), stage.cluster.operator_key)


DISASTERS = {"rescue": _rescue, "restore": _restore}
