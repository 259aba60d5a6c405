"""How many phones of each maker are away until a time that this server told them, from a sample of them.

Counting answers would let one phone, or a stranger, pass for millions and have everybody sent away for
days. So the sample is of names, picked by a keyed hash, and a phone enters it only with a valid token.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable, Mapping

from layerfold.aggregator.admission.lots import Applicant

_SAMPLE_A_MAKER = 64
_MEMORY_IN_WAITS, _NOISE = 3, 1.15


class Census:
    def __init__(self) -> None:
        self._sample: dict[str, tuple[str, float, float]] = {}
        """Phone -> its maker, how many it stands for, and when it is due."""
        self._due: list[tuple[float, str]] = []
        """A heap with one entry for each of them."""
        self._away = defaultdict[str, float](float)

    def sent_away(self, applicant: Applicant, due_s: float, is_genuine: Callable[[], bool]) -> None:
        """`is_genuine` takes time, so whether it is called must not show that the phone has been here."""
        maker, phone, rank = applicant.maker, applicant.phone, applicant.mark / 2**64
        stands_for, known = max(1.0, self._away[maker] / _SAMPLE_A_MAKER), self._sample.get(phone)
        if not (is_genuine() if rank * stands_for < 1 else applicant.is_proven and known):
            return
        if not known:
            heapq.heappush(self._due, (due_s, phone))
        stands_for *= rank * stands_for < 1
        self._away[maker] += stands_for - (known[1] if known else 0.0)
        self._sample[phone] = maker, stands_for, due_s

    def away(self, now_s: float) -> dict[str, int]:
        while self._due and self._due[0][0] <= now_s:
            maker, stands_for, due_s = self._sample[phone := heapq.heappop(self._due)[1]]
            if due_s > now_s:
                heapq.heappush(self._due, (due_s, phone))
            else:
                del self._sample[phone]
                self._away[maker] -= stands_for
        return {maker: round(count) for maker, count in self._away.items() if round(count)}


class FleetSize:
    """The servers' censuses together, by maker. It falls only slowly, because a lost server's goes with it.

    Those phones are still away, and are counted again as they come back.
    """

    def __init__(self) -> None:
        self.by_maker: dict[str, float] = {}
        self.to_tell: dict[str, int] = {}
        """Where the censuses fall short of it, so that a server which has just started knows too."""

    def hear(self, away: Mapping[str, int], told: Mapping[str, int], waits_passed: float) -> None:
        kept, before = math.exp(-waits_passed / _MEMORY_IN_WAITS), self.by_maker
        self.by_maker = {}
        for maker in sorted({*away, *told, *before}):
            size = max(away.get(maker, 0), kept * before.get(maker, 0))
            if told.get(maker, 0) > _NOISE * size:  # Not less, or servers would keep each other's alive.
                size = told[maker]
            if size >= 1:
                self.by_maker[maker] = size
        self.to_tell = {
            maker: int(size) for maker, size in self.by_maker.items() if size > _NOISE * away.get(maker, 0)
        }
