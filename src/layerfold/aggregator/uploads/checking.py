"""Checks whole bodies, several to a visit to a thread. See journal/one-machine.md.

A thread that checks one body at a time takes the GIL for each, and finds the caches emptied by the last.
"""

import asyncio
import functools
import math
from collections.abc import Callable

from layerfold.aggregator.counting.log import Checked
from layerfold.aggregator.state.scheme import AnyScheme, Sent, Verdict
from layerfold.support.clock import now_s

_VISIT_BYTES = 64 << 20
"""About 10 ms of work. More goes to another thread."""
_GATHER_S = 0.02
"""A body waits this long for others, if the last one came less than this before it."""


def _end(result: asyncio.Future[Checked], sent: Sent, verdict: Verdict) -> None:
    if result.done():
        return
    if isinstance(verdict, Exception):
        result.set_exception(verdict)
    else:
        result.set_result(Checked(*verdict, sent.body))


class _Visit:
    def __init__(self, scheme: AnyScheme, is_on_the_loop: bool) -> None:
        self.scheme, self.is_on_the_loop = scheme, is_on_the_loop
        self.size_bytes = 0
        self.waiting: dict[asyncio.Future[Checked], Sent] = {}
        self.timer: asyncio.Handle | None = None

    def begin(self) -> None:
        assert self.timer
        self.timer.cancel()
        self.timer = None
        self.waiting = {result: sent for result, sent in self.waiting.items() if not result.done()}
        check = functools.partial(self.scheme.check_all, list(self.waiting.values()))
        if self.is_on_the_loop:
            return self._end_with(check)
        try:
            running = asyncio.get_running_loop().run_in_executor(None, check)
        except RuntimeError as error:  # No thread could be started.
            self._end_all([error] * len(self.waiting))
        else:
            running.add_done_callback(lambda done: self._end_with(done.result))

    def _end_with(self, get_verdicts: Callable[[], list[Verdict]]) -> None:
        try:
            verdicts = get_verdicts()
        except Exception as error:
            verdicts = [error] * len(self.waiting)
        self._end_all(verdicts)

    def _end_all(self, verdicts: list[Verdict]) -> None:
        waiting = self.waiting
        self.waiting = {}
        for (result, sent), verdict in zip(waiting.items(), verdicts, strict=True):
            _end(result, sent, verdict)
        verdicts.clear()  # An error's traceback leads to them.


class Checks:
    def __init__(self) -> None:
        self.least_for_a_thread_bytes = 0
        """A smaller body is checked on the loop, in less time than a visit to a real thread would take it.

        Those of one turn are checked together, while that code is in the caches.
        """
        self._next: _Visit | None = None
        self._last_s = -math.inf

    def of(self, scheme: AnyScheme, sent: Sent) -> asyncio.Future[Checked]:
        """If the check has begun, a cancellation does not stop it."""
        loop = asyncio.get_running_loop()
        result: asyncio.Future[Checked] = loop.create_future()
        is_small = len(sent.body) < self.least_for_a_thread_bytes
        is_in_a_crowd = now_s() < self._last_s + _GATHER_S
        self._last_s = now_s()
        visit = self._next
        if not (visit and visit.timer and visit.scheme is scheme and visit.is_on_the_loop == is_small):
            visit = self._next = _Visit(scheme, is_small)
            if is_small:
                visit.timer = loop.call_soon(self._begin, visit)
            else:
                visit.timer = loop.call_later(_GATHER_S * is_in_a_crowd, self._begin, visit)
        visit.waiting[result] = sent
        visit.size_bytes += len(sent.body)
        if visit.size_bytes >= _VISIT_BYTES:
            self._begin(visit)
        return result

    def _begin(self, visit: _Visit) -> None:
        if visit is self._next:
            self._next = None
        visit.begin()
