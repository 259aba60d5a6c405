"""The servers' side of a round in one process, decided by the product's own policy and optimiser.

Only the network and the fixed-point sums are left out. The mean is taken in floating point.
"""

import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from msgspec import Struct, field

from layerfold.learning import fixed_point, optimiser
from layerfold.learning.policy import Policy
from layerfold.learning.rates import Rule
from layerfold.learning.state import initial_state
from layerfold.protocol.layout import Layout
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import Floats


class Server:
    """Steps `weights`, one flat array for each layer, in place. The receipts of `count` go to `close`."""

    has_feedback = True

    def __init__(self, layout: Layout, weights: Sequence[Floats], settings: RoundSettings) -> None:
        self.layout, self.weights, self.settings = layout, weights, settings
        self.state = initial_state(layout)
        self.rates = [0.0] * len(weights)
        """What each layer last stepped with."""
        self.last_rules: dict[int, Rule] = {}
        self.shipped = list(weights)
        """What a release would have."""
        self.optimiser_states = [{} for _ in weights]
        self.steps, self.ages = [0] * len(weights), [0] * len(weights)
        self.totals = [np.zeros_like(each) for each in weights]
        self.open()

    def open(self) -> None:
        self.policy = Policy(self.state, self.layout, self.settings)
        self.receipts: Sequence[Receipt] = ()
        for total in self.totals:
            total.fill(0)

    def count(self, maker: str, profile: Profile, examples: int, deltas: Mapping[int, Floats]) -> Receipt:
        """Overwrites `deltas`."""
        counted = []
        for layer, delta in deltas.items():
            norm = math.sqrt(delta @ delta)
            if math.isfinite(norm):  # Servers refuse the rest, which only a diverged run sends.
                weight, meter = self.policy.weight(maker, profile, layer, examples), self.policy.meter(layer)
                values = [(delta.data.cast("B"), len(delta), 1.0)]
                found = fixed_point.scale(layer, values, 1, 1.0, meter).counted
                delta *= weight * min(1, self.policy.clip(layer) / (norm or 1))
                self.totals[layer] += delta
                counted.append(
                    CountedLayer(layer, norm, weight, 0.0, 0, found.agreement, found.recent_agreement)
                )
        return Receipt(0, maker, "", "", examples, profile, tuple(counted))

    def means(self) -> dict[int, Floats]:
        """Of the layers that reached the quorum."""
        weights = [[] for _ in self.weights]
        for receipt in self.receipts:
            for counted in receipt.layers:
                weights[counted.layer].append(counted.weight)
        applied = (index for index, each in enumerate(weights) if len(each) >= self.settings.quorum)
        return {index: self.totals[index] / float(sum(weights[index])) for index in applied}

    def rules(self) -> list[Rule]:
        return self.policy.rules(self.receipts)

    def close(self, receipts: Sequence[Receipt], each: Callable = map) -> None:
        """`each` may be a pool's `map`."""
        self.receipts = receipts
        means, rules = self.means(), self.rules()
        self.last_rules = {index: rules[index] for index in means}

        def step(index: int):
            weights, self.optimiser_states[index], self.rates[index], pace = optimiser.step(
                self.settings.learning,
                self.layout.layers[index],
                self.weights[index],
                means[index],
                self.optimiser_states[index],
                self.steps[index],
                rules[index],
            )
            age = optimiser.age_after(self.ages[index], pace)
            if not self.has_feedback and self.settings.learning.optimiser != "mean":
                age = self.steps[index] + 1
            self.ages[index] = age
            average = optimiser.averaged(self.shipped[index], weights, age)
            self.weights[index][:] = weights
            self.shipped[index] = self.weights[index] if average is None else average
            self.steps[index] += 1
            return index, pace

        self.state = self.policy.advance(self.receipts, dict(each(step, means)))
        self.open()


class Plan(Struct, frozen=True, kw_only=True):
    """What a study's run says about the servers."""

    rounds: int = 100
    fixed_rate: float = 0.0
    """The blocks' rate. 0 leaves every rate to the product's feedback."""
    fixed_head_rate: float = 0.0
    """0 is the same as the blocks'."""
    warm_up: int = 0
    fade: bool = False
    """The fixed rates fall linearly to 0."""
    learning: LearningSettings = field(default_factory=LearningSettings)

    def server(self, layout: Layout, weights: Sequence[Floats], settings: RoundSettings) -> Server:
        arguments = layout, weights, settings
        return FixedRates(self, *arguments) if self.fixed_rate else Server(*arguments)


class FixedRates(Server):
    """For baselines. `reach_power` still slows the blocks that few phones reach."""

    has_feedback = False

    def __init__(self, run: Plan, *arguments) -> None:
        super().__init__(*arguments)
        self._run = run

    def rules(self) -> list[Rule]:
        run, done = self._run, self.state.rounds
        factor = min(1, (done + 1) / (run.warm_up + 1)) * (1 - done / run.rounds if run.fade else 1)
        reaches = np.array([receipt.profile.reach for receipt in self.receipts])
        return [
            Rule(factor * (run.fixed_head_rate or run.fixed_rate))
            if layer.kind == "head"
            else Rule(factor * run.fixed_rate * float(np.mean(reaches <= index)) ** run.learning.reach_power)
            for index, layer in enumerate(self.layout.layers)
        ]
