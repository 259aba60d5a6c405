"""Climbs from one rule to better ones in the quick model."""

import random, sys, time
from multiprocessing import Pool
from journal.experiments.doors.quick import STUDY, Window, table

CHOICES = dict(
    first=[16, 32],
    A=[2, 2.5, 3],
    Amax=[16, 18, 21],
    k=[2, 2.5, 3, 4],
    g=[3, 5, 8, 12, 20],
    add=[0, 1],
    dead=[1, 0.85, 0.7],
    reset=[2, 4, 999],
    few=[1, 2, 4],
    ratio=[1, 2, 3, 4],
    all=[0, 1],
    steer=[1, 2, 99],
    mr=[1, 2, 4, 8, 16],
    least=[2, 4, 8],
    ml=[1, 2, 4],
    l1=[4, 6, 8],
    l2=[0.3, 0.5, 0.9],
    line=[5, 10],
    quick=[-9, 0.5, 0.9],
    arr=[0, 0.5, 1],
    sen=[0, 0.2],
    stall=[0.75, 1, 1.5, 99],
    caution=[0.7, 1, 1.5],
)


def run(p):
    return (*table(Window, p, range(5)), p)


if __name__ == "__main__":
    best, end = (
        STUDY | dict(Amax=24, steer=2, line=10, quick=0.5, arr=1, caution=0.7, ks=2) | eval(sys.argv[2]),
        time.time() + float(sys.argv[1]),
    )
    with Pool(3) as pool:
        top = run(best)
        print(*top[:2], flush=True)
        while time.time() < end:
            changes = [
                {
                    k: random.choice([v for v in CHOICES[k] if v != top[2][k]])
                    for k in random.sample(list(CHOICES), 2)
                }
                for _ in range(6)
            ]
            found = pool.map(run, [top[2] | c for c in changes])
            for c, f in zip(changes, found):
                if f[0] < top[0]:
                    top = f
                    print(f"{f[0]:.2f}", c, flush=True)
        print(top[2], *table(Window, top[2], range(10, 30)), sep="\n")
