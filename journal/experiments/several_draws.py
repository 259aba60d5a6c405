"""Updates lost and noise left in the weights over one period: python -m journal.experiments.several_draws

It runs the product's policy of splits, and follows each draw's coefficient in the weights exactly. A maker's
buckets are taken as equal, and the rate as constant. Nothing is trained.
"""

import math
import random
from collections import defaultdict

from layerfold.learning import splits
from layerfold.masks import arithmetic, noise, rooms
from layerfold.privacy import accounting, worth
from layerfold.protocol.privacy import Budget
from layerfold.sim import shapes
from layerfold.sim.phones.population import MAKER_SHARES

LAYOUT, VALUES, MAKERS = shapes.layout("tallow"), 1_875_000, range(len(MAKER_SHARES))
FIRST_ROUNDS = splits.FIRST_ROUNDS
DESIGNS = ("one draw", 0), ("adaptive", 0), ("adaptive", 1), ("long", 1), ("fixed", 1)
"""Each with whether a holder passes over a spoiled draw. "long" has a first split as long as a second."""


def attacks(period, goal):
    """Each gives the makers of a round's hostile phones."""
    return {
        "none": lambda *_: [],
        "one phone, once": lambda place, *_: [0] * (place == 10),
        "one phone, at each turn": lambda place, *_: [0] * (place % period.gap == 10),
        "one in every round": lambda *_: [0],
        "one whenever its maker is whole": lambda _, draws, __: [0] * (draws[0] == 1),
        "one phone in 100,000": lambda _, __, rng: rng.choices(
            MAKERS, MAKER_SHARES, k=sum(rng.random() < goal / 1e8 for _ in range(1000))
        ),
    }


def run(period, goal, attack, design, passes_over, seed=0):
    rng, decay = random.Random(seed), period.decay / 1024
    parts = min(splits.PARTS, int((goal / worth.least_phones(period)) ** 2))
    by_maker = {str(at): [round(share * goal)] for at, share in enumerate(MAKER_SHARES)}
    splits.FIRST_ROUNDS = period.gap + splits.QUIET_ROUNDS if design == "long" else FIRST_ROUNDS
    state, last, left = {}, {}, defaultdict(float)
    losses, signal, rounded = [], 0.0, 0.0
    for place in range(period.budget.rounds):
        split = {int(maker): one.buckets for maker, one in splits.in_force(state).items()}
        draws = {
            "one draw": [1 for _ in MAKERS],
            "fixed": [math.ceil(parts * share) for share in MAKER_SHARES],
        }.get(design, [split.get(maker, 1) for maker in MAKERS])
        spoiled = {(maker, rng.randrange(draws[maker])) for maker in attack(place, draws, rng)}
        losses.append(sum(MAKER_SHARES[maker] / draws[maker] for maker, _ in spoiled))
        scale = 1 / math.sqrt(sum(draws) - len(spoiled))  # The step sees deviations of all its draws.
        signal += scale * (1 - losses[-1])
        rounded += scale**2 * (1 - losses[-1])
        for strand in ((maker, at) for maker in MAKERS for at in range(draws[maker])):
            if strand not in spoiled:
                left[strand, place] += scale
                if strand in last:
                    left[strand, last[strand]] -= scale * decay ** (place - last[strand])
            if strand not in spoiled or not passes_over:
                last[strand] = place
        seen = splits.Seen({str(maker) for maker, _ in spoiled}, by_maker, 1, True)
        state = splits.after(state, seen, parts, 10, period.gap)
    return losses, signal, sum(each**2 for each in left.values()), rounded


def main():
    for goal, budget in (200_000, Budget(epsilon=3.69, rounds=750)), (5000, Budget(epsilon=8)):
        period = accounting.plan(budget, None, LAYOUT, 1)
        schedule = noise.schedule(period, LAYOUT)
        bits = max(12, rooms.bits(schedule, 4, [rooms.Room(goal / 9, rooms.whole(goal))] * 9))
        step = (
            noise.grain(schedule, VALUES, bits, 1.25 * goal) * arithmetic.MODULUS / 2**bits / noise.DEVIATION
        )
        cut, calm = step**2 * arithmetic.cut_variance(goal, bits), None
        print(f"\n{goal:,} phones. Lost: over the period, in the median round and in the worst")
        for name, attack in attacks(period, goal).items():
            for design, passes_over in DESIGNS:
                losses, signal, variance, rounded = run(period, goal, attack, design, passes_over)
                noises = [math.sqrt(variance + more) / signal for more in (0, cut * rounded)]
                calm = calm or noises
                print(
                    f"{name:32} {design:9} {'passes over' * passes_over:11}"
                    f" lost {sum(losses) / len(losses):6.2%}"
                    f" {sorted(losses)[len(losses) // 2]:6.2%} {max(losses):6.2%}; noise for the signal"
                    f" {noises[0] / calm[0]:5.2f}, with rounding {noises[1] / calm[1]:5.2f}"
                )


main()
