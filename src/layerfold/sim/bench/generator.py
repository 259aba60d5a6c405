"""One load process, which plays its share of one round of each of its models."""

import asyncio
import time
from contextlib import ExitStack
from pathlib import Path

from layerfold.sim.bench import children
from layerfold.sim.bench.load import PUBLISHED, Generator, Job, Load, Record
from layerfold.sim.fleet import Fleet
from layerfold.sim.phones.links import phone_tls
from layerfold.sim.phones.payloads import PayloadSource, open_pool
from layerfold.sim.phones.population import Phone, Population

_TELL_EVERY_S = 0.1
_ONE_BILINGUAL_IN = 3


async def _tell_the_count(fleets: list[Fleet]) -> None:
    told = 0
    while True:
        await asyncio.sleep(_TELL_EVERY_S)
        if (counted := sum(fleet.counted for fleet in fleets)) > told:
            children.say(str(counted - told))
            told = counted


async def _play(job: Job) -> list[Record]:
    def neighbours(phone: Phone) -> list[Fleet]:
        other, rest = divmod(phone.seed, _ONE_BILINGUAL_IN)
        return [] if rest else [fleets[other % len(fleets)]]

    cluster, loads = job.cluster, [part.load for part in job.parts]
    with ExitStack() as stack:
        sources = [stack.enter_context(open_pool(Path(part.pool), part.load.choice)) for part in job.parts]
        fleets = [
            Fleet(
                cluster.aggregators,
                cluster.load_maker_keys(),
                Population(load.population, load.seed, len(source.layout.layers)),
                source,
                load.fleet,
                phone_tls(cluster.ssl_context()),
                holders=cluster.holders,
            )
            for load, source in zip(loads, sources, strict=True)
        ]
        for fleet in fleets:
            fleet.neighbours = neighbours
        children.wait_for_the_word()
        stack.callback(asyncio.create_task(_tell_the_count(fleets)).cancel)
        return await asyncio.gather(*map(_round, fleets, loads, sources))


async def _round(fleet: Fleet, load: Load, source: PayloadSource) -> Record:
    started_at, cpu_s, loop_s, generators = time.time(), time.process_time(), time.thread_time(), []

    def on_published() -> None:
        children.say(PUBLISHED + load.fleet.model)
        generators.append(
            Generator(
                started_at=started_at,
                published_at=time.time(),
                core_seconds=time.process_time() - cpu_s,
                loop_core_seconds=time.thread_time() - loop_s,
                making_s=fleet.making_s,
                workers=load.fleet.workers,
                check_ins=fleet.check_ins,
                connections=fleet.connections,
            )
        )

    fleet.on_published = on_published
    (report,) = [report async for report in fleet.rounds(1)]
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
