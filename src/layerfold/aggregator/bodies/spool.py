"""Scratch files for the bodies of slow and cut uploads. They have no name, so a crash leaves nothing."""

import asyncio
import functools
import os
import threading
from typing import IO

from layerfold.aggregator import metrics
from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.protocol.reasons import Reason, Refusal

UploadKey = tuple[int, str, str]
"""A round, a phone and a digest."""


class Spool:
    def __init__(self, disk: ScratchDisk, total_bytes: int) -> None:
        self.total_bytes, self.held_bytes = total_bytes, 0
        self._disk = disk
        self._file: IO[bytes] | None = None
        self._lock = threading.Lock()
        """A call that overran may still be using the file."""

    async def append(self, piece: memoryview) -> None:
        """If this fails nothing is held, since the file may yet change."""
        if piece:
            offset, self.held_bytes = self.held_bytes, 0
            await self._disk.run(functools.partial(self._write, piece, offset))
            self.held_bytes = offset + len(piece)
            metrics.spooled_bytes.inc(len(piece))

    async def read_into(self, buffer: memoryview) -> None:
        await self._disk.run(functools.partial(self._read, buffer))

    def close(self) -> None:
        self._disk.close_later(self._close)  # freeing its pages takes milliseconds

    def _write(self, piece: memoryview, offset: int) -> None:
        with self._lock:
            self._file = self._file or self._disk.new_file()
            while piece:
                count = os.pwrite(self._file.fileno(), piece, offset)
                piece, offset = piece[count:], offset + count

    def _read(self, buffer: memoryview) -> None:
        with self._lock:
            offset = 0
            while self._file and (count := os.preadv(self._file.fileno(), [buffer[offset:]], offset)):
                offset += count

    def _close(self) -> None:
        with self._lock:
            if self._file:
                self._file.close()


class Spools:
    """Each spool reserves its whole size, so that an upload which has begun can finish."""

    def __init__(self, disk: ScratchDisk, budget_bytes: int, resume_s: float, most_files: int) -> None:
        self._free_files = most_files
        self._disk, self._free_bytes, self._resume_s = disk, budget_bytes, resume_s
        self._parked: dict[UploadKey, tuple[Spool, asyncio.TimerHandle]] = {}
        disk.make_room = self._forget_all

    def open(self, total_bytes: int) -> Spool:
        def is_full() -> bool:
            return self._free_bytes < total_bytes or not self._free_files

        while is_full() and self._parked:
            self.forget(next(iter(self._parked)))
        if is_full():
            raise Refusal(Reason.OVERLOADED, "this server has no room for another slow upload", 5)
        self._free_bytes, self._free_files = self._free_bytes - total_bytes, self._free_files - 1
        return Spool(self._disk, total_bytes)

    def discard(self, spool: Spool) -> None:
        self._free_bytes, self._free_files = self._free_bytes + spool.total_bytes, self._free_files + 1
        spool.close()

    def park(self, key: UploadKey, spool: Spool) -> None:
        self.forget(key)
        self._parked[key] = spool, asyncio.get_running_loop().call_later(self._resume_s, self.forget, key)

    def offset(self, key: UploadKey) -> int:
        return self._parked[key][0].held_bytes if key in self._parked else 0

    def resume(self, key: UploadKey, offset_bytes: int, total_bytes: int) -> Spool:
        if self.offset(key) != offset_bytes or self._parked[key][0].total_bytes != total_bytes:
            raise Refusal(
                Reason.OFFSET_MISMATCH, f"this server does not hold {offset_bytes} of {total_bytes} bytes", 0
            )
        spool, expiry = self._parked.pop(key)
        expiry.cancel()
        return spool

    def _forget_all(self) -> None:
        for key in list(self._parked):
            self.forget(key)

    def forget(self, key: UploadKey) -> None:
        if parked := self._parked.pop(key, None):
            parked[1].cancel()
            self.discard(parked[0])
