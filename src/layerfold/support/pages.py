"""Memory for large buffers."""

import bisect
import contextlib
import functools
import itertools
import mmap
import os
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

Number = TypeVar("Number", bound=np.generic)
Extent = list[int]
"""A start and an end."""

HUGE_PAGE_BYTES = 2 << 20
RECYCLED_BYTES = 384 << 20
"""The most that a process keeps for `recycled_buffer`, unless it calls `keep_at_most`."""
_LEAST_RECYCLED_BYTES = 256 << 10
_PAGE_BYTES = 4096
_MADV_COLLAPSE = 25


def huge_buffer(size_bytes: int) -> memoryview:
    """Zeroed and page-aligned. Huge pages are far cheaper to fault in, and for the kernel to pin."""
    if size_bytes < HUGE_PAGE_BYTES // 2:
        return memoryview(mmap.mmap(-1, max(size_bytes, 1), mmap.MAP_PRIVATE))[:size_bytes]
    memory = mmap.mmap(-1, size_bytes + -size_bytes % HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # only Linux has huge pages, and not every Linux
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)[:size_bytes]


class MemoryFile(mmap.mmap):
    """Memory that a plain connection sends with `sendfile`. Write it once: the kernel reads it later."""

    _descriptor: int

    def fileno(self) -> int:
        return self._descriptor


def file_buffer(size_bytes: int) -> memoryview:
    """A `MemoryFile`, in huge pages if Linux allows. In small ones `sendfile` is dearer than a copy."""
    from layerfold.support import files  # It needs Unix, and a phone's client does not.

    descriptor, room_bytes = files.in_memory("layerfold"), size_bytes + -size_bytes % HUGE_PAGE_BYTES
    try:
        os.ftruncate(descriptor, room_bytes)
        memory = MemoryFile(descriptor, room_bytes)
    except BaseException:
        os.close(descriptor)
        raise
    memory._descriptor = descriptor
    weakref.finalize(memory, os.close, descriptor)
    for start in range(0, room_bytes, HUGE_PAGE_BYTES):  # One by one, since these calls hold the GIL.
        memory[start] = 0
        with contextlib.suppress(OSError):
            memory.madvise(_MADV_COLLAPSE, start, HUGE_PAGE_BYTES)
    return memoryview(memory)[:size_bytes]


def uncleared_buffer(size_bytes: int) -> memoryview:
    """For bytes that are about to be written. NumPy neither clears it nor takes it in small pages."""
    return np.empty(size_bytes, np.uint8).data


class _Arena(NamedTuple):
    memory: memoryview
    lent: list[Extent]

    def release(self, start: int, end: int) -> None:
        """Give those pages back to the kernel."""
        start, end = start + -start % mmap.PAGESIZE, end - end % mmap.PAGESIZE
        if start < end and isinstance(self.memory.obj, mmap.mmap):
            self.memory.obj.madvise(mmap.MADV_DONTNEED, start, end - start)

    def release_the_gaps(self) -> None:
        for (_, start), (end, _) in itertools.pairwise([[0, 0], *self.lent, [len(self.memory), 0]]):
            self.release(start, end)


class _Pool:
    """Lends the lowest gap that fits, so it touches little more than the most that was in use at once."""

    def __init__(self) -> None:
        self._arena, self._lock = _Arena(memoryview(b""), []), threading.Lock()
        self._returned = deque[tuple[_Arena, Extent]]()
        """A view may go at any moment, also in a thread that holds the lock."""
        self.size_bytes, self.overflow_bytes = RECYCLED_BYTES, 0

    def lend(self, size_bytes: int) -> tuple[memoryview, Callable[[], None], Extent] | None:
        """The memory, and what gives it back. None if there is no gap."""
        with self._lock:
            while self._returned:
                arena, extent = self._returned.pop()
                del arena.lent[bisect.bisect_left(arena.lent, extent)]
                if arena is not self._arena:
                    arena.release(*extent)
            if len(self._arena.memory) < self.size_bytes:
                self._arena.release_the_gaps()  # One buffer that lasts would keep all its pages.
                self._arena = _Arena(huge_buffer(self.size_bytes + self.size_bytes // 8), [])
            (memory, lent), start = (arena := self._arena), 0
            for next_start, next_end in lent:
                if next_start - start >= size_bytes:
                    break
                start = next_end
            if start + size_bytes > self.size_bytes:
                self.overflow_bytes += size_bytes
                return None
            bisect.insort(lent, extent := [start, start + _in_pages(size_bytes)])
        give_back = functools.partial(self._returned.append, (arena, extent))
        return memory[start : start + size_bytes], give_back, extent


def _in_pages(size_bytes: int) -> int:
    return size_bytes + -size_bytes % _PAGE_BYTES


_pool = _Pool()


def keep_at_most(size_bytes: int) -> None:
    """Set the pool's size. It can grow by an eighth and keep its pages. With 0, every page goes back."""
    _pool.size_bytes = size_bytes


def overflow_bytes() -> int:
    """All that was ever lent beyond the pool, for lack of a gap."""
    return _pool.overflow_bytes


@contextlib.contextmanager
def borrowed(size_bytes: int) -> Iterator[memoryview]:
    """A recycled buffer that goes back when the block ends, whatever views of it linger."""
    memory, give_back, _ = _pool.lend(size_bytes) or (uncleared_buffer(size_bytes), lambda: None, None)
    try:
        yield memory
    finally:
        give_back()


def recycled_buffer(
    size_bytes: int,
    fill: Callable[[memoryview], int] = len,
    otherwise: Callable[[int], memoryview] = uncleared_buffer,
) -> memoryview:
    """Not cleared. Its pages are kept when the last view of it goes, so it suits what is needed again soon.

    Fresh pages cost more than most work on them: they were a fifth of an aggregator's working threads.
    `fill` writes its start and returns that length, and the rest then goes back at once.
    """
    if size_bytes < _LEAST_RECYCLED_BYTES:
        return (small := uncleared_buffer(size_bytes))[: fill(small)]
    if not (found := _pool.lend(size_bytes)):
        fresh = (otherwise if _pool.size_bytes else huge_buffer)(size_bytes)  # The C heap would keep it too.
        return fresh[: fill(fresh)]
    memory, give_back, extent = found
    try:
        size_bytes = fill(memory)
    finally:
        weakref.finalize(lent := np.frombuffer(memory[:size_bytes], np.uint8), give_back)
    extent[1] = extent[0] + _in_pages(size_bytes or 1)
    return lent.data


def recycled_array(size: int, dtype: type[Number]) -> NDArray[Number]:
    return np.frombuffer(recycled_buffer(size * np.dtype(dtype).itemsize), dtype)


def recycled_zeros(size: int, dtype: type[Number]) -> NDArray[Number]:
    (zeros := recycled_array(size, dtype)).view(np.uint8).fill(0)
    return zeros
