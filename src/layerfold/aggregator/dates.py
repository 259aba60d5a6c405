"""Finds out whether this server's date is wrong. It would then refuse sound tokens, or take expired ones."""

import contextlib
import time
from collections.abc import Callable, Collection

from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.errors import Unavailable
from layerfold.protocol.tokens import CLOCK_SLACK_S

WORDS = "its date is far from the other servers'"
_POLLS_A_LOOK, _POLLS_A_CHECK = 2, 10


def is_outvoted(aggregators_s: Collection[float], nodes_s: Collection[float]) -> bool:
    """Whether most clocks agree with an aggregator's that is far from this one. Each is so much ahead."""
    clocks_s = [0.0, *aggregators_s, *nodes_s]
    return any(
        2 * sum(abs(one_s - far_s) <= CLOCK_SLACK_S / 2 for one_s in clocks_s) > len(clocks_s)
        for far_s in aggregators_s
        if abs(far_s) > CLOCK_SLACK_S
    )


def _others_ahead_s(view: View, my_id: str) -> list[float]:
    return [beat.date - time.time() for one, beat in view.beats.items() if beat.date and one != my_id]


async def watch(tracker: Tracker, poll_s: float, note: Callable[[str | None], None]) -> None:
    """`tracker` is the first model's. No call is made while most of the beats that it reads agree."""
    while True:
        await tracker.pause(_POLLS_A_LOOK * poll_s)
        seen_s = _others_ahead_s(tracker.state.view, tracker.my_id) if tracker.state else []
        if 2 * sum(abs(one_s) > CLOCK_SLACK_S for one_s in seen_s) < max(1, len(seen_s)):
            note(None)
            continue
        with contextlib.suppress(Unavailable):
            nodes_s = [node.clock_ahead_s for node in await tracker.blobs.health()]
            view = (await tracker.with_every_beat(await tracker.fresh())).view
            known_s = [one_s for one_s in nodes_s if one_s is not None]
            note(WORDS if is_outvoted(_others_ahead_s(view, tracker.my_id), known_s) else None)
        await tracker.pause(_POLLS_A_CHECK * poll_s)
