"""A measured round on a fresh local cluster."""

import asyncio
import math
import os
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster, Node, Placement
from layerfold.operator import settings as operator_settings
from layerfold.protocol import model_ids
from layerfold.protocol.names import Bundle
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.sim.bench import figures, overload, trained
from layerfold.sim.bench.faults import Faults, Struck, Victim, lit_nodes, strike
from layerfold.sim.bench.faults import choose as choose
from layerfold.sim.bench.load import Load, Record, RunningLoad, prepare
from layerfold.sim.bench.meter import Meter
from layerfold.sim.bench.slices import verify
from layerfold.sim.bench.timeline.watch import Watch
from layerfold.sim.phones.arrivals import Waves
from layerfold.sim.phones.payloads import write_pool
from layerfold.sim.phones.population import MAKERS
from layerfold.storage.sites import USUAL_SITES
from layerfold.support import config, descriptors
from layerfold.support.wire import openssl


@dataclass(frozen=True, kw_only=True)
class Bench:
    phones: int
    load: Load
    processes: int
    shape: shapes.Shape
    aggregators: int
    storage_nodes: int
    tls: bool
    kill: Victim
    warm_up: bool
    round_settings: Mapping[str, Any]
    aggregator_settings: Mapping[str, Any]
    directory: Path | None
    """Where the cluster's disks go. None is the system's temporary folder."""
    timeout_s: float
    aggregator_cores: int = 0
    flood_per_s: float = 0
    sealed_files: bool = False
    faults: Faults = field(default_factory=Faults)
    has_timeline: bool = False
    is_trained: bool = False
    """Its models begin as after many rounds, where their settings allow."""
    module: str = "layerfold"
    """The program that runs the servers."""


def round_settings(phones: int, speed: float | None, changes: Mapping[str, Any]) -> RoundSettings:
    """The defaults, scaled to the cohort. Flat out, nothing is paced and only the goal closes the round."""
    usual = RoundSettings(simulated_phones=True)
    values = msgspec.to_builtins(usual) | {"goal": phones, "quorum": max(1, min(usual.quorum, phones // 250))}
    if speed:
        values |= {
            name: values[name] / speed for name in ("deadline_s", "quorum_wait_s", "invite_s", "phone_s")
        }
    else:
        values |= {"deadline_s": 86_400, "quorum_wait_s": 0, "invite_s": 0, "return_rate": 0.1}
    if phones < 100:
        values["max_maker_share"] = 1
    return config.convert(config.merged(values, changes), RoundSettings, "--set")


@asynccontextmanager
async def _logs_kept_on_failure(cluster: Path, say: Callable[[str], object]) -> AsyncIterator[None]:
    try:
        yield
    except Exception:
        kept = tempfile.mkdtemp(prefix="layerfold-logs-")
        for log in cluster.glob("*/log.txt"):
            shutil.copy(log, Path(kept, f"{log.parent.name}.txt"))
        say(f"The servers' logs are in {kept}")
        raise


def _set_cores_aside(bench: Bench) -> dict[str, Placement]:
    """This process, and so everything else that it starts, keeps off the aggregators' cores."""
    if not (each := bench.aggregator_cores):
        return {}
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= each * bench.aggregators:
        raise LayerfoldError(f"--aggregator-cores leaves none of these {len(cores)} cores for the phones")
    os.sched_setaffinity(0, cores[each * bench.aggregators :])
    return {
        f"aggregator-{i}": Placement(prefix=["taskset", "-c", ",".join(map(str, cores[i * each :][:each]))])
        for i in range(bench.aggregators)
    }


async def run(bench: Bench, say: Callable[[str], object]) -> figures.Figures:
    if bench.flood_per_s and not bench.load.fleet.speed:
        raise LayerfoldError("--flood needs --paced")
    async with fresh_cluster(bench, say) as (cluster, pool), lit_nodes(cluster, bench.faults) as lit:
        return await _rounds(bench, cluster, lit, pool, say)


@asynccontextmanager
async def fresh_cluster(
    bench: Bench, say: Callable[[str], object]
) -> AsyncIterator[tuple[LocalCluster, Path]]:
    """With its first round open, and the folder of its phones' payloads."""
    if bench.kill == "aggregator" and bench.aggregators < 2:
        raise LayerfoldError("the only aggregator is the leader: use --kill leader, or more aggregators")
    if bench.faults.dark and min(bench.aggregators, bench.storage_nodes) < USUAL_SITES:
        raise LayerfoldError("--dark needs at least three aggregators and three storage nodes")
    settings = round_settings(bench.phones, bench.load.fleet.speed, bench.round_settings)
    descriptors.raise_limit()
    with tempfile.TemporaryDirectory(prefix="layerfold-bench-", dir=bench.directory) as scratch:
        pool = Path(scratch, "pool")
        say(f"Starting {bench.storage_nodes} storage nodes and {bench.aggregators} aggregators in {scratch}")
        async with (
            _logs_kept_on_failure(Path(scratch, "cluster"), say),
            LocalCluster(
                Path(scratch, "cluster"),
                storage_nodes=bench.storage_nodes,
                aggregators=bench.aggregators,
                ledger="etcd" if bench.storage_nodes > 1 else "sqlite",
                aggregator_settings=bench.aggregator_settings,
                tls=bench.tls,
                holders=len(MAKERS) if settings.masking else 0,
                sealed_files=bench.sealed_files,
                module=bench.module,
                placements=_set_cores_aside(bench),
            ) as cluster,
        ):
            layout, seed = shapes.layout(bench.shape), bench.load.seed
            await asyncio.to_thread(write_pool, pool, layout, bench.load.wire, seed)
            if bench.is_trained and trained.can_begin_so(settings):
                await trained.init(cluster, await trained.version(layout, settings, seed))
            else:
                await cluster.init(shapes.filled(layout, seed), settings)
            yield cluster, pool


async def _rounds(
    bench: Bench, cluster: LocalCluster, lit: Sequence[Node], pool: Path, say: Callable[[str], object]
) -> figures.Figures:
    compares = bench.kill != "none" and not bench.load.fleet.speed
    if not (compares or bench.warm_up):
        return await _round(bench, cluster, lit, pool, say)
    say("An undisturbed round first")
    first = await _round(replace(bench, kill="none", faults=Faults()), cluster, lit, pool, say)
    result = await _round(bench, cluster, lit, pool, say)
    if compares:
        # Second halves are compared, because the first round's first half pays for a cold start.
        result["kill"]["round_delay_seconds"] = result["second_half_seconds"] - first["second_half_seconds"]
    result["problems"] += first["problems"]
    return result | {"verified": result["verified"] and first["verified"], "first_round": first}


@asynccontextmanager
async def in_time(bench: Bench, cluster: LocalCluster) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(bench.timeout_s):
            yield
    except TimeoutError:
        try:
            why = (await cluster.status()).waiting_for
        except LayerfoldError as error:
            why = str(error)
        raise LayerfoldError(f"no version after {bench.timeout_s:g} s: {why}") from None


async def _round(
    bench: Bench, cluster: LocalCluster, lit: Sequence[Node], pool: Path, say: Callable[[str], object]
) -> figures.Figures:
    operator, fleet = operator_settings.load(cluster.config_path), bench.load.fleet
    rules = round_settings(bench.phones, fleet.speed, bench.round_settings)
    bundle = Bundle((await cluster.operator.version()).manifest, fleet.downloads or "float32").name
    async with (
        overload.prepare(operator, bench.flood_per_s, rules.deadline_s) as overloading,
        prepare(operator, pool, bench.load, bench.processes) as load,
    ):

        async def probe() -> figures.Figures:
            is_wanted = bench.flood_per_s or bench.aggregator_cores
            return {"overload": await overloading.run(bundle, load.published)} if is_wanted else {}

        playing = measured(bench, cluster, lit, load, {model_ids.UNNAMED: rules}, say)
        (records, used), probed = await asyncio.gather(playing, probe())
    (record,) = records.values()
    result = (
        figures.of_round(record)
        | used
        | probed
        | {"openssl": openssl.VERSION, "sealed_files": bench.sealed_files}
    )
    result["server_core_seconds_per_gb"] = used["server_core_seconds"] / result["uploaded_gb"]
    result["close_seconds"] = await close_seconds(cluster, record.manifest.version)
    if record.terms:
        summary = (await cluster.status()).history[-1]
        result["masked_layers"] = {"opened": sum(summary.by_layer), **summary.dropped}
    if bench.load.fleet.speed:
        result |= figures.of_timeliness(record.outcomes)
    say("Recomputing the totals from what was sent")
    return result | await verify(record, pool)


async def measured(
    bench: Bench,
    cluster: LocalCluster,
    lit: Sequence[Node],
    load: RunningLoad,
    rules: Mapping[str, RoundSettings],
    say: Callable[[str], object],
) -> tuple[dict[str, Record], figures.Figures]:
    """Play the load through its faults. Return each model's record, and the servers' figures."""
    meter = Meter(cluster)
    watch = Watch(cluster, lit) if bench.has_timeline else None

    async def measure() -> figures.Figures:
        await (watch.until(load.published) if watch else load.published.wait())
        return meter.read()

    striking = strike(cluster, lit, bench.kill, bench.faults, load, bench.phones, bench.load.fleet.waves)
    striker = asyncio.create_task(striking)
    measuring = asyncio.create_task(measure())
    others = [asyncio.create_task(job) for job in (meter.watch(), narrate(load, bench.phones, say))]
    try:
        async with in_time(bench, cluster):
            records, used, struck = await asyncio.gather(load.run_all(), measuring, striker)
    finally:
        for task in striker, measuring, *others:
            task.cancel()
    used |= _of_faults(bench, records, struck)
    return records, used | ({"timeline": await watch.timeline(records, struck, rules)} if watch else {})


def _of_faults(bench: Bench, records: Mapping[str, Record], struck: Struck) -> figures.Figures:
    found: figures.Figures = {}
    if struck.at:
        end = struck.all_killed_at or math.inf
        outcomes = [one for record in records.values() for one in record.outcomes if one.ended_at < end]
        found["kill"] = {
            "victim": bench.kill,
            "blow": bench.faults.blow,
            **figures.of_kill(outcomes, struck.at),
        }
    if struck.all_killed_at:
        found["restart"] = {"at": struck.all_killed_at} | figures.of_restart(records, struck.all_killed_at)
    return found


async def close_seconds(cluster: LocalCluster, version: int) -> float:
    (summary,) = [one for one in (await cluster.status()).history if one.version == version]
    return summary.close_s


async def narrate(load: RunningLoad, phones: int, say: Callable[[str], object]) -> None:
    started = time.monotonic()
    while not load.published.is_set():
        await asyncio.sleep(5)
        say(f"{time.monotonic() - started:5.0f} s: {load.counted:,} of {phones:,} acknowledged")


async def kill_halfway(cluster: LocalCluster, victim: Victim, load: RunningLoad, phones: int) -> float | None:
    """Return when it was killed."""
    return (await strike(cluster, cluster.nodes, victim, Faults(), load, phones, Waves())).at
