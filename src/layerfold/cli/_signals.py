"""Lets a long command remove its processes and scratch files when it is told to stop."""

import asyncio
import signal
from collections.abc import Awaitable
from typing import TypeVar

from layerfold.errors import LayerfoldError

T = TypeVar("T")


def run_stoppably(work: Awaitable[T], stopped: str = "stopped by a signal") -> T:
    async def run() -> T:
        task = asyncio.ensure_future(work)
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            # A second signal must not cut the clean-up short.
            asyncio.get_running_loop().add_signal_handler(number, lambda: task.cancelling() or task.cancel())
        try:
            return await task
        except asyncio.CancelledError:
            raise LayerfoldError(stopped) from None

    return asyncio.run(run())
