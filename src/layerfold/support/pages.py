"""Memory for large buffers."""

import contextlib
import mmap
import weakref
from collections import deque

import numpy as np

HUGE_PAGE_BYTES = 2 << 20
_spare = {
    size: deque[memoryview](maxlen=max(1, (32 << 20) // size)) for size in (1 << n for n in range(21, 28))
}
"""By size. At the very most they hold 352 MiB."""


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


def recycled_buffer(size_bytes: int) -> memoryview:
    """Not cleared. Its pages are kept when the last view of it goes, so it suits what is needed again soon.

    Fresh pages cost more than most work on them: they were a seventh of an aggregator's working threads.
    """
    spare = _spare.get(capacity_bytes := 1 << (size_bytes - 1).bit_length())
    if spare is None:
        return uncleared_buffer(size_bytes)
    try:
        memory = spare.pop()  # Only single steps on the deque, so that any thread may call this or let go.
    except IndexError:
        memory = huge_buffer(capacity_bytes)
    lent = np.frombuffer(memory, np.uint8, size_bytes)
    weakref.finalize(lent, spare.append, memory)
    return lent.data
