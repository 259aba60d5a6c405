"""The noise that holders add: each step of `journal/holders-noise.md` that code could break."""

import itertools
import math

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.client import spending
from layerfold.client.machine.seen import Seen
from layerfold.client.masking import Masking
from layerfold.errors import LayerfoldError
from layerfold.holder import noise as holder_noise
from layerfold.holder.noise import NOTHING, Draws
from layerfold.holder.shelf import require_apart
from layerfold.masks import account, arithmetic, body, envelope, noise, plan, terms, witnesses
from layerfold.privacy import accounting, noised_scores
from layerfold.protocol.privacy import Bound, Budget
from layerfold.protocol.reasons import Refusal
from tests.kit.masked import LAYOUT, Operator, Parties
from tests.kit.noised import EIGHT, PARTIES, TALLOW, Noised, close, draw_of, round_at


def test_with_every_key_of_the_operator_a_bucket_has_its_whole_noise_and_the_next_takes_most_back(
    monkeypatch,
):
    monkeypatch.setattr(holder_noise, "PIECE_VALUES", arithmetic.TILE)
    draws, left = Draws("h0"), []
    for place in 0, 1:
        operator = Noised(round_at(place), draws).play("h0", 40, coherence=1)
        schedule, (total, fates) = operator.round.terms.budget.schedule, operator.total()
        sent = sum(one.deltas.get(1, 0) for one in operator.sent.values())
        sent *= schedule.length / math.sqrt(2) / noise.DEVIATION
        assert fates == ["opened"] and abs((total - sent) @ sent) < 8 * np.linalg.norm(sent)
        left.append(total - sent)
    decay = schedule.decay / 1024
    assert [each.var() for each in left] == pytest.approx([1, 1 + decay**2], rel=0.06)
    assert (left[1] + decay * left[0]).var() == pytest.approx(1, rel=0.06)


def test_no_draw_is_taken_back_twice_so_many_next_rounds_do_not_average_to_it():
    draws = Draws("h0")
    first = Noised(round_at(0), draws).total()[0]
    others = [round_at(1, version=2), round_at(1, scope="other"), round_at(1), round_at(1), round_at(2)]
    cosines = [np.corrcoef(first, Noised(each, draws).total()[0])[0, 1] for each in others]
    assert [abs(cosine) > 0.05 for cosine in cosines] == [False, False, True, False, False]


@pytest.mark.parametrize("places", [2, 5])
def test_a_holder_that_missed_rounds_takes_back_as_much_as_those_rounds_would_have_left(places):
    draws = Draws("h0")
    first, later = (Noised(round_at(place), draws).total()[0] for place in (0, places))
    decay = round_at(0).terms.budget.schedule.decay
    due = (decay / 1024) ** places
    assert (later + due * first).var() == pytest.approx(1, rel=0.06)
    assert due - places / 1024 < holder_noise._over(places, decay) / 1024 <= due
    assert not draw_of(draws, round_at(places)).parents and not draw_of(draws, round_at(1)).parents


@pytest.mark.parametrize("voters", [(), ("h1",), ("h0", "h1", "h2")])
def test_a_draw_is_taken_back_only_once_its_round_has_a_plan(voters):
    draws, round = Draws("h0"), round_at(0)
    draw_of(draws, round)
    if voters:
        close(draws, round, voters=voters)
    assert bool(draw_of(draws, round_at(1)).parents) == (len(voters) == 3)


@pytest.mark.parametrize(
    "flaw", [None, "too few votes", "another plan", "the operator's offers", "few offers"]
)
def test_a_draw_is_free_again_only_if_nobody_can_open_the_one_that_took_it_back(flaw):
    draws, round = Draws("h0"), round_at(1)
    first, offers = Noised(round_at(0), draws).draw, round.terms.holders
    if flaw == "the operator's offers":
        offers = tuple(replace(one, box_key=offers[0].box_key) for one in offers)
    round = terms.Round.of(replace(round.terms, holders=offers[:1] if flaw == "few offers" else offers))
    assert draw_of(draws, round).parents[0] == first.source
    voters = ["h0", "h1", "h2"][: 1 if flaw == "too few votes" else 3]
    for _ in range(2):
        close(draws, round, bytes(32) if flaw == "another plan" else NOTHING, voters)
        assert draw_of(draws, round_at(1)).parents.get(0) == (None if flaw else first.source)
        flaw = flaw or "it has been used"


@pytest.mark.parametrize("between", [0, 1], ids=["at once", "after a round under those offers"])
@pytest.mark.parametrize("older_by_s", [1, 400 * 86_400])
def test_a_void_draw_under_an_earlier_box_key_frees_nothing(older_by_s, between):
    """That key may have leaked, and whoever has enough of them reads the draw with no plan."""
    draws, today = Draws("h0"), round_at(0)
    *others, last = today.terms.holders
    old = replace(last, box_key=Parties(1).offers()[0].box_key, date_s=last.date_s - older_by_s)
    offers = [*others, old.signed([PARTIES.identities[last.holder]])]
    for round in today, *[round_at(1, offers=offers)] * between:
        draw_of(draws, round)
        close(draws, round)
    void = round_at(2, offers=offers)
    assert draw_of(draws, void).parents
    close(draws, void, NOTHING)
    assert not draw_of(draws, round_at(2)).parents


@pytest.mark.parametrize("have_restarted", [False, True])
def test_a_void_draw_under_later_box_keys_frees_the_last_unless_their_disks_may_be_gone(have_restarted):
    draws, round = Draws("h0"), round_at(0)
    first = Noised(round, draws).draw
    offers = [
        replace(one, box_key=new.box_key, date_s=one.date_s + 60).signed([PARTIES.identities[one.holder]])
        for one, new in zip(round.terms.holders, Parties(3).offers(), strict=True)
    ]
    draw_of(draws, void := round_at(1, offers=offers))
    close(draws, void, NOTHING, is_unbroken=not have_restarted)
    assert draw_of(draws, round_at(1)).parents.get(0) == (None if have_restarted else first.source)


def test_a_holder_repeats_its_bytes_and_one_that_restarted_cannot_go_on_with_them():
    round, draws, restarted = round_at(0), Draws("h0"), Draws("h0")
    first = draw_of(draws, round)
    assert draw_of(draws, round).envelope == first.envelope
    assert draws.named(round.digest, first.mark).codes(0, 0) == first.codes(0, 0)
    second = draw_of(restarted, round)
    with pytest.raises(Refusal, match="no longer"):
        restarted.named(round.digest, first.mark)
    with pytest.raises(Refusal, match="twice"):
        require_apart([plan.Roll("h0", (envelope.NOISE,) * 2, first.mark + second.mark)])
    for wrong in (
        lambda: first.codes(2, 0),
        lambda: first.codes(0, 1),
        lambda: draw_of(draws, PARTIES.round()),
    ):
        with pytest.raises(Refusal, match="bad_request"):
            wrong()


def test_no_holder_opens_phones_without_their_own_makers_noise():
    operator = Noised(round_at(0), Draws("h0")).play("h0", 12).play("h1", 12)
    noised, bare = operator.plan().buckets[0]
    borrowed = plan.Roll("h1", (envelope.NOISE, *bare.roll.phones), operator.draw.mark + bare.roll.marks)
    few = plan.Roll("h0", noised.roll.phones[:2], noised.roll.marks[:32])
    shares = operator.shelf(2).release(0, [noised.roll, bare.roll, borrowed, few], PARTIES.makers).shares
    assert bare.flaw == "no_noise" and list(map(bool, shares)) == [True, False, False, False]


def test_noise_needs_any_one_pinned_key_of_its_makers_holder():
    round, own, other = round_at(0), PARTIES.identities["h0"], PARTIES.identities["h1"]

    def sender(*identities):
        return envelope.Head(round, Draws("h0").of(round, identities).envelope).sender({}, PARTIES.pins)

    assert sender(own, other)[:2] == sender(other, own)[:2] == ("h0", envelope.NOISE)
    with pytest.raises(Refusal, match="bad_token"):
        sender(other)


def test_noise_under_no_pinned_key_needs_the_word_of_most_holders_on_that_very_noise():
    round = round_at(0)
    sealed, other = (draw_of(Draws("h0"), round).envelope for _ in range(2))
    names, needed = list(round.positions), round.thresholds.shares

    def hear(name, data, pins):
        at = round.positions[name]
        return Operator(PARTIES, round).shelf(at).hear(envelope.Head(round, data).part(data, at), {}, pins)

    def words(count):
        return witnesses.joined(round, {name: hear(name, sealed, PARTIES.pins) for name in names[:count]})

    assert all(hear(name, sealed + words(needed), {}) for name in names)
    for name in names:
        reflected = hear(name, sealed, PARTIES.pins) * len(names)
        for wrong in sealed, sealed + words(needed - 1), other + words(len(names)), sealed + reflected:
            with pytest.raises(Refusal, match="bad_token"):
                hear(name, wrong, {})


def test_words_for_one_noise_do_not_pass_another_with_the_same_mark(monkeypatch):
    """Whoever makes both needs only about the root of the number of marks."""
    monkeypatch.setattr(envelope, "MARK_BYTES", 0)
    round = round_at(0)
    true = draw_of(Draws("h1"), round, "h1").envelope
    forged = draw_of(Draws("h0"), round, "h1").envelope

    def hear(shelf, at, data):
        return shelf.hear(envelope.Head(round, data).part(data, at), {}, PARTIES.pins)

    for shown in [true], [true, forged]:
        words = {}
        for name, at in round.positions.items():
            shelf = Operator(PARTIES, round).shelf(at)
            words[name] = [hear(shelf, at, data) for data in shown][-1]
        with pytest.raises(Refusal, match="bad_token"):
            hear(Operator(PARTIES, round).shelf(0), 0, forged + witnesses.joined(round, words))


def test_a_phone_that_sends_far_more_than_its_bucket_could_has_it_dropped():
    operator = Noised(round_at(0, phones=4000), Draws("h0")).play("h0", 12, layers=[1])
    sender = PARTIES.sender("h0", "hostile")
    content = body.of_delta(operator.round, "h0", 1, operator.frames[1], np.ones(19_200), 1)
    operator.count(
        "h0", "hostile", body.encode(operator.round, sender, {1: content._replace(plain=400 * content.plain)})
    )
    assert operator.total()[1] == ["too_long"]


@pytest.mark.parametrize("phones", [10, 100_000, 10**8])
@pytest.mark.parametrize("layers", [[0], [0, 1]])
def test_the_integers_that_a_phone_masks_are_within_the_schedules_length(phones, layers):
    round, rng = round_at(0, phones=phones), np.random.default_rng(0)
    shapes = rng.standard_normal, np.ones, lambda size: np.eye(1, size)[0], lambda size: np.full(size, np.nan)
    for shape, scale in itertools.product(shapes, [0, 1e-30, 1e-12, 1, 1e15, 1e30]):
        squares = 0
        for index in layers:
            frame = round.frame(LAYOUT, index, b"")
            plain = body.of_delta(round, "h0", index, frame, scale * shape(frame.values), len(layers)).plain
            squares += int((plain.astype(np.int64) ** 2).sum()) * round.terms.makers["h0"][index].grain ** 2
        assert squares <= (most := round.terms.budget.schedule.length**2)
        assert squares > 0.99 * most or phones > 10 or scale != 1 or shape is shapes[-1]


def turns_at(schedule, places):
    return [account.Turn(str(at), place, schedule) for at, place in enumerate(places)]


@pytest.mark.parametrize("layout", [LAYOUT, TALLOW])
@pytest.mark.parametrize(
    ("rounds", "turns"), [(1, 3), (10, 3), (1000, 1), (1000, 3), (500, 500), (52_560, 132)]
)
def test_a_phone_that_takes_every_turn_counts_no_more_than_the_cluster_states(layout, rounds, turns):
    period = accounting.plan(Budget(epsilon=8, rounds=rounds, turns=turns), None, layout, 1)
    schedule, places = noise.schedule(period, layout), range(0, rounds, period.gap)
    assert 0.99 < account.rho(turns_at(schedule, places)) / accounting.spent_rho(period, rounds) <= 1
    same = replace(period, norm=schedule.length, shift=0, values=schedule.values)
    assert all(accounting.spent_rho(same, done) <= accounting.spent_rho(period, done) for done in (1, rounds))


def test_a_phones_count_is_the_norm_of_its_shifts_for_any_turns():
    schedule = replace(round_at(0).terms.budget.schedule, rounds=9, score_grain=0)
    undo = np.linalg.inv(np.eye(9) - schedule.decay / 1024 * np.eye(9, k=-1))
    for places in itertools.product(range(9), repeat=3):
        exact = (schedule.length * np.linalg.norm(undo[:, places].sum(axis=1))) ** 2 / 2**64
        assert exact <= account.rho(turns_at(schedule, places)) <= 1.001 * exact


def test_epsilon_is_above_what_another_library_composes_from_the_terms_own_numbers():
    """`journal/experiments/privacy_reference.py` prints the figures, by Google's `dp-accounting`."""
    schedule = noise.schedule(accounting.plan(EIGHT, None, TALLOW, 1), TALLOW)
    assert (schedule.decay, schedule.length, schedule.score_grain * noised_scores.BOUND) == (
        837,
        1228066837,
        531570607,
    )
    for places, renyi, exact in [
        ((0, 10, 20), 7.99936, 7.55886),
        ((0, 1, 2), 12.26815, 11.62049),
        ((7,), 3.96125, 3.73049),
    ]:
        ours = accounting.epsilon_of(account.rho(turns_at(schedule, places)), 1e-7)
        assert exact < renyi <= ours <= 1.001 * renyi


def test_a_phone_refuses_turns_that_come_too_soon_or_too_often_and_remembers_them(tmp_path):
    def affords(round, takes_it=True):
        own = Masking(PARTIES.pins, Ed25519PrivateKey.generate(), "", turns_file=tmp_path / "app" / "turns")
        return spending.Account(own, Seen(), "de").affords_turn(
            Bound(8, 1e-7), account.turn(round, "de", "p", [0]), takes_it
        )

    assert all(affords(round_at(place), takes_it=False) for place in range(9))
    first = round_at(0)
    assert affords(first) and affords(round_at(10)) and not affords(round_at(11))
    assert affords(round_at(20)) and affords(first)
    assert not affords(round_at(0, version=31)) and not affords(round_at(0, model="other", scope="1"))
    (tmp_path / "app" / "turns").write_text("[")
    with pytest.raises(LayerfoldError, match="saved turns"):
        affords(first)


def test_turns_and_whole_budgets_share_one_bound_and_no_model_is_counted_twice():
    own, seen, most = Masking(PARTIES.pins, Ed25519PrivateKey.generate(), ""), Seen(), Bound(8, 1e-7)

    def masked(model, place):
        return spending.Account(own, seen, model).affords_turn(
            most, account.turn(round_at(place), model, "p", [0]), takes_it=True
        )

    def unmasked(model, epsilon, is_fresh=True):
        return spending.Account(own, seen, model).reserves_budget(
            most, Bound(epsilon, 1e-7), "ticket" * is_fresh
        )

    assert masked("de", 0) and not unmasked("fr", 8) and unmasked("de", 8)
    assert not masked("fr", 10) and masked("de", 10) and not masked("de", 11)
    assert unmasked("de", 7, is_fresh=False) and not unmasked("fr", 1)
    assert unmasked("de", 7) and unmasked("fr", 1) and not unmasked("de", 8)
