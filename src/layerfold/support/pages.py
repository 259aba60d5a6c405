"""Memory for large buffers."""

import contextlib
import mmap

import numpy as np

HUGE_PAGE_BYTES = 2 << 20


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
