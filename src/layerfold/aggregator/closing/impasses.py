"""An aggregator does not leave for a lost blob, a step that cannot be computed, a silent party or full disks.

It stays, and tells the operator. Another that does hear that party takes the lead: `masking/relief.py`.
"""

import asyncio
import logging
from collections.abc import Awaitable

from layerfold.aggregator.closing.failures import Awaiting, Refilling, Uncomputable
from layerfold.errors import Lost, NoRoom
from layerfold.protocol import wording

logger = logging.getLogger(__name__)

_KINDS = Lost, Uncomputable, Awaiting, Refilling, NoRoom
_MOST_CHARACTERS = 800
"""Every beat carries the words while the impasse lasts."""


class Impasses:
    def __init__(self, pause_s: float) -> None:
        self._pause_s, self._round = pause_s, 0
        self._why: dict[type[Exception], str] = {}

    def of(self, round_number: int, kind: type[Exception] = Lost) -> str:
        """What was said of a blob that this round needs, of its arithmetic, or of whom it awaits."""
        return self._why.get(kind, "") if self._round == round_number else ""

    def forget(self) -> None:
        self._why.pop(Lost, None)

    async def noting(self, round_number: int, work: Awaitable[bool | None]) -> bool:
        try:
            has_worked = bool(await work)
            self._why.pop(Awaiting, None)
            self._why.pop(Refilling, None)
            return has_worked
        except _KINDS as error:
            kind = next(one for one in _KINDS if isinstance(error, one))
            if kind is Uncomputable and not self.of(round_number, kind):
                logger.exception("step_failed")
            self._round, self._why = round_number, {kind: wording.shortened(str(error), _MOST_CHARACTERS)}
            await asyncio.sleep(self._pause_s)
            return False
