"""Random changes in mid-training, on the narrow transformer and real text: journal/random-changes.md.

python -m journal.experiments.random_changes SEED...
"""

import copy
import os
import random
import sys

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.private_server import PrivateServer
from benchmarks.server import Server
from benchmarks.study import paired, rounds, suite
from benchmarks.study.private import Private
from benchmarks.study.run import Run
from layerfold.protocol.privacy import Budget
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.phones.population import MAKER_SHARES

CHOICES = {"rate": [3e-6, 1e-3], "optimiser": ["momentum", "adam", "muon"], "goal": [96, 320], "gone": [3, 5]}


class Changing(rounds.Training):
    def __init__(self, seed):
        super().__init__(Run(**suite.NARROW | {"seed": seed, "scored_windows": 128, "cohort": 5000}))
        self.now = {"rate": 3e-5, "optimiser": "muon", "goal": 192, "gone": -1}
        self.whole = copy.copy(self.fleet)
        self._score(0)

    def uploads(self, *arguments):
        is_private = isinstance(self.server, PrivateServer)
        return (Private if is_private else rounds.Training).uploads(self, *arguments)

    def play(self, count, **changes):
        now = self.now = self.now | changes
        rounds.PHONE_RATE, self.run = now["rate"], replace(self.run, phones=now["goal"])
        staying = np.resize(np.flatnonzero(self.whole.writer != now["gone"]), rounds.FLEET)
        self.fleet.kind, self.fleet.writer = self.whole.kind[staying], self.whole.writer[staying]
        settings = {"quorum": 4, "recipe": {"rate": now["rate"]}, "learning": {"optimiser": now["optimiser"]}}
        self.server.settings = msgspec.convert(settings, RoundSettings)
        self.server.open()
        for _ in range(count):
            number = self.progress.done = max(0, self.progress.done) + 1
            self._play(number)
            if number % 5 == 0:
                self._score(number)
        return self

    def play_privately(self, count):
        plain, budget = self.server, Budget(epsilon=8, rounds=300)
        self.server = PrivateServer(budget, 0, plain.layout, plain.weights, plain.settings).after(plain)
        plain.state, self.server = self.play(count).server.state, plain

    def version(self):
        server = self.server
        return copy.deepcopy((server.weights, server.shipped, server.ages, server.state))

    def take(self, version):
        weights, *rest = copy.deepcopy(version)
        server = self.server = Server(self.server.layout, weights, self.server.settings)
        server.shipped, server.ages, server.state = rest
        return self


def main(seed):
    rng, changed, versions, story = random.Random(seed), Changing(seed), [], []
    changed.play(rng.choice([5, 30, 80]))
    for kind in rng.sample([*CHOICES, "private", "revert", "copy"], 7):
        versions.append(changed.version())
        count, value = rng.choice([5, 10, 40]), rng.choice(CHOICES.get(kind, [""]))
        story.append(f"{changed.progress.done}:{kind}{value}")
        if kind == "private":
            changed.play_privately(count)
        elif kind in CHOICES:
            changed.play(count, **{kind: value})
        else:
            changed.take(rng.choice(versions) if kind == "revert" else versions[-1]).play(count)
    curve = changed.play(50).progress.curve
    twin = Changing(seed).play(changed.server.state.rounds, **changed.now).progress.curve
    lags = curve.overall - np.dot(curve.raw_losses, MAKER_SHARES)
    gains, worst = f"{curve.gain():.3f} of {twin.gain():.3f}", curve.rounds[lags.argmax()]
    print(f"seed {seed}: gained {gains}, lag {lags.max():.3f} in round {worst}", *story, flush=True)


if __name__ == "__main__":
    paired.share_samples()
    for each in sys.argv[1:]:
        main(int(each))
