"""How many lean updates a second 5, 9 and 15 storage nodes carry, with TLS and on limited links.

Every server is a network namespace on this machine, with 1,500-byte packets. The model is a tenth of
Tallow's, so 100 Mbit/s here carries as many updates as 1 Gbit/s does there. The aggregators, and the phones
that may be waiting at once, are the same for every size. It needs Linux, etcd and iproute2.
"""

import argparse
import asyncio
import json
import random
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.local import LocalCluster
from layerfold.operator import settings
from layerfold.sim import shapes
from layerfold.sim.bench import figures, slices
from layerfold.sim.bench.load import Load, prepare
from layerfold.sim.bench.local import round_settings
from layerfold.sim.fleet import Churn, FleetSettings
from layerfold.sim.phones.outcomes import Outcome
from layerfold.sim.phones.payloads import write_pool
from layerfold.support import descriptors

WAITING_EACH = 24
"""Phones an aggregator. With many more, commits would store sums, and waits be very long."""
ROUND_LIMIT_S = 900
CHURN = Churn(late=0)
"""A late phone would keep its place among the waiting until the round is over."""


def steady_per_second(outcomes: Sequence[Outcome]) -> float:
    """Over the middle three fifths of the receipts, which leaves out the start and the close."""
    times = sorted(one.ended_at for one in outcomes if one.receipt)
    middle = times[len(times) // 5 : -(len(times) // 5)]
    return (len(middle) - 1) / (middle[-1] - middle[0])


async def measure(
    options: argparse.Namespace, nodes: int, scratch: Path, placements: dict
) -> figures.Figures:
    phones, waiting = options.phones_each * (nodes + 5), WAITING_EACH * options.aggregators
    fleet = FleetSettings(workers=waiting, most_open=waiting, quota=phones, churn=CHURN)
    load = Load(seed=options.seed, population=20_000_000, wire="int4", choice="skewed", fleet=fleet)
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        cluster = LocalCluster(
            folder, nodes, options.aggregators, ledger="etcd", tls=True, placements=placements
        )
        async with cluster, asyncio.timeout(ROUND_LIMIT_S):
            await cluster.init(shapes.checkpoint("tenth", options.seed), round_settings(phones, None, {}))
            async with prepare(settings.load(cluster.config_path), scratch / "pool", load, 4) as running:
                record = await running.run()
            close_s = max(one.close_s for one in (await cluster.status()).history)
    result = figures.of_round(record) | await slices.verify(record, scratch / "pool")
    return {"updates_per_second": steady_per_second(record.outcomes), "close_seconds": close_s} | result


async def measure_all(options: argparse.Namespace, scratch: Path) -> dict[str, figures.Figures]:
    hosts, results = Hosts(scratch / "hosts"), {}
    counts = {"storage": max(options.nodes), "ledger": 5, "aggregator": options.aggregators}
    names = [f"{role}-{index}" for role, count in counts.items() for index in range(count)]
    placements = {name: hosts.add(name, options.mbit) for name in names}
    write_pool(scratch / "pool", shapes.layout("tenth"), "int4", options.seed)
    for nodes in options.nodes:
        results[str(nodes)] = figures.rounded(await measure(options, nodes, scratch, placements))
        print(f"{nodes} nodes: {json.dumps(results[str(nodes)])}", flush=True)
    hosts.release()
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[5, 9, 15])
    parser.add_argument("--aggregators", type=int, default=24)
    parser.add_argument("--mbit", type=int, default=100, help="every server's link, each way")
    parser.add_argument("--phones-each", type=int, default=350, help="a round has this many × (nodes + 5)")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--json", action="store_true", help="end with one line of JSON")
    options = parser.parse_args()
    enter_namespaces()
    descriptors.raise_limit()
    with tempfile.TemporaryDirectory(prefix="layerfold-scale-out-", ignore_cleanup_errors=True) as scratch:
        results = asyncio.run(measure_all(options, Path(scratch)))
    summary = {"verified": all(result["verified"] for result in results.values())}
    for name in ("updates_per_second", "receipt_p99_seconds", "close_seconds"):
        summary[name] = {nodes: result[name] for nodes, result in results.items()}
    print(json.dumps(summary) if options.json else "\n".join(f"{k:22}{v}" for k, v in summary.items()))
    sys.exit(0 if summary["verified"] else 1)


if __name__ == "__main__":
    main()
