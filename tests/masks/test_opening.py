"""Whole rounds in one process: what opens, what is dropped, and how the steps find their size."""

import itertools
import os

import numpy as np
import pytest

from layerfold.errors import Unavailable
from layerfold.masks import body, envelope, opening, sharing, sizes
from layerfold.masks.opening import Shares
from layerfold.masks.terms import COMPARED, SCORES
from layerfold.protocol.recipe import Recipe
from tests.kit.masked import LAYOUT, Operator, Parties, made_up_delta

PARTIES = Parties()
SIZE = LAYOUT.layers[0].size


def begun(**terms):
    return Operator(PARTIES, PARTIES.round(**terms))


def fates(opened):
    return [one.fate for one in opened.buckets]


@pytest.fixture(scope="module")
def played():
    return begun().play("acme", 12, score=(2.5, 0.25, 0.5))


def altered(shares, change):
    return shares._replace(rows={mark: change(own) for mark, own in shares.rows.items()})


@pytest.mark.parametrize(("bits", "error"), [(8, 0.01), (10, 0.001), (16, 1e-5)])
def test_each_makers_total_is_its_phones_clipped_and_weighted_sum(bits, error):
    operator = begun(bits=bits, most_examples=4).play("acme", 45).play("bolt", 9)
    heavy = {0: made_up_delta(operator.rng, SIZE, norm=1000)}
    sender = PARTIES.sender("acme", "long", examples=2)
    operator.count("acme", "long", operator.body("acme", "long", heavy, sender=sender), heavy)
    opened = operator.open(0)
    assert fates(opened["acme"]) == ["opened"] * 2 and operator.error(0, opened["acme"]) < 16 * error
    assert (opened["acme"].phones, opened["acme"].weight) == (46, 47 * 16_384)
    assert fates(opened["bolt"]) == ["too_small"] and opened["bolt"].total is None


def test_any_five_holders_open_the_same_bits_and_the_figures(played):
    shares, totals = played.shares(1), set()
    for five in itertools.combinations(range(9), 5):
        opened = played.open(1, altered(shares, lambda own, five=five: {at: own[at] for at in five}))["acme"]
        totals.add(opened.total.tobytes())
    assert len(totals) == 1 and played.error(1, opened) < 0.01
    assert opened.buckets[0].norms == pytest.approx((12, 1, 1 / 9), rel=0.01)


def test_scores_are_summed_exactly_and_apart_from_comparisons():
    operator = begun(compared=("v5", "v6"))
    for at in range(12):
        sender = PARTIES.sender("acme", f"p{at}")
        contents = {0: body.of_delta(operator.round, "acme", sender, 0, operator.frames[0], np.ones(SIZE))}
        contents[SCORES] = body.of_score((at, 0.25, 0.5) if at else None)
        contents |= {COMPARED: body.of_score((-0.5, 0, 0))} if at > 1 else {}
        operator.count("acme", f"p{at}", body.encode(operator.round, sender, contents))
    scores, compared = (
        opening.open_scores(
            operator.round, operator.plan().buckets[slot][0], operator.shares(slot), slot == COMPARED
        )
        for slot in (SCORES, COMPARED)
    )
    assert scores == (11, (66, 2.75, 5.5), (506, 0.6875, 2.75))
    assert compared == (10, (-5, 0, 0), (2.5, 0, 0))
    assert operator.open(0)["acme"].buckets[0].norms.phones == 12


def shifted(own, liars, honest, word):
    """Liars move one word of the secret by 1, along a polynomial that these honest shares also lie on."""
    zero = bytes(len(own[0]))
    step = sharing.elements([at == word for at in range(len(zero) // 8)]).tobytes()
    known = {0: step} | {at + 1: zero for at in honest}
    moves = {at: sharing._value_at(at + 1, known).tobytes() for at in liars}
    return own | {at: sharing.add([own[at], move], len(zero) // 8) for at, move in moves.items()}


@pytest.mark.parametrize(("answering", "liars"), [(6, 1), (7, 1), (7, 2), (9, 1), (9, 2), (9, 4)])
@pytest.mark.parametrize("is_cunning", [False, True])
def test_wrong_shares_spoil_nothing_while_five_are_right(played, answering, liars, is_cunning):
    def lie(own):
        own = {at: own[at] for at in range(answering)}
        if is_cunning:  # The wrong key is as small as the right one, and may have more backers.
            return shifted(own, range(liars), range(liars, liars + 4), word=0)
        return own | {at: os.urandom(len(own[at])) for at in range(liars)}

    opened = played.open(0, altered(played.shares(0), lie))["acme"]
    assert opened.total.tobytes() == played.open(0)["acme"].total.tobytes()
    assert opened.buckets[0].dissenters == set(range(liars))


def test_a_wrong_figure_is_outvoted_or_left_out(played):
    def norms(answering):
        def lie(own):
            return shifted({at: own[at] for at in range(answering)}, [0], range(1, 5), word=172)

        return played.open(0, altered(played.shares(0), lie))["acme"].buckets[0].norms

    assert norms(7) == played.open(0)["acme"].buckets[0].norms and norms(6) is None


def test_a_bucket_is_dropped_for_its_key_only_when_no_silent_holder_could_open_it(played):
    four = played.shares(0, range(4))
    assert fates(played.open(0, four)["acme"]) == ["no_key"]
    with pytest.raises(Unavailable):
        played.open(0, Shares(four.rows, frozenset()))


@pytest.mark.parametrize(("how", "fate"), [("codes", "too_long"), ("shares", "no_key"), ("boxes", "no_key")])
def test_a_hostile_phone_spoils_only_its_own_bucket(how, fate, monkeypatch):
    operator = begun().play("acme", 40).play("bolt", 10)
    with monkeypatch.context() as patch:
        if how == "shares":
            split = sharing.split
            patch.setattr(sharing, "split", lambda *given: [os.urandom(len(each)) for each in split(*given)])
        if how == "boxes":
            suite = envelope._SUITE
            wrong = type(
                "", (), {"encrypt": staticmethod(lambda text, key, _: suite.encrypt(text, key, b""))}
            )
            patch.setattr(envelope, "_SUITE", wrong)
        data = operator.body("acme", "hostile", {0: np.ones(SIZE)})
    operator.count("acme", "hostile", data[:-8192] + os.urandom(8192) if how == "codes" else data)
    opened = operator.open(0)
    assert sorted(fates(opened["acme"])) == sorted([fate, "opened"]) and fates(opened["bolt"]) == ["opened"]


def test_a_bucket_that_is_long_is_clipped_and_one_of_zeros_is_no_step():
    operator = begun().play("acme", 20, norm=2).play("bolt", 20, norm=0)
    opened = operator.open(0)
    usual = np.linalg.norm(begun().play("acme", 20).open(0)["acme"].total)
    assert fates(opened["acme"]) == ["clipped"] and fates(opened["bolt"]) == ["too_faint"]
    assert np.linalg.norm(opened["acme"].total) == pytest.approx(1.5 * usual, rel=0.05)


def test_no_maker_pushes_further_than_honest_phones_could():
    operator, push = begun(size=sizes.Size(1e9, 8.0, 1.0)), np.ones(SIZE, "f4")
    for at in range(10):
        sender = PARTIES.sender("acme", f"p{at}")
        content = body.of_delta(operator.round, "acme", sender, 0, operator.frames[0], push)
        data = body.encode(operator.round, sender, {0: content._replace(plain=8 * content.plain)})
        operator.count("acme", f"p{at}", data)
    opened = operator.open(0)["acme"]
    assert np.linalg.norm(opened.total) == pytest.approx(opened.weight * 3.0, rel=1e-4)


def test_a_lost_cell_costs_its_bucket_and_leaves_the_plan_as_it_was():
    operator = begun().play("acme", 40)
    digest = operator.plan().digest
    del operator.sums[0, "acme", "1/0"]
    assert fates(operator.open(0)["acme"]) == ["opened", "lost"] and operator.plan().digest == digest


def rounds_of(schedule, coherence):
    """Each entry is the recipe's rate, the phones' norm and the clip. Yields each round's fates and error."""
    size = None
    for rate, norm, clip in schedule:
        operator = begun(size=size, clip=clip, recipe=Recipe(rate=rate), expected=24 if size else None)
        opened = operator.play("acme", 24, layers=[0], norm=norm, coherence=coherence).open(0)["acme"]
        terms = operator.round.terms
        size = sizes.observe(size, terms.layers[0], terms.makers["acme"][0], rate, opened.buckets)
        yield set(fates(opened)), opened.total is not None and operator.error(0, opened)


@pytest.mark.parametrize("coherence", [0, 0.1, 0.95])
@pytest.mark.parametrize("norm", [1e-9, 1e4])
def test_the_first_round_opens_whatever_the_norm_and_later_ones_are_finer(norm, coherence):
    first, *_, last = rounds_of([(1, norm, 1.0)] + [(1, norm, 3 * norm)] * 4, coherence)
    assert first[0] <= set(opening.APPLIED) and first[1] < 0.2
    assert last[0] == {"opened"} and last[1] < 0.01


def test_a_tenfold_change_of_the_rate_drops_nothing():
    schedule = [(1, 1, 3)] * 3 + [(10, 10, 3), (10, 10, 30), (1, 1, 30), (1, 1, 3)]
    assert all(seen == {"opened"} and error < 0.02 for seen, error in list(rounds_of(schedule, 0.1))[2:])


@pytest.mark.parametrize("norm", [1e-4, 3])
def test_a_jump_that_nothing_foretold_costs_at_most_two_rounds(norm):
    *_, (seen, error) = rounds_of([(1, 0.3, 3)] * 3 + [(1, norm, 3)] * 3, 0.1)
    assert seen == {"opened"} and error < 0.03
