"""Many models whose rounds are all due at one moment: `python -m benchmarks.closes_together --models 32`.

Each has one update of every layer. Meanwhile a small model beside them takes 20 uploads a second, whose waits
show what the closes cost the other phones. Every total is recomputed. It prints one line of JSON.
With `--mbit` every server has a limited link, and `--beside tenth` fills much of it with commits.
"""

import argparse
import asyncio
import itertools
import json
import tempfile
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

import numpy as np

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.client import Client, Timeouts, open_session
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update
from layerfold.sim import shapes
from layerfold.sim.bench.local import round_settings
from layerfold.sim.phones.clients import Clients
from layerfold.sim.totals import RunningTotals
from layerfold.support.tasks import each

LAYERS_A_PHONE = 4
BESIDE_PER_S = 20
TROUBLES = ("fenced", "retired", "stepping_aside", "peer_failed", "storage_node_passed_over")


def bodies_of(layout):
    rng, layers = np.random.default_rng(), range(len(layout.layers))
    return [
        encode_update(layout, {i: shapes.generate(layout.layers[i], 1e-4, rng) for i in some}, 1, "int4")
        for some in (layers[start : start + LAYERS_A_PHONE] for start in layers[::LAYERS_A_PHONE])
    ]


class Run:
    def __init__(self, cluster, urls, options):
        self.cluster, self.urls, self.options = cluster, urls, options
        self.serials, self.waits_s = itertools.count(), []

    def phone(self):
        key, name = self.cluster.maker_keys["maker-0"], str(next(self.serials))
        return Client(self.urls, tokens.sign(key, "phone", maker="maker-0", subject=name), **self.options)

    async def invited(self, models):
        while True:
            phone = self.phone()
            if isinstance(answer := await phone.check_in(Profile(LAYERS_A_PHONE), models), Invitation):
                return phone, answer
            await asyncio.sleep(0.05)

    async def fill(self, name, bodies):
        """Leaves the round paused at its goal."""
        visits = await asyncio.gather(*(self.invited([name]) for _ in bodies))
        await self.cluster.operator_of(name).pause()
        pairs = zip(visits, bodies, strict=True)
        return await asyncio.gather(*(phone.upload(invitation, body) for (phone, invitation), body in pairs))

    async def upload_beside(self, body, until):
        async def visit():
            phone, invitation = await self.invited([])
            began_s = time.monotonic()
            await phone.upload(invitation, body)
            self.waits_s.append(time.monotonic() - began_s)

        async with asyncio.TaskGroup() as group:
            while not until():
                group.create_task(visit())
                await asyncio.sleep(1 / BESIDE_PER_S)

    def events(self, since):
        """Event -> model -> when it first came, and how often each came."""
        first, counts = defaultdict(dict), Counter()
        for node in self.cluster.aggregators:
            for line in node.log_path.read_text().splitlines():
                if line.startswith("{") and line.endswith("}"):
                    said = json.loads(line)
                    if (at := datetime.fromisoformat(said["time"]).timestamp() - since) > 0:
                        times = first[said["event"]]
                        times[said.get("model")] = min(at, times.get(said.get("model"), at))
                        counts[said["event"]] += 1
        return first, counts

    async def is_right(self, name, layout, bodies, receipts, known):
        """`known` has the hashes for receipts seen before, since every model gets the same bodies."""
        if (key := tuple(receipt.layers for receipt in receipts)) not in known:
            totals = RunningTotals(layout)
            for receipt, body in zip(receipts, bodies, strict=True):
                totals.add(receipt, body)
            known[key] = totals.hashes(receipts)
        phone = self.phone()
        record = (await phone.manifest(await phone.version(1, name))).round
        return record.phones == len(bodies) and known[key] == dict(
            enumerate(one.total_hash for one in record.layers)
        )


def spread(seconds):
    return [round(float(one), 1) for one in np.percentile(list(seconds), [50, 99, 100])]


def limited_links(options, hosts):
    roles = {"storage": options.storage_nodes, "aggregator": options.aggregators}
    names = [f"{role}-{index}" for role, count in roles.items() for index in range(count)]
    return {name: hosts.add(name, options.mbit, 0) for name in names}


async def measure(options, folder, placements):
    checkpoint, small = shapes.checkpoint(options.model), shapes.checkpoint(options.beside)
    bodies, names = bodies_of(checkpoint.layout), [f"m{index}" for index in range(options.models)]
    counts, settings = (options.storage_nodes, options.aggregators), {"memory_gb": options.memory_gb}
    async with (
        LocalCluster(
            folder, *counts, ["maker-0"], aggregator_settings=settings, tls=True, placements=placements
        ) as cluster,
        open_session(cluster.ssl_context) as session,
    ):
        await cluster.init(small, round_settings(10**6, None, {}))
        if options.dead_node:
            await cluster.storage[-1].kill()
        rules = round_settings(len(bodies), None, {"quorum": 1})
        await each(names, lambda name: cluster.add_model(name, checkpoint, rules), 4)
        run = Run(cluster, cluster.urls, (await Clients.of(cluster.urls, session, Timeouts())).options)
        receipts = await each(names, lambda name: run.fill(name, bodies), 16)
        await asyncio.sleep(options.rest_s)
        began_at, used_s, is_over = time.time(), cluster.core_seconds(), False
        beside = asyncio.create_task(run.upload_beside(bodies_of(small.layout)[0], lambda: is_over))
        await asyncio.gather(*(cluster.operator_of(name).resume() for name in names))
        while len(run.events(began_at)[0]["published"]) < len(names):
            if time.time() > began_at + options.timeout_s:
                raise SystemExit(f"not published in time: {run.events(began_at)[1]}")
            await asyncio.sleep(1)
        is_over, used_s = True, cluster.core_seconds() - used_s
        await beside
        (first, seen), known = run.events(began_at), {}
        checks = zip(names, receipts, strict=True)
        return {
            "verified": all(
                [await run.is_right(name, checkpoint.layout, bodies, its, known) for name, its in checks]
            ),
            "close_s": spread(at - first["closing"][name] for name, at in first["published"].items()),
            "due_to_published_s": spread(first["published"].values()),
            "uploads_beside_s": spread(run.waits_s),
            "core_s_a_close": round(used_s / len(names), 1),
            "troubles": {event: seen[event] for event in TROUBLES if seen[event]},
        }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Times are the median, the p99 and the longest."
    )
    parser.add_argument("--models", type=int, default=8)
    parser.add_argument("--model", choices=["small", "tenth", "tallow"], default="tallow")
    parser.add_argument("--beside", choices=["small", "tenth"], default="small")
    parser.add_argument("--mbit", type=float, help="the speed of each server's link")
    parser.add_argument("--aggregators", type=int, default=4)
    parser.add_argument("--storage-nodes", type=int, default=3)
    parser.add_argument("--dead-node", action="store_true", help="as with a site dark")
    parser.add_argument("--memory-gb", type=float, default=30)
    parser.add_argument("--rest-s", type=float, default=3, help="between the last upload and the closes")
    parser.add_argument("--timeout-s", type=float, default=300)
    parser.add_argument("--directory", type=Path, help="each full-size model takes 1 GB on each node")
    options = parser.parse_args()
    if options.mbit:
        enter_namespaces()
    with tempfile.TemporaryDirectory(prefix="layerfold-closes-", dir=options.directory) as scratch:
        hosts = Hosts(Path(scratch, "hosts"), 60_000) if options.mbit else None
        placements = limited_links(options, hosts) if hosts else {}
        try:
            print(json.dumps(asyncio.run(measure(options, Path(scratch, "cluster"), placements))))
        finally:
            if hosts:
                hosts.release()


if __name__ == "__main__":
    main()
