"""How long a silent node keeps its vote. No I/O, and no promise rests on any of these times.

While a node is silent, either the others can start without it, or one of them can go on with it when it is
back. No safe rule gives both, so all that can be chosen is the moment to change from the second to the first.
The second is worth something only if the node has run on. See journal/when-to-suspend.md.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

HURRIED_S = 4.0
"""Beside a node that has been told to stop, and could not start again without the silent one."""
STOP_WAIT_S = 25.0
"""The longest that such a node waits."""
LONG_CUT_S = 600.0
MANY_CUTS = 6
CUTS_COUNT_FOR_S = 30 * 86_400.0
AMID_CUTS_S = 6 * 3600.0
"""Where sites are often cut off, a node that is out of reach has most likely run on."""


def has_many_cuts(ended_at: Sequence[float], date: float) -> bool:
    return sum(0 <= date - one < CUTS_COUNT_FOR_S for one in ended_at) >= MANY_CUTS


@dataclass
class Silences:
    """As one node sees them, by its own clock."""

    usual_s: float
    since_s: dict[str, float] = field(default_factory=dict)

    def note(self, silent: Collection[str], uptimes_s: Mapping[str, float], now_s: float) -> bool:
        """Return whether a long cut has just ended: a node is back, and has run all the while."""
        ended_s = {name: now_s - since_s for name, since_s in self.since_s.items() if name not in silent}
        self.since_s = {name: self.since_s.get(name, now_s) for name in silent}
        return any(LONG_CUT_S <= lasted_s < uptimes_s.get(name, 0.0) for name, lasted_s in ended_s.items())

    def due_s(self, name: str, stops_s: Mapping[str, float], may_run_on: bool, now_s: float) -> float:
        """When this silent node's vote goes.

        `stops_s` has the time at which each node last said that it is about to stop. Nobody is hurried if
        several stop together, as for an upgrade, since all of them are then likely to return.
        """
        lately = {one for one, said_s in stops_s.items() if now_s - said_s < STOP_WAIT_S + self.usual_s}
        stopping = {one for one in lately - self.since_s.keys() if now_s - stops_s[one] < STOP_WAIT_S}
        if stopping and len(lately) == 1:
            return self.since_s[name] + min(self.usual_s, HURRIED_S)
        return self.since_s[name] + max(self.usual_s, AMID_CUTS_S if may_run_on and not stopping else 0.0)
