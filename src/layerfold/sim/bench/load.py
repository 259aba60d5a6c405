"""One machine's share of a round's load, spread over several processes."""

import asyncio
import itertools
import resource
import sys
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol.messages import Manifest
from layerfold.protocol.update import Wire
from layerfold.sim.fleet import FleetSettings
from layerfold.sim.outcomes import Outcome
from layerfold.sim.payloads import Choice

RECORD_FORMAT = 1
READY, COUNTED, PUBLISHED = b"ready\n", b"counted\n", b"published\n"
_LONGEST_RECORD_BYTES = 1 << 30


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


class Job(Struct, frozen=True):
    cluster: OperatorSettings
    pool: str
    load: Load


class Generator(Struct, frozen=True, kw_only=True):
    """What one load process did from its start to the publication."""

    started_at: float
    published_at: float
    core_seconds: float
    loop_core_seconds: float
    making_s: float
    workers: int
    check_ins: int


class Record(Struct, frozen=True, kw_only=True):
    """All that is needed to verify a slice of a round, with no access to the cluster."""

    format: int = RECORD_FORMAT
    seed: int
    wire: Wire
    manifest: Manifest
    outcomes: list[Outcome]
    generators: list[Generator]


def merge(records: list[Record]) -> Record:
    first = records[0]
    if any((one.seed, one.wire, one.manifest) != (first.seed, first.wire, first.manifest) for one in records):
        raise LayerfoldError("these slices differ in their seed, their wire type or their round")
    return replace(
        first,
        outcomes=list(itertools.chain(*(one.outcomes for one in records))),
        generators=list(itertools.chain(*(one.generators for one in records))),
    )


def allow_many_sockets() -> None:
    """Raise this process's soft limit, which its children inherit."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


class RunningLoad:
    def __init__(self, processes: list[asyncio.subprocess.Process]) -> None:
        self._processes = processes
        self.counted = 0
        self.published = asyncio.Event()

    async def run(self) -> Record:
        """Start every process at once, and return when the round is published."""
        return merge(await asyncio.gather(*map(self._follow, self._processes)))

    async def _follow(self, process: asyncio.subprocess.Process) -> Record:
        assert process.stdin
        process.stdin.write(b"\n")
        while (line := await _read_line(process)) in (COUNTED, PUBLISHED):
            if line == COUNTED:
                self.counted += 1
            else:
                self.published.set()
        return msgspec.json.decode(line, type=Record)


async def _read_line(process: asyncio.subprocess.Process) -> bytes:
    assert process.stdout
    if line := await process.stdout.readline():
        return line
    raise LayerfoldError(f"a load process failed with status {await process.wait()}")


async def _end(process: asyncio.subprocess.Process) -> None:
    with suppress(ProcessLookupError):
        process.kill()
    await process.communicate()


@asynccontextmanager
async def prepare(
    cluster: OperatorSettings, pool: Path, load: Load, count: int
) -> AsyncIterator[RunningLoad]:
    """Entering starts the processes and waits until each could send at once."""
    allow_many_sockets()
    pipe, processes = asyncio.subprocess.PIPE, []
    async with AsyncExitStack() as stack:
        for index in range(count):
            job = msgspec.json.encode(Job(cluster, str(pool), load.share(index, count)))
            command = sys.executable, "-m", "layerfold.sim.bench.generator", job.decode()
            process = await asyncio.create_subprocess_exec(
                *command, stdin=pipe, stdout=pipe, limit=_LONGEST_RECORD_BYTES
            )
            stack.push_async_callback(_end, process)
            processes.append(process)
        for process in processes:
            await _read_line(process)
        yield RunningLoad(processes)
