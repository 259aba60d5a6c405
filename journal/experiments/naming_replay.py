"""Replays the rule that names a maker for pushing to and fro. It moves no weight, so a replay is exact.

    python -m journal.experiments.naming_replay record EVIDENCE.npz JOB    # a job of learning_variants.py
    python -m journal.experiments.naming_replay replay EVIDENCE.npz [MULTIPLE...]

Swings are multiplied by each multiple, so 1 is the product and 0 is the rule of release 0.6.0.
`results/naming.npz` has the runs of journal/bugs/honest-makers-were-named-in-large-rounds.md.
"""

import sys
from unittest import mock

import numpy as np

from layerfold.learning import leans, policy
from layerfold.learning.cohort import Cohort
from layerfold.sim.phones.population import MAKERS

SCALE = 1000
"""Evidence is in thousandths of a usual norm, which suits float16."""


def evidence(number, cohort, pushes):
    """By maker: its lean, that lean's deviation, its swing and the round, for both samples."""
    found = np.zeros((len(MAKERS), 4, 2))
    lean, variance = pushes.recent_leans.swapaxes(0, 1)
    rows = [MAKERS.index(name) for name in cohort.makers]
    found[rows, :3] = SCALE * np.stack([lean, np.sqrt(variance), pushes.recent_swings], axis=1)
    found[:, 3] = number
    return found.astype(np.float16)


def record(path, job):
    from journal.experiments import learning_variants  # It needs PyTorch.

    rounds, advance = [], policy.Policy.advance

    def noting(self, receipts, paces):
        cohort = Cohort.of(receipts, len(self._layers))
        rounds.append(evidence(self._state.rounds + 1, cohort, self._pushes(cohort)))
        return advance(self, receipts, paces)

    with mock.patch.object(policy.Policy, "advance", noting):
        learning_variants.train(job)
    np.savez_compressed(path, **{job.replace("/", " "): rounds})


def named(rounds, multiple):
    """By maker: in how many rounds."""
    reversals, swings, counts = np.zeros((len(MAKERS), 4)), np.zeros((len(MAKERS), 2)), 0
    for lean, deviation, swing, number in rounds.astype(float).swapaxes(1, 2):
        swings = leans.swings(swings, multiple * swing / SCALE)
        recent = np.stack([lean / SCALE, (deviation / SCALE) ** 2], axis=1)
        reversals = leans.reversals(reversals, recent, swings, number[:, 0] > leans.settled_after(1))
        counts += leans.is_reversing(reversals, swings)
    return counts


if __name__ == "__main__":
    if sys.argv[1] == "record":
        record(*sys.argv[2:])
    else:
        for name, rounds in np.load(sys.argv[2]).items():
            multiples = map(float, sys.argv[3:] or (0, 1))
            print(
                f"{name}, {len(rounds)} rounds:", *(f"{each:g}: {named(rounds, each)}" for each in multiples)
            )
