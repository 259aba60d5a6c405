"""What five nodes and two aggregators cost with TLS, a model and no phone: `idle_cluster.py [SECONDS]`.

It prints a line every SECONDS until it is stopped.
It uses whichever Layerfold its interpreter has, so two checkouts can run it side by side.
"""

import asyncio
import contextlib
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from layerfold.local.cluster import LocalCluster
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes

SETTLING_S = 100


def used():
    """Nanoseconds on a processor, and times that the threads which still live were put on one."""
    found = Counter()
    for process in psutil.Process().children(recursive=True):
        words = process.cmdline()
        role = "etcd" if words[0].endswith("etcd") else "aggregators" if "aggregator" in words else "nodes"
        found[role, "ns"] += time.clock_gettime_ns(~process.pid << 3 | 2)  # Linux's clock of that process
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                found[role, "turns"] += int((thread / "schedstat").read_text().split()[2])
    return found


async def main(seconds):
    with tempfile.TemporaryDirectory() as folder:
        async with LocalCluster(folder, storage_nodes=5, aggregators=2, ledger="etcd", tls=True) as cluster:
            await cluster.init(shapes.checkpoint("small"), RoundSettings())
            await asyncio.sleep(SETTLING_S)
            while True:
                before = used()
                await asyncio.sleep(seconds)
                spent = used() - before
                roles = ("aggregators", "nodes", "etcd")
                core_s = {role: spent[role, "ns"] / 1e9 * 600 / seconds for role in roles}
                each = (f"{r} {core_s[r]:.1f} ({spent[r, 'turns'] / seconds:.0f} wakes/s)" for r in roles)
                print(f"core-s in ten minutes: {sum(core_s.values()):.1f}:", *each, flush=True)


asyncio.run(main(float(sys.argv[1]) if sys.argv[1:] else 60))
