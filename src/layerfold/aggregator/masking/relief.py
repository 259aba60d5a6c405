"""Takes the lead from an aggregator that waits for key holders which this one can reach.

Only the leader draws up terms, fetches noise and publishes. Two that both believe they lead cannot disagree.
"""

import contextlib
import logging

from layerfold.aggregator.fitness import Fitness
from layerfold.aggregator.masking import drawing
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.tracker import Tracker
from layerfold.errors import Unavailable
from layerfold.storage import transactions
from layerfold.support import logs

logger = logging.getLogger(__name__)

_POLLS_A_LOOK, _LOOKS = 4, 3
"""A holder that has only just come back answers the leader within these."""


async def relieve_a_cut_off_leader(
    tracker: Tracker, me: Incarnation, poll_s: float, fitness: Fitness
) -> None:
    leader, looks = None, 0
    while True:
        await tracker.pause(_POLLS_A_LOOK * poll_s)
        view, reached = (await tracker.recent()).view, set[str]()
        beat = view.beats.get(view.leader or "")
        if beat and beat.silent_holders and view.leader != me.id and fitness.may_lead(is_any_well=True):
            reached = (await tracker.holders.greetings(drawing.cluster_of(view))).keys() & beat.silent_holders
        leader, looks = view.leader, looks + 1 if reached and leader == view.leader else 0
        if reached:
            tracker.rouse()
        # One that reaches more holders goes first.
        if looks >= _LOOKS + len(tracker.holders.silent):
            with contextlib.suppress(Unavailable):  # The poll reports it.
                if await tracker.ledger.write(transactions.lead(view, me.guard, me.id)):
                    logs.event(logger, "leading", logging.WARNING, incarnation=me.id, reaches=sorted(reached))
