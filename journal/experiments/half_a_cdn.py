"""The share of what a CDN carries that a round counts, once it has fallen. 99 is the old rule.

python journal/experiments/half_a_cdn.py SLACK
"""

import sys

sys.path.insert(0, ".")
from benchmarks.admission_model import LEAN, Cluster, WalkIns, play
from layerfold.aggregator.admission import flight
from tests.kit.arrivals import SMALL

NEEDED_PER_S = 1000 / 180


def second_round(seed, per_s, slowness=0.5):
    vars(cluster := Cluster(SMALL, 2, seed)).update(sizes_mb=LEAN, slowness=0.5, capacity_per_s={"cdn": 1000})
    play(cluster, crowds := [WalkIns(cluster, 16)], 1)
    cluster.capacity_per_s, cluster.slowness = {"cdn": per_s}, slowness
    return play(cluster, crowds, 1)[0]


flight._SLACK, seeds = float(sys.argv[1]), range(20, 32)
for part in 2, 3, 5:
    per_s = NEEDED_PER_S / part
    print(
        f"1/{part}:", *sorted(f"{second_round(seed, per_s).counted / (per_s * 275):4.0%}" for seed in seeds)
    )
for slowness in 0.5, 0.75, 1:
    rounds = [second_round(seed, 1000, slowness) for seed in seeds[:4]]
    print(f"sound, slowness {slowness}:", *(f"{one.counted} in {one.seconds:.0f} s;" for one in rounds))
for slowness in 1, 1.5:
    vars(cluster := Cluster(SMALL, 2, 20)).update(sizes_mb=LEAN, slowness=0.5, capacity_per_s={"cdn": 1000})
    play(cluster, crowds := [WalkIns(cluster, 16)], 1)
    cluster.slowness = slowness
    print(f"five rounds at slowness {slowness}:", *(one.counted for one in play(cluster, crowds, 5)))
