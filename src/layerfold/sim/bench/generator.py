"""One load process, which plays its share of one round."""

import asyncio
import time
from pathlib import Path

from layerfold.sim.bench import children
from layerfold.sim.bench.load import PUBLISHED, Generator, Job, Record
from layerfold.sim.fleet import Fleet
from layerfold.sim.phones.links import phone_tls
from layerfold.sim.phones.payloads import open_pool
from layerfold.sim.phones.population import Population

_TELL_EVERY_S = 0.1


async def _tell_the_count(fleet: Fleet) -> None:
    told = 0
    while True:
        await asyncio.sleep(_TELL_EVERY_S)
        if fleet.counted > told:
            children.say(str(fleet.counted - told))
            told = fleet.counted


async def _play(job: Job) -> Record:
    cluster, load = job.cluster, job.load
    with open_pool(Path(job.pool), load.choice) as source:
        fleet = Fleet(
            cluster.aggregators,
            cluster.load_maker_keys(),
            Population(load.population, load.seed, len(source.layout.layers)),
            source,
            load.fleet,
            phone_tls(cluster.ssl_context()),
            holders=cluster.holders,
        )
        children.wait_for_the_word()
        started_at, cpu_s, loop_s, generators = time.time(), time.process_time(), time.thread_time(), []

        def on_published() -> None:
            children.say(PUBLISHED)
            generators.append(
                Generator(
                    started_at=started_at,
                    published_at=time.time(),
                    core_seconds=time.process_time() - cpu_s,
                    loop_core_seconds=time.thread_time() - loop_s,
                    making_s=fleet.making_s,
                    workers=load.fleet.workers,
                    check_ins=fleet.check_ins,
                )
            )

        fleet.on_published = on_published
        teller = asyncio.create_task(_tell_the_count(fleet))
        (report,) = [report async for report in fleet.rounds(1)]
        teller.cancel()
    return Record(
        seed=load.seed,
        wire=load.wire,
        manifest=report.manifest,
        outcomes=report.outcomes,
        generators=generators,
        terms=masked.round.data if (masked := source.masked.get(report.manifest.version)) else b"",
    )


if __name__ == "__main__":
    children.main(Job, _play)
