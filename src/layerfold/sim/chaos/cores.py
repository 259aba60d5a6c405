"""Whether a run had processor time to spare. If it had, a stall cannot be put down to the machine."""

import os

import psutil


def _idle_and_all_s() -> tuple[float, float]:
    times = psutil.cpu_times(percpu=True)
    allowed = os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else ()
    own = [one for core, one in enumerate(times) if core in allowed] or times
    return sum(one.idle for one in own), sum(map(sum, own))


class Cores:
    """Says how idle this process's cores have been since it was made."""

    def __init__(self) -> None:
        self._idle_s, self._all_s = _idle_and_all_s()

    def __str__(self) -> str:
        idle_s, all_s = _idle_and_all_s()
        return f"the run's cores were {(idle_s - self._idle_s) / (all_s - self._all_s or 1):.0%} idle"
