"""Commit intervals, and copying each upload, on the real cluster.

    python commit_curve.py 8.3 copies,0,0.5,1,1.5,3 bench --phones 600 --no-churn --json
    python commit_curve.py 0 copies bench --phones 300 --json

The first argument is uploads a second, or 0 for flat out. The sides take turns within one round, each for an
equal share of the phones, so that they meet the same machine. A line is printed for each turn.

`copies` puts each body on a majority and commits only the list of updates. Its sums are stored once, at
the end. It is flattered: each copy is deleted at once, and nothing could replay them after a crash.
"""

import asyncio
import itertools
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from layerfold.cli import main

_SETTLE_S = 1.5
_LAST_SHARE = 0.95


def patch_aggregator(switch):
    from layerfold.aggregator import metrics
    from layerfold.aggregator.counting.tally import Tally
    from layerfold.aggregator.uploads.path import Uploads
    from layerfold.protocol import names

    fold, freeze, interval_s = Uploads.fold, Tally._freeze, Tally._interval_s
    numbers, unsaved = itertools.count(1), []

    async def copy_and_fold(self, ticket, digest, body):
        if switch.read_text() != "copies":
            return await fold(self, ticket, digest, body)
        owner = names.SumName(ticket.round, f"{os.getpid():x}", next(numbers))
        name = await asyncio.to_thread(names.sum_file, owner, 0, 0, body)
        await self._tracker.blobs.put({name: body}, (await self._tracker.recent()).view.storage)
        metrics.commit_bytes.inc(len(body))
        await asyncio.gather(fold(self, ticket, digest, body), self._tracker.blobs.delete([name]))

    def freeze_unless_copied(self, receipts):
        unsaved.extend(receipts)
        if switch.read_text() == "copies":
            return {}
        parts = freeze(self, unsaved)
        unsaved.clear()
        return parts

    def switched_interval_s(self):
        side = switch.read_text()
        self._settings = replace(self._settings, commit_interval_s=0 if side == "copies" else float(side))
        return interval_s(self)

    Uploads.fold, Tally._freeze, Tally._interval_s = copy_and_fold, freeze_unless_copied, switched_interval_s


async def sample(cluster, meter):
    found = {"at": time.time(), **await asyncio.to_thread(meter._core_seconds)}
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {cluster.operator_token}"}) as http:
        for url in cluster.urls:
            async with http.get(url + "/metrics", raise_for_status=True) as response:
                for family in text_string_to_metric_families(await response.text()):
                    for one in family.samples:
                        found[one.name] = found.get(one.name, 0) + one.value
    return found


def report(side, before, after, outcomes):
    def change(name):
        return after[name] - before[name]

    waits = [
        round(one.ended_at - one.last_byte_at, 2)
        for one in outcomes
        if one.receipt and before["at"] <= one.last_byte_at < after["at"]
    ]
    line = {name: round(change(name), 2) for name in ("at", "aggregator", "storage", "etcd")}
    for name in "updates_total", "upload_bytes_total", "commit_bytes_total", "commit_seconds_count":
        line[name] = change(f"layerfold_{name}")
    line["commit_seconds"] = round(change("layerfold_commit_seconds_sum"), 2)
    print(json.dumps({"side": side, "load": round(os.getloadavg()[0]), **line, "waits": sorted(waits)}))


def patch_bench(per_s, sides, switch):
    from layerfold.cli import bench
    from layerfold.local import Node
    from layerfold.sim.bench import figures, local

    start, load_of, of_round, turns, clusters = Node.start, bench._load, figures.of_round, [], []

    def choose(side):
        switch.with_suffix(".new").write_text(side)
        switch.with_suffix(".new").replace(switch)

    async def start_patched(self, wait=True):
        if self.command[-1] == "aggregator":
            self.command = [sys.executable, __file__, "serve", str(switch), "aggregator"]
        await start(self, wait)

    def paced_load(options, seed):
        load = load_of(options, seed)
        return replace(load, fleet=replace(load.fleet, check_ins_per_s=per_s or None))

    class Meter(local.Meter):
        def __init__(self, cluster):
            super().__init__(cluster)
            clusters.append((cluster, self))

    async def take_turns(load, phones, say):
        for turn, side in enumerate(sides, 1):
            choose(side)
            await asyncio.sleep(_SETTLE_S * (3 if turn == 1 else 1))
            before = await sample(*clusters[0])
            while load.counted < phones * _LAST_SHARE * turn / len(sides):
                await asyncio.sleep(0.05)
            if turn == len(sides) and side == "copies":
                choose("0")
            turns.append((side, before, await sample(*clusters[0])))

    def of_round_and_turns(record):
        for turn in turns:
            report(*turn, record.outcomes)
        return of_round(record)

    choose(sides[0])
    Node.start, bench._load, local.Meter = start_patched, paced_load, Meter
    local._narrate, figures.of_round = take_turns, of_round_and_turns


if __name__ == "__main__":
    first, second = sys.argv.pop(1), sys.argv.pop(1)
    if first == "serve":
        patch_aggregator(Path(second))
        main()
    else:
        with tempfile.TemporaryDirectory() as folder:
            patch_bench(float(first), second.split(","), Path(folder, "side"))
            main()
