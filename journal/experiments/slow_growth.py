"""Says where an aggregator's memory lies as rounds pass. Halfway, receipts are kept for one minute.

python journal/experiments/slow_growth.py ROUNDS
"""

import asyncio
import json
import os
import signal
import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from layerfold.local import LocalCluster, Placement
from layerfold.sim.chaos import model
from layerfold.sim.chaos.crowd import open_load

PROBE = """
import collections, ctypes, gc, json, os, signal, sys
class Heap(ctypes.Structure):
    _fields_ = [("figures", ctypes.c_size_t * 10)]
def tell(*_):
    (libc := ctypes.CDLL(None)).mallinfo2.restype = Heap
    gc.collect(), libc.malloc_trim(0)
    status = dict(line.split(":", 1) for line in open("/proc/self/status"))
    found = {name: int(status[name].split()[0]) for name in ("RssAnon", "RssFile", "Threads")}
    heap = libc.mallinfo2().figures
    kinds = collections.Counter(type(one).__name__ for one in gc.get_objects())
    found |= {"c_kb": (heap[4] + heap[7]) >> 10, "gaps_kb": heap[8] >> 10, "blocks": sys.getallocatedblocks()}
    path = f"{os.path.dirname(__file__)}/{os.getpid()}"
    with open(path + ".new", "w") as file:
        json.dump([found, kinds], file)
    os.rename(path + ".new", path)
signal.signal(signal.SIGUSR2, tell)
"""


async def main(folder, rounds):
    (folder / "sitecustomize.py").write_text(PROBE)
    probed = Placement(env={"PYTHONPATH": f"{folder}:{os.environ.get('PYTHONPATH', '')}"})
    settings = replace(model.settings(seed=1), goal=4, quorum=2, quorum_wait_s=0, deadline_s=0.2)
    timing, before = {"commit_interval_s": 0.05, "poll_s": 0.1, "resume_s": 10}, {}
    placements = {"aggregator-0": probed, "aggregator-1": probed}
    async with LocalCluster(folder / "c", 1, aggregator_settings=timing, placements=placements) as cluster:
        await cluster.init(model.checkpoint(seed=1), settings)
        async with open_load(folder, cluster.urls, cluster.maker_keys, settings, seed=1) as load:
            load.start()
            for step in range(1, 21):
                while load.reader.seen_version < rounds * step / 20:
                    await load.progress()
                for node in cluster.aggregators:
                    os.kill(node.pid, signal.SIGUSR2)
                    while not (path := folder / str(node.pid)).exists():
                        await asyncio.sleep(0.1)
                    found, kinds = json.loads(path.read_text())
                    path.unlink()
                    last, before[node.pid] = before.get(node.pid, kinds), kinds
                    changes = {name: kinds.get(name, 0) - last.get(name, 0) for name in kinds | last}
                    changes = {name: more for name, more in changes.items() if abs(more) >= rounds / 40}
                    print(load.reader.seen_version, node.name, found, changes, flush=True)
                if step == 10:
                    await cluster.operator.change_retention({"receipt_days": 60 / 86_400})
            await load.stop()


with tempfile.TemporaryDirectory() as scratch:
    asyncio.run(main(Path(scratch), int(sys.argv[1])))
