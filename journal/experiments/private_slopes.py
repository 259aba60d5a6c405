"""Ways to keep a private step from going uphill. journal/private-brakes.md has the results.

python -m journal.experiments.private_slopes SUBJECT/WAY[+WAY...][/NAME=VALUE...] ...
"""

import math
import sys
from unittest import mock

import numpy as np
from msgspec.structs import replace

from journal.experiments.private_brakes import on_text
from layerfold.learning.optimiser import Step, product, strips
from layerfold.privacy import steps
from layerfold.privacy.accounting import DECAY_ONE
from layerfold.protocol.pace import Pace
from tests.kit.private_steps import rebound


def capped(strip):
    """As the product's cap. Returns how many values' worth of the noise pass it, by Stein's lemma."""
    rows, columns = strip.shape
    squares, vectors = np.linalg.eigh(
        (strip @ strip.T).astype(np.float64) / (0.1 * (rows**0.5 + columns**0.5)) ** 2
    )
    over = squares > 1
    roots, under, directions = np.sqrt(squares[over]), squares[~over], vectors[:, over].astype(np.float32)
    strip -= (directions * (1 - 1 / roots).astype(np.float32)) @ (directions.T @ strip)
    mixed = 2 * ((roots[:, None] - under) / (roots[:, None] ** 2 - under)).sum()
    both = (1 / (roots[:, None] + roots)).sum() + (columns - rows - 0.5) * (1 / roots).sum()
    return len(under) * (len(under) + columns - rows) + mixed + both


def stepping(ways):
    def step(period, place, layer, weights, noised, state, pace, is_faint=False):
        zeros, state, pace = np.zeros_like(noised), state if pace else {}, pace or Pace(steps.FIRST_RATE)
        momentum = 0.9 * state.get("private_momentum", zeros) + 0.1 * noised
        direction = momentum.copy()
        passed = sum(map(capped, strips(layer, direction)))
        kept = {"private_momentum": momentum, "passed": passed, "place": place}
        rounds, decay = period.budget.rounds, period.decay / DECAY_ONE
        search = max(min(steps.SEARCH_ROUNDS, 2 * rounds / 3), rounds / 10)
        taken_back, is_searching = decay * (state.get("place") == place - 1), pace.steps < search
        shared = 0.1 * (1 + (decay**2 if place else 0) - 0.9 * taken_back)
        slope = steps._Pull(
            product(noised, direction) - shared * passed, math.sqrt(product(direction, direction))
        )
        is_uphill = slope.is_against and ("always" in ways or ("search" in ways and is_searching))
        if is_searching:
            if "trace" in state:
                along = steps._Pull.of(
                    noised,
                    state["trace"],
                    taken_back * (state["passed"] / layer.size if "unbiased" in ways else 1),
                )
                pace = steps._searched(pace, along, search, place, False)
                is_uphill |= (
                    "momentum" in ways
                    and steps._Pull.of(noised, state["private_momentum"], taken_back).is_against
                )
            kept["trace"] = steps.TRACE_DECAY * state.get("trace", zeros) + direction
        elif slope.is_against and "yielding" in ways:
            pace = replace(pace, rate=0.9 * pace.rate)
        boost = steps.BOOSTS[layer.kind] ** min(1, max(0, 2 * (pace.steps / search - 1)))
        rate = (
            pace.rate
            * boost
            * (steps.UPHILL_SHARE if is_uphill else 1)
            * min(1, (rounds - place) / (rounds - search))
        )
        return Step(weights + direction * np.float32(rate), kept, rate, replace(pace, steps=pace.steps + 1))

    return mock.patch.object(steps, "step", step)


if __name__ == "__main__":
    for job in sys.argv[1:]:
        subject, ways, *pairs = job.split("/")
        with stepping(ways.split("+")):
            if subject == "quadratic":
                print(job, *(f"{rebound(10.0 ** (power / 2)):.2f}" for power in range(-12, 1)))
            else:
                print(job, *on_text(subject, pairs), flush=True)
