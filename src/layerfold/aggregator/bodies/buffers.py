"""Memory for upload bodies. Its pages are recycled, since fresh ones cost as much as receiving into them.

They come from the process's one pool, so a close works in the memory that the round's uploads have left.
"""

import asyncio
import contextlib
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager

from layerfold.support import pages

_RECONSIDER_S = 0.5

_Line = deque[tuple[int, asyncio.Future[None]]]


class BufferPool:
    """A body that is arriving may hold its buffer for minutes, so some is kept for those that are in files.

    Each kind waits in a line of its own.
    """

    def __init__(self, budget_bytes: int, least_kept_bytes: int = 0) -> None:
        self.budget_bytes, self._lent_bytes = budget_bytes, 0
        self._least_kept_bytes = least_kept_bytes
        self._kept = Counter[int]()
        """By size. The largest counts."""
        self._arriving, self._read_back = _Line(), _Line()
        self.read_back_bytes = 0

    def resize(self, budget_bytes: int, least_kept_bytes: int) -> None:
        self.budget_bytes, self._least_kept_bytes = budget_bytes, least_kept_bytes
        self._serve()

    @property
    def _for_arriving_bytes(self) -> int:
        return self.budget_bytes - max(self._kept, default=self._least_kept_bytes)

    @property
    def spare_share(self) -> float:
        return max(0.0, 1 - self._lent_bytes / max(1, self._for_arriving_bytes))

    @property
    def is_overdrawn(self) -> bool:
        """Arriving bodies hold room that has since been kept, and should go to files."""
        return self._lent_bytes - self.read_back_bytes > self._for_arriving_bytes

    @contextlib.contextmanager
    def keeping(self, size_bytes: int) -> Iterator[None]:
        """From the start of a body's file, so that there is room to read it back once it is whole."""
        if is_larger := self._least_kept_bytes < size_bytes <= self.budget_bytes:
            self._kept[size_bytes] += 1
        try:
            yield
        finally:
            if is_larger:
                self._kept[size_bytes] -= 1
                self._kept = +self._kept
                self._serve()

    def lend(
        self, size_bytes: int, is_worth_waiting: Callable[[], bool]
    ) -> AbstractAsyncContextManager[memoryview]:
        """For a body that is arriving. The buffer is empty if there is none to be had."""
        return self._lend(
            self._arriving, size_bytes, lambda: size_bytes <= self._for_arriving_bytes and is_worth_waiting()
        )

    def lend_to_read_back(
        self, size_bytes: int, is_worth_waiting: Callable[[], bool]
    ) -> AbstractAsyncContextManager[memoryview]:
        """The same for one that is whole in its file. One that is over the budget gets its buffer alone."""
        return self._lend(self._read_back, size_bytes, is_worth_waiting)

    @contextlib.asynccontextmanager
    async def _lend(
        self, line: _Line, size_bytes: int, is_worth_waiting: Callable[[], bool]
    ) -> AsyncIterator[memoryview]:
        granted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        try:
            line.append((size_bytes, granted))
            self._serve()
            while not granted.done() and is_worth_waiting():
                await asyncio.wait([granted], timeout=_RECONSIDER_S)
            if granted.cancel():
                self._serve()
                yield memoryview(bytearray())
            else:
                with pages.borrowed(size_bytes) as buffer:
                    yield buffer
        finally:
            granted.cancel()
            if not granted.cancelled():
                self._count(line, -size_bytes)
            self._serve()

    def _count(self, line: _Line, size_bytes: int) -> None:
        self._lent_bytes += size_bytes
        self.read_back_bytes += size_bytes * (line is self._read_back)

    def _serve(self) -> None:
        for line, most_bytes in (
            (self._read_back, self.budget_bytes),
            (self._arriving, self._for_arriving_bytes),
        ):
            while line:
                size_bytes, granted = line[0]
                if not granted.cancelled():
                    is_alone = line is self._read_back and not self._lent_bytes
                    if self._lent_bytes + size_bytes > most_bytes and not is_alone:
                        return
                    self._count(line, size_bytes)
                    granted.set_result(None)
                line.popleft()
