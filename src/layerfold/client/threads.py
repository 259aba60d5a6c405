"""Runs blocking work for a call that may be cancelled."""

import asyncio
import threading
from collections.abc import Callable
from contextvars import ContextVar, copy_context
from typing import TypeVar

T = TypeVar("T")

_cancelled: ContextVar[threading.Event | None] = ContextVar("cancelled", default=None)


async def in_thread(work: Callable[[], T]) -> T:
    """Like `asyncio.to_thread`, but a cancellation stops the work at its next check, and waits for that."""
    context, cancelled = copy_context(), threading.Event()
    context.run(_cancelled.set, cancelled)
    running = asyncio.get_running_loop().run_in_executor(None, context.run, work)
    cancellation = None
    while not running.done():
        try:
            await asyncio.wait([running])
        except asyncio.CancelledError as error:
            cancellation = error
            cancelled.set()
    if cancellation:
        raise cancellation from running.exception()
    return running.result()


def stop_if_cancelled() -> None:
    if (cancelled := _cancelled.get()) and cancelled.is_set():
        raise Stopped


class Stopped(BaseException):
    """Ends the work of a cancelled call. Like a cancellation, it passes whatever catches errors."""
