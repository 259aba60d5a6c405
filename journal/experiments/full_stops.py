"""Stops every node of a real cluster and starts all again, and prints how long they take to be ready.

python -m journal.experiments.full_stops STOPS SIZE...
"""

import asyncio
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from tests.storage.rig import Rig


async def measure(stops: int, size: int) -> None:
    took_s = []
    with tempfile.TemporaryDirectory() as folder:
        async with Rig(Path(folder), size) as rig:
            for stop in range(stops):
                await rig.set({"x": b"%d" % stop})
                for node in rig.nodes:
                    node.process.send_signal(signal.SIGKILL if stop % 2 else signal.SIGTERM)
                for node in rig.nodes:
                    node.process.wait()
                began_s = time.monotonic()
                await rig.start(*rig.nodes)
                took_s.append(time.monotonic() - began_s)
                assert await rig.get("x") == b"%d" % stop
    print(f"{size} nodes: median {statistics.median(took_s):.1f} s, slowest {max(took_s):.1f} s", flush=True)


for size in sys.argv[2:]:
    asyncio.run(measure(int(sys.argv[1]), int(size)))
