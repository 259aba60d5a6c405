"""The phones that some aggregator has let in. Only they can have been cut off. It reads no clock.

A server that dies has stored nothing of an upload, so each names its newest in its beats.
"""

from collections.abc import Iterable

from xxhash import xxh32_intdigest

_TOLD_FOR_S = 4.0
"""Several beats, so that every other server reads one of them."""
_MOST_IN_A_BEAT, _MOST_KEPT = 256, 1 << 15


class Entrants:
    """Of one round."""

    def __init__(self) -> None:
        self._newest: dict[int, float] = {}
        """This server's own, with when each was let in, the oldest first."""
        self._known, self._known_before = set[int](), set[int]()

    def __contains__(self, phone: str) -> bool:
        return (mark := _mark(phone)) in self._known or mark in self._known_before

    def add(self, phone: str, now_s: float) -> None:
        self._newest.pop(mark := _mark(phone), None)
        self._newest[mark] = now_s
        if len(self._newest) > _MOST_IN_A_BEAT:
            del self._newest[next(iter(self._newest))]
        self.hear([mark])

    def hear(self, marks: Iterable[int]) -> None:
        if len(self._known) >= _MOST_KEPT:
            self._known, self._known_before = set(), self._known
        self._known.update(marks)

    def to_tell(self, now_s: float) -> tuple[int, ...]:
        newest = self._newest
        while newest and now_s >= newest[oldest := next(iter(newest))] + _TOLD_FOR_S:
            del newest[oldest]
        return tuple(reversed(newest))


def _mark(phone: str) -> int:
    return xxh32_intdigest(phone.encode())
