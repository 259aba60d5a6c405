"""Warns of aggregators that are too few for the rounds, before a fault shows it. No I/O."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import is_paced
from layerfold.protocol.records import Member

PHONES_A_PROCESS_PER_S = 110
"""With their check-ins, and with room for a crest of half as many again: journal/placement.md."""


def phones_per_s(states: Iterable[State]) -> float:
    """That the paced rounds want, and that are there to be had."""
    return sum(
        min(
            book.settings.goal / book.settings.invite_s,
            sum(one.check_ins_per_s for one in view.traffic.values()),
        )
        for view, book in states
        if is_paced(book) and not view.config.paused
    )


def warnings(per_s: float, servers: Mapping[str, Member]) -> list[str]:
    by_site = Counter(one.site or f"/{name}" for name, one in servers.items())
    if len(by_site) == 1:
        by_site = Counter(list(servers))
    lost = max(by_site.values(), default=0)
    left, needed = max(1, len(servers) - lost), math.ceil(per_s / PHONES_A_PROCESS_PER_S)
    if left >= needed:
        return []
    fault = "one site" if lost > 1 else "one aggregator"
    return [
        f"The rounds take {per_s:,.0f} phones a second, which needs about {needed} aggregators, "
        f"and the loss of {fault} would leave {len(servers) - lost}. Add aggregators, or lower the goals."
    ]
