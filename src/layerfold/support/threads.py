"""A pool of threads that grows only to the most jobs that it has had at once."""

import contextvars
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

CORES = min(8, os.cpu_count() or 1)
_WORTH_THREADS_BYTES = 16 << 20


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


_helpers = Pool(CORES, "strips")


def side_by_side(jobs: Sequence[Callable[[], T]], size_bytes: int) -> list[T]:
    """For parts of one layer. Small layers keep the cores busy by themselves, so theirs run in turn."""
    if size_bytes < _WORTH_THREADS_BYTES:
        return [job() for job in jobs]
    # NumPy keeps its handling of errors in the context.
    running = [_helpers.submit(contextvars.copy_context().run, job) for job in jobs]
    wait(running)
    return [job.result() for job in running]
