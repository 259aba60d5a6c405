"""Keeps an aggregator that reaches the ledger, but cannot store, from holding up the others."""

import asyncio
import contextlib
import os

from layerfold.aggregator.load import Load
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import Tracker, now_s
from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.storage import outage
from layerfold.support.sharing import tick

CANNOT_STORE = "it gave up on a write, and has not been able to store on the storage nodes since"
TOO_FEW_NODES = "most of the storage nodes cannot write, or are out of its reach"
_MISSES, _POLLS_A_LOOK = 3, 20
_PROOF_BYTES = 256 << 10
"""A link may pass only small packets, and so every check of health."""


async def step_aside_if_cut_off(
    tracker: Tracker, me: Incarnation, settings: AggregatorSettings, load: Load
) -> None:
    """A close would otherwise wait while this aggregator's calls to storage time out, twice over.

    If the others miss the nodes too, those are slow or down, and leaving would help nobody.
    """
    closing, since_s, misses = 0, 0.0, 0
    while True:
        load.misses_storage = misses > 0
        await tick(2 * settings.poll_s)
        view = (await tracker.recent()).view
        if view.round.phase == "open" or closing != view.round.number:
            closing, since_s, misses = view.round.number, now_s(), 0
        elif now_s() - since_s >= settings.flush_s and len(view.members) > 1:
            misses = 0 if outage.reaches_most(await tracker.blobs.health()) else misses + 1
            others = (beat for one, beat in view.beats.items() if one != me.id)
            if misses >= _MISSES and not all(beat.misses_storage for beat in others):
                return me.retire("a close is waiting, and most of the storage nodes are out of reach")


async def until_too_few_nodes_can_store(tracker: Tracker, poll_s: float) -> None:
    """With no upload under way, no write would show it. The poll reports a ledger that is out of reach."""
    misses = 0
    while misses < _MISSES:
        await tick((2 if misses else _POLLS_A_LOOK) * poll_s)
        began_s = now_s()
        is_short = not outage.most_can_write(await tracker.blobs.health())
        misses = misses + 1 if is_short and tracker.read_at_s > began_s - 2 * tracker.spacing_s else 0


async def until_a_write_lands(tracker: Tracker, me: Incarnation, pause_s: float) -> None:
    """The blob is named as a log that no commit lists, so a copy that is left behind is swept."""
    data = os.urandom(_PROOF_BYTES)
    while True:
        view = (await tracker.recent()).view
        name = names.log_file(names.SumName(view.round.number, me.id, 0), 0, data)
        with contextlib.suppress(Unavailable):
            await tracker.blobs.put({name: data}, view.storage)
            return await tracker.blobs.delete([name])
        await asyncio.sleep(pause_s)
