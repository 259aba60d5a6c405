"""How many phones of each maker the whole cluster has invited in one round, and when."""

import itertools
from array import array
from collections import Counter, defaultdict

import numpy as np
from numpy.typing import NDArray

from layerfold.aggregator.state.others import Others

_DETAIL, _STEPS = 2000, 100


class Invitations:
    def __init__(self) -> None:
        self.first_s: float | None = None
        self.by_maker: Counter[str] = Counter()
        self.own: Counter[str] = Counter()
        self.unheard = 0.0
        """About how many the others have made since their count was taken."""
        self._history: dict[str, array[float]] = defaultdict(lambda: array("d"))
        """Maker -> times and counts, in turns."""

    def total(self) -> int:
        return self.by_maker.total()

    def add(self, maker: str, now_s: float) -> None:
        self.own[maker] += 1
        self._rise(maker, 1, now_s)

    def catch_up(self, others: Others, over_s: float, until_s: float) -> None:
        """For a process that comes late. All so far are taken to have been spread evenly over so long."""
        counts, self.by_maker, self.first_s = (
            self.by_maker | (self.own + Counter(others.invited)),
            Counter(),
            None,
        )
        self._history.clear()
        for step in range(1, _STEPS + 1):
            for maker, count in counts.items():
                if more := count * step // _STEPS - self.by_maker[maker]:
                    self._rise(maker, more, until_s - over_s * (1 - step / _STEPS))

    def put_off(self, by_s: float, now_s: float) -> None:
        """So long has passed in which no phone could upload. Those that are out have not vanished in it."""
        for history in self._history.values():
            history[::2] = array("d", (min(now_s, at_s + by_s) for at_s in history[::2]))
        if self.first_s is not None:
            self.first_s = min(now_s, self.first_s + by_s)

    def hear(self, others: Others, servers: int, now_s: float) -> None:
        """Counts only rise. The others are taken to have kept step with this server since."""
        for maker, count in others.invited.items():
            if (more := count + self.own[maker] - self.by_maker[maker]) > 0:
                self._rise(maker, more, now_s)
        own = self.own.total()
        self.unheard = (own - others.mine_heard) * min(
            servers - 1, (self.total() - own) / max(1, others.mine_heard)
        )

    def _rise(self, maker: str, more: int, now_s: float) -> None:
        self.by_maker[maker] += more
        self.first_s = now_s if self.first_s is None else self.first_s
        history = self._history[maker]
        # Entries are a second apart at least, and further in a round that stays open for days.
        if history and now_s - history[-2] < max(1.0, (now_s - self.first_s) / _DETAIL):
            history[-1] += more
        else:
            history.extend((now_s, more))

    def ages(self, now_s: float) -> tuple[NDArray[np.float64], NDArray[np.float64], dict[str, int]]:
        """Ages in seconds, how many invitations have each, and the place where each maker's begin."""
        history = self._history
        at_s, counts = np.frombuffer(b"".join(history.values())).reshape(-1, 2).T
        starts = itertools.accumulate((len(one) // 2 for one in history.values()), initial=0)
        return now_s - at_s, counts.copy(), dict(zip(history, starts, strict=False))
