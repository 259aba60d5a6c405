"""How many phones of each maker are away until a time that this server told them, from a sample of them.

Counting answers would let one phone, or a stranger, pass for millions and have everybody sent away for
days. So the sample is of names, picked by a keyed hash, and a phone enters it only with a valid token.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable

_SAMPLE_A_MAKER = 128


class Census:
    def __init__(self) -> None:
        self._sample: dict[str, tuple[str, float, float]] = {}
        """Phone -> its maker, how many it stands for, and when it is due."""
        self._due: list[tuple[float, str]] = []
        """A heap with one entry for each of them."""
        self._away = defaultdict[str, float](float)

    def sent_away(
        self, maker: str, phone: str, rank: float, due_s: float, is_genuine: Callable[[], bool]
    ) -> None:
        stands_for, known = max(1.0, self._away[maker] / _SAMPLE_A_MAKER), self._sample.get(phone)
        if not ((known or rank * stands_for < 1) and is_genuine()):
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
