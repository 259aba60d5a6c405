"""Keeps an aggregator that reaches the ledger, but cannot store, from holding up the others."""

import asyncio
import contextlib
import math
import os

from layerfold.aggregator.fitness import Ailment, Fitness
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import Tracker
from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.storage import outage
from layerfold.storage.interfaces import Blobs
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn, tick

CANNOT_STORE = "it gave up on a write, and has not been able to store on the storage nodes since"
TOO_FEW_NODES = "most of the storage nodes cannot write, or are out of its reach"
_SLOW = "its writes are slow, or untried"
_MISSES, _POLLS_A_LOOK = 3, 6
"""With 2 s for each silent look, and the poll that reports it, that is within the promised 12 s."""
_PROOF_BYTES = 256 << 10
"""A link may pass only small packets, and so every check of health."""
_TRIAL_BYTES = 8 << 10
"""Several full packets, which TCP still sends at once."""
_QUICK_S, _HUNG_S = 2.0, 8.0


class _Trials:
    """Small writes, one after another. A full link delays them little, where it delays a commit a lot."""

    def __init__(self) -> None:
        self.took_s, self._began_s = math.inf, math.inf

    def waited_s(self) -> float:
        return max(0.0, now_s() - self._began_s)

    async def run(self, tracker: Tracker, me: Incarnation, settings: AggregatorSettings) -> None:
        while True:
            self._began_s = now_s()
            await until_a_write_lands(tracker, me, 2 * settings.poll_s, _TRIAL_BYTES)
            self.took_s, self._began_s = self.waited_s(), math.inf
            await asyncio.sleep(settings.flush_s)


async def reaches_most(blobs: Blobs, poll_s: float) -> bool:
    """Of the storage nodes. Once most have been heard from, it waits for no silent one."""
    if blobs.unproven_s() < _POLLS_A_LOOK * poll_s:
        return True
    asking = spawn(blobs.health())
    try:
        while not (await asyncio.wait([asking], timeout=poll_s / 10))[0]:
            if blobs.unproven_s() < _POLLS_A_LOOK * poll_s:
                return True
        return outage.reaches_most(asking.result())
    finally:
        asking.cancel()


async def step_aside_if_cut_off(
    tracker: Tracker, me: Incarnation, settings: AggregatorSettings, fitness: Fitness
) -> None:
    """A close would otherwise wait while this aggregator's calls to storage time out, twice over.

    Unless another has shown that it can store, the nodes may be slow or down, and leaving would help nobody.
    """

    async def is_closing(number: int) -> bool:
        await tracker.pause_or_longer(2 * settings.poll_s)
        now = (await tracker.recent()).view.round
        return now.number == number and now.phase != "open"

    async def watch(number: int, trials: _Trials) -> None:
        misses = 0
        while await is_closing(number):
            misses = 0 if outage.reaches_most(await tracker.blobs.health()) else misses + 1
            is_slow = misses > 0 or max(trials.took_s, trials.waited_s()) > _QUICK_S
            fitness.note(Ailment.SLOW_STORAGE, _SLOW if is_slow else None)
            beats = (await tracker.recent()).view.beats
            if all(beat.misses_storage for one, beat in beats.items() if one != me.id):
                continue
            if trials.waited_s() > _HUNG_S:
                me.has_given_up = True
                return me.retire("a close is waiting, and the storage nodes take no write from it")
            if misses >= _MISSES:
                return me.retire("a close is waiting, and most of the storage nodes are out of reach")

    while not me.retired.is_set():
        fitness.note(Ailment.SLOW_STORAGE, _SLOW)
        since_s = now_s()
        number = (await tracker.recent()).book.number
        while await is_closing(number):
            if now_s() - since_s >= settings.flush_s and len((await tracker.recent()).view.members) > 1:
                async with asyncio.TaskGroup() as group:
                    writing = group.create_task((trials := _Trials()).run(tracker, me, settings))
                    await watch(number, trials)
                    writing.cancel()
                break


async def know_if_it_can_store(tracker: Tracker, me: Incarnation, poll_s: float, fitness: Fitness) -> None:
    while True:
        if fitness.of(Ailment.CANNOT_STORE):
            await until_a_write_lands(tracker, me, 2 * poll_s)
            fitness.note(Ailment.CANNOT_STORE, None)
        await until_too_few_nodes_can_store(tracker, poll_s)
        fitness.note(Ailment.CANNOT_STORE, TOO_FEW_NODES)


async def until_too_few_nodes_can_store(tracker: Tracker, poll_s: float) -> None:
    """With no upload under way, no write would show it. The poll reports a ledger that is out of reach."""
    misses, look_s = 0, _POLLS_A_LOOK * poll_s
    while misses < _MISSES - tracker.is_dozing:  # A doze takes the time of one more.
        await (tick(poll_s) if misses else tracker.pause(look_s))
        # Commits and calls to the ledger hear from the nodes anyway.
        while not tracker.is_dozing and (left_s := look_s - tracker.blobs.unproven_s()) > poll_s / 2:
            misses = 0
            await asyncio.sleep(left_s)
        if not misses and tracker.blobs.unproven_s() < poll_s:
            continue
        began_s = now_s()
        is_short = not outage.most_can_write(await tracker.blobs.health())
        misses = misses + 1 if is_short and tracker.read_at_s > began_s - 2 * tracker.spacing_s else 0


async def until_a_write_lands(
    tracker: Tracker, me: Incarnation, pause_s: float, size_bytes: int = _PROOF_BYTES
) -> None:
    """The blob is named as a log that no commit lists, so a copy that is left behind is swept."""
    data = os.urandom(size_bytes)
    while True:
        view = (await tracker.recent()).view
        name = names.log_file(names.SumName(view.round.number, me.id, 0), 0, data)
        with contextlib.suppress(Unavailable):
            await tracker.blobs.put({name: data}, view.storage)
            return await tracker.blobs.delete([name])
        await asyncio.sleep(pause_s)
