"""Other ways for phones to choose layers, under the product's weights and step. journal/ablations.md has the
results.

    python -m journal.experiments.choice_rivals top greedy consistent
"""

import sys

import numpy as np

from benchmarks.study import rounds
from benchmarks.study.engine import Terms
from benchmarks.study.run import Run
from journal.experiments.learning_variants import SETTINGS


def consistent(gains, budgets, strength=1.0):
    """The most squared norm, less the pairwise differences of the phones' choices. Phones answer in turn."""
    gains, chosen, counts = gains / gains.mean(), np.zeros_like(gains), np.zeros(gains.shape[1])
    for phone in list(range(len(gains))) * 4:
        counts -= chosen[phone]
        chosen[phone] = 0
        chosen[phone, np.argsort(-gains[phone] - strength * counts / len(gains))[: budgets[phone, 0]]] = 1
        counts += chosen[phone]
    return chosen


RULES = {
    "top": lambda norms, budgets: rounds.best(np.indices(norms.shape)[1], budgets),
    "greedy": rounds.best,
    "consistent": lambda norms, budgets: consistent(norms**2, budgets),
}


class Rival(rounds.Training):
    def uploads(self, number, kinds, tokens):
        norms = np.zeros((len(kinds), self.layers))

        def note(some, found):
            norms[some] = found
            return np.zeros((2, *found.shape))

        self.engine.train(tokens, np.zeros(len(kinds), int), note, Terms(np.ones(self.layers)))
        self._chosen = self.rule(norms, self.fleet.budgets[kinds, None])
        return super().uploads(number, kinds, tokens)

    def luck(self, number, phones):
        """So great that it decides."""
        return 1000.0 * self._chosen


if __name__ == "__main__":
    for name in sys.argv[1:]:
        training = Rival(Run(**SETTINGS["calm"], choice="random"))
        training.rule = RULES[name]
        curve = training.train(name)
        print(name, f"gained {curve.gain():.3f}", curve.fewest[-1])
