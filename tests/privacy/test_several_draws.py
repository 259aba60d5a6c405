"""Several draws of noise for one maker: each step of `journal/several-draws.md` that code could break."""

import itertools
import math
import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.holder import noise as holder_noise
from layerfold.holder.noise import NOTHING, Draws
from layerfold.holder.shelf import require_apart
from layerfold.masks import envelope, noise, plan, terms, witnesses
from layerfold.masks.envelope import NOISE
from layerfold.privacy import accounting, gaussian
from layerfold.protocol.masking import MOST_STRANDS
from layerfold.protocol.privacy import Budget
from layerfold.protocol.reasons import Refusal
from tests.kit.masked import LAYOUT
from tests.kit.noised import PARTIES, TALLOW, Noised, close, round_at

SIGNERS = [PARTIES.identities["h0"]]
LAYERS = range(len(LAYOUT.layers))


def drawn(draws, place, number, applied=None, strand=0, plan=bytes(32)):
    """A draw for new terms, whose plan is then certified unless that is None."""
    round = round_at(place, round=number)
    draw = draws.of(round, SIGNERS, strand, applied)
    if plan:
        close(draws, round, plan)
    return round, draw


def everywhere(number):
    return dict.fromkeys(LAYERS, number)


def test_each_strand_has_a_whole_draw_of_its_own_and_takes_back_only_its_own():
    draws, first, second = Draws("h0"), round_at(0, round=1), round_at(1, round=2)
    earlier = [draws.of(first, SIGNERS, strand) for strand in range(3)]
    close(draws, first)
    later = [draws.of(second, SIGNERS, strand, everywhere(1)) for strand in range(4)]
    assert (
        len({one.source.secret for one in earlier + later}) == len({one.mark for one in earlier + later}) == 7
    )
    assert [one.parents.get(0) for one in later] == [*(one.source for one in earlier), None]
    assert draws.of(second, SIGNERS, 1, {}) is later[1], "another hint would mask two values with one key"


def test_a_draw_that_never_reached_a_layer_is_passed_over_there():
    draws = Draws("h0")
    first = Noised(round_at(0, round=1), draws)
    _, spoiled = drawn(draws, 1, 2, everywhere(1))
    draws.of(round := round_at(2, round=3), SIGNERS, 0, {0: 2, 1: 1})
    third = Noised(round, draws)
    assert third.draw.parents == {0: spoiled.source, 1: first.draw.source}
    due = (round.terms.budget.schedule.decay / 1024) ** 2
    assert (third.total(1)[0] + due * first.total(1)[0]).var() == pytest.approx(1, rel=0.06)


def test_a_draw_with_no_plan_is_never_taken_back_whatever_the_operator_says():
    draws = Draws("h0")
    drawn(draws, 0, 1)
    drawn(draws, 1, 2, everywhere(1), plan=None)
    assert not drawn(draws, 2, 3, everywhere(2))[1].parents


@pytest.mark.parametrize("voids", [["middle"], ["last", "middle"], ["middle", "last"], ["last", "last"]])
def test_voiding_late_or_twice_forks_no_lineage(voids):
    draws = Draws("h0")
    _, first = drawn(draws, 0, 1)
    rounds = {
        name: drawn(draws, place, place + 1, everywhere(1), plan=None)[0]
        for place, name in ((1, "middle"), (2, "last"))
    }
    for name in voids:
        close(draws, rounds[name], NOTHING)
    again = [drawn(draws, 2, 9, everywhere(1), plan=None)[1] for _ in range(3)]
    assert sum(one.parents.get(0) == first.source for one in again) == ("last" in voids)


@pytest.mark.parametrize("seed", range(12))
def test_under_any_requests_the_draws_that_can_be_opened_have_no_kin_at_their_place(seed, monkeypatch):
    """The operator reuses places and numbers, lies in every hint, and certifies late, twice or never."""
    monkeypatch.setattr(holder_noise, "_DRAWS_A_STRAND", 2 + seed % 6)
    rng, draws, rounds, plans, made = random.Random(seed), Draws("h0"), [], {}, {}
    certified = set()
    for step in range(250):
        if not rounds or rng.random() < 0.3:
            round = round_at(min(29, step // 25 + rng.randrange(3)), round=rng.randrange(3))
            if is_forged := rng.random() < 0.15:  # The operator can read noise that is sealed to such offers.
                offers = tuple(
                    replace(one, box_key=round.terms.holders[0].box_key) for one in round.terms.holders
                )
                round = terms.Round.of(replace(round.terms, holders=offers))
            rounds.append(round)
            plans[round.digest] = rng.choice([bytes(32), NOTHING]), is_forged
        round = rng.choice(rounds[-4:])
        if rng.random() < 0.35:
            close(draws, round, plans[round.digest][0])
            certified.add(round.digest)
            continue
        hint = rng.choice([None, *[{layer: rng.randrange(3) for layer in LAYERS}] * 4])
        draw = draws.of(round, SIGNERS, rng.randrange(2), hint)
        made[draw.source.secret] = draw
        for parent in (made[one.secret] for one in draw.parents.values()):
            assert parent.digest in certified and plans[parent.digest][0] != NOTHING
            assert parent.source.place < draw.source.place and parent.strand == draw.strand
    kin = Counter()
    for draw, layer in itertools.product(made.values(), LAYERS):
        if draw.digest not in certified or plans[draw.digest] != (NOTHING, False):
            first = draw
            while layer in first.parents:
                first = made[first.parents[layer].secret]
            kin[first, layer, draw.source.place] += 1
    assert max(kin.values()) == 1
    assert sum(bool(draw.parents) for draw in made.values()) >= 5


@pytest.mark.parametrize("seed", range(20))
def test_in_any_forest_with_one_draw_a_place_the_exact_shifts_are_within_the_account(seed):
    rng, places, decay = random.Random(seed), 14, random.Random(seed).uniform(0.3, 0.99)
    turns = sorted(rng.sample(range(places), 3))
    exact = 0.0
    lineages = [rng.randrange(2) for _ in turns]
    for lineage in range(2):
        mixing = np.eye(places)
        for place in range(1, places):
            parent = rng.choice([place - 1, turns[0] if turns[0] < place else 0, rng.randrange(place)])
            mixing[place, parent] = -(decay ** (place - parent))
        sent = np.zeros(places)
        sent[[turn for turn, its in zip(turns, lineages, strict=True) if its == lineage]] = 1
        exact += np.sum(np.linalg.solve(mixing, sent) ** 2)
    charged = sum(sum(decay ** (at - turn) for turn in turns if turn <= at) ** 2 for at in range(places))
    assert exact + 1e-9 >= 3 and exact <= charged + 1e-9


@pytest.mark.parametrize(("rounds", "turns"), [(6, 2), (30, 3), (200, 7), (200, 200), (1000, 3), (900, 100)])
def test_the_stated_rho_covers_a_strand_for_each_turn_after_every_round(rounds, turns):
    period = accounting.plan(Budget(epsilon=8, rounds=rounds, turns=turns), None, TALLOW, 1)
    schedule, decay = noise.schedule(period, TALLOW), period.decay / 1024
    for done in range(1, rounds + 1):
        floors = accounting.flooring(schedule.values, sum(range(done, 0, -period.gap)), decay)
        shifts = schedule.length * accounting.sensitivity(done, period.gap, decay) + floors
        scores = period.score_rho * math.ceil(done / period.gap)
        assert shifts**2 / (2 * gaussian.VARIANCE) + scores <= accounting.spent_rho(period, done)


@pytest.fixture
def two_draws():
    """A holder that has heard 24 phones of h0, and two draws of its noise."""
    draws, round = Draws("h0"), round_at(0)
    operator = Noised(round, draws).play("h0", 24)
    shelf, second = operator.shelf(2), draws.of(round, SIGNERS, 1)
    head = envelope.Head(round, second.envelope)
    shelf.hear(head.part(second.envelope, 2), PARTIES.makers, PARTIES.pins)
    members = [one for (slot, *_), own in operator.cells.items() if slot == 0 for one in own]
    return shelf, [(one.phone, one.mark) for one in members], operator.draw, second


def roll(*members, maker="h0"):
    return plan.Roll(maker, tuple(name for name, _ in members), b"".join(mark for _, mark in members))


def test_two_buckets_of_one_maker_open_each_with_its_own_draw_and_never_with_the_same(two_draws):
    shelf, phones, first, second = two_draws
    halves = [roll((NOISE, first.mark), *phones[:12]), roll((NOISE, second.mark), *phones[12:])]
    require_apart(halves)
    assert all(shelf.release(0, halves, PARTIES.makers).shares)
    for other in (
        roll((NOISE, first.mark), *phones[12:]),
        roll(*phones[12:], (NOISE, first.mark)),
        roll((NOISE, first.mark)),
        roll((NOISE, second.mark), (NOISE, second.mark), *phones[12:]),
        roll((NOISE, second.mark), *phones[11:]),
    ):
        with pytest.raises(Refusal, match="twice"):
            require_apart([halves[0], other])


@pytest.mark.parametrize("is_witnessed", [False, True])
def test_a_draw_that_is_listed_as_a_phone_or_as_another_makers_opens_nothing(two_draws, is_witnessed):
    """The difference of two sums that have the same two draws would have no noise."""
    shelf, phones, first, second = two_draws
    if is_witnessed:
        round, shelf = shelf.round, type(shelf)(shelf.round, 2, shelf._key)
        second = Draws("h0").of(round, [PARTIES.identities["h1"]], 1)
        head = envelope.Head(round, second.envelope)
        words = {
            name: witnesses.Witness(round, at, PARTIES.box_keys[at]).word(head.digest)
            for name, at in round.positions.items()
        }
        for each in first.envelope, second.envelope + witnesses.joined(round, words):
            shelf.hear(envelope.Head(round, each).part(each, 2), PARTIES.makers, PARTIES.pins)
        shelf._slots[0] |= two_draws[0]._slots[0]
    rolls = [
        roll((NOISE, first.mark), ("x", second.mark), *phones[:12]),
        roll((NOISE, second.mark), ("y", first.mark), *phones[12:]),
        roll((NOISE, second.mark), maker="h1"),
        roll(("z", second.mark), *phones[:12]),
    ]
    honest = roll((NOISE, second.mark), *phones[:12])
    assert list(map(bool, shelf.release(0, [*rolls, honest], PARTIES.makers).shares)) == [False] * 4 + [True]


def test_no_changed_byte_gives_a_draw_a_second_mark(two_draws):
    shelf, _, first, _ = two_draws
    head = envelope.Head(shelf.round, first.envelope)
    part, marks = head.part(first.envelope, 2), set(shelf._heard)
    for at, bit in itertools.product(range(head.signed_bytes + 64), (0x01, 0x20, 0x80)):
        changed = part[:at] + bytes([part[at] ^ bit]) + part[at + 1 :]
        if at < head.signed_bytes - 64:
            with pytest.raises(Refusal):
                shelf.hear(changed, PARTIES.makers, PARTIES.pins)
        else:  # The signature and the boxes are not part of the mark.
            assert envelope.Head(shelf.round, changed).mark == first.mark
    assert set(shelf._heard) == marks


def test_a_holders_draws_stay_within_its_bounds_and_the_newest_round_keeps_all_its_strands(monkeypatch):
    draws = Draws("h0")
    size_bytes = len(drawn(draws, 0, 0)[1].envelope)
    monkeypatch.setattr(holder_noise, "_MOST_BYTES", 2 * MOST_STRANDS * size_bytes)
    for place in range(1, 4):
        round = round_at(place, round=place)
        newest = [draws.of(round, SIGNERS, strand) for strand in range(MOST_STRANDS)]
        assert draws._size_bytes <= holder_noise._MOST_BYTES
    assert all(draws.named(round.digest, one.mark) is one for one in newest)
