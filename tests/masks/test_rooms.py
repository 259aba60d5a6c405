"""The room, buckets and bits of a round under a budget."""

import math
import random

import pytest

from layerfold.masks import noise, plan, rooms
from layerfold.privacy import accounting
from layerfold.protocol.privacy import Budget
from layerfold.sim.phones.population import MAKER_SHARES
from tests.kit.noised import TALLOW, round_at

BUDGETS = Budget(epsilon=8), Budget(epsilon=3.69, rounds=750)


@pytest.mark.parametrize("budget", BUDGETS)
@pytest.mark.parametrize("shares", [MAKER_SHARES, [1 / 9] * 9, [0.5, *[1 / 16] * 8]])
def test_rounding_stays_under_seven_tenths_of_the_noise_at_every_goal(budget, shares):
    schedule = noise.schedule(accounting.plan(budget, None, TALLOW, 1), TALLOW)
    for goal in range(5000, 200_001, 5000):
        last = {str(at): round(share * goal) for at, share in enumerate(shares)}
        own = rooms.divided(schedule, 4, rooms.by_share(goal, 0, last, last), 128).values()
        bits = rooms.bits(schedule, 4, own)
        steps = [
            noise.grain(schedule, 1_875_000, bits, one.bucket_phones) * 8_380_417 / 2**bits for one in own
        ]
        rounding = budget.rounds * sum(s**2 * one.expected / 12 for s, one in zip(steps, own, strict=True))
        a_draw = 2**63 * (1 + (1 - schedule.decay / 1024) ** 2 * budget.rounds)
        assert math.sqrt(rounding / a_draw / sum(one.draws for one in own)) < 0.7
        assert bits == 12 or goal > 5000


def test_every_maker_has_room_to_grow_and_to_bring_a_round_to_its_least_phones():
    found = rooms.by_share(100_000, 40_000, "abcd", {"a": 9000, "b": 1000, "gone": 50_000})
    assert found["a"].phones >= 1.25 * 90_000 and 50_000 <= found["b"].phones == found["d"].phones < 60_000
    assert {one.phones for one in rooms.by_share(100_000, 0, "ab", {}).values()} == {125_000}


@pytest.mark.parametrize("seed", range(8))
def test_no_bucket_of_a_plan_passes_the_room_that_its_grain_has(seed):
    rng = random.Random(seed)
    room, cells, phones = rooms.Room(0, rng.randint(8000, 16_000), rng.randint(2, 4)), [], 0
    while left := room.phones - phones:
        size = min(left, rng.choice([room.cell_phones, rng.randint(1, room.cell_phones)]))
        members = [plan.Member(str(phones + at), bytes(16), 1) for at in range(size)]
        cells.append(plan.Cell(1, "h0", str(phones), members))
        phones += size
    buckets = plan.Plan(round_at(0), cells, {"h0": [bytes([at]) * 16 for at in range(room.draws)]}).buckets[1]
    assert max(len(one.weights) for one in buckets) <= room.bucket_phones < room.phones
