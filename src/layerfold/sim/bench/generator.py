"""One load process. It waits for a line on its input, plays one round, and reports on its output."""

import asyncio
import sys
import time
from pathlib import Path

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.sim.bench.load import COUNTED, PUBLISHED, READY, Generator, Job, Record
from layerfold.sim.fleet import Fleet
from layerfold.sim.payloads import open_pool
from layerfold.sim.population import Population


def _say(line: bytes) -> None:
    sys.stdout.buffer.write(line)
    sys.stdout.buffer.flush()


async def _play(job: Job) -> Record:
    cluster, load = job.cluster, job.load
    with open_pool(Path(job.pool), load.choice) as source:
        fleet = Fleet(
            cluster.aggregators,
            cluster.load_maker_keys(),
            Population(load.population, load.seed, len(source.layout.layers)),
            source,
            load.fleet,
            cluster.ssl_context(),
            on_outcome=lambda outcome: _say(COUNTED) if outcome.receipt else None,
        )
        _say(READY)
        if not sys.stdin.readline():
            raise LayerfoldError("the benchmark ended before its load began")
        started_at, cpu_s, loop_s, generators = time.time(), time.process_time(), time.thread_time(), []

        def on_published() -> None:
            _say(PUBLISHED)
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
        (report,) = [report async for report in fleet.rounds(1)]
    return Record(
        seed=load.seed,
        wire=load.wire,
        manifest=report.manifest,
        outcomes=report.outcomes,
        generators=generators,
    )


if __name__ == "__main__":
    try:
        _say(msgspec.json.encode(asyncio.run(_play(msgspec.json.decode(sys.argv[1], type=Job)))) + b"\n")
    except LayerfoldError as error:
        sys.exit(f"layerfold: {error}")
