"""Decides which request for a sum goes next."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator

_ENOUGH = 6
"""Connections that fill a link between sites."""


class Flows:
    """Few connections that each carry several layers beat many that each start cold.

    So an owner is asked for one layer at a time, in the order of asking. Once few are left to wait for, the
    link has room, and those that lag are asked for several at once.
    """

    def __init__(self) -> None:
        self._open = Counter[str]()
        self._waiting: dict[asyncio.Event, str] = {}

    @contextlib.asynccontextmanager
    async def turn(self, owner: str) -> AsyncIterator[None]:
        self._waiting[granted := asyncio.Event()] = owner
        try:
            self._grant()
            await granted.wait()
            yield
        finally:
            if self._waiting.pop(granted, None) is None:
                self._open[owner] -= 1
                self._grant()

    def _grant(self) -> None:
        for is_extra in (False, True):
            for granted, owner in list(self._waiting.items()):
                if self._open.total() < _ENOUGH if is_extra else not self._open[owner]:
                    self._open[self._waiting.pop(granted)] += 1
                    granted.set()
