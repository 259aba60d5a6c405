"""Whether this server should be a member of one model, or only visit it. No I/O.

A *visitor* reads the model's records when a request needs them, but it has no incarnation, so it neither
beats nor counts. Nothing here guards an update: a server that is wrong about it only costs time.
"""

import math
from collections.abc import Callable, Iterable
from typing import Literal

from layerfold.aggregator.placement import handing_over
from layerfold.aggregator.state.view import View
from layerfold.protocol import records

Way = Literal["ask", "upload"]
"""An ask goes over an open line, and an upload needs a new connection. One can fail while the other works."""

STANDING_IN_S = 15.0
"""After the last time that no placed server would take a request."""
_DESERTED_S = 60.0
"""More than two of the deepest dozes."""


class Residence:
    def __init__(self, name: str, patience_s: float, on_wanted: Callable[[], None] = lambda: None) -> None:
        """Placed servers have `patience_s` to mend their own trouble, or every visitor would rush in."""
        self._name, self._patience_s = name, patience_s
        self.place: records.Place | None = None
        """With none, the model lives on every server."""
        self.on_wanted = on_wanted
        self._stands_in_until_s = -math.inf
        self._unserved_s: dict[Way, tuple[float, float]] = {}
        """The first and the last failure, since one was served."""
        self._needed_since_s = math.inf
        self._last_beat = -1, 0.0
        """The newest revision of any member's beat, and when it was first seen."""

    @property
    def is_home(self) -> bool:
        return self.place is None or self._name in self.place.homes

    @property
    def is_the_only_home(self) -> bool:
        return self.place is not None and self.place.homes == (self._name,)

    def is_relieved(self, view: View) -> bool:
        """This server is a home, and one that is none leads."""
        if not (self.place and view.leader and self.is_home):
            return False
        return view.members[view.leader].name not in self.place.homes

    def inviters(self, view: View) -> int:
        """The members that get check-ins, and this server. A former home stays a member, and gets none."""
        if self.place is None:
            return max(1, len(view.members))
        return len({one.name for one in view.members.values()} & set(self.place.homes) | {self._name})

    def stands_in(self, now_s: float) -> bool:
        """The homes have lately failed a request."""
        return now_s < self._stands_in_until_s

    def is_wanted(self, now_s: float) -> bool:
        return self.is_home or self.stands_in(now_s)

    def follow(self, place: records.Place | None) -> None:
        was_home = self.is_home
        self.place = place
        if self.is_home and not was_home:
            self.on_wanted()

    def note_homes_failed(self, now_s: float) -> None:
        """The standby joins at once. Until then it visits, which costs a fraction of what a member does."""
        if self.place and self.place.standby == self._name:
            self._stand_in(now_s)

    def note_unserved(self, way: Way, since_s: float, now_s: float) -> None:
        """No placed server took a request. None has been in reach from `since_s`."""
        first_s, last_s = self._unserved_s.get(way, (now_s, now_s))
        if now_s - last_s > STANDING_IN_S:
            first_s = now_s
        self._unserved_s[way] = first_s, now_s
        if now_s - min(since_s, first_s) >= self._patience_s:
            self._stand_in(now_s)

    def note_cut_off(self, since_s: float, now_s: float) -> None:
        """From every home. One that has died leaves the cluster well within the patience."""
        if now_s - since_s >= self._patience_s:
            self._stand_in(now_s)

    def note_need(self, is_needed: bool, now_s: float) -> None:
        """Of this server, by `handing_over.py`. The standby has time to take over before the rest do."""
        self._needed_since_s = min(self._needed_since_s, now_s) if is_needed else math.inf
        if is_needed:
            self.note_homes_failed(now_s)
        if now_s - self._needed_since_s >= 2 * self._patience_s:
            self._stand_in(now_s)

    def note_served(self, way: Way) -> None:
        self._unserved_s.pop(way, None)

    def note_visit(self, view: View, now_s: float) -> None:
        """A round must close even if its servers are gone, nobody mends the table, and no phone calls."""
        newest = max((view.revision_of(records.BEAT + one) for one in view.beats), default=0)
        if newest != self._last_beat[0]:
            self._last_beat = newest, now_s
        if now_s - self._last_beat[1] >= (_DESERTED_S if view.members else self._patience_s):
            self._stand_in(now_s)

    def _stand_in(self, now_s: float) -> None:
        was_wanted, self._needed_since_s = self.is_wanted(now_s), math.inf
        self._stands_in_until_s = now_s + STANDING_IN_S
        if not was_wanted:
            self.on_wanted()

    def may_leave(self, view: View, my_id: str, now_s: float, silent_holders: Iterable[str] = ()) -> bool:
        """A server that has committed stays to the round's end, or its sums would have to be replayed."""
        if (
            self.place is None
            or self.is_wanted(now_s)
            or view.round.phase != "open"
            or my_id in view.sequences
        ):
            return False
        return handing_over.can_do_without(view, my_id, self.place.homes, silent_holders)
