"""Finds how much memory there is, and gives the gaps in the C heap back to the system."""

import asyncio
import contextlib
import ctypes
import functools
from pathlib import Path

import psutil

from layerfold.support.sharing import tick

_TRIM_EVERY_S = 60.0


@functools.cache
def machine_bytes(root: Path = Path("/")) -> int:
    """Or the limit of a container or a systemd unit, if that is lower."""
    limits, groups = [psutil.virtual_memory().total], root / "proc/self/cgroup"
    for line in groups.read_text().splitlines() if groups.exists() else []:
        group = Path(line.split(":", 2)[2].lstrip("/"))
        for above in group, *group.parents:
            for name in f"{above}/memory.max", f"memory/{above}/memory.limit_in_bytes":
                with contextlib.suppress(OSError, ValueError):  # "max" is no limit.
                    limits.append(int((root / "sys/fs/cgroup" / name).read_text()))
    return min(limits)


async def keep_trimmed() -> None:
    """glibc frees only the top of a heap by itself, and the gaps below it grow by some kilobytes a round."""
    trim = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has it.
    while trim:
        await tick(_TRIM_EVERY_S)
        await asyncio.to_thread(trim, ctypes.c_size_t(0))
