"""No other aggregator would do better with a lost blob. So this one stays, and tells the operator."""

import asyncio
from collections.abc import Awaitable

from layerfold.errors import Lost


class Losses:
    def __init__(self, pause_s: float) -> None:
        self._pause_s, self._round, self._why = pause_s, 0, ""

    def of(self, round_number: int) -> str:
        """What was said of a blob that this round needs."""
        return self._why if self._round == round_number else ""

    def forget(self) -> None:
        self._why = ""

    async def noting(self, round_number: int, work: Awaitable[bool | None]) -> bool:
        try:
            return bool(await work)
        except Lost as error:
            self._round, self._why = round_number, str(error)[:300]
            await asyncio.sleep(self._pause_s)
            return False
