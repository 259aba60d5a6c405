"""Has Linux put the heaps' full stretches into huge pages, which takes next to no more memory.

A request runs through objects and code that the last one did not leave in the processor's table of addresses.
In a virtual machine each miss there walks two sets of page tables. See journal/cold-code.md.
"""

import asyncio
import contextlib
import ctypes
import re
import resource
from collections.abc import Iterator
from pathlib import Path

from layerfold.support.sharing import tick

_BLOCK_BYTES = 2 << 20
_PAGES = _BLOCK_BYTES // resource.getpagesize()
_LEAST_FULL = 7 / 8
_MADV_COLLAPSE = 25
_FIRST_WAITS_S, _EVERY_S = (1.0, 10.0, 20.0), 60.0
_MAPPING = re.compile(
    rb"\n([0-9a-f]+)-([0-9a-f]+) rw-p 0+ 00:00 0 .*"
    rb"(?:\n[A-Z].*)*?\nRss: +(\d+).*(?:\n[A-Z].*)*?\nAnonHugePages: +(\d+).*(?:\n[A-Z].*)*?\nVmFlags:(.*)"
)
"""A mapping that no file backs, in `smaps`."""


def _blocks(smaps: bytes) -> Iterator[int]:
    """The blocks' addresses. Memory that was asked for in huge pages, or in small ones, is left as it is."""
    for start, end, held_kib, huge_kib, flags in _MAPPING.findall(smaps):
        small_bytes = (int(held_kib) - int(huge_kib)) << 10
        if small_bytes >= _LEAST_FULL * _BLOCK_BYTES and {b"hg", b"nh"}.isdisjoint(flags.split()):
            first = int(start, 16) + -int(start, 16) % _BLOCK_BYTES
            yield from range(first, int(end, 16) - _BLOCK_BYTES + 1, _BLOCK_BYTES)


def gather() -> None:
    """No byte changes, so a mapping may come or go meanwhile. Linux before 6.1 refuses, at no cost."""
    libc = ctypes.CDLL(None)
    are_held = ctypes.create_string_buffer(_PAGES)
    for start in _blocks(Path("/proc/self/smaps").read_bytes()):
        block = ctypes.c_void_p(start), ctypes.c_size_t(_BLOCK_BYTES)
        if not libc.mincore(*block, are_held) and are_held.raw.count(1) >= _LEAST_FULL * _PAGES:
            libc.madvise(*block, _MADV_COLLAPSE)


async def keep_gathered() -> None:
    """Soon after the start, and then whenever the process has taken a block's worth of new pages."""
    waits_s = iter(_FIRST_WAITS_S)
    gathered_at = 0
    while True:
        await tick(next(waits_s, _EVERY_S))
        if resource.getrusage(resource.RUSAGE_SELF).ru_minflt >= gathered_at + _PAGES:
            with contextlib.suppress(OSError):  # It only saves time.
                await asyncio.to_thread(gather)
            gathered_at = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
