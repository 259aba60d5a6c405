"""Private rounds, with the product's plan, layers, turns, noise, step and account, but sums of floats.

Noise does not shrink with the cohort, so a small cohort would show only noise. Each phone that is drawn
therefore stands for several, up to `Run.cohort`. Epsilon is then that of a round of so many real phones.
"""

import numpy as np
from msgspec.structs import replace

from benchmarks.private_server import PrivateServer
from benchmarks.server import Server
from benchmarks.text_study.rounds import Curve, Training
from layerfold.protocol.privacy import Budget
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.tickets import phone_key
from layerfold.protocol.weights import Floats
from layerfold.sim.phones.population import Phone


class Private(Training):
    def make_server(self, weights: list[Floats], settings: RoundSettings) -> Server:
        run = self.run
        budget = Budget(epsilon=run.epsilon, rounds=run.rounds, layers=run.open_layers)
        return PrivateServer(budget, run.seed, run.cohort / run.phones, self.layout, weights, settings)

    def train(self, workers: int, name: str = "") -> Curve:
        return replace(super().train(workers, name), epsilon=self.server.base.privacy.epsilon)

    def sample(self, number: int) -> list[Phone]:
        turns, drawn = self.server.private.turns, self.population.sample(2 * self.run.phones, number)
        rested = [phone for phone in drawn if not turns.rounds_to_wait(phone_key(phone.maker, phone.name))]
        self.server.phones = rested[: self.run.phones]
        return self.server.phones

    def _choose(self, phone: Phone, rng: np.random.Generator) -> list[int]:
        most = self.server.settings.max_layers
        return list(self.server.private.assign(phone_key(phone.maker, phone.name), phone.profile, most, ()))
