"""One round of each model on real servers, at a fixed rate, with faults. It prints one line of JSON.

    PYTHONPATH=.:journal/experiments/stress python -m stress --rate 300 --check-ins 0.5 --aggregators 4 \\
        --generators 1 --seconds 28 --haste --fault freeze@10

Run it from the repository's root. Everything stays in private network namespaces. Rounds close at their
deadline, under load. Every layer's total is then recomputed from the receipts and the bodies.
`--placed` and `--home` need ../home-shards.patch. Waits run from the moment at which an upload was due.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import math
import multiprocessing
import os
import pickle
import random
import shutil
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

if sys.argv[1:2] in (["storage"], ["aggregator"]):  # A server whose disk can be made slow.
    from layerfold.cli import main
    from layerfold.storage.node.disk import Disk

    def write(*given, real=Disk.write, switch=Path(sys.argv[-1]).with_name("slow"), **named):
        time.sleep(2 * switch.exists())
        return real(*given, **named)

    Disk.write = write
    sys.exit(main())

import aiohttp
import numpy as np
import phones
import psutil
from msgspec.structs import replace

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster, Placement
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import decode_manifest
from layerfold.sim import shapes, totals
from layerfold.sim.bench import several
from layerfold.sim.bench.local import round_settings
from layerfold.sim.phones.population import Population, skewed_layers
from layerfold.storage import connect, scopes, transactions
from layerfold.support import config, descriptors
from layerfold.support.tls import client_context

FAULT_S, WARM_S = 12, 8


def pool_of(shape):
    path = Path(tempfile.gettempdir(), f"stress-pool-{shape}")
    if not path.exists():
        layout, rng, bodies = shapes.layout(shape), np.random.default_rng(0), []
        for index in range(160 if shape == "tallow" else 200):
            chosen = skewed_layers(Population().phone(index).profile, 24, random.Random(index))
            body = encode_update(
                layout, {i: shapes.generate(layout.layers[i], 2e-4, rng) for i in chosen}, 24, "int4"
            )
            bodies.append((bytes(body), names.digest(body)))
        path.write_bytes(pickle.dumps(bodies))
    return path


def place(shares, servers, least):
    """Each model gets servers in proportion to its phones, and at least `least`, the emptiest first."""
    load, found = dict.fromkeys(servers, 0.0), []
    for share in shares:
        found.append(sorted(servers, key=load.__getitem__)[: max(least, math.ceil(share * len(servers)))])
        for server in found[-1]:
            load[server] += share / len(found[-1])
    return found


def spread(waits):
    return [round(float(x), 2) for x in np.percentile(waits, [50, 99, 100])] if len(waits) else None


class Run:
    def __init__(self, options, cluster, hosts):
        self.options, self.cluster, self.hosts, self.notes = options, cluster, hosts, {}
        self.peak_mb, self.dark = Counter(), []

    async def scrape(self, url, tls):
        """With no token, since one makes the server survey the whole cluster."""
        found = Counter()
        with contextlib.suppress(Exception):
            async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=4)) as session:
                async with session.get(url + "/metrics", ssl=tls or True) as answer:
                    for line in (await answer.text()).splitlines():
                        if not line.startswith("#"):
                            found[line.partition("{")[0].partition(" ")[0]] += float(line.rpartition(" ")[2])
        return found

    async def etcd(self):
        voters = [one for one in self.cluster.ledger_nodes or self.cluster.storage if one not in self.dark]
        tls = self.cluster.identity and client_context(self.cluster.identity)
        urls = [f"{one.url.rpartition(':')[0]}:{urlsplit(one.url).port + 1}" for one in voters]
        return dict(
            zip([one.name for one in voters], await asyncio.gather(*(self.scrape(u, tls) for u in urls)))
        )

    def processes(self):
        for node in self.cluster.nodes:
            with contextlib.suppress(psutil.Error, LayerfoldError):
                role, top = node.name.partition("-")[0], psutil.Process(node.pid)
                yield role, top
                if role == "ledger" or (role == "storage" and not self.cluster.ledger_nodes):
                    yield from (("etcd", one) for one in top.children())

    async def sample(self):
        used, rss = {}, Counter()
        for role, one in self.processes():
            with contextlib.suppress(psutil.Error):
                used[role, one.pid] = sum(one.cpu_times()[:2])
                rss["all"] += (mb := one.memory_info().rss // 10**6)
                rss[role] = max(rss[role], mb)
        self.peak_mb |= rss
        cores = [one for i, one in enumerate(psutil.cpu_times(percpu=True)) if i in os.sched_getaffinity(0)]
        wire = {}
        for node in self.cluster.nodes if self.options.mbit else ():
            with contextlib.suppress(OSError, LayerfoldError):
                row = Path(f"/proc/{node.pid}/net/dev").read_text().partition("eth0:")[2].split()
                wire[node.name] = int(row[0]), int(row[8])
        at, lit = time.time(), [one for one in self.cluster.aggregators if one not in self.dark]
        own = await asyncio.gather(*(self.scrape(one.url, self.cluster.ssl_context) for one in lit))
        return at, used, sum(one.idle + one.iowait for one in cores), await self.etcd(), own, wire

    def rates(self, before, after):
        seconds, cores = after[0] - before[0], defaultdict(list)
        for key, used in after[1].items():
            cores[key[0]].append((used - before[1].get(key, 0)) / seconds)
        pairs = [(after[3][name], before[3][name]) for name in after[3] if after[3][name] and before[3][name]]
        ledger = lambda name, how: round(how([a[name] - b[name] for a, b in pairs] or [0]) / seconds)
        own = lambda name: sum(
            max(0, a[f"layerfold_{name}"] - b[f"layerfold_{name}"])
            for a, b in zip(after[4], before[4])
            if a and b
        )
        wire = Counter()
        for name in after[5].keys() & before[5].keys():
            for way, now, was in zip(("in", "out"), after[5][name], before[5][name]):
                wire[f"{name.partition('-')[0]} {way}"] += round((now - was) / seconds / 1e6, 1)
        return {
            "cores": {role: round(sum(some), 2) for role, some in cores.items()},
            "busiest": {role: round(max(some), 2) for role, some in cores.items()},
            "idle_cores": round((after[2] - before[2]) / seconds, 1),
            "ledger_writes_per_s": ledger("etcd_server_proposals_committed_total", max),
            "ledger_puts_per_s": ledger("etcd_mvcc_put_total", max),
            "ledger_read_kb_per_s": ledger("etcd_network_client_grpc_sent_bytes_total", sum) // 1000,
            "ledger_keys": max(one["etcd_debugging_mvcc_keys_total"] for one in after[3].values()),
            "ledger_mb": max(one["etcd_mvcc_db_total_size_in_bytes"] for one in after[3].values()) // 10**6,
            "commits_per_s": round(own("commit_seconds_count") / seconds, 1),
            "mean_commit_s": round(own("commit_seconds_sum") / max(1, own("commit_seconds_count")), 2),
            "stored_over_uploaded": round(own("commit_bytes_total") / max(1, own("upload_bytes_total")), 3),
        } | ({"wire_mb_per_s": {k: round(v, 1) for k, v in wire.items()}} if wire else {})

    async def aggregator(self, ledger, leads):
        live = await ledger.read(
            records.LEADER, *(keys := [scopes.Span(records.MEMBER, records.MEMBER + "~")])
        )
        leader = live.decoded_under(records.MEMBER, records.Member).get(live.decoded(records.LEADER, str))
        lit = [one for one in self.cluster.aggregators if one not in self.dark]
        return random.choice([one for one in lit if (one.name == (leader and leader.name)) == leads] or lit)

    async def fault(self, text, begin_at, ledger):
        """HOW[:WHOM]@SECOND, or @closing or @sealed. Each lasts 12 s, and a killed server restarts after 2."""
        what, _, when = text.partition("@")
        how, _, whom = what.partition(":")
        await asyncio.sleep(
            begin_at + (float(when) if when[0].isdigit() else self.options.seconds - 3) - time.time()
        )
        if whom == "etcd":
            leads = {name for name, one in (await self.etcd()).items() if one["etcd_server_is_leader"]}
            nodes = [one for one in self.cluster.nodes if one.name in leads]
        elif whom in ("storage", "all"):
            nodes = self.cluster.nodes if whom == "all" else self.cluster.storage[:1]
        else:
            nodes = [await self.aggregator(ledger, whom == "leader")]
        while not when[0].isdigit():
            now = records.decode_round((await ledger.read(records.ROUND)).entries[records.ROUND].value)
            if now.phase in (when, "sealed") or now.number > 1:
                break
            await asyncio.sleep(0.02)
        node, self.notes[text] = nodes[0], time.time() - begin_at
        if how == "kill":
            await asyncio.gather(*(one.kill() for one in nodes))
            await asyncio.sleep(2 * (whom != "all"))
            await asyncio.gather(*(one.start(wait=False) for one in nodes))
        elif how == "disk":
            (node.directory / "slow").touch()
            await asyncio.sleep(FAULT_S)
            (node.directory / "slow").unlink()
        elif how == "link":
            usual = self.options.storage_mbit if node.name.startswith("storage") else self.options.mbit
            self.hosts.limit(node.name, self.options.slow_mbit)
            await asyncio.sleep(FAULT_S)
            self.hosts.limit(node.name, usual, 50)
        else:
            for stopped_s, running_s in [(FAULT_S, 0)] if how == "freeze" else [(1.8, 0.2)] * (FAULT_S // 2):
                node.pause()
                await asyncio.sleep(stopped_s)
                node.resume()
                await asyncio.sleep(running_s)

    def events(self, begin_at):
        counts, times = Counter(), defaultdict(dict)
        for node in (one for one in self.cluster.aggregators if one not in self.dark):
            for line in node.log_path.read_text().splitlines():
                with contextlib.suppress(ValueError, KeyError):
                    one = json.loads(line)
                    at = (
                        one["time"]
                        if isinstance(one["time"], float)
                        else datetime.fromisoformat(one["time"]).timestamp()
                    )
                    if at > begin_at and one["event"] in ("closing", "sealed", "published"):
                        times[one.get("model", "")].setdefault(one["event"], at)
                    elif at > begin_at and one["level"] in ("warning", "error"):
                        counts[one["event"]] += 1
        closes = [
            one["published"] - one["closing"]
            for one in times.values()
            if {"published", "closing"} <= set(one)
        ]
        seals = [
            one["published"] - one["sealed"] for one in times.values() if {"published", "sealed"} <= set(one)
        ]
        ends = [
            one["published"] - begin_at - self.options.seconds for one in times.values() if "published" in one
        ]
        worst = lambda some: round(max(some), 1) if some else None
        return {
            "events": counts,
            "close_s": worst(closes),
            "seal_to_published_s": worst(seals),
            "deadline_to_published_s": worst(ends),
        }


def differences(record, layout, pool, folded, digests, values={}):
    found = [] if record.phones == len(digests) else [f"{record.phones} counted, {len(digests)} receipts"]
    sums = {}
    for (which, layer, multiplier, shift), count in folded.items():
        if (which, layer) not in values:
            values[which, layer] = totals.sent_values(layout, pool[which][0], layer)
        total = sums.setdefault(layer, np.zeros(layout.layers[layer].size, np.int64))
        totals.fold(total, values[which, layer], multiplier, count << shift)
    for index, layer in enumerate(record.layers):
        due = totals.total_hash(sums[index]) if index in sums else None
        if (layer.keyed_hash or layer.total_hash) != (
            names.keyed_hash(due, digests) if due and layer.keyed_hash else due
        ):
            found.append(f"layer {index}")
    return found[:3]


async def measure(options, scratch):
    hosts, pool_path, layout = Hosts(scratch / "hosts"), pool_of(options.shape), shapes.layout(options.shape)
    planned = several.plan(options.models, 10**6, 0)
    shares, everyone = [one.phones / 1e6 for one in planned], list(range(options.aggregators))
    lit = [one for one in everyone if not (options.dark and one % 3 == 2)]
    servers = place(shares, lit, options.placed) if options.placed else [lit] * len(shares)
    counts = {"storage": options.nodes, "ledger": options.ledger_nodes, "aggregator": options.aggregators}
    placements = {}
    for name, role, index in (
        (f"{role}-{i}", role, i) for role, count in counts.items() for i in range(count)
    ):
        mbit = options.storage_mbit if role == "storage" else options.mbit
        spot = hosts.add(name, mbit) if mbit else Placement(env={"OMP_NUM_THREADS": "1"})
        mbit and hosts.limit(name, mbit, 50)
        own = {"serves": [one.name for one, its in zip(planned, servers) if index in its]}
        placements[name] = Placement(
            spot.host, spot.prefix, spot.env, own if options.placed and role == "aggregator" else {}
        )
    cluster = LocalCluster(
        scratch / "cluster", options.nodes, 0, ledger="etcd", tls=options.tls,
        ledger_nodes=options.ledger_nodes, placements=placements,
        aggregator_settings={"memory_gb": options.memory_gb, "threads": options.threads} | config.assignments(options.set),
        module="stress" if any(one.startswith("disk") for one in options.fault) else "layerfold",
    )  # fmt: skip
    run, models, loop = Run(options, cluster, hosts), [], asyncio.get_running_loop()
    workers = ProcessPoolExecutor(options.generators, multiprocessing.get_context("spawn"))
    warm = [loop.run_in_executor(workers, time.sleep, 1) for _ in range(options.generators)]
    await cluster.__aenter__()
    try:
        async with connect(cluster.storage_urls, cluster.identity) as (ledger, blobs, _):

            async def pause(scope, paused):
                its = scopes.ledger_of(ledger, scope)
                while True:
                    seen = await its.read(records.CONFIG)
                    changed = replace(seen.decoded(records.CONFIG, records.Config), paused=paused)
                    if await its.write(transactions.configure(seen, changed)):
                        return

            checkpoint = shapes.checkpoint(options.shape)
            for index, (one, share) in enumerate(zip(planned, shares)):
                invite_s = max(60, options.seconds)
                rules = {
                    "invite_s": invite_s,
                    "deadline_s": options.seconds,
                    "phone_s": 1,
                    "quorum_wait_s": 0,
                    "quorum": 1,
                }
                rules = round_settings(round(1.15 * share * options.rate * invite_s) + 100, 1, rules | (
                    {"home_shards": phones.SHARDS} if options.home else {}))  # fmt: skip
                ref = await (
                    cluster.add_model(one.name, checkpoint, rules)
                    if index
                    else cluster.init(checkpoint, rules)
                )
                await pause(scope := model_ids.scope_of(ref.model), True)
                key = (await scopes.ledger_of(ledger, scope).read(records.SECRETS)).decoded(
                    records.SECRETS, records.Secrets
                )
                models.append(
                    {
                        "index": index,
                        "name": one.name,
                        "scope": scope,
                        "share": share,
                        "servers": servers[index],
                        "key": key.ticket_key,
                    }
                )
            aggregators = [
                cluster.add_aggregator() for _ in everyone
            ]  # Now, so that no round's clock starts early.
            if options.dark:
                run.dark = [one for one in cluster.nodes if int(one.name.rpartition("-")[2]) % 3 == 2]
                for one in run.dark:
                    await one.kill()
            for one in lit:
                await aggregators[one].start(wait=False)
            await asyncio.gather(*(one.ready() for one in aggregators if one not in run.dark), *warm)
            await asyncio.sleep(options.settle)
            begin_at = time.time() + 2
            job = {
                "urls": cluster.urls, "pool": str(pool_path), "folder": str(cluster.directory), "models": models,
                "ca": cluster.identity and cluster.identity.ca, "per_s": options.rate / options.generators,
                "check_ins": options.check_ins, "begin_at": begin_at, "seconds": options.load_s or options.seconds + 1,
                "give_up_at": begin_at + options.seconds + options.patience, "home": options.home, "hedge_s": options.hedge, "haste": options.haste,
            }  # fmt: skip
            playing = asyncio.gather(
                *(
                    loop.run_in_executor(workers, phones.play, job | {"index": i})
                    for i in range(options.generators)
                )
            )
            faults = asyncio.gather(
                *(run.fault(one, begin_at, ledger) for one in options.fault), return_exceptions=True
            )
            await asyncio.sleep(begin_at - 0.3 - time.time())
            await asyncio.gather(*(pause(one["scope"], False) for one in models), return_exceptions=True)
            await asyncio.sleep(begin_at + WARM_S - time.time())
            before = await run.sample()
            await asyncio.sleep(begin_at + (options.measure_until or options.seconds - 4) - time.time())
            result = run.rates(before, await run.sample())
            played, manifests = await playing, {}
            while len(manifests) < len(models) and time.time() < job["give_up_at"] + 5:
                for one in (one for one in models if one["name"] not in manifests):
                    with contextlib.suppress(Exception):
                        seen = await scopes.ledger_of(ledger, one["scope"]).read(
                            key := records.version_key(1)
                        )
                        if entry := seen.decoded(key, records.VersionEntry):
                            its = scopes.ScopedBlobs(blobs, one["scope"], blobs.put)
                            manifests[one["name"]] = decode_manifest(await its.get(entry.ref.manifest))
                await asyncio.sleep(0.5)
            await run.sample()
            result |= (
                {"fault_errors": errors} if (errors := [repr(one) for one in await faults if one]) else {}
            )
    finally:
        for one in cluster.nodes:  # Their remains go with the namespace.
            one.running and one.pause()
        workers.shutdown(wait=False, cancel_futures=True)
        if options.logs:
            for log in cluster.directory.glob("*/log.txt"):
                os.makedirs(options.logs, exist_ok=True)
                shutil.copy(log, Path(options.logs, log.parent.name))
        options.mbit and hosts.release()
    rows, pool, problems = (
        np.array([row for one in played for row in one[0]]),
        pickle.loads(pool_path.read_bytes()),
        [],
    )
    for one in (one for one in models if one["name"] in manifests):
        digests = [pool[int(which)][1] for which in rows[(rows[:, 0] == one["index"]) & (rows[:, 3] >= 0), 3]]
        folded = sum((some[2][one["name"]] for some in played), Counter())
        problems += [
            f"{one['name']}: {x}"
            for x in differences(manifests[one["name"]].round, layout, pool, folded, digests)
        ]
    counted, said = rows[rows[:, 3] >= 0], +sum((one[1] for one in played), Counter())
    ends, last_s = counted[:, 1] + counted[:, 2], options.measure_until or options.seconds - 4
    for text, at in run.notes.items():
        near = counted[(ends > at) & (counted[:, 1] < at + FAULT_S + 2), 2]
        fresh = np.sort(np.append(ends[ends > at + 0.5], at))
        gap_s = np.diff(fresh)[fresh[:-1] < at + FAULT_S].max(initial=0)
        result[text] = {
            "wait": spread(near),
            "over_3_s": int((near > 3).sum()),
            "longest_gap_s": round(gap_s, 1),
        }
    return {
        "verified": len(manifests) == len(models) and not problems and not any(map(str.isupper, said)),
        "problems": problems[:5], "unpublished": len(models) - len(manifests), "receipts": len(counted), "offered": len(rows),
        "receipts_per_s": round(((ends > WARM_S) & (ends < last_s)).sum() / (last_s - WARM_S)),
        "wait_p50_p99_max": spread(counted[:, 2]), "steady_wait": spread(counted[(counted[:, 1] > WARM_S) & (counted[:, 1] < last_s), 2]),
        "pairs": sum(map(len, servers)), **result, **run.events(begin_at), "peak_mb": run.peak_mb, "answers": said,
        "generator_lag_p99_s": round(max(one[3] for one in played), 2),
    }  # fmt: skip


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    whole = {
        "aggregators": 8,
        "nodes": 3,
        "ledger-nodes": 0,
        "models": 1,
        "generators": 2,
        "placed": 0,
        "threads": 2,
    }
    real = {
        "rate": 333,
        "check-ins": 2.06,
        "seconds": 35,
        "hedge": 0,
        "mbit": 0,
        "storage-mbit": 0,
        "slow-mbit": 5,
    }
    real |= {"patience": 45, "settle": 2, "memory-gb": 6, "measure-until": 0, "load-s": 0}
    for name, usual in (whole | real).items():
        parser.add_argument(f"--{name}", type=int if name in whole else float, default=usual)
    for name in "tls", "home", "dark", "haste":
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--shape", default="small", help="small is a hundredth of full size")
    parser.add_argument(
        "--fault", nargs="*", default=[], help="kill, freeze, stutter, disk or link; see Run.fault"
    )
    parser.add_argument("--set", nargs="*", default=[], help="aggregators' NAME=VALUE")
    parser.add_argument("--logs", help="keep the servers' logs in this folder")
    chosen = parser.parse_args()
    enter_namespaces()
    descriptors.raise_limit()
    with tempfile.TemporaryDirectory(prefix="stress-", ignore_cleanup_errors=True) as folder:
        found = asyncio.run(measure(chosen, Path(folder)))
    shown = itertools.takewhile(lambda word: word != "--logs", sys.argv[1:])
    print(json.dumps({"command": " ".join(shown)} | found), flush=True)
    os._exit(0)
