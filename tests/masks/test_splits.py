"""How small a split maker's buckets are, and for how long."""

import random

import pytest
from msgspec.structs import replace

from layerfold.learning import splits
from layerfold.masks import plan, terms
from layerfold.masks.envelope import NOISE
from layerfold.sim.phones.population import MAKER_SHARES
from tests.kit.noised import PARTIES, round_at

GAP, LEAST = 250, 10


def seen(*spoiled, phones=200_000, goal=200_000, has_waited=True):
    by_maker = {f"m{at}": [0, round(share * phones)] for at, share in enumerate(MAKER_SHARES)}
    return splits.Seen(spoiled, by_maker, phones / goal, has_waited)


def after(before, what, parts=splits.PARTS):
    return splits.after(before, what, parts, LEAST, GAP)


def cells(rng, phones, room, aggregators):
    """Aggregators get uneven shares, and some updates are given a cell and never counted."""
    owners = rng.choices(range(aggregators), [rng.uniform(0.2, 1) for _ in range(aggregators)], k=phones)
    found, taken = {}, [0] * aggregators
    for phone, owner in enumerate(owners):
        taken[owner] += 1 + (rng.random() < 0.02)
        member = plan.Member(str(phone), phone.to_bytes(16), 1)
        found.setdefault(f"{owner} {taken[owner] // room}", []).append(member)
    return [plan.Cell(1, "h0", name, members) for name, members in found.items()]


@pytest.mark.parametrize("aggregators", [1, 3, 12, 60])
@pytest.mark.parametrize("phones", [20_000, 200_000])
def test_under_a_budget_no_bucket_of_a_split_maker_has_over_a_hundredth_of_the_round(phones, aggregators):
    split = after({}, seen("m0", phones=phones, goal=phones))["m0"]
    marks = [bytes([255, strand] * 8) for strand in range(split.buckets)]
    own = cells(random.Random(aggregators), round(0.24 * phones), split.bucket_phones // 4, aggregators)
    buckets = plan.Plan(round_at(0), own, {"h0": marks}).buckets[1]
    assert [one.strand for one in buckets] == list(range(30)) and not any(one.flaw for one in buckets)
    assert max(len(one.weights) for one in buckets) <= phones / 100


@pytest.mark.parametrize("has_budget", [False, True])
def test_small_buckets_leave_no_phone_in_one_that_is_too_small(has_budget):
    plain = PARTIES.round(bits=12, most_phones=74).terms
    makers = {maker: tuple(replace(one, phones=LEAST) for one in own) for maker, own in plain.makers.items()}
    round = round_at(0) if has_budget else terms.Round.of(replace(plain, makers=makers))
    for rng in map(random.Random, range(1500)):
        phones, draws = rng.randint(LEAST, 120), rng.randint(1, 12) * has_budget
        noises = {"h0": [bytes([255, strand] * 8) for strand in range(draws)]} if draws else {}
        made = plan.Plan(round, cells(rng, phones, LEAST, rng.randint(1, 40)), noises)
        assert sum(len(one.weights) for one in made.buckets[1] if not one.flaw) == phones
        assert [one.roll.phones.count(NOISE) for one in made.buckets[1]] == [has_budget] * len(
            made.buckets[1]
        )
        assert len(made.buckets[1]) == draws or not has_budget


def rounds_split(state):
    for rounds in range(10_000):
        if not splits.in_force(state):
            return rounds, state
        state = after(state, seen())


def test_a_second_split_outlasts_the_phones_rest_and_later_ones_double():
    state, holds = {}, []
    for _ in range(6):
        rounds, state = rounds_split(after(state, seen("m0")))
        holds.append(rounds)
    assert holds == [32, 394, 788, 1576, 3152, 3152] and list(state) == ["m0"]
    for _ in range(3 * 3152):
        state = after(state, seen())
    assert not state


def test_a_bucket_that_is_spoiled_during_a_split_makes_it_long_and_starts_its_time_again():
    state = after(after(after({}, seen("m0")), seen()), seen("m0"))
    assert rounds_split(state)[0] == rounds_split(after(after(state, seen()), seen("m0")))[0] == 394


def test_a_thin_or_ended_round_does_not_make_a_full_one_keep_thousands_of_cells():
    full = after(after({}, seen("m0")), seen("m0"))
    assert after(full, seen("m0", phones=500, has_waited=False)) == full
    assert after({}, seen("m0", phones=500))["m0"].bucket_phones == full["m0"].bucket_phones // 4


def test_a_round_gets_no_more_draws_than_it_can_bear():
    assert [after({}, seen("m0"), parts)["m0"].buckets for parts in (1, 9, 92, 125)] == [1, 3, 23, 30]
