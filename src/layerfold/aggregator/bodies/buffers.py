"""Memory for upload bodies. It is mapped once, because fresh pages cost as much as receiving into them."""

import asyncio
import bisect
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable

from layerfold.support.pages import huge_buffer

_ALIGNMENT_BYTES = 4096
_RECONSIDER_S = 0.5

Extent = tuple[int, int]


class BufferPool:
    """Lends the lowest gap that fits, so a quiet server touches little of it. Waiters are served in order."""

    def __init__(self, budget_bytes: int) -> None:
        self._arena = huge_buffer(budget_bytes)
        self._lent: list[Extent] = []
        self._waiters: deque[tuple[int, asyncio.Future[Extent]]] = deque()
        self._lent_bytes = 0

    @property
    def spare_share(self) -> float:
        return 1 - self._lent_bytes / len(self._arena)

    @contextlib.asynccontextmanager
    async def lend(self, size_bytes: int, is_worth_waiting: Callable[[], bool]) -> AsyncIterator[memoryview]:
        """The buffer is empty if there is none to be had."""
        granted: asyncio.Future[Extent] = asyncio.get_running_loop().create_future()
        try:
            if size_bytes <= len(self._arena):
                self._waiters.append((size_bytes + -size_bytes % _ALIGNMENT_BYTES, granted))
                self._serve()
                while not granted.done() and is_worth_waiting():
                    await asyncio.wait([granted], timeout=_RECONSIDER_S)
            if granted.cancel():
                self._serve()
            yield self._arena[:0] if granted.cancelled() else self._arena[granted.result()[0] :][:size_bytes]
        finally:
            granted.cancel()
            if not granted.cancelled():
                start, end = extent = granted.result()
                del self._lent[bisect.bisect_left(self._lent, extent)]
                self._lent_bytes -= end - start
            self._serve()

    def _serve(self) -> None:
        while self._waiters:
            size_bytes, granted = self._waiters[0]
            if not granted.cancelled():
                extent = self._lowest_gap(size_bytes)
                if extent is None:
                    return
                bisect.insort(self._lent, extent)
                self._lent_bytes += size_bytes
                granted.set_result(extent)
            self._waiters.popleft()

    def _lowest_gap(self, size_bytes: int) -> Extent | None:
        start = 0
        for next_start, next_end in [*self._lent, (len(self._arena), 0)]:
            if next_start - start >= size_bytes:
                return start, start + size_bytes
            start = next_end
        return None
