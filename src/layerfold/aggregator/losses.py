"""Which servers are known to be lost, so that no model waits out their silence. No I/O.

A fence is safe whenever it comes, so a wrong word here costs only time: journal/a-kills-recovery.md.
"""

from typing import NamedTuple

from layerfold.aggregator.state.view import View
from layerfold.protocol import records

_DEAD_REMEMBERED_S = 60.0


class _Death(NamedTuple):
    revision: int
    """The ledger had reached it before. Whoever joins later from that address is another process."""
    at_s: float


class Losses:
    """One server's, for all of its models."""

    def __init__(self, left_for_s: float) -> None:
        """A server that leaves the first model counts as lost for `left_for_s`, unless it comes back."""
        self._left_for_s = left_for_s
        self._dead: dict[tuple[str, str], _Death] = {}
        """By name and address."""
        self._left_s: dict[str, float] = {}
        self._names = set[str]()
        self._roster_revision = -1

    def note_dead(self, server: records.Member, revision: int, now_s: float) -> None:
        self._dead[server.name, server.address] = _Death(revision, now_s)

    def follow(self, first: View, now_s: float) -> bool:
        """Give this each view of the first model, which every server joins. True if its members changed."""
        self._dead = {who: one for who, one in self._dead.items() if now_s - one.at_s < _DEAD_REMEMBERED_S}
        if (revision := first.revision_of(records.ROSTER)) == self._roster_revision:
            return False
        names = {one.name for one in first.members.values()}
        left_s = self._left_s | dict.fromkeys(self._names, now_s)
        self._left_s = {
            name: at_s
            for name, at_s in left_s.items()
            if name not in names and now_s - at_s < self._left_for_s
        }
        self._names, self._roster_revision = names, revision
        return True

    def among(self, view: View, now_s: float) -> set[str]:
        """The lost ones of any model's members."""
        left = {name for name, at_s in self._left_s.items() if now_s - at_s < self._left_for_s}
        lost = set[str]()
        for one, member in view.members.items() if left or self._dead else ():
            death = self._dead.get((member.name, member.address))
            joined = view.revision_of(records.MEMBER + one)
            has_left = member.name in left and joined <= self._roster_revision
            if has_left or (death and joined <= death.revision):
                lost.add(one)
        return lost
