"""The servers of private rounds, with the product's plan, noise, step and account, but sums of floats."""

import math
from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from benchmarks.server import Server
from layerfold.learning import optimiser
from layerfold.privacy import gaussian
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol.messages import Manifest, Receipt
from layerfold.protocol.privacy import Budget
from layerfold.protocol.receipt_table import Table
from layerfold.trust.seal import SealKey


class PrivateServer(Server):
    def __init__(self, budget: Budget, seed: int, *arguments) -> None:
        super().__init__(*arguments)
        self._key = SealKey(seed.to_bytes(32))
        self.base = Manifest(
            version=0,
            previous=None,
            layout=self.layout,
            layers=self.rates,
            frozen=None,
            learning=None,
            round=None,
        )
        self.private = PrivateRound(budget, self.base, self.state, {})

    def after(self, plain: Server) -> "PrivateServer":
        """Goes on from a plain server's rounds. The two then share all but `state`."""
        self.optimiser_states, self.shipped = plain.optimiser_states, plain.shipped
        self.state, self.steps, self.ages = plain.state, plain.steps, plain.ages
        self.base = replace(self.base, version=plain.state.rounds)
        self.private = PrivateRound(self.private.budget, self.base, self.state, {})
        return self

    def close(self, receipts: Sequence[Receipt], each: Callable = map) -> None:
        private, counts = self.private, Counter(one.layer for receipt in receipts for one in receipt.layers)
        spent, _ = private.spending(Table.of([]))

        def step(index: int):
            noise = private.noise(self._key, spent.noise_id, index) / math.sqrt(gaussian.VARIANCE)
            noised = self.totals[index] + noise.astype(np.float32)
            weights, self.optimiser_states[index], self.rates[index], pace = private.step(
                index, self.weights[index], noised, self.optimiser_states[index]
            )
            self.totals[index].fill(0)
            self.ages[index] = private.age
            average = optimiser.averaged(self.shipped[index], weights, private.age)
            self.weights[index][:] = weights
            self.shipped[index] = self.weights[index] if average is None else average
            self.steps[index] += 1
            return index, pace

        applied = [index for index, count in counts.items() if count >= self.settings.quorum]
        self.state = private.advance(dict(each(step, applied)))
        self.base = replace(self.base, version=self.base.version + 1, privacy=spent)
        self.private = PrivateRound(private.budget, self.base, self.state, {})
