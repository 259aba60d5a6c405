"""An event loop in virtual time, on which the work of one process can be frozen."""

import asyncio
import contextvars
import heapq
import itertools
from collections import deque

PROCESS = contextvars.ContextVar("process", default=None)


def watched(work, context=None):
    """A task whose failure ends the simulation at once, awaited or not."""
    task = asyncio.get_running_loop().create_task(work, context=context)
    task.add_done_callback(lambda done: done.cancelled() or done.result(), context=contextvars.Context())
    return task


class Process:
    """Owns the tasks that it starts, and theirs. A crash is a pause that never ends."""

    def __init__(self):
        self.paused = False
        self.held = []
        self.date_error_s = 0.0
        asyncio.get_running_loop().processes.append(self)

    def start(self, work):
        context = contextvars.copy_context()
        context.run(PROCESS.set, self)
        return watched(work, context)

    def resume(self):
        self.paused = False
        asyncio.get_running_loop().ready.extend(self.held)
        self.held = []


class _Call:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback, arguments, context):
        self.callback, self.arguments = callback, arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = None


class VirtualLoop(asyncio.AbstractEventLoop):
    """A thread's work happens at one random moment between its start and its result."""

    def __init__(self, rng):
        self.ready, self.errors, self.processes = deque(), [], []
        self._rng, self._now_s = rng, 1000.0
        self._timers, self._order = [], itertools.count()
        self._tasks = {}

    def time(self):
        return self._now_s

    def get_debug(self):
        return False

    def call_exception_handler(self, context):
        self.errors.append(context.get("exception") or AssertionError(context["message"]))

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, **options):
        task = asyncio.Task(coro, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop, context=contextvars.Context())
        return task

    def call_soon(self, callback, *arguments, context=None):
        self.ready.append(call := _Call(callback, arguments, context))
        return call

    def call_at(self, when, callback, *arguments, context=None):
        heapq.heappush(self._timers, (when, next(self._order), call := _Call(callback, arguments, context)))
        return call

    def call_later(self, delay, callback, *arguments, context=None):
        return self.call_at(self._now_s + delay, callback, *arguments, context=context)

    def run_in_executor(self, executor, function, *arguments):
        future, mean_s = self.create_future(), self._rng.choice([0.001, 0.001, 0.001, 0.05])

        def work():  # as with a thread, cancelling the future does not stop it
            try:
                outcome = future.set_result, function(*arguments)
            except Exception as error:
                outcome = future.set_exception, error
            self.call_later(self._rng.uniform(0, mean_s), lambda: future.done() or outcome[0](outcome[1]))

        self.call_later(self._rng.uniform(0, mean_s), work)
        return future

    def run(self, main, limit_s=36_000):
        """Return the result of `main`, or raise the first error that anything reports."""
        asyncio._set_running_loop(self)
        try:
            task, deadline_s = self.create_task(main), self._now_s + limit_s
            while not (task.done() or self.errors):
                assert self._now_s < deadline_s, "the simulation does not end"
                self._step()
            if self.errors:
                raise self.errors[0]
            return task.result()
        finally:
            self._unwind()
            asyncio._set_running_loop(None)

    def _step(self):
        if self.ready:
            call = self.ready.popleft()
        else:
            when_s, _, call = heapq.heappop(self._timers)
            self._now_s = max(self._now_s, when_s)
        if call.callback is None:
            return
        process = call.context.get(PROCESS)
        if process and process.paused:
            process.held.append(call)
        else:
            call.context.run(call.callback, *call.arguments)

    def _unwind(self):
        """End every task here, or the garbage collector would run its `finally` blocks in a later test."""
        while self._tasks:
            for process in self.processes:  # A task's last act may be to kill one.
                process.resume()
            for task in list(self._tasks):
                task.cancel()
            while self.ready:
                self._step()
