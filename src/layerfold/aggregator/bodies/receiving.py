"""Receives an upload's body: into memory if it comes fast, and into a scratch file if not.

Slow phones therefore cannot hold the memory that fast ones need.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from typing import Protocol

from layerfold.aggregator.bodies.buffers import BufferPool
from layerfold.aggregator.bodies.headers import HeaderRation
from layerfold.aggregator.bodies.scratch import ScratchDisk, stalled
from layerfold.aggregator.bodies.spool import Spool, SpoolRoom, Spools, UploadKey
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.pages import recycled_buffer

_BUFFER_PATIENCE_S = 2.0
_JUDGE_AFTER_S = 1.0
_RECALL_S = 4.0
"""A slow upload looks this often whether its buffer is wanted for one that is whole."""
_AMPLE_SHARE = 0.75
"""With so much memory spare, an upload is first judged only then. Most have ended, and wake the loop once."""
_SMALL_BYTES = 64 << 10
_CHUNK_BYTES = 2 << 20
_FOR_FILES = 0.1
"""Of transfers' memory, for chunks on their way to files. At least as much is kept to read bodies back."""


class Reader(Protocol):
    @property
    def is_in_close(self) -> bool: ...

    async def read_into(self, space: memoryview, patience_s: float = ...) -> int: ...


def longest_in_memory_s(spare_share: float) -> float:
    """How long an upload may be expected to take and still keep its buffer.

    A file costs the same for any upload of a size, and a buffer is held for as long as the upload takes.
    So memory goes to the quickest, and the more of it is spare, the slower they may be.
    """
    return 8.0 + 150.0 * max(0.0, spare_share - 0.1)


class Bodies:
    def __init__(
        self,
        settings: AggregatorSettings,
        disk: ScratchDisk,
        is_lagging: Callable[[], bool],
        room: SpoolRoom | None = None,
    ) -> None:
        """`is_lagging` says whether this server is what holds uploads back."""
        self.spools = Spools(room or SpoolRoom(disk, settings.spool_mb << 20, 1000), settings.resume_s)
        self._pool, self._outsize = BufferPool(0), BufferPool(1)
        self.resize(settings.memory_mb << 20)
        self._is_lagging, self.idle_s, self.has_tls = is_lagging, settings.idle_s, bool(settings.tls)
        self.disk, self._headers = disk, HeaderRation()
        self._chunks_bytes = 0
        self._slow_share = 0.0
        """Of the last few uploads that had memory: those whose phones take longer than a newcomer waits."""

    def is_short_of_memory(self) -> bool:
        """Bodies that are whole in files will soon wait for those in memory to be folded."""
        return self._pool.read_back_bytes > self._for_files_bytes // 2

    def resize(self, transfers_bytes: int) -> None:
        """Two tenths are the kernel's."""
        self._for_files_bytes = kept_bytes = int(_FOR_FILES * transfers_bytes)
        self._pool.resize(transfers_bytes - 2 * (transfers_bytes // 10 >> 20 << 20) - kept_bytes, kept_bytes)

    @contextlib.asynccontextmanager
    async def receive(
        self, reader: Reader, key: UploadKey, offset_bytes: int, total_bytes: int
    ) -> AsyncIterator[memoryview]:
        """The whole body, not yet hashed, until the block ends. The start of a cut one is kept."""
        spool: Spool | None = None
        is_too_late = False
        try:
            if offset_bytes:
                spool = self.spools.resume(key, offset_bytes, total_bytes)
            else:
                self.spools.forget(key)
                async with self._memory(reader, total_bytes) as buffer:
                    held_bytes = await self._while_prompt(reader, buffer) if buffer else 0
                    if held_bytes == total_bytes:
                        await self._headers.wait_for_turn(buffer)
                        yield buffer
                        return
                    spool = self.spools.open(total_bytes)
                    await spool.append(buffer[:held_bytes])
            with self._pool.keeping(total_bytes):
                await self._to_file(reader, spool)
                async with self._read_back(spool) as buffer:
                    await self._headers.wait_for_turn(buffer)
                    yield buffer
        except Refusal as refusal:
            is_too_late = refusal.reason is Reason.ROUND_CLOSING
            raise
        finally:
            if spool and 0 < spool.held_bytes < total_bytes and not is_too_late:
                self.spools.park(key, spool)
            elif spool:
                self.spools.discard(spool)

    def _memory(self, reader: Reader, size_bytes: int) -> contextlib.AbstractAsyncContextManager[memoryview]:
        """Empty if the body must go to a file."""
        deadline_s = now_s() + _BUFFER_PATIENCE_S

        def is_worth_waiting() -> bool:
            """Behind fast uploads it is: the server is busy, and a file would cost it still more."""
            if self._slow_share < 0.5 and now_s() >= deadline_s:
                if reader.is_in_close:  # The phone could not come again.
                    return False
                raise Refusal(Reason.OVERLOADED, "this server's memory for uploads is all in use")
            return self._slow_share < 0.5

        if size_bytes <= _SMALL_BYTES:
            return contextlib.nullcontext(memoryview(bytearray(size_bytes)))
        return self._pool.lend(size_bytes, is_worth_waiting)

    async def _while_prompt(self, reader: Reader, buffer: memoryview) -> int:
        """Return how much of the buffer is filled."""
        started_s, held_bytes = now_s(), 0

        async def fill(patience_s: float) -> None:
            nonlocal held_bytes
            deadline_s = now_s() + patience_s
            while held_bytes < len(buffer) and (left_s := deadline_s - now_s()) > 0:
                if self._pool.is_overdrawn and len(buffer) > _SMALL_BYTES:
                    return
                held_bytes += await reader.read_into(buffer[held_bytes:], min(left_s, _RECALL_S))

        # A cut ends this too. The reader says so again once the bytes are in a file.
        with contextlib.suppress(Refusal):
            await fill(_RECALL_S if self._pool.spare_share > _AMPLE_SHARE else _JUDGE_AFTER_S)
            expected_s = (now_s() - started_s) * len(buffer) / max(1, held_bytes)
            if is_held_back := expected_s > _BUFFER_PATIENCE_S and self._is_lagging():
                expected_s = min(expected_s, longest_in_memory_s(0))
            if len(buffer) > _SMALL_BYTES:
                is_slow = expected_s > _BUFFER_PATIENCE_S and not is_held_back
                self._slow_share += (is_slow - self._slow_share) / 8
            if held_bytes < len(buffer) and expected_s <= longest_in_memory_s(self._pool.spare_share):
                await fill(1.5 * max(expected_s, longest_in_memory_s(0)))
        return held_bytes

    async def _to_file(self, reader: Reader, spool: Spool) -> None:
        # Small chunks cost more a byte, so they shrink only gradually as uploads crowd in.
        chunk_bytes = max(_SMALL_BYTES, min(_CHUNK_BYTES, (self._for_files_bytes - self._chunks_bytes) // 64))
        self._chunks_bytes += chunk_bytes
        try:
            chunk = recycled_buffer(min(chunk_bytes, spool.total_bytes))
            while space := chunk[: spool.total_bytes - spool.held_bytes]:
                await spool.append(space[: await reader.read_into(space)])
        finally:
            self._chunks_bytes -= chunk_bytes

    @contextlib.asynccontextmanager
    async def _read_back(self, spool: Spool) -> AsyncIterator[memoryview]:
        """Into memory, so that nothing later waits for the disk."""
        async with contextlib.AsyncExitStack() as stack:
            pool = self._pool if spool.total_bytes <= self._pool.budget_bytes else self._outsize
            lending = pool.lend_to_read_back(spool.total_bytes, lambda: not self.disk.is_stalled)
            buffer = await stack.enter_async_context(lending)
            if len(buffer) < spool.total_bytes:
                raise stalled()
            try:
                await spool.read_into(buffer)
            except (Refusal, asyncio.CancelledError):
                # A read that overran may still write to it, so it cannot be lent again yet.
                self.disk.when_sound(stack.pop_all().aclose)
                raise
            yield buffer
