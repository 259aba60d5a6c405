"""How many phones the round wants invited now, in all and of each maker, whatever the servers can carry."""

import math
from collections.abc import Iterable

from layerfold.aggregator.admission import timetable
from layerfold.aggregator.admission.invitations import Invitations
from layerfold.aggregator.state import maker_caps
from layerfold.aggregator.state.book import Book

_SMALL = 8
"""Up to this many invitations are not shared out, so a small round fills through any one server."""
_CATCH_UP = 2
_SPARE = 0.01
"""Of the goal. Aiming at it exactly leaves a round a few phones short, waiting a whole trip for them."""


def _share(wanted: int, servers: int) -> int:
    return max(math.ceil(wanted / servers), min(wanted, _SMALL))


class Quota:
    """Of one round. `reckon` works out the cluster's need, and the other calls take one server's part."""

    def __init__(self, book: Book, invitations: Invitations, window_s: float) -> None:
        self._book, self._invitations, self._window_s = book, invitations, window_s
        self._due_s: float | None = None
        self._half_in_s: float | None = None
        self._busy: dict[str, float] = {}
        self._open: dict[str, int] = {}
        """By maker: invitations within `phone_s`."""
        self._wanted = 0
        self.is_too_late = False
        """Phones are wanted, but one invited now would most likely miss the deadline."""

    @property
    def is_due(self) -> bool:
        return self._due_s is not None

    def reckon(self, own_trip_s: float | None, now_s: float) -> None:
        book, invitations, settings = self._book, self._invitations, self._book.settings
        trip_s = self._trusted_trip_s(own_trip_s, now_s)
        if self._due_s is None and book.is_due(now_s):
            self._due_s = now_s
        # Once it is due, only phones invited since were steered to the layers that lack some.
        since_s = math.inf if self._due_s is None else now_s - self._due_s
        for maker in invitations.by_maker:
            ages_s, counts = invitations.ages(maker, now_s)
            at_work = timetable.still_busy(ages_s, trip_s, settings.phone_s) * (ages_s <= since_s)
            self._busy[maker] = float(counts @ at_work)
            self._open[maker] = int(counts @ (ages_s < settings.phone_s))
        busy, elapsed_s = sum(self._busy.values()), book.elapsed_s(now_s)
        if self.is_due:
            # Twice the shortfall, because a phone may vanish or choose another layer.
            self._wanted, self.is_too_late = max(0, round(2 * sum(book.shortfalls().values()) - busy)), False
            return
        aim = settings.goal + math.floor(_SPARE * settings.goal)
        target = aim * timetable.progress(settings, elapsed_s + self._window_s)
        wanted = timetable.missing(
            target, settings.return_rate, len(book.receipts), invitations.total(), busy
        )
        ends_on_time = max(book.by_layer) >= settings.quorum
        self.is_too_late = bool(wanted and ends_on_time and elapsed_s + (trip_s or 0) > settings.deadline_s)
        self._wanted = 0 if self.is_too_late else wanted

    def _trusted_trip_s(self, own_trip_s: float | None, now_s: float) -> float | None:
        """The first phones back are the quickest, and say little about the rest."""
        book, first_s = self._book, self._invitations.first_s
        if first_s is None:
            return None
        if self._half_in_s is None and 2 * len(book.receipts) >= book.settings.goal:
            self._half_in_s = now_s - first_s
        if self._half_in_s is None and now_s - first_s < book.settings.phone_s:
            return None
        return own_trip_s or self._half_in_s

    def places(self, servers: int) -> int:
        """A round that is behind catches up gradually. A server with most check-ins does most of that."""
        part = max(1 / servers, self._invitations.own / max(1, self._invitations.total()))
        most = _CATCH_UP * timetable.pace_per_s(self._book.settings) * self._window_s * part
        return int(min(_share(self._wanted, servers), max(_SMALL, most)))

    def places_by_maker(
        self, makers: Iterable[str], places: int, servers: int, now_s: float
    ) -> dict[str, int]:
        """The most of these places for each maker that has a limit.

        That is its share of them, so that one which floods the lottery leaves places over for the rest.
        And its share of the open invitations, which phones that never upload would otherwise all hold.
        And no more than will find a seat.
        """
        book, settings, most = self._book, self._book.settings, {}
        for maker in makers if places and not self.is_due else ():
            if (seats := self._seats(maker, now_s)) is None:
                continue
            share = seats / settings.goal
            may_open = max(_SMALL, math.ceil(share * (sum(self._open.values()) + self._wanted)))
            invited, busy = self._invitations.by_maker[maker], self._busy.get(maker, 0.0)
            seated = timetable.missing(seats, settings.return_rate, book.by_maker[maker], invited, busy)
            in_all = min(may_open - self._open.get(maker, 0), seated)
            most[maker] = min(math.ceil(share * places), _share(in_all, servers))
        return most

    def _seats(self, maker: str, now_s: float) -> int | None:
        """A maker with nothing counted takes no share from others, but is held to the one it would get."""
        book = self._book
        if (limit := book.maker_limit(now_s)) or book.by_maker[maker]:
            return limit
        return maker_caps.limit(book.settings, len({maker, *self._invitations.by_maker, *book.by_maker}))
