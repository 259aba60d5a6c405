"""A rival to remembering what each phone was told, in the same model. See ../nagging.md.

Every phone has a slot, which is a keyed function of its name and comes round once in every wait. Its lot is
the time since its last slot, and it is told to come at the next. No server remembers anything of it.

From the root: `python -m journal.experiments.admission_keyed_slots`.
"""

import math
from collections import Counter

import numpy as np
from msgspec.structs import replace

from benchmarks.admission import USUAL
from benchmarks.admission_model import DAY_S, MAKERS, TICK_S, Cluster, Fleet, play
from layerfold.aggregator.admission.gate import Admission

PHONES, NAGGING = 300_000, 20
PERIOD_S = PHONES / 20
"""Given, so that all servers agree on it. A real one would move with the fleet, and every slot with it."""


def since_slot(applicant, now_s):
    return (now_s / PERIOD_S + applicant.mark / 2**64) % 1


class KeyedSlots(Admission):
    def refusal(self, view, book, applicant, now_s):
        luck = applicant.luck._replace(lot=since_slot(applicant, now_s))
        return super().refusal(view, book, applicant._replace(luck=luck), now_s)

    def send_away_s(self, view, book, applicant, is_genuine, now_s):
        # A little after the slot, so that the lots of punctual phones differ.
        return (1 - since_slot(applicant, now_s)) * PERIOD_S + 30 * applicant.luck.wait


def turns(rule, awake_hours):
    cluster = Cluster(replace(USUAL, goal=2500, quorum=10), 3, rule=rule)
    fleet = Fleet(cluster, PHONES, awake_hours)

    def nag():
        if (phone := round(cluster.now_s / TICK_S) % 60) < NAGGING:
            cluster.check_in(MAKERS[phone % 9], f"nagging{phone}")

    play(cluster, [fleet], 2)
    rounds = play(cluster, [fleet], seconds=DAY_S, each_tick=nag)
    counts = Counter(name for one in rounds for name in one.names)
    hours, each = np.array(fleet.hours), np.array([counts[phone] for phone in range(PHONES)])
    by_hours = {hour: round(each[hours == hour].mean().item(), 2) for hour in sorted(set(awake_hours))}
    nagging = math.fsum(counts[f"nagging{phone}"] for phone in range(NAGGING)) / NAGGING
    fill = np.mean([one.counted / one.goal for one in rounds])
    print(f"{rule.__name__}: {fill:.0%} of the goal; turns by hours awake {by_hours}; nagging {nagging:.2f}")


if __name__ == "__main__":
    for awake_hours in (2, 6, 6, 10, 10, 10, 24), (24,):
        for rule in KeyedSlots, Admission:
            turns(rule, awake_hours)
