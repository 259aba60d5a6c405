"""Private rounds in which every phone is simulated. Who has had a turn is not followed."""

import math

import numpy as np

from benchmarks.long_study.model import LAYERS
from benchmarks.long_study.rounds import Training
from benchmarks.private_server import PrivateServer
from layerfold.privacy import gaussian
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.privacy import Budget

_TINY = 1e-12
"""Clipping to this and scaling up gives every update the same norm."""


class Private(Training):
    def make_server(self, *arguments) -> PrivateServer:
        run = self.run
        budget = Budget(
            epsilon=run.epsilon,
            rounds=run.budget_rounds or run.rounds,
            turns=run.turns,
            layers=run.open_layers,
        )
        return PrivateServer(budget, run.seed, 1, *arguments)

    def round(self, number: int, kinds: np.ndarray, tokens: np.ndarray) -> None:
        private = self.server.private
        prices = np.where(np.isin(range(LAYERS), private.layers), 0, np.inf)
        chosen = self.choose(kinds, np.tile(prices, (len(kinds), 1)))
        length = (private.period.norm << private.period.shift) / math.sqrt(gaussian.VARIANCE)
        shares = chosen * length / np.sqrt(chosen.sum(axis=1, keepdims=True)) / _TINY
        trained = self.model.train(tokens, shares, np.full(LAYERS, _TINY))
        for total, found in zip(self.server.totals, self.model.by_layer(trained.total), strict=True):
            total[:] = found
        counted = tuple(CountedLayer(layer, 0.0, 1, 0.0, 0) for layer in private.layers)
        self.server.close([Receipt(0, "", "", "", 1, Profile(LAYERS), counted)] * self.server.settings.quorum)
