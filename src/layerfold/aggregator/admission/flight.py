"""How many phones may be at work at once behind a CDN, whose link no server sees.

Transfers that share a full link all finish late together, and the first sign of that comes minutes after the
invitations. So a round sets out with scouts, about enough for a quorum. Once one is back it sends what its
schedule needs at the last round's trips, or fewer if that one was late, and adds to that only as phones come
back. Once trips have turned out long, it keeps at work only as many as came back of late.

Invariant: no more are at work than the first flight, and three for each phone that has come back.
"""

import math
from collections import deque

from layerfold.protocol.settings import RoundSettings

_FIRST_SHARE, _FIRST_LEAST = 1 / 9, 64
"""That share of the goal sets out when no trips are known."""
_SCOUT_QUORUMS, _LEAST_SCOUTS = 6, 32
_SCOUT_TRIPS = 0.8
"""The first scout is due after so many of the last round's trips. Any delay is taken to be the link's, which
is then given as many phones as it would move in the longest trip."""
_GROWTH, _EARLY_SHARE = 3, 0.015
_SLACK = 1.35
"""Over what the schedule needs at the scouts' pace. Further delay is a queue, which more would lengthen."""
_LONG_SHARE, _LONGER = 0.6, 1.3
"""Trips are long when their median is over this share of the longest, and so many times the last round's."""


class Flight:
    """Of one round. It counts phones that will return."""

    def __init__(self, settings: RoundSettings, aim: float, spread_s: float, last_trip_s: float) -> None:
        self._longest_s, self._last_trip_s = settings.phone_s, last_trip_s
        self._first = math.inf
        if spread_s > settings.phone_s > 0:  # Or there is no time to grow.
            self._first = max(_FIRST_LEAST, aim * max(_FIRST_SHARE, last_trip_s / spread_s))
        self._scouts, self._were_long = self._first, False
        self._per_s, self._needed = aim / max(1.0, spread_s), math.inf
        """What the schedule needs at work, by the time that half of the scouts took."""
        if last_trip_s and self._first < math.inf:
            self._scouts = min(self._first, max(_LEAST_SCOUTS, _SCOUT_QUORUMS * settings.quorum))
        self._counted = deque([(0.0, 0)])
        """The round's count, by the time since its first invitation."""

    def sound_s(self, trip_s: float) -> float:
        """For the next round. Long trips may have been a queue, which must not become the standard."""
        return (
            min(trip_s, max(_LONG_SHARE * self._longest_s / _LONGER, self._last_trip_s))
            if self.is_long(trip_s)
            else trip_s
        )

    def is_long(self, trip_s: float) -> bool:
        return trip_s > max(_LONG_SHARE * self._longest_s, _LONGER * self._last_trip_s)

    def most(self, counted: int, trip_s: float, age_s: float) -> float:
        if not counted:
            if (late_s := age_s - _SCOUT_TRIPS * self._last_trip_s) > 0:
                self._first = min(self._first, self._scouts * max(1.0, self._longest_s / late_s))
            return self._scouts
        history = self._counted
        if history[-1][1] < _EARLY_SHARE * self._first <= counted:
            # The first phones found the link empty, so they show how slow phones are by themselves.
            self._longest_s = max(self._longest_s, _GROWTH * age_s)
        if self._last_trip_s and history[-1][1] < self._scouts / 2 <= counted:
            self._needed = max(self._first, _SLACK * self._per_s * age_s)
        if counted > history[-1][1]:
            history.append((age_s, counted))
        while len(history) > 1 and history[1][0] < age_s - self._longest_s:
            history.popleft()
        # The estimate dips when a flight comes back together, and growing then would jam the link for good.
        self._were_long |= self.is_long(trip_s)
        if self._were_long:
            return max(self._first, counted - history[0][1])
        # Scouts found the link empty, so they show nothing of the room in it.
        earned = _GROWTH * max(0.0, counted - (self._scouts if self._last_trip_s else 0))
        return min(self._needed, self._first + earned)
