"""One site of three freezes while phones upload. Then the others lose power, and come back without it.

python -m journal.experiments.dark_site_power_cut RUNS WAIT_S
"""

import asyncio
import contextlib
import itertools
import sys
import tempfile
import time

import aiohttp
import numpy as np

from layerfold.local.cluster import LocalCluster
from layerfold.models import Checkpoint
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.settings import LearningSettings, RoundSettings
from tests.aggregator.phones import Phones, until

PHONES_AT_ONCE, GOAL, STAGE_S = 16, 300, 10
LAYOUT = Layout(tuple(Layer(f"b.{i}", (TensorSpec(f"b.{i}.w", (64, 64)),)) for i in range(4)), ())
SETTINGS = RoundSettings(
    goal=GOAL,
    quorum=2,
    quorum_wait_s=0,
    invite_s=0,
    return_rate=0.1,
    max_maker_share=1,
    learning=LearningSettings(optimiser="mean", weights="examples"),
)


async def play(cluster: LocalCluster) -> None:
    phones, counted, numbers, is_over = Phones(cluster, LAYOUT), [], itertools.count(), False

    async def insist(call, *arguments):
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                return await call(*arguments)
            await asyncio.sleep(0.2)

    async def keep_uploading(server: int) -> None:
        while not is_over:
            number = next(numbers)
            upload = await insist(phones.prepare, f"p{number}", (number % 3, 3), server)
            invited_s = time.monotonic()
            if (answer := await insist(phones.deliver, upload, server)).status == 200:
                counted.append((answer.receipt, upload, invited_s))

    async def has_a_new_receipt() -> bool:
        return counted[-1][2] > back_s

    load = [asyncio.create_task(keep_uploading(index % 2)) for index in range(PHONES_AT_ONCE)]
    dark, lit = (cluster.storage[2], cluster.aggregators[2]), cluster.storage[:2] + cluster.aggregators[:2]
    await asyncio.sleep(STAGE_S)
    for node in dark:
        node.pause()
    before_dark = len(counted)
    await asyncio.sleep(2 * STAGE_S)
    await asyncio.gather(*(node.kill() for node in lit))
    before_cut, back_s = len(counted), time.monotonic()
    await asyncio.gather(*(node.start(wait=False) for node in lit))
    await asyncio.gather(*(node.ready() for node in cluster.storage[:2]))
    ledger_s = time.monotonic() - back_s
    await until(has_a_new_receipt)
    receipt_s = time.monotonic() - back_s
    last = max(receipt.round for receipt, *_ in counted)
    while counted[-1][0].round <= last:
        await asyncio.sleep(0.1)
    is_over = True
    await asyncio.gather(*load)
    for receipt, upload, _ in counted:
        assert (await phones.insist("GET", upload.path, upload.ticket)).receipt == receipt
    for version in range(1, last + 1):
        await phones.check_version(version, [(r, one.deltas) for r, one, _ in counted if r.round == version])
    print(
        f"receipts: {before_dark} before the dark, {before_cut} before the cut, {len(counted)} in all, "
        f"and each given again. {last} versions recomputed. "
        f"Storage ready in {ledger_s:.1f} s, and a new phone counted in {receipt_s:.1f} s",
        flush=True,
    )


async def main(runs: int, wait_s: float) -> None:
    tensors = {layer.tensors[0].name: np.ones((64, 64), np.float32) for layer in LAYOUT.layers}
    options = {"storage_settings": {"start_without_silent_s": wait_s}, "tls": True, "ledger": "etcd"}
    for _ in range(runs):
        with tempfile.TemporaryDirectory() as folder:
            async with LocalCluster(folder, 3, 3, **options) as cluster:
                await cluster.init(Checkpoint(LAYOUT, tensors, {}), SETTINGS)
                try:
                    await play(cluster)
                finally:
                    await asyncio.gather(*(node.kill() for node in cluster.nodes))


asyncio.run(main(int(sys.argv[1]), float(sys.argv[2])))
