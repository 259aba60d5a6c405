"""When this server told each phone to come next, so that coming sooner gains it nothing.

It is kept in memory, and a later phone may take an earlier one's slot. So no promise rests on it.
"""

import numpy as np

_SLOTS = 1 << 20
_TICKS_A_SECOND = 10


class Appointments:
    def __init__(self) -> None:
        self._entries = np.zeros(_SLOTS, np.uint64).data
        """The time, and below it 24 more bits of the phone's `lots.mark`."""

    def make(self, mark: int, due_s: float) -> None:
        rest, slot = divmod(mark, _SLOTS)
        self._entries[slot] = int(due_s * _TICKS_A_SECOND) << 24 | rest & 0xFFFFFF

    def is_early(self, mark: int, now_s: float) -> bool:
        rest, slot = divmod(mark, _SLOTS)
        due, check = divmod(self._entries[slot], 1 << 24)
        return check == rest & 0xFFFFFF and now_s * _TICKS_A_SECOND < due
