"""Minutes a year without receipts for three sites, by when a silent node's vote is taken.

`python -m journal.experiments.when_to_suspend [YEARS]`. It uses the faults of `waits_by_design.py`, simulates
the rules, and runs no node. A removal is safe at any moment, so every policy here is safe.

- `after_s`: the silence after which the vote goes.
- `at_a_stop`: it also goes when another node is told to stop. The mixes' restarts are all of that kind.
- `learns`: the silence is six hours once six cuts of ten minutes have ended within 30 days, as in `grace.py`.
"""

import heapq
import itertools
import math
import statistics
import sys
from typing import NamedTuple

from journal.experiments.waits_by_design import HOUR_S, MIXES, SITES, USUAL, YEAR_S, Fault, schedule
from layerfold.storage.node.etcd import grace


class Policy(NamedTuple):
    after_s: float
    at_a_stop: bool = False
    learns: bool = False


POLICIES = {
    "never": Policy(math.inf),
    "40 s": Policy(40),
    "at a stop": Policy(math.inf, True),
    "1 h, or a stop": Policy(HOUR_S, True),
    "6 h, or a stop": Policy(6 * HOUR_S, True),
    "learns": Policy(40, learns=True),
    "learns, or a stop": Policy(40, True, True),
}


def waited_s(policy, events, operator_s):
    """With most sites in reach, and with most out of reach."""
    down, cut, silent_since_s, cuts_ended_s = [0] * 3, [0] * 3, [None] * 3, []
    running, voters, stalled_since_s = set(SITES), set(SITES), None
    waits_s, last_s, blame, timers = [0.0, 0.0], 0.0, None, []
    near, pending = set(SITES), iter(events)
    event = next(pending)
    while event:
        if timers and timers[0] < event[0]:
            now_s = heapq.heappop(timers)
        else:
            (now_s, kind, site, step), event = event, next(pending, None)
            if policy.at_a_stop and (kind, step, blame) == ("restart", 1, None) and site in near:
                voters = set(near)
            (cut if kind == "cut" else down)[site] += step
            if (kind, step, cut[site]) == ("cut", -1, 0) and now_s - silent_since_s[site] >= grace.LONG_CUT_S:
                cuts_ended_s = [*cuts_ended_s, now_s][-grace.MANY_CUTS :]
            if event and event[0] == now_s:
                running -= {one for one in SITES if down[one]}
                continue
        if blame is not None:
            waits_s[blame] += now_s - last_s
        last_s = now_s
        running -= {one for one in SITES if down[one]}
        near = {one for one in SITES if not (down[one] or cut[one])}
        for one in SITES:
            if one in near:
                silent_since_s[one] = None
            elif silent_since_s[one] is None:
                silent_since_s[one] = now_s
                heapq.heappush(timers, now_s + min(policy.after_s, YEAR_S) + 1e-3)
                heapq.heappush(timers, now_s + grace.AMID_CUTS_S + 1e-3)
        is_told = stalled_since_s is not None and now_s - stalled_since_s >= operator_s
        if len(running & near & voters) >= 2 or voters <= near or (is_told and len(near) == 2):
            voters = near if len(voters) == 2 else voters
            running, stalled_since_s, blame = running | near, None, None
            is_amid_cuts = policy.learns and grace.has_many_cuts(cuts_ended_s, now_s)
            after_s = grace.AMID_CUTS_S if is_amid_cuts else policy.after_s
            if any(s is not None and now_s - s >= after_s for s in silent_since_s):
                voters = set(near)
        else:
            blame = int(len(near) < 2)
            if stalled_since_s is None and not blame:
                stalled_since_s = now_s
                heapq.heappush(timers, now_s + min(operator_s, YEAR_S) + 1e-3)
    return waits_s


def main(years, seeds=(21, 22, 23)):
    mixes = MIXES | {"monthly cuts": USUAL | {"cut": Fault(20, HOUR_S / 2)}}
    print("| Faults | Operator | Unavoidable |", " | ".join(POLICIES), "|")
    for (name, mix), operator_s in itertools.product(mixes.items(), (math.inf, HOUR_S)):
        schedules = [schedule(mix, years, seed) for seed in seeds]
        waits_s = [[waited_s(policy, one, operator_s) for one in schedules] for policy in POLICIES.values()]
        means_s = [statistics.mean(one[1] for one in waits_s[0])]
        means_s += [statistics.mean(map(sum, runs)) for runs in waits_s]
        minutes = [f"{one / years / 60:.1f}" for one in means_s]
        print(f"| {name} | {'in an hour' if operator_s == HOUR_S else 'never'} |", " | ".join(minutes), "|")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1000)
