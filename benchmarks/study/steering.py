"""Coverage against its target at 5,000 phones a round. Nothing is trained: gradient norms are drawn.

python -m benchmarks.study.steering   # prints the table of benchmarks/learning.md, and draws its plot
"""

from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import repeat

import numpy as np
from msgspec import Struct

from layerfold.learning.choice import choose
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.protocol.layout import Layer, Layout
from layerfold.protocol.messages import CountedLayer, Receipt
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.phones.population import Population, battery_costs

BLOCKS = 24
ROUNDS = 15
"""In each of a scenario's two phases."""
SETTINGS = RoundSettings()
SKEW = -1.3 * np.array(battery_costs(BLOCKS))
"""Left alone, 77% of phones train the top block, and under 1% the bottom."""
TOLERANCE = 0.25
SEEDS = (101, 102, 103)


@dataclass(frozen=True)
class Phase:
    tastes: np.ndarray
    """The log of each layer's gradient norm, less its cost in battery."""
    ignoring: float = 0.0
    """The share of phones that take no notice of prices."""
    sharpness: float = 1.0
    """How many times more strongly than `choose` the phones react to norms and prices."""


SCENARIOS = {
    "Popular layers move to the middle": (Phase(SKEW), Phase(np.roll(SKEW, -BLOCKS // 2))),
    "Popular layers move to the bottom": (Phase(SKEW), Phase(SKEW[::-1])),
    "30% ignore prices, then obey": (Phase(SKEW, ignoring=0.3), Phase(SKEW)),
    "All ignore prices, then obey": (Phase(SKEW, ignoring=1.0), Phase(SKEW)),
    "Phones react three times as strongly": (
        Phase(SKEW / 3, sharpness=3),
        Phase(SKEW[::-1] / 3, sharpness=3),
    ),
}


class Trace(Struct):
    """By round and layer."""

    counts: list[list[int]] = []
    targets: list[list[int]] = []

    def errors(self) -> np.ndarray:
        """The worst layer's distance from its target, in each round."""
        return np.abs(np.array(self.counts) / self.targets - 1).max(axis=1)

    def starved(self) -> np.ndarray:
        return np.min(self.counts, axis=1) < SETTINGS.quorum


def trace(phases: tuple[Phase, ...], seed: int, rounds: int = ROUNDS) -> Trace:
    """No round waits for its quorum here, so the prices do all of the work."""
    layout = Layout(tuple(Layer(f"blocks.{index}", ()) for index in range(BLOCKS)))
    population, rng = Population(seed=seed), np.random.default_rng(seed)
    state, traced = initial_state(layout), Trace()
    for number in range(len(phases) * rounds):
        phase = phases[number // rounds]
        policy = Policy(state, layout, SETTINGS)
        receipts = []
        for phone in population.sample(SETTINGS.goal, number):
            prices = np.array(policy.prices(phone.maker, phone.profile, (), late=False))
            prices *= phase.sharpness * (rng.random() >= phase.ignoring)
            norms = np.exp(phase.sharpness * rng.normal(phase.tastes, 0.3))
            layers = choose(layout, phone.profile, prices, norms, SETTINGS.max_layers, rng)
            counted = tuple(CountedLayer(layer, 1.0, 1, 0.0, 0) for layer in layers)
            receipts.append(Receipt(number, phone.maker, phone.name, "", 1, phone.profile, counted))
        chosen = [each.layer for receipt in receipts for each in receipt.layers]
        traced.counts.append(np.bincount(chosen, minlength=BLOCKS).tolist())
        traced.targets.append([round(target) for target in policy.targets(receipts)])
        state = policy.advance(receipts, {})
    return traced


def table(traces: Mapping[str, Sequence[Trace]]) -> None:
    print("\n| Steering | Phase | Rounds below Q | First round within 25% | From round 6: out, of, worst |")
    for name, each in traces.items():
        errors = np.reshape([trace.errors() for trace in each], (len(each), -1, ROUNDS))
        starved = np.reshape([trace.starved() for trace in each], errors.shape)
        for phase in range(errors.shape[1]):
            within, late = errors[:, phase] <= TOLERANCE, errors[:, phase, 5:]
            first = [int(row.argmax()) + 1 if row.any() else "never" for row in within]
            below = (np.flatnonzero(starved[:, phase].any(axis=0)) + 1).tolist()
            out = f"{(late > TOLERANCE).sum()}, {late.size}, {late.max():.0%}"
            print(f"| {name} | {phase + 1} | {below} | {first} | {out} |")


def main() -> None:
    from benchmarks.study import plots  # Tests need no matplotlib.

    with ProcessPoolExecutor() as pool:
        started = {name: pool.map(trace, repeat(phases), SEEDS) for name, phases in SCENARIOS.items()}
        traces = {name: list(each) for name, each in started.items()}
    table(traces)
    plots.coverage(traces, TOLERANCE)


if __name__ == "__main__":
    main()
