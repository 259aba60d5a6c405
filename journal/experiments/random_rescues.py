"""Random rescues of real nodes, with kills: `python -m journal.experiments.random_rescues SEED...`.

Every node must end ready, with the same ledger, and that must be marked as rescued.
"""

import asyncio
import contextlib
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

from layerfold.errors import LayerfoldError
from layerfold.protocol import records
from layerfold.storage import membership
from layerfold.storage.node.etcd.admin import EtcdAdmin
from tests.kit.node_faults import value_at
from tests.storage.rig import Rig, until

ENTRIES_OF_A_SNAPSHOT = 11_000


async def play(rng, directory):
    size = rng.choice([3, 3, 4, 5, 5, 6, 7])
    async with Rig(directory, size) as rig:
        nodes = rng.sample(rig.nodes, size)
        kept = rng.randint(1, (size - 1) // 2)
        survivors, lost = nodes[:kept], nodes[kept:]
        away, fault = lost[-1], rng.choice(["empty", "dead", "frozen"])
        if is_long := rng.random() < 0.3:
            admin = EtcdAdmin(rig.peers, (await nodes[0].info()).ledger_url)
            for _ in range(ENTRIES_OF_A_SNAPSHOT // 50):
                await asyncio.gather(*(until(admin.barrier) for _ in range(50)))
        await rig.set({"x": b"1"})
        await asyncio.gather(*(value_at(node, "x") for node in nodes))
        for node in (stopped := [node for node in survivors if rng.random() < 0.6]):
            node.kill()
        await rig.set({"x": b"2"})
        for node in lost:
            if node is not away or fault == "empty":
                node.wipe()
            elif fault == "frozen":
                node.signal(signal.SIGSTOP)
            else:
                node.kill()
        started = [node for node in nodes if node is not away or fault == "empty"]
        for node in started:
            if not node.process:
                node.start()

        async def is_rescued():
            with contextlib.suppress(LayerfoldError):
                await membership.declare_lost(rig.cluster, [node.name for node in lost])
            return all([await node.is_ready() for node in started])

        began_s, rescue = time.monotonic(), asyncio.create_task(until(is_rescued, 180))
        for _ in range(kills := rng.randint(0, 3)):
            await asyncio.sleep(rng.uniform(1, 6))
            for node in rng.sample(started, rng.choice([1, 1, len(started)])):
                node.kill()
                node.start()
        await rescue
        await until(is_rescued, 180)
        took_s = time.monotonic() - began_s
        if fault != "empty":
            away.signal(signal.SIGCONT) if fault == "frozen" else away.start()
        await rig.set({"y": b"3"})
        await until(lambda: value_at(away, "y"))
        await rig.ready()
        assert len({await value_at(node, "x") for node in nodes}) == 1 and await rig.get(records.RESCUE)
        return f"{size=} {kept=} stopped={len(stopped)} {fault=} {is_long=} {kills=} {took_s=:.0f}"


for seed in sys.argv[1:]:
    with tempfile.TemporaryDirectory() as folder:
        try:
            print(seed, asyncio.run(play(random.Random(int(seed)), Path(folder))), flush=True)
        except AssertionError as error:
            print(seed, "FAILED", repr(error), flush=True)
