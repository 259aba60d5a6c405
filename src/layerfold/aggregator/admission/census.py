"""How many phones of each maker are away until a time that they were told, from a small sample of them.

Counting answers would let one phone, or a stranger, pass for millions and have everybody sent away for
days. So the sample is of names, picked by a keyed hash, and a phone enters it only with a valid token.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

from layerfold.protocol.records import Beat

_SAMPLE_A_MAKER = 128
_HEIRLOOMS = 8
_COUNTS_A_WAIT = 500


class _Entry(NamedTuple):
    maker: str
    stands_for: float
    due_s: float


class Census:
    def __init__(self, process: str) -> None:
        self._process = process
        self._sample: dict[str, _Entry] = {}
        self._heard: dict[str, dict[str, int]] = {}
        self._inherited: dict[str, list[_Entry]] = {}
        self._counted_s = -math.inf
        self.own: Counter[str] = Counter()
        self.whole: Counter[str] = Counter()

    def sent_away(
        self, maker: str, phone: str, rank: float, due_s: float, is_genuine: Callable[[], bool]
    ) -> None:
        stands_for = max(1.0, self.own[maker] / _SAMPLE_A_MAKER)
        if (rank * stands_for >= 1 and phone not in self._sample) or not is_genuine():
            return
        if known := self._sample.pop(phone, None):
            self.own[maker] -= round(known.stands_for)
        if rank * stands_for < 1:
            self._sample[phone] = _Entry(maker, stands_for, due_s)
            self.own[maker] += round(stands_for)

    def hear(self, beats: Iterable[Beat], usual_wait_s: float, now_s: float) -> None:
        """The phones that a lost server sent away still come back, so the others share out its count."""
        heard = {beat.process: beat.away for beat in beats if beat.process not in ("", self._process)}
        for process in self._heard.keys() - heard.keys():
            self._inherited[process] = [
                _Entry(maker, count / _HEIRLOOMS / (len(heard) + 1), now_s + usual_wait_s * part / _HEIRLOOMS)
                for maker, count in self._heard[process].items()
                for part in range(1, _HEIRLOOMS + 1)
            ]
            self._counted_s = -math.inf
        self._heard = heard
        if now_s >= self._counted_s + usual_wait_s / _COUNTS_A_WAIT:
            self._recount(now_s)
        self.whole = +self.own
        for away in heard.values():
            self.whole.update(away)

    def _recount(self, now_s: float) -> None:
        self._counted_s = now_s
        self._inherited = {
            process: left
            for process, entries in self._inherited.items()
            if process not in self._heard and (left := [entry for entry in entries if entry.due_s > now_s])
        }
        self._sample = {phone: entry for phone, entry in self._sample.items() if entry.due_s > now_s}
        own: dict[str, float] = {}
        for entries in (self._sample.values(), *self._inherited.values()):
            for maker, stands_for, _ in entries:
                own[maker] = own.get(maker, 0.0) + stands_for
        self.own = Counter({maker: round(count) for maker, count in own.items()})
