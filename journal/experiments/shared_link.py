"""Several models of one server, whose commits share its link. Only their doors are real.

python -m journal.experiments.shared_link    # with or without models_judged_together.patch
"""

import heapq
import random
from types import SimpleNamespace

from layerfold.aggregator.admission import commits
from layerfold.aggregator.admission.commits import Commits, retry_after_s
from layerfold.aggregator.counting.speed import FULL_OF_SUMS

MODELS = [(16, 4.2), (6, 10.0), (4, 1.0), (1.5, 8.0), (0.5, 2.0)]
"""Uploads a second, and the megabytes of one."""
_TICK_S, _INTERVAL_S, _UPDATES_AS_LARGE_AS_SUMS = 0.05, 1.5, 12


class _Model:
    def __init__(self, per_s, update_mb):
        self.per_s, self.update_mb, self.door = per_s, update_mb, Commits(_INTERVAL_S)
        self.door.speed.full_bytes = self.full_mb = _UPDATES_AS_LARGE_AS_SUMS * update_mb
        self.outside, self.batch, self.began_s = [], [], -_INTERVAL_S
        self.left_mb = self.left_s = 0.0

    def knock(self, now_s, rng):
        """Return how many were refused."""
        if rng.random() < self.per_s * _TICK_S:
            heapq.heappush(self.outside, (now_s, 0))
        refused = 0
        while self.outside and self.outside[0][0] <= now_s:
            times = heapq.heappop(self.outside)[1] + 1
            if self.door.admits(0, now_s):
                self.door.waiting[object()] = now_s
            else:
                heapq.heappush(self.outside, (now_s + retry_after_s(times), times))
                refused += 1
        return refused

    def commit(self, now_s, share_mb, rng):
        """Return the waits that end."""
        if not self.batch:
            if self.door.waiting and now_s >= self.began_s + _INTERVAL_S:
                self.batch, self.began_s = list(self.door.waiting), now_s
                self.left_mb = self._size_mb = min(self.full_mb, len(self.batch) * self.update_mb)
                self.left_s = rng.lognormvariate(0.3, 0.5)
        elif self.left_s > 0:
            self.left_s -= _TICK_S
        elif self.left_mb > 0:
            self.left_mb -= share_mb
        else:
            batch, self.batch = self.batch, []
            self.door.speed.counted(
                len(batch), FULL_OF_SUMS * self._size_mb / self.full_mb, self.began_s, now_s
            )
            return [now_s - self.door.waiting.pop(one) for one in batch]
        return []


def play(link_mb_per_s, seed, seconds=200):
    judge = getattr(commits, "share_storage", lambda *_: None)
    rng, models, waits_s, refusals = random.Random(seed), [_Model(*one) for one in MODELS], [], 0
    for tick in range(round(seconds / _TICK_S)):
        now_s = tick * _TICK_S
        if tick % round(1 / _TICK_S) == 0:
            judge([one.door for one in models], now_s)
        sending = sum(bool(one.batch) and one.left_s <= 0 < one.left_mb for one in models)
        for one in models:
            refusals += one.knock(now_s, rng)
            waits_s += one.commit(now_s, link_mb_per_s * _TICK_S / max(1, sending), rng)
    return SimpleNamespace(
        counted=len(waits_s) / (len(waits_s) + sum(len(one.outside) for one in models)),
        least=min(1 - len(one.outside) / (one.per_s * seconds) for one in models),
        refusals=refusals / len(waits_s),
        p99_s=sorted(waits_s)[len(waits_s) * 99 // 100],
    )


if __name__ == "__main__":
    for link_mb_per_s in 300, 100, 70, 50, 35, 20:
        print(link_mb_per_s, *(play(link_mb_per_s, seed) for seed in range(6)), sep="\n  ")
