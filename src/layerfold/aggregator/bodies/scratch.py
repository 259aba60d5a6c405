"""Every touch of the scratch disk. It has its own threads and a time limit, so a stall stops nothing else."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import logs
from layerfold.support.sharing import spawn

logger = logging.getLogger(__name__)

T = TypeVar("T")

_THREADS = 8
PATIENCE_S = 5.0


def stalled() -> Refusal:
    return Refusal(Reason.OVERLOADED, "this server's scratch disk has stalled", 1)


class ScratchDisk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._threads = ThreadPoolExecutor(_THREADS, "scratch")
        self._overdue: list[Future[Any]] = []
        self._waiting: set[asyncio.Task[None]] = set()

    @property
    def trouble(self) -> str | None:
        """It lasts until every call that overran has come back."""
        self._overdue = [call for call in self._overdue if not call.done()]
        if not self._overdue:
            return None
        return f"its scratch disk has stalled: mend {self.folder}, or restart it with another scratch_dir"

    async def run(self, work: Callable[[], T]) -> T:
        """After a refusal or a cancellation `work` may still be running, which is `trouble`."""
        if not self.trouble:
            call = self._threads.submit(work)
            try:
                async with asyncio.timeout(PATIENCE_S) as limit:
                    return await asyncio.wrap_future(call)
            except asyncio.CancelledError:
                self._overdue.append(call)
                raise
            except OSError as error:
                if not limit.expired():
                    why = f"this server's scratch disk failed: {error.strerror}"
                    raise Refusal(Reason.OVERLOADED, why, 5) from None
                if not self._overdue:
                    logs.event(logger, "scratch_disk_stalled", logging.WARNING, folder=self.folder)
                self._overdue.append(call)
        raise stalled()

    def when_sound(self, then: Callable[[], Awaitable[None]]) -> None:
        async def wait() -> None:
            while self.trouble:
                await asyncio.sleep(PATIENCE_S / 10)
            await then()

        self._waiting.add(task := spawn(wait()))
        task.add_done_callback(self._waiting.discard)

    def run_later(self, work: Callable[[], object]) -> None:
        self._threads.submit(work)
