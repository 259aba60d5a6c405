"""Every touch of the scratch disk. It has its own threads and a time limit, so a stall stops nothing else."""

import asyncio
import contextlib
import errno
import logging
import os
import tempfile
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from concurrent import futures
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import IO, Any, TypeVar

from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import logs
from layerfold.support.sharing import spawn

logger = logging.getLogger(__name__)

T = TypeVar("T")

_THREADS = 8
PATIENCE_S = 5.0
_PROBE_BYTES = 4 << 20
_NOT_THE_DISKS = (errno.EMFILE, errno.ENFILE)
_FULL = (errno.ENOSPC, errno.EDQUOT)


def stalled() -> Refusal:
    return Refusal(Reason.OVERLOADED, "this server's scratch disk has stalled", 1)


class ScratchDisk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._threads = ThreadPoolExecutor(_THREADS, "scratch")
        self._overdue: list[Future[Any]] = []
        self._waiting: set[asyncio.Task[None]] = set()
        self._failure: str | None = None
        """It lasts until a trial write succeeds."""
        self._closing = deque[Future[Any]]()
        self.make_room: Callable[[], None] = lambda: None
        """Gives up the files that can be spared."""

    @property
    def is_stalled(self) -> bool:
        """It lasts until every call that overran has come back."""
        self._overdue = [call for call in self._overdue if not call.done()]
        return bool(self._overdue)

    @property
    def trouble(self) -> str | None:
        if not (what := "has stalled" if self.is_stalled else self._failure):
            return None
        return f"its scratch disk {what}: mend {self.folder}, or restart it with another scratch_dir"

    def new_file(self) -> IO[bytes]:
        """Call this within `run`. The folder always looks empty, so a cleaner may have removed it."""
        self.folder.mkdir(parents=True, exist_ok=True)
        return tempfile.TemporaryFile(dir=self.folder, buffering=0)

    async def run(self, work: Callable[[], T]) -> T:
        """After a refusal or a cancellation `work` may still be running, which is a stall.

        The disk may be smaller than `spool_mb`. If it is full, `work` runs again once room has been made.
        """

        def again() -> T:
            futures.wait(closing)
            return work()

        try:
            try:
                return await self._run(work)
            except OSError as error:
                if error.errno not in _FULL:
                    raise
            self.make_room()
            closing = list(self._closing)
            return await self._run(again)
        except OSError as error:
            self.note(error)
            raise Refusal(
                Reason.OVERLOADED, f"this server's scratch disk failed: {error.strerror}", 5
            ) from None

    async def _run(self, work: Callable[[], T]) -> T:
        if not self.is_stalled:
            call = self._threads.submit(work)
            try:
                async with asyncio.timeout(PATIENCE_S) as limit:
                    return await asyncio.wrap_future(call)
            except asyncio.CancelledError:
                self._overdue.append(call)
                raise
            except OSError:
                if not limit.expired():
                    raise
                if not self._overdue:
                    logs.event(logger, "scratch_disk_stalled", logging.WARNING, folder=self.folder)
                self._overdue.append(call)
        raise stalled()

    def when_sound(self, then: Callable[[], Awaitable[None]]) -> None:
        async def wait() -> None:
            while self.is_stalled:
                await asyncio.sleep(PATIENCE_S / 10)
            await then()

        self._start(wait())

    def close_later(self, close: Callable[[], object]) -> None:
        while self._closing and self._closing[0].done():
            self._closing.popleft()
        self._closing.append(self._threads.submit(close))

    def _start(self, chore: Coroutine[Any, Any, None]) -> None:
        self._waiting.add(task := spawn(chore))
        task.add_done_callback(self._waiting.discard)

    def note(self, error: OSError) -> None:
        if error.errno in _NOT_THE_DISKS:
            return
        if not self._failure:
            logs.event(logger, "disk_failed", logging.WARNING, scratch_dir=self.folder, why=str(error))
            self._start(self._probe_until_mended())
        self._failure = f"failed ({error.strerror})"

    async def _probe_until_mended(self) -> None:
        """No phone is sent to a server that is not ready, so no upload would show that it is."""

        def probe() -> None:
            with self.new_file() as file:
                left = memoryview(bytes(_PROBE_BYTES))
                while left:
                    left = left[os.pwrite(file.fileno(), left, _PROBE_BYTES - len(left)) :]

        while self._failure:
            await asyncio.sleep(PATIENCE_S)
            with contextlib.suppress(Refusal):
                await self.run(probe)
                self._failure = None
