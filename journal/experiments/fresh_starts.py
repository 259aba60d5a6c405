"""Starts new clusters of real nodes, every second one with TLS, and prints how long they take to be ready.

python -m journal.experiments.fresh_starts STARTS SIZE [--faults]

Put `taskset -c 0` in front to starve them. A cluster that is not ready in 90 s prints its logs.
With --faults, some nodes are frozen or restarted around the moment of the founding.
"""

import asyncio
import random
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from layerfold.trust.authority import Authority
from tests.storage.rig import Rig, until


class Troubled(Rig):
    async def ready(self, *nodes):
        async def trouble(node):
            await asyncio.sleep(random.uniform(0, 1.3) ** 2)
            node.kill() if (is_killed := random.random() < 0.5) else node.signal(signal.SIGSTOP)
            await asyncio.sleep(random.choice([0, 1, 5]))
            node.start() if is_killed else node.signal(signal.SIGCONT)

        await until(lambda: any("etcd_started" in node.log.read_text() for node in nodes))
        await asyncio.gather(*map(trouble, random.sample(nodes, random.randint(1, 3))))
        await super().ready(*nodes)


async def start(folder: Path, size: int, has_tls: bool) -> float:
    identity = Authority.open_or_create(folder / "tls").issue("node", ["127.0.0.1"]) if has_tls else None
    began_s = time.monotonic()
    async with (Troubled if "--faults" in sys.argv else Rig)(folder, size, identity) as rig:
        took_s = time.monotonic() - began_s
        await rig.set({"x": b"1"})
        assert await rig.get("x") == b"1"
    return took_s


took_s = []
for index in range(int(sys.argv[1])):
    with tempfile.TemporaryDirectory() as folder:
        took_s.append(asyncio.run(start(Path(folder), int(sys.argv[2]), bool(index % 2))))
    print(
        f"{len(took_s)} starts: median {statistics.median(took_s):.1f} s, slowest {max(took_s):.1f} s",
        flush=True,
    )
