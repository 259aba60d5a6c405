"""Rounding beside the noise, for each goal: python -m journal.experiments.room_by_share"""

import math

from layerfold.masks import noise, rooms
from layerfold.privacy import accounting
from layerfold.protocol.privacy import Budget
from layerfold.sim import shapes
from layerfold.sim.phones.population import MAKER_SHARES

FLEETS = {"nine makers": MAKER_SHARES, "nine equal": [1 / 9] * 9, "half is one's": [0.5, *[1 / 16] * 8]}
FLEETS |= {"three": [0.5, 0.3, 0.2], "one": [1]}
BUDGETS = {"8 over 1,000": Budget(epsilon=8), "3.69 over 750": Budget(epsilon=3.69, rounds=750)}


def told(plan, own):
    bits = max(12, rooms.bits(plan, 4, own.values()))
    found = rooms.errors(plan, 4, bits, own.values())
    draws = sum(one.draws for one in own.values())
    ratio = math.sqrt(found.rounding / found.noise)
    return f"{bits} bits {draws:2} draws {ratio:5.2f} kept {found.kept:4.0%} both {found.for_the_signal:5.1f}"


if __name__ == "__main__":
    for shape in "tallow", "small":
        layout = shapes.layout(shape)
        for name, budget in BUDGETS.items():
            plan = noise.schedule(accounting.plan(budget, None, layout, 1), layout)
            for fleet, shares in FLEETS.items() if shape == "tallow" else [("nine makers", MAKER_SHARES)]:
                print(f"{shape}, epsilon {name}, {fleet}: room for the goal | by share | and divided")
                for goal in 5000, 10_000, 20_000, 50_000, 100_000, 200_000:
                    last = {str(at): round(share * goal) for at, share in enumerate(shares)}
                    before = {maker: rooms.Room(phones, rooms.whole(goal)) for maker, phones in last.items()}
                    shared = rooms.by_share(goal, 0, last, last)
                    ways = before, shared, rooms.divided(plan, 4, shared, 128)
                    print(f"{goal:8}", " | ".join(told(plan, one) for one in ways))
