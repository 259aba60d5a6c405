"""An aggregator whose process keeps stalling leaves its phones and the lead to the others.

One that stalls for less than `fence_after_s` at a time is never fenced, and every step of its uploads and
closes waits out a stall. It stays a member, so a wrong guess costs no claim and no replay:
journal/slow-aggregators.md.
"""

import contextlib
import logging
import math
from collections import deque
from collections.abc import Callable

from layerfold.aggregator.closing.rules import stepped_aside
from layerfold.aggregator.fitness import Ailment, Fitness
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.storage import transactions
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import until_tick_s

logger = logging.getLogger(__name__)

_WORDS = "its process keeps stalling: look at the machine's processors and memory"
_LOST_S, _WITHIN_S = 0.7, 6.0
"""A process is slow once it has lost so much in so long, apart from its longest stall."""
_LEAST_STALL_S = 0.1
"""Any busy machine keeps a process waiting for less."""
_LONG_S = 1.2
"""No crowd causes two such stalls."""
_NEWS_S = 2.5
"""For the others to say that they stall too, as when the same crowd has met them all."""
_DOUBTED_S = 60.0
_LOOK_EVERY_S = 0.43
"""It divides no round time, so stalls that come by a clock cannot hide between the looks."""


class Stalls:
    """Of one process, by how late its timers are. One long pause says nothing of the time after it."""

    def __init__(self) -> None:
        self._lost_s = deque[tuple[float, float]]()
        """When each stall ended, and the time lost in it."""
        self._slow_until_s = -math.inf

    def note(self, late_s: float, cores: float, now_s: float) -> None:
        """It used `cores` meanwhile. One that is late by its own computing is full, and has refusals."""
        if (lost_s := late_s * (1 - cores)) < _LEAST_STALL_S:
            return
        self._lost_s.append((now_s, lost_s))
        while self._lost_s[0][0] < now_s - _WITHIN_S:
            self._lost_s.popleft()
        each_s = [one for _, one in self._lost_s]
        if sum(each_s) - max(each_s) >= _LOST_S:
            self._slow_until_s = now_s + _WITHIN_S

    @property
    def are_long(self) -> bool:
        return sum(lost_s >= _LONG_S for _, lost_s in self._lost_s) >= 2

    def keep_coming(self, now_s: float) -> bool:
        return now_s <= self._slow_until_s


class Fellows:
    """The other members. One that has stepped aside stops stalling, and would stall again under its load."""

    def __init__(self) -> None:
        self._stalled_s: dict[str, float] = {}
        self._alone_since_s = math.inf

    def can_spare(self, view: View, my_id: str, stalls: Stalls, now_s: float) -> bool:
        """Whether this one stalls while at least half of the members are well."""
        is_stalling = stalls.keep_coming(now_s)
        others = {one: beat for one, beat in view.beats.items() if one != my_id}
        self._stalled_s = {
            one: at_s
            for one, beat in others.items()
            if now_s - (at_s := now_s if beat.is_stalling else self._stalled_s.get(one, -math.inf))
            < _DOUBTED_S
        }
        well = sum(not (beat.trouble or one in self._stalled_s) for one, beat in others.items())
        is_alone = is_stalling and 2 * well > len(others)
        has_company = not is_stalling or (self._stalled_s and not is_alone)
        self._alone_since_s = math.inf if has_company else min(self._alone_since_s, now_s)
        return is_alone and (stalls.are_long or now_s - self._alone_since_s >= _NEWS_S)


async def step_aside_if_slow(
    tracker: Tracker, me: Incarnation, fitness: Fitness, core_seconds: Callable[[], float]
) -> None:
    """A well server also takes the lead from a slow one. What this finds ends with the incarnation."""
    try:
        await _watch(tracker, me, fitness, core_seconds)
    finally:
        fitness.note(Ailment.STALLING, None)
        fitness.note(Ailment.SLOW, None)


async def _watch(
    tracker: Tracker, me: Incarnation, fitness: Fitness, core_seconds: Callable[[], float]
) -> None:
    stalls, fellows = Stalls(), Fellows()
    while True:
        view = (await tracker.recent()).view
        is_stalling = stalls.keep_coming(now_s())
        is_slow = fellows.can_spare(view, me.id, stalls, now_s())
        if is_slow and not fitness.of(Ailment.SLOW):
            logs.event(logger, "stepping_aside", logging.WARNING, why=_WORDS)
        fitness.note(Ailment.STALLING, _WORDS if is_stalling else None)
        fitness.note(Ailment.SLOW, _WORDS if is_slow else None)
        may_lead = not is_stalling and tracker.is_bookkeeper(view) and fitness.may_lead(is_any_well=True)
        if may_lead and view.leader in stepped_aside(view) - {me.id}:
            with contextlib.suppress(Unavailable):  # The poll reports it.
                if await tracker.ledger.write(transactions.lead(view, me.guard, me.id)):
                    logs.event(logger, "leading", logging.WARNING, incarnation=me.id, why="the leader stalls")
        began_s, used_s, wait_s = now_s(), core_seconds(), until_tick_s(_LOOK_EVERY_S)
        is_timed = not tracker.is_dozing
        await tracker.pause(_LOOK_EVERY_S)
        if is_timed and (passed_s := now_s() - began_s) > wait_s:
            stalls.note(passed_s - wait_s, (core_seconds() - used_s) / passed_s, now_s())
