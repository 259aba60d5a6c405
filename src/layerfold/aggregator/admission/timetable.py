"""The schedule of a round's invitations, and how many of them can still be expected to bear fruit."""

import math

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.settings import RoundSettings

Times = NDArray[np.float64]

_CORRECTIONS = 5
_LEAST_SPREAD = 1 / 6
"""Of the deadline. The servers must have time to show what they can carry."""
_LEAST_CORRECTION, _MOST_CORRECTION = 0.9, 10.0
"""The mean of all trips is 1.07 medians, so no true correction is below the first."""
_SHORTEST_TRIP_S = 0.001
_MOST_PHONES = 10**10


def last_call_s(settings: RoundSettings, trip_s: float) -> float:
    """Nearly all phones invited by then are in time, both by the settings and by this median trip."""
    return settings.deadline_s - max(settings.phone_s, 2 * trip_s)


def spread_s(settings: RoundSettings, trip_s: float = 0.0) -> float:
    return min(settings.invite_s, max(last_call_s(settings, trip_s), _LEAST_SPREAD * settings.deadline_s))


def _still_out(in_medians: Times) -> Times:
    """Trips are taken to be log-logistic, so that 3% take over twice the median."""
    squares = in_medians * in_medians  # A power takes ten times as long.
    return 1 / (1 + squares * squares * in_medians)


_IN_MEDIANS = np.linspace(0, 8, 401)
_TIME_OF_RETURNED = np.append(0, np.cumsum(-np.diff(_still_out(_IN_MEDIANS)) * _IN_MEDIANS[1:]))
"""By an invitation's age: the integral of the trip over the phones that have returned by then."""


def median_trip_s(ages_s: Times, counts: Times, seen_s: float) -> float:
    """`seen_s` is the mean trip of the phones that are back. They are the quick ones, so it is corrected.

    Ages that are all shorter are dated wrongly, by a process that heard of them late, and correct nothing.
    """
    median_s = seen_s = max(seen_s, _SHORTEST_TRIP_S)
    for _ in range(_CORRECTIONS if ages_s.max(initial=0) > seen_s else 0):
        ages = ages_s / median_s
        if (time := counts @ np.interp(ages, _IN_MEDIANS, _TIME_OF_RETURNED)) > 0:
            correction = float(counts @ (1 - _still_out(ages))) / float(time)
            median_s = seen_s * min(_MOST_CORRECTION, max(_LEAST_CORRECTION, correction))
    return median_s


def still_busy(ages_s: Times, trip_s: float | None, phone_s: float) -> Times:
    """Of the phones that do return, the share that is still at work so long after the invitation.

    `trip_s` is the median time from an invitation to its receipt. When the servers are slow it grows, and
    with it the patience, so that late phones are not replaced by more.
    """
    return (ages_s < phone_s).astype(np.float64) if trip_s is None else _still_out(ages_s / trip_s)


def missing(target: float, rate: float, counted: int, invited: float, busy: float) -> int:
    """How many more invitations bring `target` phones. `busy` is the sum of `still_busy` over those made."""
    expected = max(counted, min(rate * invited, counted + math.floor(busy + 0.5) * rate))
    return math.ceil(min(_MOST_PHONES, max(0.0, (target - expected) / rate - 1e-9)))
