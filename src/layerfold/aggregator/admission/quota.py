"""How many phones the round wants invited now, in all and of each maker, whatever the servers can carry.

Invariant: until the round is due, it wants only those that the schedule lacks once the phones at work are
back. The aim is under the goal only after a round whose trips were long for a cause that no server saw.
"""

import math
from collections.abc import Iterable

import numpy as np

from layerfold.aggregator.admission import timetable
from layerfold.aggregator.admission.flight import Flight
from layerfold.aggregator.admission.invitations import Invitations
from layerfold.aggregator.state import maker_caps
from layerfold.aggregator.state.book import Book

_SMALL = 16
"""So many places may always be on offer among the servers, so that a small round fills through any one."""
_LEAST_HASTE, _MOST_HASTE = 1.1, 2.0
"""A round that is behind goes this much faster than its schedule, by how little time is left."""
_JAM_TRIPS = 10
"""Phones that are away for this many times `phone_s` are replaced, however far off the deadline is."""
_NEARLY = 0.9
_SPARE = 0.015
"""Of the goal. Aiming at it exactly leaves a round a few phones short, waiting a whole trip for them."""


def _share(wanted: int, servers: int) -> int:
    return max(math.ceil(wanted / servers), min(wanted, math.ceil(_SMALL / servers)))


def _by_maker(values: timetable.Times, starts: dict[str, int]) -> dict[str, float]:
    return (
        dict(zip(starts, np.add.reduceat(values, [*starts.values()]).tolist(), strict=True)) if starts else {}
    )


class Quota:
    """Of one round. `reckon` works out the cluster's need, and the other calls take one server's part."""

    def __init__(
        self, book: Book, invitations: Invitations, window_s: float, last: "Quota | None", has_cdn: bool
    ) -> None:
        self._book, self._invitations, self._window_s = book, invitations, window_s
        self._aim = min(book.settings.goal, last._next_aim() if last else math.inf)
        self._was_grounded = False
        """Its flight held it back, with long trips."""
        self.was_held = False
        """A stage of this server held its invitations back."""
        last_trip_s = (last and last.trip_s) or 0.0
        self.spread_s = timetable.spread_s(book.settings, 0.0 if last and last.was_held else last_trip_s)
        sound_s = last._flight.sound_s(last_trip_s) if last and last._flight else last_trip_s
        self._flight: Flight | None = (
            Flight(book.settings, self._aim, self.spread_s, sound_s) if has_cdn else None
        )
        self._due_s: float | None = None
        self._busy: dict[str, float] = {}
        self._open: dict[str, float] = {}
        """By maker: invitations within `phone_s`."""
        self.wanted, self._haste, self._counted_early = 0, 1.0, 0
        self.trip_s: float | None = None
        """The median, once enough phones are back to tell."""
        self.is_too_late = False
        """Phones are wanted, but one invited now would most likely miss the deadline."""

    @property
    def is_cut(self) -> bool:
        return self._was_grounded or self._aim < self._book.settings.goal

    @property
    def is_due(self) -> bool:
        return self._due_s is not None

    def _next_aim(self) -> float:
        """For a stage that no server sees, such as a CDN. Its sign is long trips, many of them too late."""
        counted, settings, trip_s = self._book.counted, self._book.settings, self.trip_s or 0.0
        expected = min(self._aim, settings.return_rate * self._invitations.total())
        if self.spread_s and not self.was_held and trip_s > settings.phone_s:
            if counted < expected / 3:  # Transfers that share a link evenly finish far fewer than it could.
                return max(1.0, math.sqrt(counted * expected))
            was_still_busy = counted - self._counted_early > _NEARLY * (1 - _NEARLY) * counted
            if was_still_busy and counted < _NEARLY * expected:
                return counted
        if self._was_grounded and counted < _NEARLY * self._aim:
            return max(1, counted)
        room_s = max(settings.phone_s, settings.deadline_s / 4)  # Or a tiny `phone_s` would keep any cut.
        growth = min(1.0, room_s / 2 / trip_s) ** 2 if trip_s else 1.0
        return self._aim * (1 + growth) if self.is_cut else math.inf

    def reckon(self, seen_s: float | None, now_s: float, has_line: bool = False) -> None:
        """`seen_s` is the mean trip of the phones that were counted. A line is of uploads, at this door."""
        book, invitations, settings = self._book, self._invitations, self._book.settings
        ages_s, counts, starts = invitations.ages(now_s)
        age_s = now_s - (invitations.first_s or now_s)
        if seen_s is not None and starts and (age_s >= settings.phone_s or 2 * book.counted >= settings.goal):
            self.trip_s = timetable.median_trip_s(ages_s, counts, seen_s)
        trip_s = self.trip_s
        self._due_s = (self._due_s or now_s) if book.is_due(now_s) else None
        # Once it is due, only phones invited since were steered to the layers that lack some.
        since_s = math.inf if self._due_s is None else now_s - self._due_s
        patience_s = settings.phone_s
        if self._flight and not book.is_enough:
            # If hardly anyone is back, a jam is likelier than that all have vanished. More would lengthen it.
            since_s, patience_s = math.inf, max(patience_s, min(settings.deadline_s, _JAM_TRIPS * patience_s))
        heard_s = trip_s and trip_s + self._window_s  # The count of receipts is about that late.
        out = timetable.still_busy(ages_s, heard_s, patience_s) * (ages_s <= since_s)
        self._busy = _by_maker(counts * out, starts)
        self._open = _by_maker(counts * (ages_s < settings.phone_s), starts)
        busy, elapsed_s = sum(self._busy.values()) + invitations.unheard, book.elapsed_s(now_s)
        if elapsed_s < _NEARLY * settings.deadline_s:
            self._counted_early = book.counted
        if self.is_due:
            # Twice the shortfall, because a phone may vanish or choose another layer.
            short = max(book.lacking, book.wanted_phones())
            self.wanted, self.is_too_late = max(0, round(2 * short - busy)), False
            return
        progress = min(1.0, (elapsed_s + self._window_s) / self.spread_s) if self.spread_s else 1.0
        target = progress * (self._aim + math.floor(_SPARE * self._aim))
        invited = invitations.total() + invitations.unheard
        at_work = busy
        if has_line or self._aim < settings.goal or (trip_s or 0.0) > settings.phone_s:
            busy = invited  # Those who are missing may be in a queue, which more would only lengthen.
        wanted = timetable.missing(target, settings.return_rate, book.counted, invited, busy)
        left_s = max(self._window_s, timetable.last_call_s(settings, trip_s or 0.0) - elapsed_s)
        behind_s = (wanted * settings.return_rate / self._aim + 1 - progress) * self.spread_s
        self._haste = min(_MOST_HASTE, max(_LEAST_HASTE, behind_s / left_s)) / _MOST_HASTE
        self.is_too_late = bool(wanted and book.is_enough and elapsed_s + (trip_s or 0) > settings.deadline_s)
        self.wanted = 0 if self.is_too_late else self._held_to_flight(wanted, at_work, age_s)

    def _held_to_flight(self, wanted: int, at_work: float, age_s: float) -> int:
        if not (flight := self._flight):
            return wanted
        book, trip_s = self._book, self.trip_s or 0.0
        room = max(0.0, flight.most(book.counted, trip_s, age_s) / book.settings.return_rate - at_work)
        self._was_grounded |= room < wanted and flight.is_long(trip_s)
        return int(min(wanted, room))

    def most_per_s(self, servers: int) -> float:
        """In returning phones. A server with most of the check-ins does most of the inviting."""
        part = max(1 / servers, self._invitations.own.total() / max(1, self._invitations.total()))
        return _MOST_HASTE * part * self._book.settings.goal / self.spread_s if self.spread_s else math.inf

    def places(self, servers: int, offered: int, window_s: float) -> int:
        """`offered` are taken, but are no invitations yet."""
        most = self.most_per_s(servers) * self._haste * window_s / self._book.settings.return_rate
        return math.ceil(min(max(0, _share(self.wanted, servers) - offered), max(_SMALL / servers, most)))

    def places_by_maker(
        self, makers: Iterable[str], places: int, servers: int, now_s: float
    ) -> dict[str, int]:
        """The most of these places for each maker that has a limit.

        That is its share of them, so that one which floods the lottery leaves places over for the rest.
        And its share of the open invitations, which phones that never upload would otherwise all hold.
        That does not hold for places which no other maker could seat. And no more than will find a seat.
        """
        book, settings, most = self._book, self._book.settings, {}
        limits = {maker: self._seats(maker, now_s) for maker in makers if places and not self.is_due}
        seated = {maker: self._could_seat(maker, seats) for maker, seats in limits.items()}
        all_open, all_seated = sum(self._open.values()), sum(seated.values())
        for maker, seats in limits.items():
            if seats is None:
                continue
            share = seats / settings.goal
            may_open = max(_SMALL // 2, math.ceil(share * (all_open + self.wanted)))
            held = min(
                int(self._open.get(maker, 0)), self._invitations.by_maker[maker] - book.by_maker[maker]
            )
            left_over = self.wanted - (all_seated - seated[maker])
            in_all = min(max(may_open - max(0, held), left_over), seated[maker])
            most[maker] = min(math.ceil(share * places), _share(in_all, servers))
        return most

    def _could_seat(self, maker: str, seats: int | None) -> int:
        """In invitations."""
        if seats is None:
            return self.wanted
        book, invited, busy = self._book, self._invitations.by_maker[maker], self._busy.get(maker, 0.0)
        return timetable.missing(seats, book.settings.return_rate, book.by_maker[maker], invited, busy)

    def _seats(self, maker: str, now_s: float) -> int | None:
        """A maker with nothing counted takes no share from others, but is held to the one it would get."""
        book = self._book
        if (limit := book.maker_limit(maker, now_s)) or book.by_maker[maker]:
            return limit
        return maker_caps.limit(book.settings, len({maker, *self._invitations.by_maker, *book.by_maker}))
