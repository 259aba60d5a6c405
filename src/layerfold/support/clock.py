"""The event loop's clock, which a simulation can replace."""

import asyncio
import time

_is_the_systems = False


def now_s() -> float:
    return time.monotonic() if _is_the_systems else asyncio.get_running_loop().time()


def use_the_systems() -> None:
    """For a process with no simulated loop. Before Python 3.12, finding the loop takes a system call."""
    global _is_the_systems
    _is_the_systems = True
