"""A small model's paced round, alone and then beside a flooded one: `python -m benchmarks.flooded_model`.

The other has the Tallow shape. Its phones download and upload in float32, flat out, and its round closes
meanwhile. Each aggregator has two cores, so that the flood is more than they can take.
"""

import asyncio
import json
import random
import sys
from functools import partial

from msgspec.structs import replace

from layerfold.operator import settings
from layerfold.sim import shapes
from layerfold.sim.bench import figures, local, slices
from layerfold.sim.bench.load import Load, prepare
from layerfold.sim.fleet import FleetSettings
from layerfold.sim.phones.payloads import write_pool

PHONES, SPEED, FLOOD = 1000, 6, 2000
SHOWN = "acknowledged", "round_seconds", "receipt_p50_seconds", "receipt_p99_seconds"


async def main() -> None:
    rush = FleetSettings(workers=200, quota=FLOOD, downloads="float32")
    flood = Load(
        seed=random.randrange(1 << 31), population=10**6, wire="float32", choice="skewed", fleet=rush
    )
    paced = FleetSettings(
        workers=2 * PHONES, check_ins_per_s=40, speed=SPEED, downloads="int6", model="small"
    )
    modest = replace(flood, wire="int4", fleet=paced)
    bench = local.Bench(
        phones=FLOOD,
        load=flood,
        processes=4,
        shape="tallow",
        aggregators=2,
        aggregator_cores=2,
        storage_nodes=3,
        tls=True,
        kill="none",
        warm_up=False,
        round_settings={},
        aggregator_settings={},
        directory=None,
        timeout_s=600,
    )
    async with local.fresh_cluster(bench, partial(print, file=sys.stderr)) as (cluster, pool):
        operator, small_pool = settings.load(cluster.config_path), pool.with_name("small")
        write_pool(small_pool, shapes.layout("small"), modest.wire, modest.seed)

        async def play(folder, load, processes):
            async with prepare(operator, folder, load, processes) as running:
                record = await running.run()
            whole = figures.of_round(record)
            return {name: whole[name] for name in SHOWN} | await slices.verify(record, folder)

        await cluster.add_model("small", shapes.checkpoint("small"), local.round_settings(PHONES, SPEED, {}))
        async with local.in_time(bench, cluster):
            alone = await play(small_pool, modest, 1)
            beside, flooded = await asyncio.gather(play(small_pool, modest, 1), play(pool, flood, 4))
    print(json.dumps(figures.rounded({"alone": alone, "beside": beside, "flooded": flooded})))


if __name__ == "__main__":
    asyncio.run(main())
