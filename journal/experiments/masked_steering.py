"""How much falls in buckets too small: `python -m journal.experiments.masked_steering`.

Phones choose by the real policy's prices for 40 rounds, and the last 20 count. Nothing is trained.
"""

import dataclasses
import sys

import numpy as np

from layerfold.learning.cohort import Cohort
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.sim.phones.population import MAKERS, Population, battery_costs


def play(goal, recomputing, is_steered):
    layout, rng = shapes.layout("small"), np.random.default_rng(0)
    phones = Population(recomputing=recomputing).sample(30_000, 0)
    fleet = np.array(
        [(one.true_maker, one.profile.device_class, one.profile.reach, one.profile.budget) for one in phones]
    )
    settings = RoundSettings(goal=goal, masks=MaskSettings() if is_steered else "off")
    state, seen = initial_state(layout), []
    for _ in range(40):
        policy, own = Policy(state, layout, settings), rng.choice(fleet, goal, replace=False).T
        prices = np.array([policy.prices(maker, None, (), False) for maker in MAKERS]) + battery_costs(24)
        worth = np.where(
            np.arange(24) >= own[2, :, None], rng.gumbel(size=(goal, 24)) - prices[own[0]], -np.inf
        )
        budget, own[3] = own[3].copy(), np.minimum(own[3], (worth > -1000).sum(axis=1))
        phone, layer = np.nonzero((-worth).argsort().argsort() < own[3, :, None])
        ones = np.ones_like(phone)
        cohort = Cohort(list(MAKERS), 24, *own, np.full(goal, 4), phone, layer, ones, ones * 1e-3, 0 * ones)
        state = policy.advance(dataclasses.replace(cohort, is_pooled=True, budget=budget), {})
        seen.append(cohort.by_maker_and_layer())
    counts = np.array(seen[20:])
    opened = counts * (counts >= 10)
    by_maker = 1 - opened.sum(axis=(0, 2)) / counts.sum(axis=(0, 2))
    print(
        f"{goal:5} phones, recomputing {recomputing}, steered {is_steered:d}: "
        f"dropped {1 - opened.sum() / counts.sum():.2%}, "
        f"of the smallest maker {by_maker[-1]:.1%}, "
        f"layers at Q {(opened.sum(axis=1) >= 20).sum(axis=1).mean():.1f}, "
        f"makers a layer {(opened > 0).sum(axis=1).mean():.1f}"
    )


if __name__ == "__main__":
    for goal in map(int, sys.argv[1:] or (500, 1000, 5000)):
        for recomputing in 0, 1:
            for is_steered in False, True:
                play(goal, recomputing, is_steered)
