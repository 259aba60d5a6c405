"""A measured round of each of several models, side by side on one fresh cluster."""

import asyncio
import dataclasses
import math
import random
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.local import LocalCluster
from layerfold.operator import settings as operator_settings
from layerfold.protocol import model_ids
from layerfold.sim import shapes
from layerfold.sim.bench import figures, local
from layerfold.sim.bench.load import Job, Part, Record, started
from layerfold.sim.bench.meter import Meter
from layerfold.sim.bench.slices import verify
from layerfold.sim.phones.payloads import write_pool

_COHORTS_APART, _BEND = 80, 0.677
"""32 models then have from 500 to 40,000 of 200,000 phones."""
_SIZES_APART = 64
_UNTIL_DOZING_S, _SETTLING_S, _IDLE_S = 105, 20, 48


class Model(NamedTuple):
    name: str
    phones: int
    scale: float
    """Of its layers' sizes, over the bench's shape."""


def plan(count: int, phones: int, seed: int) -> list[Model]:
    """The first has the most phones and the bench's own shape. The mean update is that shape's too."""
    weights = [_COHORTS_APART ** -((at / max(1, count - 1)) ** _BEND) for at in range(count)]
    goals = [max(1, round(phones * weight / sum(weights))) for weight in weights[1:]]
    scales = [_SIZES_APART ** (at / max(1, count - 2)) for at in range(count - 1)]
    random.Random(seed).shuffle(scales)
    mean = sum(goal * scale for goal, scale in zip(goals, scales, strict=True)) / max(1, sum(goals))
    others = [Model(f"m{at + 1}", goal, scales[at] / mean) for at, goal in enumerate(goals)]
    return [Model(model_ids.UNNAMED, max(1, phones - sum(goals)), 1.0), *others]


def _parts(bench: local.Bench, models: list[Model], pools: dict[str, Path]) -> list[list[Part]]:
    """For each process. A model is in as few as can carry it, since each of them polls for its version."""
    count = bench.processes
    pieces = {one: min(count, math.ceil(2 * count * one.phones / bench.phones)) for one in models}
    parts, phones, slices = [list[Part]() for _ in range(count)], [0.0] * count, sum(pieces.values())
    for model in models:
        for at in sorted(range(count), key=phones.__getitem__)[: pieces[model]]:
            phones[at] += (share := model.phones / pieces[model])
            fleet = replace(
                whole := bench.load.fleet,
                model=model.name,
                check_ins_per_s=(whole.check_ins_per_s or 0) * share / bench.phones,
                slice_index=sum(map(len, parts)),
                slices=slices,
                verify=False,
            )
            parts[at].append(Part(str(pools[model.name]), replace(bench.load, fleet=fleet)))
    return parts


async def _add(bench: local.Bench, cluster: LocalCluster, model: Model, pool: Path) -> None:
    seed, sizes = bench.load.seed, [layer.size for layer in shapes.layout(bench.shape).layers]
    layout = shapes.of_sizes([max(1000, round(model.scale * size)) for size in sizes])
    settings = local.round_settings(model.phones, bench.load.fleet.speed, bench.round_settings)
    await asyncio.to_thread(write_pool, pool, layout, bench.load.wire, seed)
    await cluster.add_model(model.name, shapes.filled(layout, seed), settings)


async def run(
    bench: local.Bench, count: int, has_idle: bool, say: Callable[[str], object]
) -> figures.Figures:
    first, *others = models = plan(count, bench.phones, bench.load.seed)
    async with local.fresh_cluster(dataclasses.replace(bench, phones=first.phones), say) as (cluster, pool):
        pools = {first.name: pool} | {one.name: pool.with_name(one.name) for one in others}
        for model in models:
            if model is not first:
                await _add(bench, cluster, model, pools[model.name])
            await cluster.operator_of(model.name).pause()  # So that all their clocks start together.
        operator = operator_settings.load(cluster.config_path)
        async with (
            started([Job(operator, parts) for parts in _parts(bench, models, pools)]) as load,
            local.in_time(bench, cluster),
            asyncio.TaskGroup() as group,
        ):
            await asyncio.gather(*(cluster.operator_of(name).resume() for name in pools))
            watching = group.create_task((meter := Meter(cluster)).watch())
            playing = group.create_task(load.run_all())
            killing = group.create_task(local.kill_halfway(cluster, bench.kill, load, bench.phones))
            group.create_task(local.narrate(load, bench.phones, say))
            await load.published.wait()
            used = meter.read()
            watching.cancel()
        records = playing.result()
        say("Recomputing the totals from what was sent")
        by_model = {
            name: _of_model(records[name]) | await verify(records[name], pools[name]) for name in pools
        }
        idle = await _idle(cluster, records, say) if has_idle and others else {}
    result = _of_all(records, by_model) | used | idle
    result["core_ms_per_phone"] = 1000 * used["server_core_seconds"] / result["acknowledged"]
    if killed_at := killing.result():
        outcomes = [outcome for record in records.values() for outcome in record.outcomes]
        result["kill"] = {"victim": bench.kill, **figures.of_kill(outcomes, killed_at)}
    return result | {"by_model": by_model}


def _of_model(record: Record) -> figures.Figures:
    whole = figures.of_round(record) | figures.of_timeliness(record.outcomes)
    shown = "acknowledged uploaded_gb check_ins round_seconds receipt_p99_seconds on_time_counted_share"
    parameters = sum(layer.size for layer in record.manifest.layout.layers)
    return {"parameters": parameters} | {name: whole[name] for name in shown.split()}


def _of_all(records: dict[str, Record], by_model: dict[str, figures.Figures]) -> figures.Figures:
    """Times and shares are those of the worst model."""
    every = by_model.values()
    generators = [one for record in records.values() for one in record.generators]
    return {
        "models": len(by_model),
        "verified": all(one["verified"] for one in every),
        "problems": [f"{name}: {words}" for name, one in by_model.items() for words in one["problems"]],
        **{name: sum(one[name] for one in every) for name in ("acknowledged", "uploaded_gb", "check_ins")},
        **{name: max(one[name] for one in every) for name in ("round_seconds", "receipt_p99_seconds")},
        "on_time_counted_share": min(one["on_time_counted_share"] for one in every),
        "busiest_generator_share": max(
            one.loop_core_seconds / (one.published_at - one.started_at) for one in generators
        ),
    }


async def _idle(
    cluster: LocalCluster, records: dict[str, Record], say: Callable[[str], object]
) -> figures.Figures:
    """Of all the servers together, with every model and then with the first alone."""

    async def cores(after_s: float) -> float:
        await asyncio.sleep(after_s)
        used_s, began_s = cluster.core_seconds(), time.monotonic()
        await asyncio.sleep(_IDLE_S)
        return (cluster.core_seconds() - used_s) / (time.monotonic() - began_s)

    say("Measuring what idle models cost, which takes four minutes")
    together = await cores(_UNTIL_DOZING_S)
    for model in filter(None, (record.manifest.model for record in records.values())):
        await cluster.delete_model(str(model))
    alone = await cores(_SETTLING_S)
    return {
        "idle_cores": together,
        "idle_cores_of_one_model": alone,
        "idle_core_percent_per_model": 100 * (together - alone) / (len(records) - 1),
    }
