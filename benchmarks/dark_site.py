"""A round with one site of three dark throughout: `python -m benchmarks.dark_site`. It prints a line of JSON.

Every server is a network namespace on this machine, with TLS and 1,500-byte packets. The model is a tenth of
Tallow's, so 100 Mbit/s carries as many lean updates as 1 Gbit/s does there. Rounds and phones run six times
as fast, and servers keep their times. With all sites up, each link is as full as the manual's sizing for
50,000 phones makes it: an aggregator takes 8.7 updates a second, and a storage node's link is 60% used.
Phones know the dark aggregators too, and download nothing. It needs Linux, etcd and iproute2.
"""

import argparse
import asyncio
import itertools
import json
import math
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.admission_links import describe
from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.local import LocalCluster
from layerfold.sim import shapes
from layerfold.sim.bench import figures
from layerfold.sim.bench.local import round_settings
from layerfold.sim.fleet import Fleet, FleetSettings
from layerfold.sim.phones.links import phone_tls
from layerfold.sim.phones.payloads import open_pool, write_pool
from layerfold.sim.phones.population import Population
from layerfold.support import config, descriptors

SPEED, SITES = 6, 3
CHECK_INS_AN_INVITATION = 1.75
"""As aggregators ask of a real fleet."""


async def in_waves(crest: float, period_s: float) -> None:
    """Delays steady arrivals so that they come at `crest` times their mean rate once in each period."""
    angle = math.tau * time.monotonic() / period_s
    await asyncio.sleep((1 - 1 / crest) * period_s / math.tau * (1 + math.sin(angle)))


class WavesOfCheckIns(Fleet):
    async def _play(self, *arguments):
        await in_waves(crest=3, period_s=13)
        await super()._play(*arguments)


class WavesOfUploads:
    """Invitations are paced, so waves of check-ins alone would hardly reach the uploads."""

    def __init__(self, source):
        self._update, source.update = source.update, self.update

    async def update(self, *arguments):
        await in_waves(crest=1.5, period_s=17)
        return await self._update(*arguments)


async def totals(cluster: LocalCluster, nodes: list) -> dict[str, float]:
    samples = []
    async with aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {cluster.operator_token}"}
    ) as session:
        for node in nodes:
            async with session.get(node.url + "/metrics", ssl=cluster.ssl_context) as answer:
                samples += [
                    one
                    for kind in text_string_to_metric_families(await answer.text())
                    for one in kind.samples
                ]

    def total(name, **labels):
        return sum(one.value for one in samples if (one.name, one.labels) == (f"layerfold_{name}", labels))

    return {
        "committed_over_uploaded": total("commit_bytes_total") / total("upload_bytes_total"),
        "commits": total("commit_seconds_count"),
        "mean_commit_seconds": total("commit_seconds_sum") / total("commit_seconds_count"),
        "kept_out": total("refusals_total", reason="overloaded"),
    }


async def measure(options: argparse.Namespace, scratch: Path) -> figures.Figures:
    hosts, placements, sites = Hosts(scratch / "hosts"), {}, {}
    for role, count, mbit_s in (
        ("storage", options.nodes, options.storage_mbit),
        ("ledger", SITES, options.mbit),
        ("aggregator", options.aggregators, options.mbit),
    ):
        for index in range(count):
            sites[name := f"{role}-{index}"] = index % SITES
            placements[name] = hosts.add(name, mbit_s, sites[name])
            hosts.limit(name, mbit_s, queue_ms=50)
    if options.far:
        hosts.separate_sites()
    write_pool(scratch / "pool", shapes.layout("tenth"), "int4", options.seed)
    rules = round_settings(options.goal, SPEED, {})
    phones = FleetSettings(
        workers=4 * rules.goal,
        most_open=4 * rules.goal,
        check_ins_per_s=CHECK_INS_AN_INVITATION * rules.goal / rules.return_rate / rules.invite_s,
        speed=SPEED,
    )
    async with LocalCluster(
        scratch / "cluster",
        options.nodes,
        options.aggregators,
        ledger="etcd",
        tls=True,
        ledger_nodes=SITES,
        placements=placements,
        aggregator_settings=config.assignments(options.aggregator),
    ) as cluster:
        await cluster.init(shapes.checkpoint("tenth"), rules)
        dark = [node for node in cluster.nodes if sites[node.name] == SITES - 1 and not options.all_up]
        lit = [node for node in cluster.nodes if node not in dark]
        with ExitStack() as held:
            pairs = [(one.name, other.name) for one, other in itertools.product(dark, lit)]
            held.enter_context(hosts.network.cut([*pairs, *(pair[::-1] for pair in pairs)]))
            for node in dark:
                node.pause()
            WavesOfUploads(source := held.enter_context(open_pool(scratch / "pool", "skewed")))
            population, tls = Population(seed=options.seed), phone_tls(cluster.ssl_context)
            fleet = WavesOfCheckIns(cluster.urls, cluster.maker_keys, population, source, phones, tls)
            began_at = time.time()
            [report] = [one async for one in fleet.rounds(1)]
            found = {"goal": rules.goal} | describe(report.outcomes, report.problems)
            found["round_seconds"] = report.published_at - began_at
            found |= await totals(cluster, [node for node in cluster.aggregators if node in lit])
        await asyncio.gather(*(node.kill() for node in dark))
        found["close_seconds"] = max(one.close_s for one in (await cluster.status()).history)
    hosts.release()
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--all-up", action="store_true", help="the same links, with no site dark")
    parser.add_argument("--far", action="store_true", help="add delay and loss between sites, for more cores")
    parser.add_argument("--aggregator", nargs="*", default=[], metavar="NAME=VALUE")
    usual = {"goal": 3125, "aggregators": 6, "nodes": 9, "mbit": 100, "storage-mbit": 82, "seed": 0}
    for name, value in usual.items():
        parser.add_argument(f"--{name}", type=int, default=value)
    options = parser.parse_args()
    enter_namespaces()
    descriptors.raise_limit()
    with tempfile.TemporaryDirectory(prefix="layerfold-dark-", ignore_cleanup_errors=True) as scratch:
        found = asyncio.run(measure(options, Path(scratch)))
    print(json.dumps(figures.rounded(found)))
    sys.exit(not found["verified"])


if __name__ == "__main__":
    main()
