"""No other aggregator would do better with a lost blob, or with a step that cannot be computed.

So this one stays, and tells the operator.
"""

import asyncio
import logging
from collections.abc import Awaitable

from layerfold.aggregator.closing.failures import Uncomputable
from layerfold.errors import Lost

logger = logging.getLogger(__name__)


class Impasses:
    def __init__(self, pause_s: float) -> None:
        self._pause_s, self._round = pause_s, 0
        self._why: dict[type[Exception], str] = {}

    def of(self, round_number: int, kind: type[Exception] = Lost) -> str:
        """What was said of a blob that this round needs, or of its arithmetic."""
        return self._why.get(kind, "") if self._round == round_number else ""

    def forget(self) -> None:
        self._why.pop(Lost, None)

    async def noting(self, round_number: int, work: Awaitable[bool | None]) -> bool:
        try:
            return bool(await work)
        except (Lost, Uncomputable) as error:
            kind = Lost if isinstance(error, Lost) else Uncomputable
            if kind is Uncomputable and not self.of(round_number, kind):
                logger.exception("step_failed")
            self._round, self._why = round_number, {kind: str(error)[:300]}
            await asyncio.sleep(self._pause_s)
            return False
