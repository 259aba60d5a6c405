"""One home whose commits take an uneven time, which their updates do not change.

python -m journal.experiments.uneven_commits
"""

import math
import random

import pytest

from layerfold.aggregator.counting.speed import CommitSpeed
from tests.kit.pressure import first_round


def play(seconds, updates_to_fill, seed):
    """The simulated model is so small that one update fills a commit, so its fullness is set here."""
    rng, counted = random.Random(seed), CommitSpeed.counted
    with pytest.MonkeyPatch.context() as patch:
        if updates_to_fill:
            patch.setattr(
                CommitSpeed,
                "counted",
                lambda self, updates, _, *times: counted(
                    self, updates, 0.45 * updates / updates_to_fill, *times
                ),
            )
        return first_round(1, lambda _: seconds(rng), seed)


CASES = {
    "1.1 s": lambda rng: 1.1,
    "0.4 to 2 s": lambda rng: rng.uniform(0.4, 2),
    "about 1.1 s, lognormal": lambda rng: rng.lognormvariate(math.log(1.1), 0.4),
    "about 1.5 s, lognormal": lambda rng: rng.lognormvariate(math.log(1.5), 0.4),
}

if __name__ == "__main__":
    for name, seconds in CASES.items():
        for updates_to_fill in 0, 30, 100:
            phones = [play(seconds, updates_to_fill, seed).phones for seed in range(6)]
            print(f"{name}, {updates_to_fill or 1} to fill a commit: {phones} of 600", flush=True)
