"""200,000 phones in a round of ten minutes, with faults: `python -m benchmarks.large_round --json`.

It plays one round without privacy and one with, each on a fresh cluster with TLS everywhere, and gives the
worse of each figure. The leader freezes at a quarter of the phones, and another aggregator is killed at half.
With all of them counted, every server is killed and started again. The goal is a little higher, so the round
is still open then. `docs/performance.md` says how this differs from a deployment.

With `--masked` it plays one round with masks and a budget, after a short one that shows the makers' shares.
An aggregator is killed at half of the phones, and the two busiest key holders die just before the end.
"""

import argparse
import asyncio
import json
import os
import random
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

from msgspec.structs import replace as replace_fields

from layerfold.local import LocalCluster
from layerfold.masks.terms import Round
from layerfold.operator import settings
from layerfold.privacy.steps import MOMENTUM
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import decode_state
from layerfold.sim.bench import figures, local, noised_totals, private_totals, slices
from layerfold.sim.bench.load import Load, Record, RunningLoad, prepare
from layerfold.sim.bench.meter import Meter
from layerfold.sim.bench.timeline.counters import Counters
from layerfold.sim.fleet import FleetSettings
from layerfold.sim.phones.arrivals import Waves
from layerfold.sim.phones.masked_payloads import MaskedPool
from layerfold.sim.phones.outcomes import applied, receipts_of
from layerfold.sim.phones.payloads import open_pool
from layerfold.storage import connect
from layerfold.support import config
from layerfold.trust import seal

FLEET = 50_000_000
BUDGET = {"epsilon": 3.69, "rounds": 750}
"""With three turns each, the fleet just fills rounds of 200,000."""
CHECK_INS_AN_INVITATION = 1.75
"""What a fleet settles at when every phone comes back as it was told."""
FROZEN_S = 30
BEYOND_FULL_S = 6
"""The goal is higher than the phones by this long's worth of them."""
FIRST_ROUND_PHONES = 1500
HOLDERS_DIE_AT = 0.99
WORST = (
    "receipt_p99_seconds",
    "longest_wait_seconds",
    "core_ms_per_phone",
    "seal_to_published_seconds",
    "restart_seconds",
    "full_after_seconds",
)


@dataclass
class Times:
    """Unix seconds."""

    frozen_at: float = 0.0
    killed_at: float = 0.0
    full_at: float = 0.0
    dead_at: float = 0.0
    core_s_when_full: float = 0.0


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def plan(options: argparse.Namespace, is_private: bool) -> local.Bench:
    goal = options.phones + (0 if options.masked else round(BEYOND_FULL_S * options.pace))
    rules = {"invite_s": goal / options.pace, "deadline_s": 2 * goal / options.pace + 300, "fleet": FLEET}
    rules |= {"masks": {}} if options.masked else {}
    fleet = FleetSettings(
        workers=2 * goal,
        most_open=2 * goal,
        check_ins_per_s=CHECK_INS_AN_INVITATION * options.pace / RoundSettings().return_rate,
        speed=options.speed,
        waves=Waves(options.crest),
        shares_lines=False,
    )
    return local.Bench(
        phones=goal,
        load=Load(seed=options.seed, population=FLEET, wire="int4", choice="skewed", fleet=fleet),
        processes=options.processes,
        shape=options.shape,
        aggregators=options.aggregators,
        storage_nodes=3,
        tls=True,
        kill="aggregator",
        warm_up=False,
        round_settings=rules | ({"privacy": BUDGET} if is_private else {}) | config.assignments(options.set),
        aggregator_settings=config.assignments(options.aggregator_set),
        directory=options.directory,
        module=noised_totals.SERVERS if options.masked else "layerfold",
        timeout_s=2 * rules["deadline_s"],
    )


async def strike(cluster: LocalCluster, load: RunningLoad, phones: int, times: Times) -> None:
    idle_core_s = cluster.core_seconds()
    await load.reaches(phones // 4)
    leader, times.frozen_at = await local.choose(cluster, "leader"), time.time()
    leader.pause()
    try:
        await asyncio.wait([asyncio.create_task(load.reaches(phones // 2))], timeout=FROZEN_S)
    finally:
        leader.resume()
    times.killed_at = await local.kill_halfway(cluster, "aggregator", load, phones)
    await load.reaches(phones)
    times.core_s_when_full, times.full_at = cluster.core_seconds() - idle_core_s, time.time()
    await asyncio.gather(*(node.kill() for node in cluster.nodes))
    times.dead_at = time.time()
    await asyncio.gather(*(node.start(wait=False) for node in cluster.nodes))


async def strike_masked(cluster: LocalCluster, load: RunningLoad, phones: int, times: Times) -> None:
    idle_core_s = cluster.core_seconds()
    idle_holders_s = {one.name: one.core_seconds() for one in cluster.holders}
    times.killed_at = await local.kill_halfway(cluster, "aggregator", load, phones)
    await load.reaches(round(HOLDERS_DIE_AT * phones))
    busiest = sorted(cluster.holders, key=lambda one: idle_holders_s[one.name] - one.core_seconds())
    await asyncio.gather(*(holder.kill() for holder in busiest[:2]))
    await load.reaches(phones)
    times.core_s_when_full = cluster.core_seconds() - idle_core_s
    await load.published.wait()
    times.full_at = times.dead_at = time.time()


async def play_first_round(cluster: LocalCluster, pool: Path, bench: local.Bench, phones: int) -> None:
    """Flat out. The cluster was made with that goal, and the next round has the settings of `bench`."""
    rules = local.round_settings(bench.phones, bench.load.fleet.speed, bench.round_settings)
    paced = ("goal", "deadline_s", "quorum_wait_s", "invite_s", "phone_s", "return_rate", "quorum")
    await cluster.operator.change_settings({name: getattr(rules, name) for name in paced})
    load = replace_fields(bench.load, fleet=FleetSettings(workers=100, quota=phones))
    async with prepare(settings.load(cluster.config_path), pool, load, bench.processes) as running:
        await running.run()


def waits(record: Record, times: Times) -> figures.Figures:
    """A phone that was waiting when everything was killed counts with its wait until then."""
    counted = [one for one in record.outcomes if one.receipt]
    before = [one for one in counted if one.began_at < times.full_at]
    receipts = [
        min(one.ended_at, times.full_at) - one.last_byte_at
        for one in before
        if one.last_byte_at and one.last_byte_at < times.full_at
    ]
    uploads = [(one.began_at, min(one.ended_at, times.full_at) - one.began_at) for one in before]

    # A phone whose server is killed must send its body again, so its link may be needed twice.
    excess = [
        min(one.ended_at, times.full_at) - one.began_at - one.sending_s * one.sent_bytes / one.size_bytes
        for one in before
    ]

    def near(at: float) -> figures.Figures:
        """Of the uploads that were open then, and of those begun in the next five seconds."""
        caught = [seconds for began_at, seconds in uploads if at - seconds < began_at < at]
        later = [seconds for began_at, seconds in uploads if at <= began_at < at + 5]
        return {
            "open_p99": figures.percentile(caught, 0.99),
            "open_longest": max(caught, default=None),
            "later_longest": max(later, default=None),
        }

    anew = [one.ended_at for one in counted if one.first_byte_at > times.dead_at]
    return {
        "receipt_p50_seconds": figures.percentile(receipts, 0.5),
        "receipt_p99_seconds": figures.percentile(receipts, 0.99),
        "upload_p99_seconds": figures.percentile((seconds for _, seconds in uploads), 0.99),
        "longest_wait_seconds": max(seconds for _, seconds in uploads),
        "slowest_link_seconds": max(one.sending_s for one in before),
        "beyond_the_link_p99_seconds": figures.percentile(excess, 0.99),
        "beyond_the_link_longest_seconds": max(excess),
        "upload_seconds_at_the_freeze": near(times.frozen_at),
        "upload_seconds_at_the_kill": near(times.killed_at),
        "restart_seconds": min(anew) - times.full_at if anew else None,
        "full_after_seconds": times.full_at - min(one.started_at for one in record.generators),
    }


async def verify_noise(record: Record, base, pool: Path, cluster: LocalCluster) -> list[str]:
    """A version's momentum gives the total that its step took in."""

    async def momentum(manifest, layer: int):
        if not (file := manifest.layers[layer].state):
            return 0
        async with connect(cluster.storage_urls, cluster.identity) as storage:
            return decode_state(await storage.blobs.get(file.name))["private_momentum"]

    after, round = record.manifest, Round(record.terms)
    seen = {
        layer: (await momentum(after, layer) - MOMENTUM * await momentum(base, layer)) / (1 - MOMENTUM)
        for layer in round.noised_layers
    }
    given = applied(after, record.outcomes), MaskedPool(pool, after.layout, round)
    return list(noised_totals.problems(after, seen, *given, [one.data_dir for one in cluster.holders]))


async def verify(record: Record, base, pool: Path, cluster: LocalCluster) -> list[str]:
    problems = (await slices.verify(record, pool))["problems"]
    if record.terms:
        problems += await verify_noise(record, base, pool, cluster)
    elif record.manifest.is_private:
        key = bytes.fromhex((cluster.directory / "keys" / seal.FILE_NAME).read_text())
        with open_pool(pool) as source:
            problems += private_totals.problems(
                base, record.manifest, receipts_of(record.outcomes), source, key
            )
    return problems


async def play(options: argparse.Namespace, is_private: bool) -> figures.Figures:
    bench, times = plan(options, is_private), Times()
    first = bench
    if options.masked:
        rules = {name: bench.round_settings[name] for name in ("fleet", "privacy", "masks")}
        flat_out = replace_fields(bench.load, fleet=FleetSettings())
        first = replace(
            bench, phones=min(FIRST_ROUND_PHONES, bench.phones), load=flat_out, round_settings=rules
        )
    async with local.fresh_cluster(first, say) as (cluster, pool):
        if options.masked:
            await play_first_round(cluster, pool, bench, first.phones)
        operator = settings.load(cluster.config_path)
        base = await slices.latest_manifest(operator)
        async with (
            prepare(operator, pool, bench.load, bench.processes) as load,
            local.in_time(bench, cluster),
            asyncio.TaskGroup() as group,
        ):
            meter, counters = (
                Meter(cluster),
                Counters([one.url for one in cluster.aggregators], cluster.ssl_context),
            )
            counting = group.create_task(counters.watch())
            watching, running = group.create_task(meter.watch()), group.create_task(load.run())
            group.create_task(local.narrate(load, bench.phones, say))
            await (strike_masked if options.masked else strike)(cluster, load, options.phones, times)
            await load.published.wait()
            used = meter.read()
            watching.cancel()
            counting.cancel()
        record = running.result()
        close_s = await local.close_seconds(cluster, record.manifest.version)
        say("Recomputing the totals from what was sent")
        problems = await verify(record, base, pool, cluster)
    whole, phones = figures.of_round(record), record.manifest.round.phones
    return {
        "verified": not problems,
        "problems": problems,
        "phones": phones,
        **waits(record, times),
        "core_ms_per_phone": 1000 * used["server_core_seconds"] / phones,
        "core_ms_per_phone_until_full": 1000 * times.core_s_when_full / options.phones,
        "seal_to_published_seconds": close_s,
        **{name: whole[name] for name in ("round_seconds", "check_ins", "results", "generator")},
        **used,
        "at_the_servers": {name: total for name, total in counters.totals.items() if total},
    }


def parse(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--json", action="store_true", help="print one line")
    parser.add_argument("--phones", type=int, default=200_000, help="fewer make a shorter round")
    parser.add_argument("--pace", type=float, default=400, help="phones a second, on average")
    parser.add_argument("--crest", type=float, default=1.5, help="a wave's highest rate, over the mean")
    parser.add_argument("--speed", type=float, default=1, help="of phones' training and links")
    parser.add_argument("--privacy", choices=("off", "on", "both"), default="both")
    parser.add_argument("--masked", action="store_true", help="one round, with masks and a budget")
    parser.add_argument("--shape", choices=("small", "tenth", "tallow"), default="small")
    parser.add_argument("--directory", type=Path, help="for the cluster's disks")
    parser.add_argument("--aggregators", type=int, default=4)
    parser.add_argument("--processes", type=int, default=max(3, min(8, len(os.sched_getaffinity(0)) // 2)))
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    for name in "--set", "--aggregator-set":
        parser.add_argument(name, action="append", default=[], metavar="NAME=VALUE")
    return parser.parse_args(arguments)


def main() -> None:
    options = parse()
    kinds = [
        kind for kind in ("off", "on") if ("on" if options.masked else options.privacy) in (kind, "both")
    ]
    runs = {f"privacy_{kind}": asyncio.run(play(options, kind == "on")) for kind in kinds}
    result = {name: min(run[name] for run in runs.values()) for name in ("verified", "phones")}
    for name in WORST:
        values = [run[name] for run in runs.values()]
        result[name] = None if None in values else max(values)
    result |= {"seed": options.seed, "cores": len(os.sched_getaffinity(0))} | runs
    print(json.dumps(figures.rounded(result), indent=None if options.json else 2))
    sys.exit(not result["verified"])


if __name__ == "__main__":
    main()
