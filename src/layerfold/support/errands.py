"""Short jobs for threads. Those of one turn of the event loop share a visit, since that costs the loop."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")
_Job = tuple[Callable[[], Any], asyncio.Future[Any]]
_Outcome = tuple[Any, Exception | None]

_VISIT_BYTES = 32 << 20
"""About 5 ms of work. More goes to another thread."""


def _outcome(work: Callable[[], Any]) -> _Outcome:
    try:
        return work(), None
    except Exception as error:
        return None, error


class _Visit:
    def __init__(self) -> None:
        self.jobs: list[_Job] = []
        self.size_bytes = 0

    def run(self) -> list[_Outcome]:
        """On a thread."""
        return [(None, None) if result.cancelled() else _outcome(work) for work, result in self.jobs]

    def end(self, visit: asyncio.Future[list[_Outcome]]) -> None:
        jobs, self.jobs = self.jobs, []
        has_run = not (visit.cancelled() or visit.exception())
        outcomes = visit.result() if has_run else []
        for (_, result), (value, error) in zip(jobs, outcomes, strict=False):
            if not result.done():
                result.set_exception(error) if error else result.set_result(value)
        outcomes.clear()  # An error's traceback leads to them, and they to the bytes of every job.
        for _, result in jobs:
            result.cancel()


class Errands:
    def __init__(self) -> None:
        self._next: _Visit | None = None

    def run(self, work: Callable[[], T], size_bytes: int) -> asyncio.Future[T]:
        """`work` passes over about that many bytes. If it has begun, a cancellation does not stop it."""
        loop = asyncio.get_running_loop()
        if self._next is None or self._next.size_bytes + size_bytes > _VISIT_BYTES:
            self._next = _Visit()
            loop.call_soon(self._begin, self._next)
        self._next.jobs.append((work, result := loop.create_future()))
        self._next.size_bytes += size_bytes
        return result

    def _begin(self, visit: _Visit) -> None:
        if visit is self._next:
            self._next = None
        running: asyncio.Future[list[_Outcome]]
        try:
            running = asyncio.get_running_loop().run_in_executor(None, visit.run)
        except RuntimeError as error:  # No thread could be started.
            running = asyncio.get_running_loop().create_future()
            running.set_result([(None, error)] * len(visit.jobs))
        running.add_done_callback(visit.end)
