"""Admission on a real cluster with limited links: `python -m benchmarks.admission_links CASE`.

Every server is a network namespace on this machine, with TLS and 1,500-byte packets. The model is a tenth of
Tallow's, and rounds and phones run three times as fast, so that lean updates come about as often as they do
there. It prints a line for each round. It needs Linux, etcd and iproute2.
"""

import argparse
import asyncio
import json
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.local import LocalCluster
from layerfold.operator import settings
from layerfold.sim import shapes
from layerfold.sim.bench import figures
from layerfold.sim.bench.local import round_settings
from layerfold.sim.chaos import network
from layerfold.sim.fleet import Fleet, FleetSettings
from layerfold.sim.phones.links import phone_tls
from layerfold.sim.phones.payloads import open_pool, write_pool
from layerfold.sim.phones.population import Population
from layerfold.support import descriptors

SPEED, CHECK_INS_PER_S, NODES = 3, 40, 5


class Case(NamedTuple):
    """The limits are in Mbit/s, and begin with round `limited_from`."""

    goal: int = 1500
    aggregators: int = 2
    phone_speed: float = SPEED
    settings: tuple[tuple[str, float], ...] = ()
    downloads: bool = False
    storage_mbit: float = 1000
    nodes_down: int = 0
    to_phones_mbit: float = 0
    """Of all aggregators together. The goal needs 370."""
    one_aggregator_mbit: float = 0
    aggregator_mbit: float = 0
    """Of each, for phones and storage together. The goal needs 480 of them all."""
    sites: int = 1
    limited_from: int = 1


CASES = {
    "calm": Case(downloads=True),
    "slow-phones": Case(
        goal=1000, phone_speed=1, settings=(("deadline_s", 300), ("invite_s", 180), ("phone_s", 90))
    ),
    "short": Case(
        goal=1000, phone_speed=1, settings=(("deadline_s", 180), ("invite_s", 360), ("phone_s", 180))
    ),
    "slow-aggregator": Case(aggregators=3, one_aggregator_mbit=8),
    "storage": Case(storage_mbit=15),
    "minority": Case(storage_mbit=30, nodes_down=2, limited_from=2),
    "link": Case(downloads=True, to_phones_mbit=37),
    "link-falls": Case(downloads=True, to_phones_mbit=37, limited_from=2),
    "shared-link": Case(aggregators=3, downloads=True, aggregator_mbit=130, sites=3),
}


def limit_to_phones(prefix: list[str], mbit_s: float) -> None:
    lines = [
        "qdisc replace dev eth0 root handle 1: htb",
        f"class add dev eth0 parent 1: classid 1:1 htb rate {mbit_s}mbit",
        "qdisc add dev eth0 parent 1:1 pfifo limit 100",
        f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {network.CLIENTS} flowid 1:1",
    ]
    network.run(*prefix, "tc", "-batch", "-", script="\n".join(lines) + "\n")


async def impose(case: Case, cluster: LocalCluster, hosts: Hosts) -> None:
    for node in cluster.storage:
        hosts.limit(node.name, case.storage_mbit, queue_ms=100)
    for node in cluster.storage[: case.nodes_down]:
        await node.kill()
    for node in cluster.aggregators if case.aggregator_mbit else ():
        hosts.limit(node.name, case.aggregator_mbit, queue_ms=100)
    if case.one_aggregator_mbit:
        hosts.limit("aggregator-0", case.one_aggregator_mbit, queue_ms=100)
    for node in cluster.aggregators if case.to_phones_mbit else ():
        limit_to_phones(cluster.placements[node.name].prefix, case.to_phones_mbit / case.aggregators)


def describe(outcomes: list, problems: list[str]) -> figures.Figures:
    counted = [one for one in outcomes if one.receipt]
    waits_s = [one.ended_at - one.last_byte_at for one in counted if one.last_byte_at]
    times = sorted(one.ended_at for one in counted)
    middle = times[len(times) // 5 : len(times) * 4 // 5 + 1]
    return {
        "counted": len(counted),
        "on_time_counted": figures.of_timeliness(outcomes)["on_time_counted_share"],
        "receipt_p50_s": figures.percentile(waits_s, 0.5),
        "receipt_p99_s": figures.percentile(waits_s, 0.99),
        "receipt_longest_s": max(waits_s, default=None),
        "steady_per_s": (len(middle) - 1) / (middle[-1] - middle[0]) if len(middle) > 1 else 0,
        "results": dict(Counter(one.result for one in outcomes)),
        "verified": not problems,
    }


async def measure(case: Case, rounds: int, flat_out: bool, scratch: Path) -> None:
    hosts = Hosts(scratch / "hosts")
    counts = {"storage": NODES, "ledger": 3, "aggregator": case.aggregators}
    placements = {
        f"{role}-{i}": hosts.add(f"{role}-{i}", 1000, i % case.sites)
        for role in counts
        for i in range(counts[role])
    }
    if case.sites > 1:
        hosts.separate_sites()
    write_pool(scratch / "pool", shapes.layout("tenth"), "int4", 0)
    phones = FleetSettings(
        workers=4 * case.goal,
        most_open=4 * case.goal,
        check_ins_per_s=CHECK_INS_PER_S,
        speed=case.phone_speed,
        downloads="int6" if case.downloads else None,
    )
    rules = round_settings(case.goal, SPEED, dict(case.settings))
    if flat_out:
        phones, rules = FleetSettings(workers=24, most_open=24), round_settings(case.goal // 3, None, {})
    async with LocalCluster(
        scratch / "cluster",
        NODES,
        case.aggregators,
        ledger="etcd",
        tls=True,
        ledger_nodes=3,
        placements=placements,
    ) as cluster:
        await cluster.init(shapes.checkpoint("tenth"), rules)
        if case.limited_from == 1 or flat_out:
            await impose(case, cluster, hosts)
        config = settings.load(cluster.config_path)
        with open_pool(scratch / "pool", "skewed") as source:
            keys, tls = config.load_maker_keys(), phone_tls(config.ssl_context())
            fleet = Fleet(config.aggregators, keys, Population(), source, phones, tls)
            async for report in fleet.rounds(rounds):
                line = {"round": (number := report.manifest.version)} | describe(
                    report.outcomes, report.problems
                )
                print(json.dumps(figures.rounded(line)), flush=True)
                if number + 1 == case.limited_from and not flat_out:
                    await impose(case, cluster, hosts)
    hosts.release()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--flat-out", action="store_true", help="find what can be carried: see steady_per_s")
    options = parser.parse_args()
    enter_namespaces()
    descriptors.raise_limit()
    with tempfile.TemporaryDirectory(prefix="layerfold-admission-", ignore_cleanup_errors=True) as scratch:
        asyncio.run(measure(CASES[options.case], options.rounds, options.flat_out, Path(scratch)))


if __name__ == "__main__":
    main()
