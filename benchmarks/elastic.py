"""Three aggregators become twelve, and three again, within a round: `python -m benchmarks.elastic`.

The nine share one certificate, as a pool does, and all start and stop at the same moment. Phones know all
twelve addresses throughout, as they would from a stale DNS answer. Every total is recomputed.
"""

import argparse
import asyncio
import json
import random
import re
import sys
import time
from collections import Counter
from dataclasses import replace
from statistics import fmean

import aiohttp
import msgspec

from layerfold.local import LocalCluster, Node, Placement
from layerfold.operator import settings
from layerfold.sim import shapes
from layerfold.sim.bench import figures, local, several
from layerfold.sim.bench.load import Job, Load, RunningLoad, started
from layerfold.sim.fleet import FleetSettings
from layerfold.sim.phones.arrivals import Waves
from layerfold.sim.phones.payloads import write_pool
from layerfold.trust.authority import Authority

FIXED = 3
CHECK_INS_A_PHONE = 2.6
LOOK_EVERY_S = 5
FELT_S = 15
"""How long after a change an upload counts as touched by it."""


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def plan(options: argparse.Namespace) -> local.Bench:
    speed, phones = 600 / options.seconds, round(options.pace * options.seconds)
    fleet = FleetSettings(
        workers=2 * phones,
        most_open=2 * phones,
        check_ins_per_s=CHECK_INS_A_PHONE * options.pace,
        speed=speed,
        waves=Waves(1.0),
        shares_lines=False,
    )
    rules = {"invite_s": 480 / speed, "phone_s": 120 / speed} | ({"masks": {}} if options.masked else {})
    return local.Bench(
        phones=phones,
        load=Load(seed=options.seed, population=50_000_000, wire="int4", choice="skewed", fleet=fleet),
        processes=options.processes,
        shape=options.shape,
        aggregators=FIXED,
        storage_nodes=3,
        tls=True,
        kill="none",
        warm_up=False,
        round_settings=rules,
        aggregator_settings={"url": ""} if options.no_urls else {},
        directory=None,
        timeout_s=4 * options.seconds,
    )


def lay_out_the_pool(cluster: LocalCluster, options: argparse.Namespace) -> list[Node]:
    identity = Authority.open_or_create(cluster.directory / "tls").issue("pool", ["pool.example"])
    shared = {"in_pool": not options.as_fixed, "cluster_tls": msgspec.to_builtins(identity)}
    for index in range(FIXED, FIXED + options.pool):
        cluster.placements[f"aggregator-{index}"] = Placement(settings=shared)
    return [cluster.add_aggregator() for _ in range(options.pool)]


async def scale(pool: list[Node], load: RunningLoad, up_at: int, down_at: int, times: dict) -> None:
    await load.reaches(up_at)
    times["up"] = time.time()
    await asyncio.gather(*(node.start() for node in pool))
    await asyncio.gather(*(node.ready() for node in pool))
    times["ready"] = time.time()
    await load.reaches(down_at)
    times["down"] = time.time()
    await asyncio.gather(*(node.stop() for node in pool))
    times["gone"] = time.time()


async def watch(cluster: LocalCluster, looks: list[dict[str, dict[str, float]]]) -> None:
    """Each server's load and updates, as a scaler would read them."""
    async with aiohttp.ClientSession() as session:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            looks.append({})
            for node in (one for one in cluster.aggregators if one.running):
                try:
                    async with session.get(f"{node.url}/metrics", ssl=cluster.ssl_context) as answer:
                        found = re.findall(
                            r"^layerfold_(load|updates_total) (.*)$", await answer.text(), re.M
                        )
                    looks[-1][node.name] = {name: float(value) for name, value in found}
                except aiohttp.ClientError:
                    pass  # It is starting or stopping.


def waits(outcomes: list, times: dict) -> figures.Figures:
    """From the first try to the receipt, less the time that the body took: median, p99 and longest."""

    def between(since: float, until: float) -> list[float | None]:
        some = [one for one in outcomes if one.receipt and one.began_at < until and one.ended_at > since]
        spans = [one.ended_at - one.began_at - (one.last_byte_at - one.first_byte_at) for one in some]
        return [figures.percentile(spans, share) for share in (0.5, 0.99, 1)]

    outcomes = [one for one in outcomes if one.first_byte_at and one.last_byte_at]
    return {
        "three": between(0, times["up"]),
        "growing": between(times["up"], min(times["ready"] + FELT_S, times["down"])),
        "twelve": between(times["ready"] + FELT_S, times["down"]),
        "shrinking": between(times["down"], times["gone"] + FELT_S),
        "three_again": between(times["gone"] + FELT_S, time.time()),
    }


async def play(options: argparse.Namespace) -> figures.Figures:
    bench, times, looks = plan(options), {}, []
    first, *others = models = several.plan(options.models, bench.phones, options.seed)
    given = bench.shape, bench.load.fleet.speed, bench.round_settings
    of_first = replace(bench, phones=first.phones, round_settings=first.rules(*given))
    async with local.fresh_cluster(of_first, say) as (cluster, payloads):
        folders = {first.name: payloads} | {one.name: payloads.with_name(one.name) for one in others}
        for model in models:
            if model is not first:
                layout = model.layout(bench.shape)
                write_pool(folders[model.name], layout, bench.load.wire, options.seed)
                await cluster.add_model(
                    model.name, shapes.filled(layout, options.seed), model.settings(*given)
                )
            await cluster.operator_of(model.name).pause()
        pool = lay_out_the_pool(cluster, options)
        operator = settings.load(cluster.config_path)
        jobs = [
            Job(operator, parts) for parts in several.share_out(bench.load, models, folders, bench.processes)
        ]
        async with started(jobs) as load, local.in_time(bench, cluster), asyncio.TaskGroup() as group:
            await asyncio.gather(*(cluster.operator_of(name).resume() for name in folders))
            marks = (round(share * bench.phones) for share in (options.up_at, options.down_at))
            group.create_task(scale(pool, load, *marks, times))
            group.create_task(local.narrate(load, bench.phones, say))
            watching = group.create_task(watch(cluster, looks))
            records = await load.run_all()
            watching.cancel()
        statuses = [await cluster.operator_of(name).status() for name in folders]
        replays = sum(node.log_path.read_text().count('"replayed"') for node in cluster.aggregators)
        checked = await several.verified_figures(records, folders)
    outcomes = [one for record in records.values() for one in record.outcomes]
    began_at = min(one.started_at for record in records.values() for one in record.generators)
    receipts = Counter(int(one.ended_at - began_at) // LOOK_EVERY_S for one in outcomes if one.receipt)
    counted = {name: found["updates_total"] for look in looks for name, found in look.items()}
    return {
        **{name: checked[name] for name in ("verified", "problems", "acknowledged", "on_time_counted_share")},
        "wanted": bench.phones,
        "counted_by_each_of_the_pool": sorted(int(counted.get(node.name, 0)) for node in pool),
        "missed": sorted({one.name for status in statuses for one in status.absent}),
        "replays": replays,
        "exit_codes": sorted({node.returncode for node in pool}),
        "at_seconds": {name: round(at - began_at, 1) for name, at in times.items()},
        "receipts_by_look": [receipts[look] for look in range(max(receipts) + 1)],
        "receipt_seconds": checked["waits"][figures.FOR_RECEIPT],
        "waits": waits(outcomes, times),
        "longest_close_seconds": max(status.history[-1].close_s for status in statuses),
        "mean_load_by_look": [fmean(found["load"] for found in look.values()) for look in looks if look],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", type=int, default=1)
    parser.add_argument("--pace", type=float, default=200, help="phones a second")
    parser.add_argument("--seconds", type=float, default=150, help="the round's deadline")
    parser.add_argument("--pool", type=int, default=9)
    parser.add_argument("--up-at", type=float, default=0.1, help="the share of the phones counted by then")
    parser.add_argument("--down-at", type=float, default=0.7, help="0.99 stops them as the rounds close")
    parser.add_argument("--as-fixed", action="store_true", help="the nine leave without handing over")
    parser.add_argument("--no-urls", action="store_true", help="as behind a balancer: uploads are passed on")
    parser.add_argument("--masked", action="store_true")
    parser.add_argument("--shape", choices=("small", "tenth", "tallow"), default="small")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    result = asyncio.run(play(options := parser.parse_args()))
    print(json.dumps(figures.rounded({"seed": options.seed} | result)))
    sys.exit(not result["verified"])


if __name__ == "__main__":
    main()
