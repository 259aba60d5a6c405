"""Lets a node's loops sleep while nothing that they look at changes. See journal/a-nodes-lull.md.

One thread looks at all those signs, as often as each loop would have, and wakes the loops at any change.
"""

import asyncio
import math
import time
from typing import Any

from layerfold.support.sharing import until_tick_s

CALM_AFTER_S = 10.0
LONG_PAUSE_S = 30.0
"""For a loop that has nothing to do unless a sign changes."""
_LOOKS_MISSED_S = 5.0
"""The thread may hang on a disk. The loops then look for themselves again."""


class Lull:
    def __init__(self) -> None:
        self._signs: object = None
        self._changed_s = self._looked_s = -math.inf
        self._stirred: asyncio.Future[None] | None = None

    @property
    def is_on(self) -> bool:
        now_s = time.monotonic()
        is_calm = self._signs is not None and now_s >= self._changed_s + CALM_AFTER_S
        return is_calm and now_s < self._looked_s + _LOOKS_MISSED_S

    def note(self, signs: object, loop: asyncio.AbstractEventLoop) -> None:
        """For the thread. None stands for a node that has some trouble, and so no lull."""
        if signs is None or signs != self._signs:
            had_trouble, self._signs, self._changed_s = self._signs is None, signs, time.monotonic()
            if not had_trouble:
                loop.call_soon_threadsafe(self._stir)
        self._looked_s = time.monotonic()

    def _stir(self) -> None:
        if self._stirred:
            self._stirred.set_result(None)
            self._stirred = None

    async def pause(self, usual_s: float, in_a_lull_s: float, *ends: asyncio.Future[Any]) -> None:
        """Until the next tick of one of these periods, or until one of `ends` is done."""
        wait_s = until_tick_s(max(usual_s, in_a_lull_s) if (is_on := self.is_on) else usual_s)
        if is_on:
            self._stirred = self._stirred or asyncio.get_running_loop().create_future()
            ends = (*ends, self._stirred)
        if ends:
            await asyncio.wait(ends, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
        else:
            await asyncio.sleep(wait_s)
