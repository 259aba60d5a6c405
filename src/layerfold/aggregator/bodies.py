"""Receives an upload's body: into memory if it comes fast, and into a scratch file if not.

Slow phones therefore cannot hold the memory that fast ones need.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

from layerfold.aggregator.buffers import BufferPool
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.spool import Spool, Spools, UploadKey
from layerfold.aggregator.tracker import now_s
from layerfold.aggregator.wire import BodyReader
from layerfold.protocol.reasons import Reason, Refusal

_BUFFER_PATIENCE_S = 15.0
_JUDGE_EVERY_S = 1.0
_SLOW_S = 8.0
"""An upload that will take longer than this at its pace so far goes to a file."""
_KEPT_FOR_FAST_BYTES = 512 << 20
"""Unless this much memory is spare without it: a file costs four times as much."""
_SMALL_BYTES = 64 << 10
_CHUNK_BYTES = 1 << 20
_CHUNKS_BUDGET_BYTES = 320 << 20
_MAPPED_AT_ONCE = 8


class Bodies:
    def __init__(self, settings: AggregatorSettings, folder: Path) -> None:
        self.spools = Spools(folder, settings.spool_mb << 20, settings.resume_s)
        self._pool = BufferPool(settings.memory_mb << 20)
        self._chunks_bytes = 0
        self._slow_share = 0.0
        """Of the last few uploads that had memory."""
        self._mapping = asyncio.Semaphore(_MAPPED_AT_ONCE)

    @contextlib.asynccontextmanager
    async def receive(
        self, reader: BodyReader, key: UploadKey, offset_bytes: int, total_bytes: int
    ) -> AsyncIterator[memoryview]:
        """The whole body, for the length of the block. What came of a cut one is kept for resuming."""
        spool: Spool | None = None
        try:
            if offset_bytes:
                spool = self.spools.resume(key, offset_bytes, total_bytes)
            else:
                self.spools.forget(key)
                async with self._memory(total_bytes) as body:
                    held_bytes = await self._while_fast(reader, body)
                    if len(body) > _SMALL_BYTES:
                        self._slow_share += ((held_bytes < total_bytes) - self._slow_share) / 8
                    if self._pool.spare_bytes >= _KEPT_FOR_FAST_BYTES:
                        with contextlib.suppress(Refusal):
                            while held_bytes < len(body):
                                held_bytes += await reader.fill(body[held_bytes:], float("inf"))
                    if held_bytes == total_bytes:
                        yield body
                        return
                    spool = self.spools.open(total_bytes)
                    await spool.append(body[:held_bytes])
            await self._to_file(reader, spool)
            async with self._mapping:
                yield spool.mapped()
        except OSError as error:
            raise Refusal(
                Reason.OVERLOADED, f"this server's scratch disk failed: {error.strerror}", 5
            ) from None
        finally:
            if spool and 0 < spool.held_bytes < total_bytes:
                self.spools.park(key, spool)
            elif spool:
                self.spools.discard(spool)

    @contextlib.asynccontextmanager
    async def _memory(self, size_bytes: int) -> AsyncIterator[memoryview]:
        """Empty if there is none to be had."""
        deadline_s = now_s() + _BUFFER_PATIENCE_S

        def is_worth_waiting() -> bool:
            """Behind fast uploads it is: the server is busy, and a file would cost it still more."""
            return self._slow_share < 0.5 and now_s() < deadline_s

        if size_bytes <= _SMALL_BYTES:
            yield memoryview(bytearray(size_bytes))
        else:
            async with self._pool.lend(size_bytes, is_worth_waiting) as buffer:
                yield buffer

    @staticmethod
    async def _while_fast(reader: BodyReader, body: memoryview) -> int:
        started_s, held_bytes = now_s(), 0
        # A cut ends this too. The reader says so again once the bytes are in a file.
        with contextlib.suppress(Refusal):
            while held_bytes < len(body):
                taken_s = now_s() - started_s
                if taken_s >= _JUDGE_EVERY_S and taken_s * len(body) > _SLOW_S * held_bytes:
                    break
                held_bytes += await reader.fill(body[held_bytes:], _JUDGE_EVERY_S)
        return held_bytes

    async def _to_file(self, reader: BodyReader, spool: Spool) -> None:
        # Small chunks cost more a byte, so they shrink only gradually as uploads crowd in.
        chunk_bytes = max(_SMALL_BYTES, min(_CHUNK_BYTES, (_CHUNKS_BUDGET_BYTES - self._chunks_bytes) // 256))
        self._chunks_bytes += chunk_bytes
        try:
            chunk = memoryview(bytearray(min(chunk_bytes, spool.total_bytes)))
            while left_bytes := spool.total_bytes - spool.held_bytes:
                await spool.append(chunk[: await reader.fill(chunk[:left_bytes], float("inf"))])
        finally:
            self._chunks_bytes -= chunk_bytes
