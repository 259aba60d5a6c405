"""How long the suite would take with each way to deal its tests, if every test took its recorded time.

    PYTHONPATH=. python journal/experiments/deal_tests.py [TABLE]

This is arithmetic on tests/costs.tsv, and runs no test. See journal/quick-tests.md.
"""

import heapq
import sys
from pathlib import Path

from tests.running import costs


def ends_s(tests, free_s):
    heapq.heapify(free_s)
    for wall_s in tests:
        heapq.heapreplace(free_s, free_s[0] + wall_s)
    return free_s


def run_s(tests, workers, more_for_the_plain, longest_first):
    tests = sorted(tests, reverse=True) if longest_first else tests
    if not more_for_the_plain:
        return max(ends_s([wall_s for wall_s, _ in tests], [0] * workers))
    free_s = ends_s([wall_s for wall_s, starts in tests if starts], [0] * workers)
    return max(ends_s([wall_s for wall_s, starts in tests if not starts], free_s + [0] * more_for_the_plain))


if __name__ == "__main__":
    table = costs.read(Path(sys.argv[1]) if sys.argv[1:] else costs.TABLE)
    tests = [(cost.wall_s, cost.starts_processes) for cost in table.values() for _ in range(cost.cases)]
    for way in (10, 0, False), (10, 0, True), (10, 8, False), (20, 0, False), (20, 8, False), (20, 8, True):
        print(
            "{} workers, {} more for plain tests, longest first {}:".format(*way), round(run_s(tests, *way))
        )
