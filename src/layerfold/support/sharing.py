"""Ways for many callers to share one piece of I/O, and a bounded wait."""

import asyncio
import contextlib
import math
import types
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Coroutine, Generator
from typing import Any, Generic, TypeVar, cast

K = TypeVar("K")
T = TypeVar("T")

_CROWD = 12
_TICK_S = 0.001
_STRETCH = 7 / 6
"""Of callers' patience, while a read is about to be made elsewhere."""


def spawn(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """A task whose failure is its waiters' business, even if they have all gone."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task


def shielded(work: asyncio.Future[T]) -> asyncio.Future[T]:
    """As `asyncio.shield`, which from Python 3.14 logs a failure for each waiter that has left."""
    if work.done():
        return work
    own: asyncio.Future[T] = work.get_loop().create_future()

    def pass_on(done: asyncio.Future[T]) -> None:
        error = None if done.cancelled() else done.exception()
        if own.done() or done.cancelled():
            own.cancel()
        elif error:
            own.set_exception(error)
        else:
            own.set_result(done.result())

    work.add_done_callback(pass_on)
    return own


@types.coroutine
def _resume(steps: Generator[Any, None, T], awaited: object) -> Generator[Any, None, T]:
    """As `await` goes on with work that has begun to wait."""
    while True:
        try:
            yield awaited
        except BaseException as error:
            thrown = [error]
        else:
            return (yield from steps)
        try:
            awaited = steps.throw(thrown.pop())  # It would keep this frame, so this frame must not keep it.
        except StopIteration as end:
            return cast(T, end.value)


async def within(timeout_s: float, work: Awaitable[T]) -> T:
    """As `asyncio.wait_for`, for work that seldom waits. It gets its timer only if it does."""
    steps = work.__await__()
    try:
        awaited = next(steps)
    except StopIteration as end:
        return cast(T, end.value)
    async with asyncio.timeout(timeout_s):
        return await _resume(steps, awaited)


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()


def next_tick_s(period_s: float) -> float:
    """A whole number of periods on the loop's clock, so that chores share one wake-up of cold caches."""
    return (math.floor((asyncio.get_running_loop().time() + _TICK_S) / period_s) + 1) * period_s


def until_tick_s(period_s: float) -> float:
    return period_s and next_tick_s(period_s) - asyncio.get_running_loop().time()


async def tick(period_s: float) -> None:
    """The first may come sooner than the period."""
    await asyncio.sleep(until_tick_s(period_s))


class Gathering:
    """Callers who wait to share one call. The least patient of them sets its time, and a crowd hastens it."""

    def __init__(self, crowd_patience_s: float) -> None:
        self._crowd_patience_s = crowd_patience_s
        self._callers, self._patience_s = 0, math.inf
        self._shortened = asyncio.Event()

    def join(self, patience_s: float) -> None:
        self._callers += 1
        self.shorten(min(patience_s, self._crowd_patience_s) if self._callers >= _CROWD else patience_s)

    def shorten(self, patience_s: float) -> None:
        if patience_s < self._patience_s:
            self._patience_s = patience_s
            self._shortened.set()

    async def wait(self, since_s: float) -> None:
        while (left_s := since_s + self._patience_s - asyncio.get_running_loop().time()) > 0:
            self._shortened.clear()
            await wait_for_event(self._shortened, left_s)
            if not self._shortened.is_set():
                return


class _Callers(Generic[T]):
    """Those who came between the starts of two reads."""

    def __init__(self) -> None:
        self.count, self.patience_s = 0, math.inf
        self.result: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self.result.add_done_callback(lambda done: done.cancelled() or done.exception())


class SharedRead(Generic[T]):
    """Each caller gets the result of a read that began after its call. One read of its own runs at a time."""

    def __init__(self, read: Callable[[], Coroutine[Any, Any, T]], crowd_spacing_s: float) -> None:
        self._read, self._crowd_spacing_s = read, crowd_spacing_s
        self._waiting: list[_Callers[T]] = []
        self._newest: _Callers[T] | None = None
        """The group that callers may still join."""
        self._runner: asyncio.Task[None] | None = None
        self._changed = asyncio.Event()
        self._ended_s = -math.inf
        self._stretch = 1.0

    async def __call__(self, spacing_s: float = 0.0, crowd: int = _CROWD) -> T:
        """Let up to `spacing_s` pass since the last read, or less once `crowd` callers share this one."""
        if self._newest is None:
            self._newest = _Callers()
            self._waiting.append(self._newest)
        callers = self._newest
        callers.count += 1
        self._shorten(callers, min(spacing_s, self._crowd_spacing_s) if callers.count >= crowd else spacing_s)
        if self._runner is None or self._runner.done():
            self._runner = spawn(self._run())
        return await shielded(callers.result)

    def hasten(self, if_due_in_s: float = math.inf) -> None:
        """Begin the read that callers are waiting for, if there is one."""
        if self._waiting and self._left_s() <= if_due_in_s:
            self._shorten(self._waiting[-1], 0.0)

    def expect_one(self) -> None:
        """A read will begin elsewhere in a moment, so one that falls due just before it waits for it."""
        self._stretch = _STRETCH

    def beside(self) -> Callable[[T], None]:
        """Call this as a read begins elsewhere. Give its result, if any, to what this returns."""
        served, self._newest = list(self._waiting), None

        def serve(result: T) -> None:
            for waiting in self._end(served):
                waiting.set_result(result)

        return serve

    def _end(self, served: list[_Callers[T]]) -> list[asyncio.Future[T]]:
        self._ended_s = asyncio.get_running_loop().time()
        self._stretch = 1.0
        self._waiting = [callers for callers in self._waiting if callers not in served]
        return [callers.result for callers in served if not callers.result.done()]

    def _shorten(self, callers: _Callers[T], patience_s: float) -> None:
        if patience_s < callers.patience_s:
            callers.patience_s = patience_s
            self._changed.set()

    def _left_s(self) -> float:
        patience_s = self._stretch * min(callers.patience_s for callers in self._waiting)
        return self._ended_s + patience_s - asyncio.get_running_loop().time()

    async def _run(self) -> None:
        while self._waiting:
            if (left_s := self._left_s()) > _TICK_S:
                self._changed.clear()
                await wait_for_event(self._changed, left_s)
                continue
            serve, served = self.beside(), list(self._waiting)
            try:
                serve(await self._read())
            except Exception as error:
                for result in self._end(served):
                    result.set_exception(error)


class Memo(Generic[K, T]):
    """The `size` most recently used results of `load`, which must never change. Failures are not kept."""

    def __init__(self, load: Callable[[K], Coroutine[Any, Any, T]], size: int) -> None:
        self._load, self.size = load, size
        self._loading: dict[K, asyncio.Task[T]] = {}
        self._results: OrderedDict[K, T] = OrderedDict()

    async def __call__(self, key: K, load: Callable[[K], Coroutine[Any, Any, T]] | None = None) -> T:
        """`load` takes the usual one's place, if this call is the one that loads."""
        if key in self._results:
            self._results.move_to_end(key)
            return self._results[key]
        if key not in self._loading:
            self._loading[key] = spawn(self._fill(key, load or self._load))
        return await shielded(self._loading[key])

    async def _fill(self, key: K, load: Callable[[K], Coroutine[Any, Any, T]]) -> T:
        try:
            result = self._results[key] = await load(key)
        finally:
            del self._loading[key]
        while len(self._results) > self.size:
            self._results.popitem(last=False)
        return result
