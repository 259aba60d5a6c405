"""Bounds the memory of the layers that a reducer has under way."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable

_PARTS = 16

Shrink = Callable[[float], None]
"""Gives back all but that share of a slot."""


class Slots:
    """Each is the memory of one layer's step. Its files need a third of that while they are being stored.

    Across sites that takes seconds, and the later layers would wait for it with the cores and links idle.
    """

    def __init__(self, count: int) -> None:
        self._free_parts = count * _PARTS
        self._freed = asyncio.Event()

    def are_full(self) -> bool:
        return self._free_parts < _PARTS

    @contextlib.asynccontextmanager
    async def take(self) -> AsyncIterator[Shrink]:
        while self.are_full():
            self._freed.clear()
            await self._freed.wait()
        self._free_parts -= (held := _PARTS)

        def shrink(share: float) -> None:
            nonlocal held
            given = max(0, held - math.ceil(share * _PARTS))
            held, self._free_parts = held - given, self._free_parts + given
            self._freed.set()

        try:
            yield shrink
        finally:
            shrink(0)
