"""A model of three layers on a noisy quadratic loss, whose settings and phones can change in any round."""

import msgspec
import numpy as np

from benchmarks.private_server import PrivateServer
from benchmarks.server import Server
from layerfold.learning.state import decode_state
from layerfold.privacy import gaussian
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.privacy import Budget
from layerfold.protocol.settings import RoundSettings

KINDS = "block", "block", "head"
ABLE, CHEAP = Profile(9), Profile(9, 1)


def phones(makers, each, profile=ABLE):
    return [(maker, profile) for maker in makers] * each


class Course:
    def __init__(self, seed=0, kinds=KINDS, distances=1.0):
        layers = (Layer(f"l{i}", (TensorSpec(f"w{i}", (8, 16)),), kind) for i, kind in enumerate(kinds))
        fixed, shape = np.random.default_rng(1), (len(kinds), 128)
        self.best = (0.1 * fixed.standard_normal(shape).T * distances).T
        self.steepness = np.exp(fixed.uniform(-5, 0, shape))
        self.server = Server(Layout(tuple(layers)), list(np.zeros(shape, np.float32)), RoundSettings())
        self.rng = np.random.default_rng(seed)
        self.worst_lag = 0.0
        """The most by which what shipped has been worse than the trained weights."""
        self.now = {"optimiser": "muon", "rate": 3e-5, "steps": 4, "window": 128, "phones": phones("abc", 2)}

    def play(self, rounds, **changes):
        now = self.now = self.now | changes
        recipe, server = {name: now[name] for name in ("rate", "steps", "window")}, self.server
        settings = {"quorum": 2, "recipe": recipe, "learning": {"optimiser": now["optimiser"]}}
        server.settings = msgspec.convert(settings, RoundSettings)
        server.open()
        for _ in range(rounds):
            server.close(
                [
                    server.count(
                        maker, profile, now["steps"], dict(enumerate(own[profile.reach :], profile.reach))
                    )
                    for (maker, profile), own in zip(now["phones"], self._deltas(), strict=True)
                ]
            )
            self.worst_lag = max(self.worst_lag, self.loss(server.shipped) - self.loss())
        return self

    def _deltas(self):
        pull = self.steepness * (self.best - self.server.weights)
        noises = 0.1 * self.rng.standard_normal((len(self.now["phones"]), *pull.shape))
        return (self.now["rate"] * self.now["steps"] * (pull + noises)).astype(np.float32)

    def play_privately(self, rounds):
        """A whole period, on the top two layers. The phones stand for 5,000."""
        server = self.server
        budget = Budget(epsilon=8, rounds=rounds, layers=2)
        private = PrivateServer(budget, 0, server.layout, server.weights, server.settings).after(server)
        period, layers = private.private.period, private.private.layers
        length = 5000 * (period.norm << period.shift) / (gaussian.VARIANCE * len(layers)) ** 0.5
        receipt = Receipt(0, "a", "", "", 1, ABLE, tuple(CountedLayer(i, 0.0, 1, 0.0, 0) for i in layers))
        for _ in range(rounds):
            deltas = self._deltas()
            means = (deltas / np.linalg.norm(deltas, axis=2, keepdims=True)).mean(axis=0)
            private.totals = list(means * np.float32(length))
            private.close([receipt] * len(deltas))
        server.state = private.state
        return self.play(0)

    def version(self):
        server = self.server
        state = msgspec.json.encode(server.state)
        return np.array(server.weights), np.array(server.shipped), tuple(server.ages), state

    def take(self, version):
        """As `revert`, `adopt` and `init --from` do: all that a version keeps, but the optimiser's state."""
        weights, shipped, ages, state = version
        server = self.server = Server(self.server.layout, list(weights.copy()), self.server.settings)
        server.shipped, server.ages, server.state = list(shipped), list(ages), decode_state(state)
        return self.play(0)

    def loss(self, weights=None):
        """As a share of the untrained model's."""
        off = self.best - (self.server.weights if weights is None else weights)
        return (self.steepness * off**2).sum() / (self.steepness * self.best**2).sum()

    def step_lengths(self, rounds):
        """By layer: their mean over so many more rounds."""
        path = [np.array(self.play(min(count, 1)).server.weights) for count in range(rounds + 1)]
        return np.linalg.norm(np.diff(path, axis=0), axis=2).mean(axis=0)
