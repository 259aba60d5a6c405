"""The door of commits on many seeds, in virtual time.

python -m journal.experiments.commit_seeds short SERVERS UPDATES_A_SECOND FIRST_SEED LAST_SEED
python -m journal.experiments.commit_seeds uneven MEDIAN_S SIGMA FIRST_SEED LAST_SEED

A round needs 10 updates a second. `short` gives the longest wait in its first 48 s, and `uneven` its phones.
"""

import asyncio
import functools
import multiprocessing
import sys

import pytest

from tests.kit.pressure import ROUND, Crowd, delay_commits, round_of_uneven_commits
from tests.simulation.world import simulate


def longest_wait_s(servers, per_s, seed):
    async def main(world):
        started = await world.start(int(servers), **ROUND, aggregator={"commit_interval_s": 1.5})
        with pytest.MonkeyPatch.context() as patch:
            delay_commits(patch, started, lambda updates: updates / per_s)
            crowd = Crowd(world)
            await asyncio.sleep(48)
        return round(max(crowd.waits_s), 1)

    return simulate(main, seed)


if __name__ == "__main__":
    play = {"short": longest_wait_s, "uneven": round_of_uneven_commits}[sys.argv[1]]
    seeds = range(int(sys.argv[4]), int(sys.argv[5]) + 1)
    with multiprocessing.Pool() as pool:
        found = pool.map(functools.partial(play, *map(float, sys.argv[2:4])), seeds)
    print(dict(zip(seeds, found, strict=True)))
