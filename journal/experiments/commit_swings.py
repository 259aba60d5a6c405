"""First rounds of the simulated cluster when commits are slow, by seed.

python journal/experiments/commit_swings.py half|seven|fixed FIRST_SEED LAST_SEED [--trace]
"""

import sys

import pytest

sys.path.insert(0, ".")
from layerfold.aggregator.counting.speed import CommitSpeed
from layerfold.support.clock import now_s
from tests.kit.pressure import NEEDED_PER_S, ROUND, Crowd, delay_commits
from tests.simulation.world import simulate

case, first, last = sys.argv[1], *map(int, sys.argv[2:4])
counted = CommitSpeed.counted


def traced(speed, *arguments):
    counted(speed, *arguments)
    one = speed.last
    print(f"{one.ended_s:.0f} #{id(speed) // 16 % 97} {one.updates}in{one.seconds:.1f}", end="")
    print(
        "G" * speed.grows + "L" * speed.is_linear + "F" * speed.is_flat + "p" * (one.fullness < 1), end="; "
    )


async def main(world):
    servers = await world.start(2 if case == "half" else 1, **ROUND, aggregator={"commit_interval_s": 1.5})
    slow_s = now_s() + 25
    delays = {
        "half": lambda n: 2 * n / NEEDED_PER_S,
        "fixed": lambda _: 7,
        "seven": lambda _: 7 if now_s() > slow_s else 0.3,
    }
    delay_commits(patch, servers, delays[case])
    crowd = Crowd(world)
    phones = (await world.published(1, within_s=150)).round.phones
    return f"{phones} {crowd.p99_s():.1f}"


if "--trace" in sys.argv:
    CommitSpeed.counted = traced
for seed in range(first, last + 1):
    with pytest.MonkeyPatch.context() as patch:
        print(f"{seed}: {simulate(main, seed)}", end=" | ", flush=True)
print()
