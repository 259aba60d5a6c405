"""A model of three layers on a noisy quadratic loss, whose settings and phones can change in any round."""

import msgspec
import numpy as np

from benchmarks.server import Server
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Profile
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
        self.now = {"optimiser": "muon", "rate": 3e-5, "steps": 4, "phones": phones("abc", 2)}

    def play(self, rounds, **changes):
        now = self.now = self.now | changes
        recipe, server = {"rate": now["rate"], "steps": now["steps"]}, self.server
        settings = {"quorum": 2, "recipe": recipe, "learning": {"optimiser": now["optimiser"]}}
        server.settings = msgspec.convert(settings, RoundSettings)
        server.open()
        for _ in range(rounds):
            pull = self.steepness * (self.best - server.weights)
            noises = 0.1 * self.rng.standard_normal((len(now["phones"]), *pull.shape))
            deltas = (now["rate"] * now["steps"] * (pull + noises)).astype(np.float32)
            server.close(
                [
                    server.count(
                        maker, profile, now["steps"], dict(enumerate(own[profile.reach :], profile.reach))
                    )
                    for (maker, profile), own in zip(now["phones"], deltas, strict=True)
                ]
            )
        return self

    def loss(self, weights=None):
        """As a share of the untrained model's."""
        off = self.best - (self.server.weights if weights is None else weights)
        return (self.steepness * off**2).sum() / (self.steepness * self.best**2).sum()

    def step_lengths(self, rounds):
        """By layer: their mean over so many more rounds."""
        path = [np.array(self.play(min(count, 1)).server.weights) for count in range(rounds + 1)]
        return np.linalg.norm(np.diff(path, axis=0), axis=2).mean(axis=0)
