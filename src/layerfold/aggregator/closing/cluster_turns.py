"""Has a whole cluster's large models close in turn. It reads no clock, and affects only when a close begins.

Every storage node takes every byte of a version, so closes on different servers share the same links and
disks. The first model's leader keeps this line in its memory. A server that cannot reach it goes ahead.
journal/closes-in-turn.md has the figures.
"""

from dataclasses import dataclass

from layerfold.aggregator.closing.turns import FORGOTTEN_S, FULL_SIZE_VALUES, LONGEST_S, STUCK_S

LEAST_VALUES = FULL_SIZE_VALUES // 8
"""A smaller model's close is mostly round trips, so it does not ask."""
_ROOM_VALUES = 1.75 * FULL_SIZE_VALUES
"""About 1 GB for each node. While one close stores, the next counts its last updates and steps."""
_PASSED_S = 30.0
"""After so long a wait, no smaller model may pass."""


@dataclass
class _Place:
    round: int
    values: int
    since_s: float
    until_s: float
    """The place counts until then, unless there is news of its round."""
    is_closing: bool = False


class ClusterTurns:
    def __init__(self) -> None:
        self._places: dict[str, _Place] = {}
        """By scope, in the order in which they first asked."""

    def ask(self, scope: str, number: int, values: int, now_s: float) -> bool:
        """Whether that round may close now. If so it takes its room."""
        place = self._places.get(scope)
        if not (place and place.round == number and now_s < place.until_s):
            self._places.pop(scope, None)
            place = self._places[scope] = _Place(number, values, now_s, now_s)
        if place.is_closing:
            return True
        taken = self._taken_before(place, now_s)
        if taken + min(values, FULL_SIZE_VALUES) > _ROOM_VALUES:
            place.until_s = now_s + FORGOTTEN_S
            return False
        self._places[scope] = _Place(number, values, now_s, now_s + STUCK_S, is_closing=True)
        return True

    def note_left(self, scope: str, number: int, values: int, now_s: float) -> None:
        """How many values a close has yet to store. Only one that is not stuck says so."""
        place = self._places.get(scope)
        if not (place and place.round == number and place.is_closing):
            return
        place.values = values
        place.until_s = min(now_s + STUCK_S, place.since_s + LONGEST_S)

    def _taken_before(self, own: _Place, now_s: float) -> int:
        """By the closes under way, and by those that wait and may not be passed."""
        values, is_earlier = 0, True
        for place in self._places.values():
            is_earlier &= place is not own
            is_ahead = is_earlier and (place.values <= own.values or now_s - place.since_s >= _PASSED_S)
            if now_s < place.until_s and (place.is_closing or is_ahead):
                values += place.values
        return values
