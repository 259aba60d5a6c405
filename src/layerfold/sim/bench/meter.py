"""Watches what a local cluster's processes use."""

import asyncio
import os
import stat
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from layerfold.local import LocalCluster, Node

_SAMPLE_S = 0.5
_LANES = ("downloads", "uploads", "handshakes")
_TICKS_A_S = os.sysconf("SC_CLK_TCK")


def _disk_bytes(node: Node) -> int:
    """Its files, and the unlinked ones that it holds open."""
    total = 0
    for folder, _, names in os.walk(node.data_dir):
        for name in names:
            with suppress(OSError):
                total += os.stat(Path(folder, name)).st_blocks * 512
    with suppress(OSError):
        for link in Path(f"/proc/{node.pid}/fd").iterdir():
            with suppress(OSError):
                status = link.stat()
                total += status.st_blocks * 512 if stat.S_ISREG(status.st_mode) and not status.st_nlink else 0
    return total


class Meter:
    def __init__(self, cluster: LocalCluster) -> None:
        self._roles = {"aggregator": cluster.aggregators, "storage": cluster.storage + cluster.ledger_nodes}
        self._roles |= {"holder": cluster.holders} if cluster.holders else {}
        self._peak_memory: Counter[str] = Counter()
        self._peak_disk: Counter[str] = Counter()
        self._etcd_core_seconds: dict[int, float] = {}
        self._thread_core_seconds: dict[tuple[str, int], float] = {}
        """By its kind and id, for an aggregator's event loop and lanes."""
        self._start = self._core_seconds()
        self._threads_start = self._by_thread()

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(_SAMPLE_S)
            await asyncio.to_thread(self._sample, disks=True)

    def read(self) -> dict[str, Any]:
        """Figures since the meter was made. Peaks are of the largest single process or node."""
        used = {role: seconds - self._start[role] for role, seconds in self._core_seconds().items()}
        threads = {kind: seconds - self._threads_start[kind] for kind, seconds in self._by_thread().items()}
        return {
            "server_core_seconds": sum(used.values()),
            "server_core_seconds_without_downloads": sum(used.values()) - threads["downloads"],
            "aggregator_core_seconds_by_thread": threads
            | {"other": used["aggregator"] - sum(threads.values())},
            "core_seconds_by_role": used,
            "peak_memory_gb": {role: peak / 1e9 for role, peak in self._peak_memory.items()},
            "peak_disk_gb": {role: peak / 1e9 for role, peak in self._peak_disk.items()},
        }

    def _core_seconds(self) -> dict[str, float]:
        used = {role: sum(node.core_seconds() for node in nodes) for role, nodes in self._roles.items()}
        self._sample(disks=False)
        etcd = sum(self._etcd_core_seconds.values())
        return used | {"storage": used["storage"] - etcd, "etcd": etcd}

    def _by_thread(self) -> dict[str, float]:
        totals = dict.fromkeys(("loop", *_LANES), 0.0)
        for (kind, _), seconds in list(self._thread_core_seconds.items()):
            totals[kind] += seconds
        return totals

    def _sample_threads(self, pid: int) -> None:
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            with suppress(OSError), open(f"/proc/{pid}/task/{thread}/stat", "rb", buffering=0) as file:
                head, _, rest = file.read(1024).rpartition(b") ")
                kind = "loop" if thread == pid else head.partition(b"(")[2].decode(errors="replace")
                if kind in ("loop", *_LANES):
                    self._thread_core_seconds[kind, thread] = sum(map(int, rest.split()[11:13])) / _TICKS_A_S

    def _sample(self, disks: bool) -> None:
        """The meter shares the machine that it measures, so it lists the processes once for all nodes."""
        groups = defaultdict[int, list[int]](list)
        for pid in psutil.pids():
            with suppress(OSError):
                groups[os.getpgid(pid)].append(pid)
        for role, nodes in self._roles.items():
            for node in nodes:
                for pid in groups[node.pid]:
                    with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                        self._sample_process(psutil.Process(pid), role)
                if disks:
                    self._peak_disk[role] = max(self._peak_disk[role], _disk_bytes(node))

    def _sample_process(self, process: psutil.Process, role: str) -> None:
        if process.name() == "etcd":
            role, times = "etcd", process.cpu_times()
            self._etcd_core_seconds[process.pid] = times.user + times.system
        elif role == "aggregator":
            self._sample_threads(process.pid)
        self._peak_memory[role] = max(self._peak_memory[role], process.memory_info().rss)
