"""When the phones that won a draw here were told to come next, so that coming sooner gains them nothing.

It is kept in memory, and a later phone may take an earlier one's slot. So no promise rests on it.
"""

import numpy as np

from layerfold.aggregator.admission.lots import Mark

_SLOTS = 1 << 21


class Appointments:
    def __init__(self) -> None:
        self._checks = np.zeros(_SLOTS, np.uint16)
        self._due_s = np.zeros(_SLOTS, np.uint32)

    def make(self, mark: Mark, due_s: float) -> None:
        self._checks[mark.slot % _SLOTS] = mark.check & 0xFFFF
        self._due_s[mark.slot % _SLOTS] = int(due_s)

    def is_early(self, mark: Mark, now_s: float) -> bool:
        slot = mark.slot % _SLOTS
        return bool(self._checks.item(slot) == mark.check & 0xFFFF and now_s < self._due_s.item(slot))
