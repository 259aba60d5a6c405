"""What private turns cost one aggregator: `python -m benchmarks.turns [--in-memory]`.

`--in-memory` is how releases up to 0.4.0 held them. Storage is a folder here, so no network is timed.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.aggregator.schemes.turn_files import TurnFiles
from layerfold.privacy.turns import Turns
from layerfold.protocol.privacy import TurnFile
from layerfold.sim.bench.figures import rounded

GOAL, ASKED = 200_000, 2000


class Stored:
    def __init__(self, folder: Path, fleet: int) -> None:
        self._folder, self.gap, rng = folder, fleet // GOAL, np.random.default_rng()
        span = -(-self.gap // 16)
        self.files = [TurnFile(first, str(first)) for first in range(0, self.gap, span)]
        self.place = self.files[-1].first + span - 1
        for file in self.files:
            marks = rng.integers(0, 1 << 48, GOAL * span, np.uint64) << np.uint64(16)
            np.sort(marks | rng.integers(0, span, len(marks), np.uint64)).tofile(folder / file.name)

    async def get(self, name: str) -> bytes:
        return (self._folder / name).read_bytes()


class Disk(ScratchDisk):
    files = ()

    def new_file(self):
        self.files += (file := super().new_file(),)
        return file

    def forget_pages(self) -> None:
        for file in self.files:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def look_ups(copy: TurnFiles, turns: Turns) -> dict[str, float]:
    """Of phones that have a turn, so that every file is searched."""
    began_s, used_s = time.monotonic(), time.process_time()
    for number in range(ASKED):
        await copy.ask(partial(turns.rounds_to_wait, f"acme/{number}"))
    seconds = {"us": time.monotonic() - began_s, "core_us": time.process_time() - used_s}
    return {name: 1e6 * value / ASKED for name, value in seconds.items()}


async def measure(folder: Path, fleet: int, in_memory: bool) -> dict:
    copy, disk = TurnFiles(stored := Stored(folder, fleet)), Disk(folder)
    copy.disk = None if in_memory else disk
    before_bytes, began_s = psutil.Process().memory_info().rss, time.monotonic()
    turns = Turns(stored.files, await copy.read(stored.files), stored.gap, stored.place)
    result = {
        "start_seconds": time.monotonic() - began_s,
        "resting": turns.resting(),
        "memory_mb": (psutil.Process().memory_info().rss - before_bytes) / 1e6,
        "look_up": await look_ups(copy, turns),
    }
    disk.forget_pages()
    return result | {"cold_look_up": await look_ups(copy, turns)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleet", type=int, default=50_000_000)
    parser.add_argument("--in-memory", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(rounded(asyncio.run(measure(Path(scratch), options.fleet, options.in_memory)))))
