"""What a confirmed write costs five members and the client, by each lever alone. The arms take turns.

From a checkout's root: `PYTHONPATH=. python confirmed_writes.py`.
"""

import asyncio
import contextlib
import itertools
import os
import random
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from layerfold.storage import gateway
from layerfold.storage.client.peers import Rejected
from layerfold.storage.interfaces import Transaction, under
from layerfold.trust.authority import Authority
from tests.storage.rig import Rig

ARMS = ("none", "json", "json at-once", "grpc", "grpc at-once", "grpc at-once leader")


async def main(folder, calls=30, pause_s=0.08):
    async def transact(url, endpoint, request):
        async def send(request):
            if "grpc" in arm:
                return await rig.peers.transact(endpoint, request, 5)
            return await rig.peers.call(endpoint + gateway.TXN, request, gateway.Reply, 5)

        if "at-once" in arm and (span := request.success[0].request_range) and span.revision:
            with contextlib.suppress(Rejected):
                return await send(gateway.reads_at(request, span.revision, True))
            too_soon[arm] += 1
        return await send(request)

    def used_ms():
        return 1e3 * complex(
            sum(time.clock_gettime(~one.pid << 3 | 2) for one in members), time.process_time()
        )

    async with Rig(folder, 5, Authority.open_or_create(folder / "tls").issue("node", ["127.0.0.1"])) as rig:
        rig.peers.use(await rig.storage())
        await rig.set({f"key{number}": os.urandom(300) for number in range(12)})
        members = [one for one in psutil.Process().children(recursive=True) if one.name() == "etcd"]
        leader, costs, too_soon = (
            rig.nodes.index(await rig.etcd_leader()),
            defaultdict(lambda: [0j] * 4),
            Counter(),
        )
        rig.ledger._transact = transact
        for spell, _ in itertools.product(range(4), range(calls)):
            for arm in random.sample(ARMS, len(ARMS)):
                rig.ledger._preferred, before = rig.nodes[leader - ("leader" not in arm)].url, used_ms()
                pause = asyncio.create_task(asyncio.sleep(pause_s))
                if arm != "none":
                    await rig.ledger.read(under("key"), after=Transaction("", {}, {"key0": os.urandom(300)}))
                await pause
                costs[arm][spell] += (used_ms() - before) / calls
        idle_ms = sum(costs["none"][1:]).real / 3
        for arm in ARMS[1:]:
            etcd = [f"{cost.real - idle_ms:.1f}" for cost in costs[arm][1:]]
            client = [f"{cost.imag:.1f}" for cost in costs[arm][1:]]
            print(
                f"{arm}: etcd", *etcd, "ms, client", *client, f"ms, too soon {too_soon[arm]} of {8 * calls}"
            )


with tempfile.TemporaryDirectory() as directory:
    asyncio.run(main(Path(directory)))
