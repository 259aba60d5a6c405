"""Memory for upload bodies: reused, because touching fresh pages costs more than receiving into them."""

import asyncio
import contextlib
import mmap
from collections import deque
from collections.abc import Callable

_GRAIN_BYTES = 4 << 20
_RECONSIDER_S = 0.5


class BufferPool:
    """Never maps more than `budget_bytes`. Waiters are served in order."""

    def __init__(self, budget_bytes: int) -> None:
        self._budget_bytes = self._unused_bytes = budget_bytes
        self._free: list[mmap.mmap] = []
        self._waiters: deque[tuple[int, asyncio.Future[mmap.mmap]]] = deque()

    @property
    def spare_bytes(self) -> int:
        return self._unused_bytes + sum(map(len, self._free))

    async def take(self, size_bytes: int, is_worth_waiting: Callable[[], bool]) -> mmap.mmap | None:
        size_bytes += -size_bytes % _GRAIN_BYTES
        if size_bytes > self._budget_bytes:
            return None
        granted: asyncio.Future[mmap.mmap] = asyncio.get_running_loop().create_future()
        self._waiters.append((size_bytes, granted))
        self._serve()
        while not granted.done() and is_worth_waiting():
            await asyncio.wait([granted], timeout=_RECONSIDER_S)
        if granted.cancel():
            self._serve()
            return None
        return granted.result()

    def give_back(self, buffer: mmap.mmap) -> None:
        self._free.append(buffer)
        self._serve()

    def _serve(self) -> None:
        while self._waiters:
            size_bytes, granted = self._waiters[0]
            if not granted.cancelled():
                buffer = self._find(size_bytes)
                if buffer is None:
                    return
                granted.set_result(buffer)
            self._waiters.popleft()

    def _find(self, size_bytes: int) -> mmap.mmap | None:
        self._free.sort(key=len)
        for index, buffer in enumerate(self._free):
            if len(buffer) >= size_bytes:
                return self._free.pop(index)
        if self.spare_bytes < size_bytes:
            return None
        while self._unused_bytes < size_bytes:
            self._unused_bytes += len(self._free.pop(0))
        self._unused_bytes -= size_bytes
        buffer = mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE)
        with contextlib.suppress(AttributeError, OSError):  # only Linux has huge pages, and not every Linux
            buffer.madvise(mmap.MADV_HUGEPAGE)
        return buffer
