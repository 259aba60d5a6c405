"""What servers' threads are doing, sampled from /proc."""

import asyncio
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple

from layerfold.sim.bench.figures import Figures

_SAMPLE_S = 0.23
"""This divides no period of the servers', so that samples do not fall in step with commits."""
_TICKS_A_S = os.sysconf("SC_CLK_TCK")
_STATES = (("R", "running"), ("D", "disk"), ("T", "stopped"))
"""A process is in the first that any of its threads is in, and is otherwise waiting."""

Process = tuple[str, int]
"""A process's role and its id."""


class _Times(NamedTuple):
    user_s: float
    kernel_s: float
    queued_s: float
    """Ready to run, with no core free."""


def _read(path: str) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.read(1024)


class Activity:
    def __init__(self, groups: Callable[[], Mapping[int, str]]) -> None:
        """`groups` gives the role of each process group, as it is at the moment."""
        self._groups = groups
        self._threads: dict[int, _Times] = {}
        self._samples: list[tuple[float, dict[Process, Counter[str]]]] = []
        self._sample()
        self._samples.clear()  # That one holds all that went before.

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(_SAMPLE_S)
            await asyncio.to_thread(self._sample)

    def _sample(self) -> None:
        groups = self._groups()
        found = {}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):
                if role := groups.get(os.getpgid(pid)):
                    is_etcd = _read(f"/proc/{pid}/comm") == b"etcd\n"
                    found["etcd" if is_etcd else role, pid] = self._of_process(pid)
        self._samples.append((time.time(), found))

    def _of_process(self, pid: int) -> Counter[str]:
        amounts: dict[str, float] = defaultdict(float)
        states = set()
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            with suppress(OSError):
                folder = f"/proc/{pid}/task/{thread}"
                fields = _read(f"{folder}/stat").rpartition(b") ")[2].split()
                states.add(fields[0].decode())
                was = self._threads.get(thread, _Times(0, 0, 0))
                now = _Times(int(fields[11]) / _TICKS_A_S, int(fields[12]) / _TICKS_A_S, was.queued_s)
                if now != was:
                    now = now._replace(queued_s=int(_read(f"{folder}/schedstat").split()[1]) / 1e9)
                    self._threads[thread] = now
                    for name, after, before in zip(_Times._fields, now, was, strict=True):
                        amounts[name] += max(0.0, after - before)
                if thread == pid:
                    amounts["loop_running"] = fields[0] == b"R"
                    amounts["loop_locked"] = b"futex" in _read(f"{folder}/wchan")
        amounts[next((name for letter, name in _STATES if letter in states), "waiting")] = 1
        return Counter(amounts | {"samples": 1})

    def shares(self, until: float) -> dict[str, Figures]:
        """By role. The time for which a process ran is split as the kernel counted its threads' time."""
        processes = defaultdict[Process, Counter[str]](Counter)
        for at, found in self._samples:
            for process, amounts in found.items() if at <= until else ():
                processes[process].update(amounts)
        roles = defaultdict[str, list[Counter[str]]](list)
        for (role, _), amounts in processes.items():
            roles[role].append(amounts)
        return {role: _shares(role, some) for role, some in sorted(roles.items())}


def _shares(role: str, processes: list[Counter[str]]) -> Figures:
    total = Counter[str]()
    for amounts in processes:
        total.update(amounts)
    samples = total["samples"]
    share_a_s = total["running"] / samples / (sum(total[name] for name in _Times._fields) or 1)
    found = {
        "computing": total["user_s"] * share_a_s,
        "kernel": total["kernel_s"] * share_a_s,
        "queued": total["queued_s"] * share_a_s,
        **{name: total[name] / samples for name in ("disk", "stopped", "waiting")},
    }
    if role == "etcd":  # It has no event loop.
        return found
    longest = max(amounts["samples"] for amounts in processes)
    lasting = (one for one in processes if one["samples"] >= longest / 4)  # Else a mere start would win.
    busiest = max(lasting, key=lambda amounts: amounts["loop_running"] + amounts["loop_locked"])
    return found | {name: busiest[name] / busiest["samples"] for name in ("loop_running", "loop_locked")}
