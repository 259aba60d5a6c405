"""The door of commits in two kinds of trouble. Each line has one figure for each seed.

python -m journal.experiments.uneven_commits
"""

import multiprocessing

from benchmarks.admission_model import FLOAT32, LEAN, Cluster, WalkIns, play
from layerfold.protocol.settings import RoundSettings
from tests.kit.pressure import round_of_uneven_commits

USUAL = RoundSettings()


def p99_s(sizes_mb, servers, times_too_little, seed):
    cluster = Cluster(USUAL, servers, seed)
    cluster.sizes_mb = sizes_mb
    cluster.capacity_per_s = {"storage": USUAL.goal / USUAL.invite_s / times_too_little}
    return round(play(cluster, [WalkIns(cluster, 20)], 1)[0].receipt_p99_s, 1)


if __name__ == "__main__":
    with multiprocessing.Pool() as pool:
        for case in (1.1, 0.7), (1.5, 0.4), (3, 0.4):
            phones = pool.starmap(round_of_uneven_commits, [(*case, seed) for seed in range(8)])
            print(f"median and sigma {case}: {sorted(phones)} of 600", flush=True)
        for case in (LEAN, 3, 10), (FLOAT32, 3, 3), (LEAN, 16, 2):
            waits_s = pool.starmap(p99_s, [(*case, seed) for seed in range(4)])
            print(f"sizes, servers and times too little storage {case}: p99 {sorted(waits_s)} s", flush=True)
