"""Scratch files for the bodies of slow and cut uploads. They have no name, so a crash leaves nothing."""

import asyncio
import functools
import os
import threading
from typing import IO

from layerfold.aggregator import metrics
from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.fair_room import FairRoom, Stock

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


class SpoolRoom:
    """What one server's models share of its scratch disk."""

    def __init__(self, disk: ScratchDisk, budget_bytes: int, most_files: int) -> None:
        self.disk = disk
        self.bytes, self.files = Stock(budget_bytes), Stock(most_files)
        self.parked: dict[tuple[Spools, UploadKey], tuple[Spool, asyncio.TimerHandle]] = {}
        disk.make_room = self._forget_all

    def _forget_all(self) -> None:
        for spools, key in list(self.parked):
            spools.forget(key)


class Spools:
    """One model's. Each spool reserves its whole size, so that an upload which has begun can finish."""

    def __init__(self, room: SpoolRoom, resume_s: float) -> None:
        self._disk, self._parked, self._resume_s = room.disk, room.parked, resume_s
        self._bytes, self._files = FairRoom(room.bytes), FairRoom(room.files)

    def open(self, total_bytes: int) -> Spool:
        def is_full() -> bool:
            return not (self._bytes.has(total_bytes) and self._files.has(1))

        for owner, key in list(self._parked) if is_full() else ():
            if is_full() and (owner is self or not (owner._bytes.is_modest and owner._files.is_modest)):
                owner.forget(key)
        if is_full():
            raise Refusal(Reason.OVERLOADED, "this server has no room for another slow upload", 5)
        self._bytes.take(total_bytes)
        self._files.take(1)
        return Spool(self._disk, total_bytes)

    def discard(self, spool: Spool) -> None:
        self._bytes.take(-spool.total_bytes)
        self._files.take(-1)
        spool.close()

    def give_way(self) -> None:
        self._bytes.leave()
        self._files.leave()

    def park(self, key: UploadKey, spool: Spool) -> None:
        self.forget(key)
        self._parked[self, key] = (
            spool,
            asyncio.get_running_loop().call_later(self._resume_s, self.forget, key),
        )

    def offset(self, key: UploadKey) -> int:
        return self._parked[self, key][0].held_bytes if (self, key) in self._parked else 0

    def resume(self, key: UploadKey, offset_bytes: int, total_bytes: int) -> Spool:
        if self.offset(key) != offset_bytes or self._parked[self, key][0].total_bytes != total_bytes:
            raise Refusal(
                Reason.OFFSET_MISMATCH, f"this server does not hold {offset_bytes} of {total_bytes} bytes", 0
            )
        spool, expiry = self._parked.pop((self, key))
        expiry.cancel()
        return spool

    def forget(self, key: UploadKey) -> None:
        if parked := self._parked.pop((self, key), None):
            parked[1].cancel()
            self.discard(parked[0])
