"""A short line for each caller, so that none can pile up work."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Callable


class Turns:
    def __init__(
        self, at_once: int, most_in_line: int, longest_wait_s: float, refusal: Callable[[], Exception]
    ) -> None:
        self._at_once, self._most_in_line, self._longest_wait_s = at_once, most_in_line, longest_wait_s
        self._refusal = refusal
        self._in_line, self._places = Counter[object](), dict[object, asyncio.Semaphore]()

    @contextlib.asynccontextmanager
    async def of(self, caller: object) -> AsyncIterator[None]:
        """`most_in_line` is of all callers, and is no bar to one that need not wait."""
        if self._in_line[caller] >= self._at_once and self._in_line.total() >= self._most_in_line:
            raise self._refusal()
        places = self._places.setdefault(caller, asyncio.Semaphore(self._at_once))
        self._in_line[caller] += 1
        with contextlib.ExitStack() as ending:
            ending.callback(self._leave, caller)
            try:
                async with asyncio.timeout(self._longest_wait_s):
                    await places.acquire()
            except TimeoutError:
                raise self._refusal() from None
            ending.callback(places.release)
            yield

    def _leave(self, caller: object) -> None:
        self._in_line[caller] -= 1
        if not self._in_line[caller]:
            del self._in_line[caller], self._places[caller]
