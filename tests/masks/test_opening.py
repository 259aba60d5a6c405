"""Whole rounds in one process: what opens, and what is dropped."""

import itertools
import os

import numpy as np
import pytest

from layerfold.errors import Unavailable
from layerfold.masks import body, commitments, envelope, opening, sharing
from layerfold.masks.opening import Shares
from layerfold.masks.terms import COMPARED, TOKENS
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


@pytest.mark.parametrize(("bits", "error"), [(10, 0.005), (12, 0.0003), (16, 2e-6)])
def test_each_makers_total_has_its_phones_at_their_buckets_mean_norm_and_weight(bits, error):
    operator = begun(bits=bits, most_examples=4).play("acme", 45).play("bolt", 9)
    heavy = {0: made_up_delta(operator.rng, SIZE, norm=1000)}
    sender = PARTIES.sender("acme", "long", examples=2)
    operator.count("acme", "long", operator.body("acme", "long", heavy, sender=sender), heavy)
    opened = operator.open(0)
    assert fates(opened["acme"]) == ["opened"] * 2 and operator.error(0, opened["acme"]) < error
    assert (opened["acme"].phones, opened["acme"].weight) == (46, 47 * 16_384)
    assert fates(opened["bolt"]) == ["too_small"] and opened["bolt"].total is None


def test_any_five_holders_open_the_same_bits_and_the_figures(played):
    shares, totals = played.shares(1), set()
    for five in itertools.combinations(range(9), 5):
        opened = played.open(1, altered(shares, lambda own, five=five: {at: own[at] for at in five}))["acme"]
        totals.add(opened.total.tobytes())
    assert len(totals) == 1 and played.error(1, opened) < 0.01
    assert opened.buckets[0].norms == pytest.approx((1, 1 / 3), rel=0.01)


def test_scores_are_summed_exactly_and_no_phone_is_in_two_sums():
    operator = begun(compared=("v5", "v6"))
    for at in range(12):
        contents = {0: body.of_delta(operator.round, "acme", 0, operator.frames[0], np.ones(SIZE))}
        contents |= body.of_report({TOKENS: (at, 0.25, 0.5)} | ({COMPARED: (-0.5, 0, 0)} if at else {}))
        operator.count(
            "acme", f"p{at}", body.encode(operator.round, PARTIES.sender("acme", f"p{at}"), contents)
        )
    buckets, both = operator.plan().buckets, -(TOKENS | COMPARED)
    assert opening.open_scores(operator.round, both, *buckets[both], operator.shares(both)) == {
        TOKENS: (11, (66, 2.75, 5.5), (506, 0.6875, 2.75)),
        COMPARED: (11, (-5.5, 0, 0), (2.75, 0, 0)),
    }
    assert [bucket.flaw for bucket in buckets[-TOKENS]] == ["too_small"]


def shifted(own, liars, honest, word, words):
    """Liars move one word of the secret by 1, along a polynomial that these honest shares also lie on."""
    step = sharing.elements([at == word for at in range(words)]).tobytes()
    known = {0: step} | {at + 1: bytes(8 * words) for at in honest}
    moves = {at: [own[at][: 8 * words], sharing._value_at(at + 1, known).tobytes()] for at in liars}
    return own | {at: sharing.add(both, words) + own[at][8 * words :] for at, both in moves.items()}


@pytest.mark.parametrize(("answering", "liars"), [(6, 1), (7, 1), (7, 2), (9, 1), (9, 2), (9, 4)])
@pytest.mark.parametrize("is_cunning", [False, True])
def test_wrong_shares_spoil_nothing_while_five_are_right(played, answering, liars, is_cunning):
    def lie(own):
        own = {at: own[at] for at in range(answering)}
        if is_cunning:  # The wrong key is as small as the right one, and may have more backers.
            return shifted(own, range(liars), range(liars, liars + 4), 0, played.round.share_words(0))
        return own | {at: os.urandom(len(own[at])) for at in range(liars)}

    opened = played.open(0, altered(played.shares(0), lie))["acme"]
    assert opened.total.tobytes() == played.open(0)["acme"].total.tobytes()
    assert opened.buckets[0].dissenters == set(range(liars))


@pytest.mark.parametrize(("answering", "liars"), [(5, 1), (6, 1), (6, 2), (7, 2), (7, 4), (9, 3), (9, 4)])
@pytest.mark.parametrize(("slot", "word"), [(0, 173), (-TOKENS, 1), (-TOKENS, 4)])
@pytest.mark.parametrize("forges_commitments", [False, True])
def test_up_to_four_holders_cannot_change_a_figure(played, answering, liars, slot, word, forges_commitments):
    round, [bucket] = played.round, played.plan().buckets[slot]
    words = round.share_words(slot)

    def lie(own):
        own = shifted(own, range(liars), range(liars, liars + 4), word, words)
        if forges_commitments:
            row = next(sharing.candidates({at: own[at][: 8 * words] for at in range(5)}, 5)).row
            own |= {at: own[at][: 8 * words] + commitments.of(row, round.groups(slot)) for at in range(liars)}
        return {at: own[at] for at in range(answering)}

    def figures(shares):
        if slot < 0:
            return opening.open_figures(round, slot, bucket, shares)
        return played.open(slot, shares)["acme"].buckets[0].norms

    shares = altered(true := played.shares(slot), lie)._replace(settled=frozenset())
    if answering - liars >= 5:
        assert figures(shares) == figures(true) is not None
    else:
        with pytest.raises(opening.Shut):
            figures(shares)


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
    operator.count("acme", "hostile", operator.garbage("acme", "hostile") if how == "codes" else data)
    opened = operator.open(0)
    assert sorted(fates(opened["acme"])) == sorted([fate, "opened"]) and fates(opened["bolt"]) == ["opened"]


@pytest.mark.parametrize("junk", [slice(None), slice(0, 1), slice(-1, None)], ids=["all", "first", "last"])
def test_junk_shares_do_not_cost_a_commitment_for_each_set_of_holders(junk, monkeypatch):
    operator = Operator(parties := Parties(11), parties.round()).play("acme", 10, score=(2, 0.5, 1))
    made, of, rng = [], commitments.of, np.random.default_rng(0)
    monkeypatch.setattr(commitments, "of", lambda *given: made.append(given) or of(*given))

    def spoiled(slot):
        def spoil(share):
            row = np.frombuffer(share, np.uint64).copy()
            words = row[: operator.round.share_words(slot)][junk]
            words[:] = rng.integers(sharing.FIELD, size=len(words))
            return row.tobytes()

        return altered(operator.shares(slot), lambda own: {at: spoil(one) for at, one in own.items()})

    assert fates(operator.open(0, spoiled(0))["acme"]) == ["no_key"]
    [bucket] = operator.plan().buckets[-TOKENS]
    assert not opening.open_scores(operator.round, -TOKENS, bucket, spoiled(-TOKENS)) and len(made) <= 2


def count_altered(operator, phone, change):
    content = body.of_delta(operator.round, "acme", 1, operator.frames[1], np.ones(LAYOUT.layers[1].size))
    contents = {1: content._replace(plain=change(content.plain).astype("i4"))}
    operator.count("acme", phone, body.encode(operator.round, PARTIES.sender("acme", phone), contents))


def test_no_maker_pushes_further_than_honest_phones_could():
    operator = begun()
    for at in range(10):  # No value is past an honest phone's largest.
        count_altered(operator, f"p{at}", lambda plain: np.sign(plain) * plain.std() * 1.2)
    assert fates(operator.open(1)["acme"]) == ["too_long"]


@pytest.mark.parametrize("phones", [10, 29])
def test_a_sum_with_one_group_of_garbage_is_not_applied(phones):
    operator = Operator(PARTIES, PARTIES.round(), aggregators=1).play("acme", phones - 1)
    garbage = operator.rng.integers(2**23, size=512)
    count_altered(operator, "hostile", lambda plain: np.append(plain[:-512], garbage))
    assert fates(operator.open(1)["acme"]) == ["too_long"]


def test_a_lost_cell_costs_its_bucket_and_leaves_the_plan_as_it_was():
    operator = begun().play("acme", 40)
    digest = operator.plan().digest
    del operator.sums[0, "acme", "1/0"]
    assert fates(operator.open(0)["acme"]) == ["opened", "lost"] and operator.plan().digest == digest
