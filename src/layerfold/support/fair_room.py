"""A bounded amount that several owners draw on, and that none of them can use up for the others."""

_KEPT_BACK = 0.25


class Stock:
    def __init__(self, total: int) -> None:
        self.total = total
        self.held: dict[FairRoom, int] = {}


class FairRoom:
    """One owner's door to it. The last quarter is only for those that hold less than an even part."""

    def __init__(self, stock: Stock) -> None:
        self._total, self._held = stock.total, stock.held
        self._held[self] = 0

    @property
    def held_by_all(self) -> int:
        return sum(self._held.values())

    @property
    def is_modest(self) -> bool:
        return self._held.get(self, 0) * len(self._held) < self._total

    def has(self, amount: int) -> bool:
        return self.held_by_all + amount <= self._total * (1 if self.is_modest else 1 - _KEPT_BACK)

    def take(self, amount: int) -> None:
        """Or give it back, if it is negative."""
        if self in self._held:
            self._held[self] += amount

    def leave(self) -> None:
        self._held.pop(self, None)
