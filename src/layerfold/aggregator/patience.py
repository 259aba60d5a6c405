"""A phone's request is answered in time, if only with "try again"."""

from collections.abc import Awaitable, Callable
from typing import TypeVar, TypeVarTuple

from layerfold.aggregator.fitness import Fitness
from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from layerfold.support.sharing import within

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_MAX_WAITING = 1024


class Late(Refusal):
    has_ledger = False
    """The ledger was read meanwhile, so it was something else that took the time."""


class Patience:
    """For work that can be cancelled.

    Few may wait, because those that wait for one read of the ledger are all answered in one turn of the loop.
    """

    def __init__(self, tracker: Tracker, fitness: Fitness, answer_s: float, late: Reason) -> None:
        self._tracker, self._fitness, self._answer_s, self._late = tracker, fitness, answer_s, late
        self._waiting = 0

    async def run(self, work: Callable[[*Arguments], Awaitable[T]], *arguments: *Arguments) -> T:
        if self._waiting >= _MAX_WAITING:
            raise Refusal(Reason.OVERLOADED, "this server has too many requests", 2)
        began_s, self._waiting = now_s(), self._waiting + 1
        try:
            return await within(self._answer_s, work(*arguments))
        except TimeoutError:
            has_ledger, why = self._tracker.read_at_s > began_s, self._fitness.trouble
            late = Late(
                self._late if has_ledger else Reason.UNAVAILABLE, why or "this server is waiting for storage"
            )
            late.has_ledger = has_ledger
            raise late from None
        except Refusal as refusal:
            raise self._fitness.doubting(refusal) from None
        finally:
            self._waiting -= 1
