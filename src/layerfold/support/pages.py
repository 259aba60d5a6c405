"""Memory for large buffers."""

import bisect
import contextlib
import functools
import mmap
import threading
import weakref
from collections import deque
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Number = TypeVar("Number", bound=np.generic)

HUGE_PAGE_BYTES = 2 << 20
RECYCLED_BYTES = 512 << 20
"""The most that a process keeps for `recycled_buffer`."""
_LEAST_RECYCLED_BYTES = 256 << 10
_PAGE_BYTES = 4096


def huge_buffer(size_bytes: int) -> memoryview:
    """Zeroed and page-aligned. Huge pages are far cheaper to fault in, and for the kernel to pin."""
    if size_bytes < HUGE_PAGE_BYTES // 2:
        return memoryview(mmap.mmap(-1, max(size_bytes, 1), mmap.MAP_PRIVATE))[:size_bytes]
    memory = mmap.mmap(-1, size_bytes + -size_bytes % HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # only Linux has huge pages, and not every Linux
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)[:size_bytes]


def uncleared_buffer(size_bytes: int) -> memoryview:
    """For bytes that are about to be written. NumPy neither clears it nor takes it in small pages."""
    return np.empty(size_bytes, np.uint8).data


class _Pool:
    """Lends the lowest gap that fits, so it touches little more than the most that was in use at once."""

    def __init__(self) -> None:
        self._memory, self._lock = huge_buffer(RECYCLED_BYTES), threading.Lock()
        self._lent: list[tuple[int, int]] = []
        self._returned = deque[tuple[int, int]]()
        """A view may go at any moment, also in a thread that holds the lock."""

    def lend(self, size_bytes: int) -> memoryview | None:
        with self._lock:
            while self._returned:
                del self._lent[bisect.bisect_left(self._lent, self._returned.pop())]
            start = 0
            for next_start, next_end in self._lent:
                if next_start - start >= size_bytes:
                    break
                start = next_end
            if start + size_bytes > len(self._memory):
                return None
            bisect.insort(self._lent, extent := (start, start + size_bytes + -size_bytes % _PAGE_BYTES))
        lent = np.frombuffer(self._memory, np.uint8, size_bytes, start)
        weakref.finalize(lent, self._returned.append, extent)
        return lent.data


_pool = functools.cache(_Pool)


def recycled_buffer(size_bytes: int) -> memoryview:
    """Not cleared. Its pages are kept when the last view of it goes, so it suits what is needed again soon.

    Fresh pages cost more than most work on them: they were a fifth of an aggregator's working threads.
    """
    lent = _pool().lend(size_bytes) if size_bytes >= _LEAST_RECYCLED_BYTES else None
    return lent or uncleared_buffer(size_bytes)


def recycled_array(size: int, dtype: type[Number]) -> NDArray[Number]:
    return np.frombuffer(recycled_buffer(size * np.dtype(dtype).itemsize), dtype)
