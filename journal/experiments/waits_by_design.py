"""Minutes a year without receipts for three sites, under four rules, on the same random faults.

`python journal/experiments/waits_by_design.py [YEARS]`. It simulates the rules, and runs no node. The rates
of the faults are guesses, so there are several mixes. A start itself takes no time here.

- today: a start without a quorum waits for every node.
- plain: a silent node's vote is suspended, and the two voters left can start by themselves.
- token: the same suspension, but one of the two voters holds a token in memory. While it runs, it may let the
  other restart, or go on with the returning third. It hands the token on before a planned restart.
- both: the plain rule, and any voter that ran on may go on with the third. It loses writes, and only shows
  what is out of reach.
"""

import heapq
import itertools
import math
import random
import sys
from typing import NamedTuple

YEAR_S, HOUR_S = 365 * 86400, 3600
SUSPEND_S = 40
SITES = range(3)
DESIGNS = "today", "plain", "token", "both"


class Fault(NamedTuple):
    a_year: float
    median_s: float


USUAL = {
    "restart": Fault(12, 60),
    "death": Fault(2, 4 * HOUR_S),
    "cut": Fault(4, 1200),
    "power": Fault(0.5, 600),
}
"""Each strikes every site by itself, but a power cut strikes all at once."""
MIXES = {
    "usual": USUAL,
    "long deaths": USUAL | {"death": Fault(1, 72 * HOUR_S)},
    "many long cuts": USUAL | {"cut": Fault(50, HOUR_S)},
    "the same, no restarts": USUAL | {"cut": Fault(50, HOUR_S), "restart": Fault(0, 60)},
    "many power cuts": USUAL | {"power": Fault(12, 600)},
}


def schedule(mix, years, seed):
    """Each event is (time, kind, site, 1 if the fault begins or else -1)."""
    chance, events = random.Random(seed), []
    for kind, (a_year, median_s) in mix.items():
        for sites in [SITES] if kind == "power" else [[site] for site in SITES]:
            for _ in range(round(a_year * years)):
                at_s, lasts_s = (
                    chance.uniform(0, years * YEAR_S),
                    chance.lognormvariate(math.log(median_s), 1),
                )
                events += [
                    (at_s + (step < 0) * lasts_s, kind, one, step) for one in sites for step in (1, -1)
                ]
    return sorted(events)


def waited_s(design, events, operator_s):
    """With most sites in reach, and with most out of reach, where no rule helps."""
    down, cut, silent_since_s = [0] * 3, [0] * 3, [None] * 3
    running, voters, stalled_since_s = set(SITES), set(SITES), None
    waits_s, last_s, blame, timers = [0.0, 0.0], 0.0, None, []
    pending, holder = iter(events), 0
    event = next(pending)
    while event:
        if timers and timers[0] < event[0]:
            now_s = heapq.heappop(timers)
        else:
            (now_s, kind, site, step), event = event, next(pending, None)
            (cut if kind == "cut" else down)[site] += step
            if (kind, site, step, blame) == ("restart", holder, 1, None):
                holder = min(voters - {site})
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
                heapq.heappush(timers, now_s + SUSPEND_S + 1e-3)
        ran_on = running & near & voters
        is_told = stalled_since_s is not None and now_s - stalled_since_s >= operator_s
        goes_on = len(ran_on) >= 2 or len(near) == 3 or (is_told and len(near) == 2)
        if len(voters) == 2 and len(near) == 2:
            if voters == near:
                goes_on |= design != "token" or holder in ran_on
            else:
                goes_on |= holder in ran_on if design == "token" else design == "both" and bool(ran_on)
        if goes_on:
            voters = near if len(voters) == 2 else voters
            running, stalled_since_s, blame = running | near, None, None
            if design != "today" and any(s is not None and now_s - s >= SUSPEND_S for s in silent_since_s):
                voters = set(near)
            holder = holder if holder in voters else min(voters)
        else:
            blame = int(len(near) < 2)
            if stalled_since_s is None and not blame:
                stalled_since_s = now_s
                heapq.heappush(timers, now_s + min(operator_s, YEAR_S) + 1e-3)
    return waits_s


def main(years):
    print("| Faults | Operator | Most out of reach |", " | ".join(DESIGNS), "|")
    for (name, mix), operator_s in itertools.product(MIXES.items(), (math.inf, HOUR_S)):
        events = schedule(mix, years, seed=1)
        waits_s = [waited_s(design, events, operator_s) for design in DESIGNS]
        minutes = [f"{one / years / 60:.2f}" for one in (waits_s[0][1], *(one[0] for one in waits_s))]
        print(f"| {name} | {'in an hour' if operator_s == HOUR_S else 'never'} |", " | ".join(minutes), "|")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 3000)
