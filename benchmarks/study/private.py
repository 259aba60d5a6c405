"""Private rounds, with the product's plan, noise, step and account. Who has had a turn is not followed.

Noise does not shrink with the cohort, so a small cohort would show only noise. Each phone that is drawn
may therefore stand for several, up to `Run.cohort`. Epsilon is then that of a round of so many real phones.
"""

import math
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.private_server import PrivateServer
from benchmarks.study.engine import Terms, Trained
from benchmarks.study.rounds import Training, best
from benchmarks.study.run import Curve
from layerfold.privacy import gaussian
from layerfold.protocol.privacy import Budget
from layerfold.protocol.weights import Floats


class Private(Training):
    def make_server(self, *arguments) -> PrivateServer:
        run = self.run
        rounds = run.budget_rounds or run.rounds
        budget = Budget(epsilon=run.epsilon, rounds=rounds, turns=run.turns, layers=run.open_layers)
        return PrivateServer(budget, run.seed, *arguments)

    def train(self, name: str = "", saved: Path | None = None) -> Curve:
        if saved:
            raise SystemExit("a private run cannot be saved: its account would be lost")
        return replace(super().train(name), epsilon=self.server.base.privacy.epsilon)

    def uploads(self, number: int, kinds: np.ndarray, tokens: np.ndarray) -> Trained:
        private, run = self.server.private, self.run
        is_open = np.where(np.isin(range(self.layers), private.layers), 0, -np.inf)
        scores = self.within_reach(kinds, is_open) + self.luck(number, len(kinds))
        chosen = best(scores, self.fleet.budgets[kinds, None])
        length = (private.period.norm << private.period.shift) / math.sqrt(gaussian.VARIANCE)
        lengths = chosen * length / np.sqrt(chosen.sum(axis=1, keepdims=True))

        def decide(some: slice, norms: Floats) -> tuple[np.ndarray, np.ndarray]:
            scales = np.where(norms > 0, lengths[some] / norms, 0)
            return scales, np.full(scales.shape, (run.cohort or run.phones) / run.phones)

        return self.engine.train(tokens, chosen.argmax(axis=1), decide, Terms(np.full(self.layers, np.inf)))
