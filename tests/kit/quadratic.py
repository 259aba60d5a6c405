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


def named_while_pushing(pushes, layers, seed):
    """The makers that are named after each round. The first adds that round's multiple of one direction."""
    rng, found = np.random.default_rng(seed), []
    layout = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"w{i}", (16, 64)),)) for i in range(layers)))
    server = Server(layout, list(np.zeros((layers, 1024), np.float32)), RoundSettings(quorum=4))
    best, direction = rng.standard_normal((2, layers, 1024), np.float32)
    for push in pushes:
        deltas = 0.1 * best - server.weights + rng.standard_normal((180, layers, 1024), np.float32)
        deltas[:20] += push * direction
        server.close(
            [server.count(f"m{i // 20}", ANY, 1, dict(enumerate(own))) for i, own in enumerate(deltas)]
        )
        found.append([concern.maker for concern in server.policy.concerns()])
    return found
