"""Makers whose phones learn a quadratic loss."""

import numpy as np

from benchmarks.server import Server
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings

ANY = Profile(2)


class Crowd:
    """Nine makers of 20 phones learn a quadratic loss on one layer, through much noise."""

    def __init__(self, shape=(16, 64), spread=0.1, **learning):
        settings = RoundSettings(quorum=4, learning=LearningSettings(**learning))
        layout = Layout((Layer("only", (TensorSpec("w", shape),)),))
        self.server = Server(layout, [np.zeros(1024, np.float32)], settings)
        self._rng = np.random.default_rng(0)
        self._best = spread * self._rng.standard_normal(1024, np.float32)

    def play(self, rounds, push=0.0, noise=0, adds=0.0):
        """The first maker adds `push` times the clip along the trace and `adds`, or sends `noise`.

        Returns the others' gain.
        """
        server = self.server
        for _ in range(rounds):
            deltas = (self._best - server.weights[0]) + self._rng.standard_normal((180, 1024), np.float32)
            deltas[:20] += adds
            if noise:
                deltas[:20] = noise * self._rng.standard_normal((20, 1024), np.float32)
            if (trace := server.optimiser_states[0].get("trace")) is not None:
                deltas[:20] += push * server.policy.clip(0) * trace / np.linalg.norm(trace)
            server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
        return 1 - np.sum((self._best - server.weights[0]) ** 2) / np.sum(self._best**2)
