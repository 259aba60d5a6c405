"""Rations the reading of long update headers, which holds the GIL for up to 50 ms a megabyte."""

import asyncio

from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tensors import MAX_HEADER_BYTES
from layerfold.support.clock import now_s

_FREE_BYTES = 16 << 10
"""This much costs no more than the rest of a request."""
_BYTES_S = 6 << 20
_LONGEST_WAIT_S = 2.0


class HeaderRation:
    def __init__(self) -> None:
        self._free_at_s = 0.0

    async def wait_for_turn(self, body: memoryview) -> None:
        """Shorter headers may wait longer, so the longest cannot crowd them out."""
        header_bytes = int.from_bytes(body[:8], "little")
        if not _FREE_BYTES < header_bytes <= min(MAX_HEADER_BYTES, len(body)):
            return
        wait_s = max(0.0, self._free_at_s - now_s())
        if wait_s > _LONGEST_WAIT_S * (1 - header_bytes / MAX_HEADER_BYTES / 2):
            raise Refusal(Reason.OVERLOADED, "too many updates with long headers are waiting", 5)
        self._free_at_s = now_s() + wait_s + header_bytes / _BYTES_S
        await asyncio.sleep(wait_s)
