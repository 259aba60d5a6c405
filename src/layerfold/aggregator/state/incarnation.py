"""One life of an aggregator in the ledger, and the fencing that ends it.

Claims and commits compare the revision of the incarnation's member key. Deleting that key is the fence:
from then on it can commit nothing, so whatever it claimed and did not commit may pass to another.
Clocks only suggest when to do so.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.support import logs
from layerfold.support.clock import now_s

logger = logging.getLogger(__name__)


@dataclass
class Incarnation:
    id: str
    revision: int
    give_up_s: float
    retired: asyncio.Event = field(default_factory=asyncio.Event)
    has_given_up: bool = False
    """It retired because a claim, a commit or a close would not finish."""

    @property
    def guard(self) -> dict[str, int]:
        return {records.MEMBER + self.id: self.revision}

    def is_fenced(self, view: View) -> bool:
        return view.revision >= self.revision and view.revision_of(records.MEMBER + self.id) != self.revision

    def retire(self, why: str) -> None:
        """Stop for good. The aggregator fences this incarnation and joins again as a new one."""
        if not self.retired.is_set():
            logs.event(logger, "retired", logging.WARNING, incarnation=self.id, why=why)
            self.retired.set()

    async def attempts(self, what: str, stage: Callable[[], object] = lambda: None) -> AsyncIterator[int]:
        """Pace the tries at something that must not be left undecided: giving up on it means retiring.

        A try that changes the value of `stage` has made progress, and the time to give up starts again.
        """
        deadline_s, attempt = 0.0, 0
        while not self.retired.is_set():
            began_at = stage()
            yield attempt
            # From the failure: over a crowded link, one sound try can take longer than this.
            if not attempt or stage() != began_at:
                deadline_s = now_s() + self.give_up_s
            if now_s() > deadline_s:
                self.has_given_up = True
                self.retire(f"could not finish a {what} in {self.give_up_s} s")
            await asyncio.sleep(min(0.25, 0.02 * attempt))
            attempt += 1
        raise Unavailable(f"this server could not finish a {what}")
