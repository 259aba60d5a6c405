"""Memory for upload bodies. Its pages are recycled, since fresh ones cost as much as receiving into them.

They come from the process's one pool, so a close works in the memory that the round's uploads have left.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable

from layerfold.support import pages

_RECONSIDER_S = 0.5


class BufferPool:
    """Waiters are served in order."""

    def __init__(self, budget_bytes: int, purpose: str = "bodies") -> None:
        pages.keep_room_for(purpose, budget_bytes)
        self._budget_bytes, self._lent_bytes = budget_bytes, 0
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()

    @property
    def spare_share(self) -> float:
        return 1 - self._lent_bytes / self._budget_bytes

    @contextlib.asynccontextmanager
    async def lend(
        self, size_bytes: int, is_worth_waiting: Callable[[], bool], of_any_size: bool = False
    ) -> AsyncIterator[memoryview]:
        """The buffer is empty if there is none to be had. `of_any_size` lends one over the budget, alone."""
        charged_bytes = min(size_bytes, self._budget_bytes) if of_any_size else size_bytes
        granted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        try:
            if charged_bytes <= self._budget_bytes:
                self._waiters.append((charged_bytes, granted))
                self._serve()
                while not granted.done() and is_worth_waiting():
                    await asyncio.wait([granted], timeout=_RECONSIDER_S)
            if granted.cancel():
                self._serve()
            if granted.cancelled():
                yield memoryview(bytearray())
            else:
                with pages.borrowed(size_bytes) as buffer:
                    yield buffer
        finally:
            granted.cancel()
            if not granted.cancelled():
                self._lent_bytes -= charged_bytes
            self._serve()

    def _serve(self) -> None:
        while self._waiters:
            size_bytes, granted = self._waiters[0]
            if not granted.cancelled():
                if self._lent_bytes + size_bytes > self._budget_bytes:
                    return
                self._lent_bytes += size_bytes
                granted.set_result(None)
            self._waiters.popleft()
