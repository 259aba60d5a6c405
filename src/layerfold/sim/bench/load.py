"""One machine's share of a round's load, spread over several processes."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import model_ids
from layerfold.protocol.messages import Manifest
from layerfold.protocol.update import Wire
from layerfold.sim.bench.children import Child, spawn
from layerfold.sim.fleet import FleetSettings
from layerfold.sim.phones.outcomes import Outcome
from layerfold.sim.phones.payloads import Choice

RECORD_FORMAT = 1
PUBLISHED = "published:"
"""And a model's name. A load process's other notes are how many more of its phones have been counted."""


class Load(Struct, frozen=True, kw_only=True):
    seed: int
    population: int
    wire: Wire
    choice: Choice
    fleet: FleetSettings

    def share(self, index: int, count: int) -> "Load":
        """One of `count` parts, which together make this load and have no phone in common."""
        whole = self.fleet
        part = replace(
            whole,
            workers=-(-whole.workers // count),
            most_open=-(-whole.most_open // count),
            quota=whole.quota and len(range(index, whole.quota, count)),
            check_ins_per_s=whole.check_ins_per_s and whole.check_ins_per_s / count,
            slice_index=whole.slice_index + whole.slices * index,
            slices=whole.slices * count,
            verify=False,
        )
        return replace(self, fleet=part)


class Part(Struct, frozen=True):
    """Phones of one model."""

    pool: str
    load: Load


class Job(Struct, frozen=True):
    cluster: OperatorSettings
    parts: list[Part]
    """Of different models."""


class Generator(Struct, frozen=True, kw_only=True):
    """What one load process did from its start to the publication."""

    started_at: float
    published_at: float
    core_seconds: float
    loop_core_seconds: float
    making_s: float
    workers: int
    check_ins: int
    connections: int = 0


class Record(Struct, frozen=True, kw_only=True):
    """All that is needed to verify a slice of a round, with no access to the cluster."""

    format: int = RECORD_FORMAT
    seed: int
    wire: Wire
    manifest: Manifest
    outcomes: list[Outcome]
    generators: list[Generator]
    terms: bytes = b""
    """Of a masked round."""


def merge(records: list[Record]) -> Record:
    first = records[0]
    if any((one.seed, one.wire, one.manifest) != (first.seed, first.wire, first.manifest) for one in records):
        raise LayerfoldError("these slices differ in their seed, their wire type or their round")
    return replace(
        first,
        terms=max(one.terms for one in records),
        outcomes=list(itertools.chain(*(one.outcomes for one in records))),
        generators=list(itertools.chain(*(one.generators for one in records))),
    )


def by_model(records: Iterable[Record]) -> dict[str, Record]:
    """Each model's merged, under its name."""
    found = defaultdict[str, list[Record]](list)
    for record in records:
        found[model_ids.name_of(record.manifest.model or "")].append(record)
    return {name: merge(some) for name, some in found.items()}


class RunningLoad:
    def __init__(self, processes: list[Child], models: set[str]) -> None:
        self._processes, self._unpublished = processes, models
        self.counted = 0
        self.published = asyncio.Event()

    async def run(self) -> Record:
        """Start every process at once, and return when the round is published."""
        (record,) = (await self.run_all()).values()
        return record

    async def run_all(self) -> dict[str, Record]:
        """The same for several models, by name."""
        results = await asyncio.gather(*(child.run(list[Record], self._note) for child in self._processes))
        return by_model(itertools.chain(*results))

    async def reaches(self, phones: int) -> None:
        """Wait until so many are counted, or the round is over."""
        while self.counted < phones and not self.published.is_set():
            await asyncio.sleep(0.02)

    def _note(self, note: str) -> None:
        if note.startswith(PUBLISHED):
            self._unpublished.discard(note.removeprefix(PUBLISHED))
            if not self._unpublished:
                self.published.set()
        else:
            self.counted += int(note)


def prepare(
    cluster: OperatorSettings, pool: Path, load: Load, count: int
) -> AbstractAsyncContextManager[RunningLoad]:
    return started([Job(cluster, [Part(str(pool), load.share(index, count))]) for index in range(count)])


@asynccontextmanager
async def started(jobs: list[Job]) -> AsyncIterator[RunningLoad]:
    async with spawn("layerfold.sim.bench.generator", jobs) as processes:
        yield RunningLoad(processes, {part.load.fleet.model for job in jobs for part in job.parts})
