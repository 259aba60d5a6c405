"""A pool of threads that grows only to the most jobs that it has had at once."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


class _IdleThreads(threading.Semaphore):
    def release(self, n: int = 1) -> None:
        """The library calls this, and is not believed."""

    def add_one(self, _: object) -> None:
        super().release()


class Pool(ThreadPoolExecutor):
    """From Python 3.12 the library's pool forgets an idle thread whenever a busy one takes its job first.

    It then starts another, and so creeps up to `most` at any load. This one counts the jobs that end instead.
    """

    def __init__(self, most: int, name: str) -> None:
        super().__init__(most, name)
        self._idle_semaphore = self._idle = _IdleThreads(0)

    def submit(self, work: Callable[P, T], /, *arguments: P.args, **named: P.kwargs) -> Future[T]:
        job = super().submit(work, *arguments, **named)
        job.add_done_callback(self._idle.add_one)
        return job
