"""The lottery for one server's places, a window at a time."""

_CONTENDERS_A_PLACE = 2


class Draw:
    """A phone may take a place if its lot is under the chance, which is kept just high enough to fill them.

    A phone's lot is fixed for the round, so asking more often does not raise its chance.
    """

    def __init__(self) -> None:
        self.places = self.left = 0
        self.chance, self._is_scouting = 1.0, False
        self._contenders: set[float] = set()
        """Their lots, so that one which asks often counts once."""

    def next_window(self, places: int, is_scouting: bool = False) -> None:
        """A scout's place leaves the chance as it is, for the many that may soon follow."""
        if self.left > 0:
            self.chance = min(1.0, 2 * self.chance)
        elif self.places and not self._is_scouting:
            change = _CONTENDERS_A_PLACE * (self.places + 1) / max(1, len(self._contenders))
            self.chance = min(1.0, self.chance * min(2.0, max(0.5, change)))
        self.places = self.left = places
        self._is_scouting = is_scouting
        self._contenders.clear()

    def contends(self, lot: float) -> bool:
        if lot < self.chance:
            self._contenders.add(lot)
        return self.would_win(lot)

    def would_win(self, lot: float) -> bool:
        return lot < self.chance and self.left > 0
