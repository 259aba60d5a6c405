"""Two ways for many callers to share one piece of I/O, and a bounded wait."""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

K = TypeVar("K")
T = TypeVar("T")


def spawn(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """A task whose failure is its waiters' business, even if they have all gone."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()


class SharedRead(Generic[T]):
    """Each caller gets the result of a read that began after its call. One read runs at a time."""

    def __init__(self, read: Callable[[], Coroutine[Any, Any, T]], spacing_s: float) -> None:
        self._read, self._spacing_s = read, spacing_s
        self._turn = asyncio.Lock()
        self._next: asyncio.Task[T] | None = None
        self._urgent = asyncio.Event()
        self._began_s = -spacing_s

    async def now(self) -> T:
        self._urgent.set()
        return await self.soon()

    async def soon(self) -> T:
        """Let up to `spacing_s` pass since the last read, so that more callers share this one."""
        if self._next is None:
            self._next = spawn(self._run())
        return await asyncio.shield(self._next)

    async def _run(self) -> T:
        loop = asyncio.get_running_loop()
        async with self._turn:
            await wait_for_event(self._urgent, self._began_s + self._spacing_s - loop.time())
            self._next, self._began_s = None, loop.time()
            self._urgent.clear()
            return await self._read()


class Memo(Generic[K, T]):
    """The `size` most recently used results of `load`, which must never change. Failures are not kept."""

    def __init__(self, load: Callable[[K], Coroutine[Any, Any, T]], size: int) -> None:
        self._load, self.size = load, size
        self._loading: dict[K, asyncio.Task[T]] = {}
        self._results: OrderedDict[K, T] = OrderedDict()

    async def __call__(self, key: K) -> T:
        if key in self._results:
            self._results.move_to_end(key)
            return self._results[key]
        if key not in self._loading:
            self._loading[key] = spawn(self._fill(key))
        return await asyncio.shield(self._loading[key])

    async def _fill(self, key: K) -> T:
        try:
            result = self._results[key] = await self._load(key)
        finally:
            del self._loading[key]
        if len(self._results) > self.size:
            self._results.popitem(last=False)
        return result
