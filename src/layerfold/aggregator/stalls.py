"""An aggregator whose process keeps stalling leaves its phones and the lead to the others.

One that stalls for less than `fence_after_s` at a time is never fenced, and every step of its uploads and
closes waits out a stall. It stays a member, so a wrong guess costs no claim and no replay:
journal/slow-aggregators.md.
"""

import contextlib
import logging
from collections import deque

from layerfold.aggregator.closing.rules import stepped_aside
from layerfold.aggregator.fitness import Ailment, Fitness
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.storage import transactions
from layerfold.support import logs
from layerfold.support.clock import now_s

logger = logging.getLogger(__name__)

_WORDS = "its process keeps stalling: look at the machine's processors and memory"
_STALL_S = 0.7
"""A timer that is this late. A loop that is merely full is far less so, and has its own refusals."""
_WITHIN_S = 6.0
"""A process is slow once it has stalled twice in this time, and until it has not for as long."""
_LOOK_EVERY_S = 0.5


class Stalls:
    """Of one process, by how late its timers are. One long pause says nothing of the time after it."""

    def __init__(self) -> None:
        self._ended_s: deque[float] = deque(maxlen=2)

    def note(self, late_s: float, now_s: float) -> None:
        if late_s >= _STALL_S:
            self._ended_s.append(now_s)

    def keep_coming(self, now_s: float) -> bool:
        if len(self._ended_s) < 2:
            return False
        earlier_s, last_s = self._ended_s
        return last_s - earlier_s <= _WITHIN_S and now_s - last_s <= _WITHIN_S


def can_be_spared(view: View, my_id: str) -> bool:
    """Whether at least half of the members are well. If most stall, none is better than another."""
    others = [beat for one, beat in view.beats.items() if one != my_id]
    return 2 * sum(not (beat.trouble or beat.is_stalling) for beat in others) > len(others)


async def step_aside_if_slow(tracker: Tracker, me: Incarnation, fitness: Fitness) -> None:
    """A well server also takes the lead from a slow one. What this finds ends with the incarnation."""
    try:
        await _watch(tracker, me, fitness)
    finally:
        fitness.note(Ailment.STALLING, None)
        fitness.note(Ailment.SLOW, None)


async def _watch(tracker: Tracker, me: Incarnation, fitness: Fitness) -> None:
    stalls = Stalls()
    while True:
        view = (await tracker.recent()).view
        is_stalling = stalls.keep_coming(now_s())
        is_slow = is_stalling and can_be_spared(view, me.id)
        if is_slow and not fitness.of(Ailment.SLOW):
            logs.event(logger, "stepping_aside", logging.WARNING, why=_WORDS)
        fitness.note(Ailment.STALLING, _WORDS if is_stalling else None)
        fitness.note(Ailment.SLOW, _WORDS if is_slow else None)
        may_lead = not is_stalling and tracker.is_bookkeeper(view) and fitness.may_lead(is_any_well=True)
        if may_lead and view.leader in stepped_aside(view) - {me.id}:
            with contextlib.suppress(Unavailable):  # The poll reports it.
                if await tracker.ledger.write(transactions.lead(view, me.guard, me.id)):
                    logs.event(logger, "leading", logging.WARNING, incarnation=me.id, why="the leader stalls")
        began_s = now_s()
        is_timed = not tracker.is_dozing
        await tracker.pause(_LOOK_EVERY_S)
        if is_timed:
            stalls.note(now_s() - began_s - _LOOK_EVERY_S, now_s())
