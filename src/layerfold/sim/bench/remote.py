"""Load on an existing cluster from several machines, each with a slice of the phones."""

import asyncio
import tempfile
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.local.node import START_S
from layerfold.operator.client import OperatorClient
from layerfold.operator.new_model import add_model
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import formats, records
from layerfold.sim import shapes
from layerfold.sim.bench import figures, several, slices, trained
from layerfold.sim.bench.faults import Struck
from layerfold.sim.bench.load import RECORD_FORMAT, Job, Load, Part, Record, by_model, started
from layerfold.sim.bench.timeline import watch
from layerfold.sim.phones.payloads import write_pool
from layerfold.storage import connect

_PATIENCE_S = 60.0


def plan(count: int, phones: int, seed: int) -> list[several.Model]:
    """The cluster has a first model already, which stays idle."""
    first, *others = several.plan(count, phones, seed)
    return [first._replace(name="m0"), *others]


def _operator(cluster: OperatorSettings, model: str) -> OperatorClient:
    token, trust = cluster.operator_token(), cluster.ssl_context()
    return OperatorClient(cluster.aggregators, token, trust, patience_s=_PATIENCE_S, model=model)


async def add_models(
    cluster: OperatorSettings,
    models: Sequence[several.Model],
    shape: shapes.Shape,
    speed: float,
    rules: Mapping[str, Any],
) -> None:
    """They begin as if long trained, and are left paused until the first slice starts."""
    async with connect(cluster.storage, cluster.cluster_tls) as storage:
        for model in models:
            layout, settings = model.layout(shape), model.settings(shape, speed, rules)
            first = await (
                trained.version(layout, settings, 0)
                if trained.can_begin_so(settings)
                else asyncio.to_thread(shapes.filled, layout, 0)
            )
            config = records.Config(settings=settings)
            await add_model(storage.ledger, storage.blobs, model.name, first, config, patience_s=START_S)
            await _operator(cluster, model.name).pause()


async def send(
    cluster: OperatorSettings,
    load: Load,
    models: list[several.Model],
    machine: tuple[int, int],
    processes: int,
    start_at: float,
) -> dict[str, Record]:
    """Play the open round of each of `models`, or else of the first model.

    `machine` is this one's number and how many there are. `start_at`, in Unix seconds, lines them up.
    """
    index, count = machine
    with tempfile.TemporaryDirectory(prefix="layerfold-pool-") as folder:
        if models:
            pools = {one.name: Path(folder, one.name) for one in models}
            shares = several.share_out(load, models, pools, count * processes)[index::count]
        else:
            own = load.share(index, count)
            shares = [[Part(folder, own.share(at, processes))] for at in range(processes)]
        played = {part.load.fleet.model: part.pool for parts in shares for part in parts}
        # Together, since each may wait for a dark server.
        layouts = await asyncio.gather(*(slices.current_layout(cluster, name) for name in played))
        for pool, layout in zip(played.values(), layouts, strict=True):
            write_pool(Path(pool), layout, load.wire, load.seed)
        async with started([Job(cluster, parts) for parts in shares]) as running:
            await asyncio.sleep(start_at - time.time())
            await asyncio.gather(*(_operator(cluster, one.name).resume() for one in models if index == 0))
            return await running.run_all()


async def verify_files(
    paths: Sequence[Path], logs: Sequence[Path], killed_at: float | None
) -> figures.Figures:
    """With the aggregators' `logs` there is a timeline too."""
    found = by_model(record for path in paths for record in _read(path))
    with tempfile.TemporaryDirectory(prefix="layerfold-pool-") as folder:
        pools = {name: Path(folder, name) for name in found}
        for name, record in found.items():
            write_pool(pools[name], record.manifest.layout, record.wire, record.seed)
        if len(found) > 1:
            result = await several.verified_figures(found, pools)
        else:
            ((name, record),) = found.items()
            result = figures.of_round(record) | figures.of_timeliness(record.outcomes)
            result |= await slices.verify(record, pools[name])
    outcomes = [one for record in found.values() for one in record.outcomes]
    result["steady_mb_per_second"] = slices.steady_mb_per_second(outcomes)
    if killed_at:
        result["kill"] = figures.of_kill(outcomes, killed_at)
    if logs:
        texts = {str(path): path.read_text(errors="replace") for path in logs}
        result["timeline"] = watch.of_records(found, texts, Struck(at=killed_at))
    return result


def _read(path: Path) -> list[Record]:
    """A line for each model."""
    try:
        lines = path.read_bytes().splitlines() or [b""]
        return [formats.decode(line, Record, RECORD_FORMAT, str(path)) for line in lines]
    except (OSError, msgspec.DecodeError) as error:
        raise LayerfoldError(f"cannot read the slice {path}: {error}") from None
