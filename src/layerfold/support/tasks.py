"""Runs many transfers, a few at a time."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


async def each(items: Sequence[T], work: Callable[[T], Awaitable[R]], at_once: int = 4) -> list[R]:
    """The first failure stops the rest, and is raised as it is, unless the caller is cancelled meanwhile.

    A `TaskGroup` would raise the failure in place of that, and a caller that tries again would never stop.
    """
    queue, results, failures = iter(enumerate(items)), {}, list[BaseException]()

    async def worker() -> None:
        try:
            for index, item in queue:
                results[index] = await work(item)
        except Exception as error:
            stop(error)

    def stop(why: BaseException) -> None:
        for task in () if failures else workers:
            task.cancel()
        failures.insert(0 if isinstance(why, asyncio.CancelledError) else len(failures), why)

    workers = [asyncio.create_task(worker()) for _ in range(at_once)]
    while not all(task.done() for task in workers):
        try:
            await asyncio.wait(workers)
        except asyncio.CancelledError as cancellation:
            stop(cancellation)
    try:
        if failures:
            raise failures[0]
    finally:
        failures.clear()  # Their tracebacks refer to this frame.
    return [results[index] for index in range(len(items))]
