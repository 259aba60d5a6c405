"""Coded logs against slice owners, on the same limited links, with real storage nodes, ledger and TLS.

    python -m journal.experiments.slice_owners NODES logs|slices UPDATES_A_SECOND [none|slow|dead] ...

Sixteen aggregators take lean updates of a model a tenth of Tallow's, on 100 Mbit/s. Only bytes and waits are
real: nothing is folded. With "logs" an aggregator stores what it received. With "slices" it sends a sixteenth
to each owner, which stores the smaller of its log and its sums, and the receipt waits for all sixteen.
This flatters slices, since a real owner must also be able to take back an update that another never got.
"""

import asyncio
import itertools
import json
import os
import random
import ssl
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
from aiohttp import web

from benchmarks.hosts import Hosts, enter_namespaces
from layerfold.errors import Unavailable
from layerfold.local import LocalCluster
from layerfold.protocol import names, records
from layerfold.storage import connect
from layerfold.storage.interfaces import Transaction
from layerfold.support.tls import Identity, client_context

AGGREGATORS, MBIT, SLOW_MBIT, PORT = 16, 100, 20, 9000
UPDATE_BYTES, SUMS_BYTES, CHECKPOINT_SHARE = 420_000, 18_000_000, 1 / 8
COMMIT_S, FORWARD_S, FENCE_S = 1.0, 0.25, 2.5
RUN_S, FAULT_AT_S, DRAIN_S = 36, 12, 20


class Batcher:
    """Runs `work` on the gathered bytes, at most every `every_s`, and then answers their senders."""

    def __init__(self, work, every_s, overlap=False):
        self.size, self.done = 0, asyncio.Event()
        self.task = asyncio.create_task(self._run(work, every_s, overlap))

    async def add(self, size):
        self.size += size
        await self.done.wait()

    async def _run(self, work, every_s, overlap):
        async def one(size, done):
            await work(size)
            done.set()

        async with asyncio.TaskGroup() as group:
            while True:
                began = time.monotonic()
                if self.size:
                    task = group.create_task(one(self.size, self.done))
                    self.size, self.done = 0, asyncio.Event()
                    await (asyncio.sleep(0) if overlap else task)
                await asyncio.sleep(began + every_s - time.monotonic())


async def aggregator(design, me, peers, urls, identity):
    noise = memoryview(os.urandom(SUMS_BYTES))

    async def store(size):
        sums_bytes = SUMS_BYTES if design == "logs" else SUMS_BYTES // AGGREGATORS
        data = os.urandom(16) + noise[: min(int(size * (1 + CHECKPOINT_SHARE)), sums_bytes)]
        while True:
            with suppress(Unavailable):
                await cluster.blobs.put({names.version_file(1, "state", data).name: data}, nodes)
                return await cluster.ledger.write(Transaction("", {}, {f"commit/{me}": b""}))

    async def to_owner(owner, size):
        while True:
            with suppress(aiohttp.ClientError):
                async with session.post(f"{peers[heirs.get(owner, owner)]}/store", data=noise[:size]):
                    return
            if owner not in heirs:
                await asyncio.sleep(FENCE_S)
                heirs[owner] = (owner + 1) % AGGREGATORS

    async def scatter(size):
        await asyncio.gather(*(to_owner(owner, size // AGGREGATORS) for owner in range(AGGREGATORS)))
        await cluster.ledger.write(Transaction("", {}, {f"counted/{me}": b""}))

    def route(batcher):
        async def handle(request):
            await batcher.add(len(await request.read()))
            return web.Response()

        return handle

    connector = aiohttp.TCPConnector(limit=0, ssl=client_context(identity))
    async with connect(urls, identity) as cluster, aiohttp.ClientSession(connector=connector) as session:
        nodes = (await cluster.ledger.read(records.STORAGE)).decoded(records.STORAGE, records.StorageMap)
        heirs, storing = {}, Batcher(store, COMMIT_S)
        taking = storing if design == "logs" else Batcher(scatter, FORWARD_S, overlap=True)
        app = web.Application(client_max_size=1 << 30)
        app.add_routes([web.post("/store", route(storing)), web.post("/upload", route(taking))])
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(identity.cert, identity.key)
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.TCPSite(runner, port=PORT, ssl_context=context).start()
        print(flush=True)
        await asyncio.Event().wait()


async def phones(peers, identity, per_s, inject):
    """A phone whose aggregator is gone goes to another. Nobody is steered from a slow one."""
    body, rows, began = os.urandom(UPDATE_BYTES), [], time.monotonic()

    async def phone():
        row = [time.monotonic() - began, None, None]
        rows.append(row)
        while row[1] is None:
            row[2] = random.randrange(AGGREGATORS)
            with suppress(aiohttp.ClientError):
                async with session.post(f"{peers[row[2]]}/upload", data=body):
                    row[1] = time.monotonic() - began

    connector = aiohttp.TCPConnector(limit=0, ssl=client_context(identity))
    async with aiohttp.ClientSession(connector=connector) as session:
        asyncio.get_running_loop().call_later(FAULT_AT_S, inject)
        times = itertools.accumulate(random.expovariate(per_s) for _ in itertools.count())
        tasks = []
        for at_s in itertools.takewhile(lambda at_s: at_s < RUN_S, times):
            await asyncio.sleep(began + at_s - time.monotonic())
            tasks.append(asyncio.create_task(phone()))
        for task in (await asyncio.wait(tasks, timeout=DRAIN_S))[1]:
            task.cancel()
    after = [((end or RUN_S + DRAIN_S) - at, server) for at, end, server in rows if at > FAULT_AT_S - 1]
    return {
        "receipts_per_s": sum(FAULT_AT_S < (end or 0) < RUN_S for _, end, _ in rows) / (RUN_S - FAULT_AT_S),
        "p50_p99_s": np.percentile([wait for wait, _ in after], [50, 99]).round(1).tolist(),
        "p99_s_at_sound_servers": np.percentile([wait for wait, server in after if server], 99).round(1),
    }


async def main(scratch, nodes, *cases):
    hosts = Hosts(scratch / "hosts")
    servers = [*(f"storage-{i}" for i in range(int(nodes))), *(f"ledger-{i}" for i in range(5))]
    placements = {name: hosts.add(name, MBIT) for name in servers}
    places = [hosts.add(f"aggregator-{i}", MBIT) for i in range(AGGREGATORS)]
    peers = [f"https://{place.host}:{PORT}" for place in places]
    local = LocalCluster(scratch / "cluster", int(nodes), 0, ledger="etcd", tls=True, placements=placements)
    async with local as cluster:
        identities = [cluster._certificate(f"own-{i}", place.host) for i, place in enumerate(places)]
        for design, per_s, fault in zip(cases[::3], cases[1::3], cases[2::3], strict=True):
            children = []
            for me, place in enumerate(places):
                order = msgspec.json.encode([design, me, peers, cluster.storage_urls, identities[me]])
                command = [*place.prefix, sys.executable, "-m", __spec__.name, order]
                children.append(subprocess.Popen(command, stdout=subprocess.PIPE))
            for child in children:
                child.stdout.readline()
            faults = {
                "none": int,
                "slow": lambda: hosts.limit("aggregator-0", SLOW_MBIT),
                "dead": children[0].kill,
            }
            result = await phones(peers, cluster.identity, float(per_s), faults[fault])
            print(nodes, design, per_s, fault, json.dumps(result), flush=True)
            for child in children:
                child.kill()
            hosts.limit("aggregator-0", MBIT)
            for piece in scratch.glob("cluster/*/data/blobs/v1/*"):
                piece.unlink(missing_ok=True)
    hosts.release()


if __name__ == "__main__":
    if len(sys.argv) == 2:
        asyncio.run(aggregator(*msgspec.json.decode(sys.argv[1], type=tuple[str, int, list, list, Identity])))
    enter_namespaces()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        asyncio.run(main(Path(folder), *sys.argv[1:]))
