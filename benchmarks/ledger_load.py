"""What aggregators ask of etcd, in mid-round and at the close: calls, bytes and its processor time.

The aggregators are real but for HTTP, and several share a process. Storage is five real nodes with TLS. The
model has 24 tiny layers, so receipts have their real size and blobs cost little. Each phone waits for an
invitation's read and uploads, and one in fifty asks another server about its update.

With release 0.2.0's Python, `python -P benchmarks/ledger_load.py` measures that release.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import multiprocessing
import random
import secrets
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import psutil
from msgspec.structs import replace

from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.protocol import names, records
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Profile
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.update import encode_update
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import connect, transactions
from layerfold.support import descriptors
from layerfold.trust.seal import SealKey
from tests.kit import senders

PHONES = {2: 5_000, 16: 50_000, 32: 50_000, 64: 200_000, 128: 200_000}
UPLOADS_S = 450
"""The part of a ten-minute round in which uploads arrive."""
LAYOUT = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"l{i}.w", (64, 64)),)) for i in range(24)))
WARM_UP_S = SETTLE_S = 10
ROUND_AGE_S = 120
RETRY_SHARE = 0.02


class Meter:
    """A ledger that counts. Bytes are those of keys and values, before base64 and JSON."""

    def __init__(self, ledger, counts: Counter) -> None:
        self._ledger, self._counts = ledger, counts

    def _sent(self, transaction) -> None:
        self._counts[f"calls.{transaction.label if transaction else 'read'}"] += 1
        if transaction:
            self._counts["written_bytes"] += sum(len(key) + len(v) for key, v in transaction.puts.items())

    async def read(self, *keys, after=None):
        self._sent(after)
        snapshot = await self._ledger.read(*keys, after=after)
        self._counts["read_bytes"] += sum(len(key) + len(one.value) for key, one in snapshot.entries.items())
        return snapshot

    async def write(self, transaction):
        self._sent(transaction)
        return await self._ledger.write(transaction)


class NoPeers:
    """Shares go through storage. In four processes, 128 aggregators would do nothing but greet each other."""

    async def listen(self, name: str, answer) -> records.Member:
        return records.Member(name)


def aggregator(settings: AggregatorSettings, ledger, blobs, key: SealKey) -> Aggregator:
    return Aggregator(settings, ledger, blobs, NoPeers(), key)


def bodies() -> list[tuple[bytes, str]]:
    rng, found = np.random.default_rng(), []
    for _ in range(50):
        layers = {int(i): rng.normal(0, 1e-3, 4096).astype(np.float32) for i in rng.choice(24, 4, False)}
        body = encode_update(LAYOUT, layers, 24, "int4", {BASE: Score(3.0, 0, 0)})
        found.append((body, names.digest(body)))
    return found


async def visit(servers: list[Aggregator], body: bytes, digest: str) -> float:
    """Return the wait for the receipt."""
    server, other = random.choice(servers), random.choice(servers)
    tracker, phone = server.tracker, secrets.token_hex(8)
    maker = random.choice(list(tracker.state.view.config.makers))
    view, book = state = await tracker.fresh_in_time(f"{maker}/{phone}")
    await server.uploads.verdicts.is_counted(state, f"{maker}/{phone}")
    await asyncio.sleep(random.uniform(0, 3))
    ticket = Ticket(book.number, maker, phone, next(iter(view.config.makers[maker])), Profile(4), ())
    began_s = time.monotonic()
    sending = asyncio.ensure_future(senders.upload(server, ticket, digest, body))
    if random.random() < RETRY_SHARE:
        with contextlib.suppress(LayerfoldError):
            await other.uploads.verdicts.look_up(ticket, digest)
    while True:
        with contextlib.suppress(LayerfoldError):
            await sending
            return time.monotonic() - began_s
        await asyncio.sleep(1)
        sending = senders.upload(server, ticket, digest, body)


async def serve(
    urls, identity, changes: dict, count: int, per_s: float, begin_at: float, seconds: float
) -> dict:
    counts, waits_s, servers, pool, tasks = Counter(), [], [], bodies(), set()

    def start(work) -> asyncio.Task:
        tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(tasks.discard)
        return task

    async def phone() -> None:
        with contextlib.suppress(LayerfoldError):
            waits_s.append(await visit(servers, *random.choice(pool)))

    async def phones() -> None:
        next_s = time.monotonic()
        while True:
            await asyncio.sleep((next_s := next_s + random.expovariate(per_s)) - time.monotonic())
            start(phone())

    async with contextlib.AsyncExitStack() as stack:
        for _ in range(count):
            ledger, blobs, _ = await stack.enter_async_context(connect(urls, identity))
            settings = AggregatorSettings(storage=urls, name=secrets.token_hex(4), **changes)
            servers.append(aggregator(settings, Meter(ledger, counts), blobs, SealKey(bytes(32))))
            start(servers[-1].run())
        await asyncio.sleep(begin_at - WARM_UP_S - time.time())
        for server in servers:
            (await server.tracker.recent()).book.first_seen_s -= ROUND_AGE_S
        arriving = start(phones())
        await asyncio.sleep(begin_at - time.time())
        counts.clear()
        early = len(waits_s)
        incarnations, core_s = [server.me for server in servers], time.process_time()
        await asyncio.sleep(seconds)
        counts["core_s"] = time.process_time() - core_s
        counts["rejoined"] = sum(one.me is not me for one, me in zip(servers, incarnations, strict=True))
        result = {"counts": Counter(counts), "waits_s": waits_s[early:]}
        arriving.cancel()
        await asyncio.sleep(begin_at + seconds + SETTLE_S - time.time())
        counts.clear()
        while any(server.tracker.state.book.number == 1 for server in servers):
            await asyncio.sleep(0.05)
        result |= {"close": Counter(counts), "receipts": len(waits_s)}
        for task in list(tasks):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return result


def process_main(*arguments) -> dict:
    descriptors.raise_limit()
    logging.disable()  # The end of a run cuts requests off.
    return asyncio.run(serve(*arguments))


async def etcd_cores(seconds: float) -> list[float]:
    members = [child for child in psutil.Process().children(recursive=True) if child.name() == "etcd"]
    before = [sum(member.cpu_times()[:2]) for member in members]
    await asyncio.sleep(seconds)
    return [(sum(one.cpu_times()[:2]) - was) / seconds for one, was in zip(members, before, strict=True)]


async def end_round(cluster: LocalCluster) -> tuple[float, int]:
    """Return the seconds until it is published, and its phones."""
    async with connect(cluster.storage_urls, cluster.identity) as (ledger, blobs, _):
        seen, began_s = await ledger.read(records.CONFIG), time.monotonic()
        config = replace(seen.decoded(records.CONFIG, records.Config), ended_round=1)
        await ledger.write(transactions.configure(seen, config))
        key = records.version_key(1)
        while not (entry := (await ledger.read(key)).decoded(key, records.VersionEntry)):
            await asyncio.sleep(0.1)
        took_s = time.monotonic() - began_s
        return took_s, decode_manifest(await blobs.get(entry.ref.manifest)).round.phones


async def measure(aggregators: int, phones: int, seconds: float, changes: dict, folder: str) -> dict:
    processes, loop = min(4, -(-aggregators // 8)), asyncio.get_running_loop()
    async with LocalCluster(folder, 5, 0, ledger="etcd", tls=True) as cluster:
        tensors = {layer.tensors[0].name: np.zeros((64, 64), np.float32) for layer in LAYOUT.layers}
        await cluster.init(Checkpoint(LAYOUT, tensors), RoundSettings(goal=phones, deadline_s=3600))
        await asyncio.sleep(3)
        idle = await etcd_cores(min(seconds, 15))
        begin_at = time.time() + WARM_UP_S + 8 + aggregators / 16
        share = aggregators // processes, phones / UPLOADS_S / processes, begin_at, seconds
        with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
            work = (pool, process_main, cluster.storage_urls, cluster.identity, changes, *share)
            running = [loop.run_in_executor(*work) for _ in range(processes)]
            await asyncio.sleep(begin_at - time.time())
            cores = await etcd_cores(seconds)
            await asyncio.sleep(SETTLE_S)
            close_s, published = await end_round(cluster)
            results = await asyncio.gather(*running)
    counts, close = (sum((one[part] for one in results), Counter()) for part in ("counts", "close"))
    waits_s = [wait_s for one in results for wait_s in one["waits_s"]]
    calls = {key[6:]: round(n / seconds, 2) for key, n in sorted(counts.items()) if key.startswith("calls.")}
    figures = {
        "receipts_per_s": len(waits_s) / seconds,
        "calls_per_s": sum(calls.values()),
        "read_kb_per_s": counts["read_bytes"] / seconds / 1000,
        "written_kb_per_s": counts["written_bytes"] / seconds / 1000,
        "etcd_cores": sum(cores),
        "etcd_idle_cores": sum(idle),
        "busiest_member_cores": max(cores),
        "aggregator_cores": counts["core_s"] / seconds,
        "receipt_p99_s": float(np.percentile(waits_s, 99)) if waits_s else -1,
        "rejoined": counts["rejoined"],
        "close_s": close_s,
        "close_calls": sum(n for key, n in close.items() if key.startswith("calls.")),
        "close_read_kb": close["read_bytes"] / 1000,
        "published_less_receipts": published - sum(one["receipts"] for one in results),
    }
    rounded = {name: round(value, 3) for name, value in figures.items()}
    return {"aggregators": aggregators, "phones": phones, **rounded, "calls": calls}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("aggregators", type=int, nargs="*", default=list(PHONES))
    parser.add_argument("--phones", type=int, help="a round; by default what that many aggregators are for")
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--set", type=json.loads, default={}, help="aggregators' settings, as a JSON object")
    options = parser.parse_args()
    for count in options.aggregators:
        with tempfile.TemporaryDirectory() as folder:
            phones = options.phones or PHONES.get(count, 3_000 * count)
            print(
                json.dumps(asyncio.run(measure(count, phones, options.seconds, options.set, folder))),
                flush=True,
            )


if __name__ == "__main__":
    main()
