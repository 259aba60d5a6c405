"""What lost rounds cost, against a cluster that really ran them."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.learning.state import initial_state
from layerfold.privacy import accounting, blinding, record
from layerfold.privacy.lost_rounds import Word, settle
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings, Loss, Settlement, Spending, shown
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.update import UpdateFormat, encode_update
from layerfold.trust.seal import SealKey
from tests.kit.small_manifest import BASE, LAYOUT, SIZE

BUDGET = BudgetSettings(epsilon=8, rounds=12, turns=3)
OTHER = BudgetSettings(epsilon=10, rounds=5, turns=1)


def run(budgets, base=BASE, loss=None):
    for budget in budgets:
        own = budget and PrivateRound(budget, base, initial_state(LAYOUT), {}).spending(Table.of([]))[0]
        base = replace(base, version=base.version + 1, privacy=record.after_round(base, own, loss))
    return base


def rho(manifest):
    return manifest.privacy.rho if manifest.privacy else 0


def loss_at(known, opened, following, **more):
    return Loss(version=known.version, manifest="", open_budget=opened, next_budget=following, **more)


@pytest.mark.parametrize("before", [[], [BUDGET] * 3, [BUDGET, None]])
@pytest.mark.parametrize("lost", [0, 1, 4, 30])
def test_lost_rounds_cost_what_they_and_the_open_one_really_did(before, lost):
    known = run(before)
    for opened, following in itertools.product([BUDGET, OTHER, None], repeat=2):
        if not (opened or following):
            continue
        loss, truth = loss_at(known, opened, following), run([opened, *[following] * lost], known)
        word = Word(known.version + lost, without_privacy=following is None)
        paid = settle(loss, known, word, known.version + 1, following, following)
        assert paid.rho == pytest.approx(rho(truth))
        after = run([following], known, replace(loss, settlement=paid)).privacy
        assert (after.rho, after.period) == (paid.rho, None)


def test_a_lost_round_that_was_withheld_may_have_left_the_next_budget_more_to_spend():
    """Had it run, too little would be left for a period."""
    known, greedy = run([BUDGET] * 2), BudgetSettings(epsilon=9.99, rounds=1, turns=1)
    loss, truth = loss_at(known, greedy, OTHER), run([OTHER] * 5, known)
    assert settle(loss, known, Word(known.version + 5), 3, OTHER, OTHER).rho >= rho(truth)


def test_a_stated_epsilon_adds_the_dearest_round():
    known, period = run([BUDGET] * 2), accounting.plan(BUDGET, None, LAYOUT, 1)
    spent = [0] + [accounting.spent_rho(period, done) for done in range(1, 13)]
    dearest = accounting.round_rho(period)
    assert max(after - before for before, after in itertools.pairwise(spent)) < dearest < spent[-1] / 3
    loss, truth = loss_at(known, BUDGET, BUDGET), run([BUDGET] * 4)
    for word, expected in ((Word(epsilon=truth.privacy.epsilon), spent[4] + dearest), (Word(4), spent[5])):
        assert settle(loss, known, word, 3, BUDGET, BUDGET).rho == pytest.approx(expected, rel=1e-4)
    assert settle(loss, known, Word(epsilon=0), 3, BUDGET, BUDGET).rho > rho(known)


@pytest.mark.parametrize("first", [0, 1_800_000_000_000])
def test_rounds_are_not_counted_across_a_jump_in_their_numbers(first):
    """That would spend the whole budget, or else miss the new period that followed the jump."""
    known = run([BUDGET] * 2, replace(BASE, version=first))
    loss = loss_at(known, BUDGET, BUDGET)
    with pytest.raises(LayerfoldError, match="add --spent"):
        settle(loss, known, Word(1_800_000_005_000), 3, BUDGET, BUDGET)
    assert settle(loss, known, Word(first + 4), 3, BUDGET, BUDGET).rho == rho(run([BUDGET] * 5))


@pytest.mark.parametrize(
    ("opened", "following", "word", "listed"),
    [
        (BUDGET, BUDGET, Word(5), ()),
        (None, BUDGET, Word(5), ((3, 3),)),
        (BUDGET, None, Word(5, without_privacy=True), ((4, 5),)),
        (BUDGET, BUDGET, Word(5, 3.0), ((3, 5),)),
        (BUDGET, BUDGET, Word(epsilon=3.0), ((3, 999),)),
        (None, None, Word(without_privacy=True), ((3, 999),)),
    ],
)
def test_lost_rounds_that_may_have_had_no_budget_are_listed(opened, following, word, listed):
    known = run([BUDGET] * 2)
    loss, restored = loss_at(known, opened, following), replace(known, version=1000)
    loss = replace(loss, settlement=settle(loss, restored, word, 1001, following, following))
    after = run([following], restored, loss).privacy
    assert after.unprotected == listed
    assert after.private_since == (None if not following else listed[0][1] + 1 if listed else 1)


def test_a_restore_keeps_the_unprotected_rounds_that_a_newer_backup_knows():
    spent = record.after_restore(run([BUDGET]), run([BUDGET, None, None, BUDGET]))
    assert (spent.unprotected, spent.private_since) == (((2, 3),), 4)


def test_a_smaller_delta_after_the_loss_does_not_make_the_stated_epsilon_cheaper():
    loose, tight = replace(BUDGET, delta=1e-4), replace(BUDGET, delta=1e-12)
    known, truth = run([loose]), run([loose] * 8)
    paid = settle(loss_at(known, loose, loose), known, Word(epsilon=truth.privacy.epsilon), 2, loose, tight)
    assert paid.rho >= rho(run([loose], truth)) and paid.delta == tight.delta


@pytest.mark.parametrize(
    ("then", "now", "word", "more"),
    [
        (None, None, Word(last_version=9), {}),
        (None, None, Word(epsilon=1), {}),
        (None, BUDGET, Word(last_version=9), {}),
        (None, BUDGET, Word(without_privacy=True), {}),
        (BUDGET, None, Word(without_privacy=True), {}),
        (BUDGET, OTHER, Word(last_version=9), {}),
        (BUDGET, BUDGET, Word(last_version=1), {}),
        (BUDGET, BUDGET, Word(last_version=9), {"is_repeated": True}),
    ],
)
def test_a_word_that_does_not_bound_the_cost_is_refused(then, now, word, more):
    known = run([then] * 2)
    with pytest.raises(LayerfoldError):
        settle(loss_at(known, then, then, **more), known, word, 3, then, now)


def test_manifests_list_the_rounds_without_privacy():
    assert record.unprotected(BASE) == record.unprotected(run([BUDGET])) == ()
    assert record.unprotected(run([None, None])) == ((1, 2),)
    assert record.unprotected(run([None, None, BUDGET, None, None, BUDGET])) == ((1, 2), (4, 5))
    older = replace(BASE, version=9, privacy=Spending(epsilon=1, delta=1e-7, rho=0.1, private_since=7))
    assert record.unprotected(run([BUDGET, None], older)) == ((1, 6), (11, 11))


def test_a_number_that_is_used_again_does_not_show_that_a_phone_sent_the_same_bytes():
    """Only a phone with no text would."""
    known, key = run([BUDGET]), SealKey(bytes(32))
    paid = Settlement(2, rho(known), BUDGET.delta, "0123456789abcdef")  # as release 0.3.0 left it
    loss = loss_at(known, BUDGET, BUDGET, repeats_numbers=True, settlement=paid)
    body = encode_update(LAYOUT, {2: np.zeros(SIZE, np.float32)}, 1)

    def shown(base):
        private = PrivateRound(BUDGET, base, initial_state(LAYOUT), {})
        ticket = Ticket(4, "acme", "p", "", Profile(1), (2,))
        stored = blinding.to_store(
            private.count(ticket, "zeros", UpdateFormat(LAYOUT, 3).parse(body))[0], key
        )
        assert [blinding.to_answer(stored, each, key).digest == each for each in ("zeros", "x")] == [
            True,
            False,
        ]
        return stored.blinded[16:64], private.noised_sums(key, np.zeros(5000, np.int64), 1000, "acme")[0]

    first, again = shown(run([BUDGET] * 2, known)), shown(run([BUDGET], run([BUDGET], known, loss)))
    assert first[0] != again[0] and abs(np.corrcoef(first[1], again[1])[0, 1]) < 0.1


@pytest.mark.parametrize("say", [float, shown], ids=["a manifest", "status"])
def test_the_epsilon_that_was_shown_gives_nothing_back(say):
    for spent in np.linspace(0.05, 1, 200):
        word = Word(9, float(say(accounting.epsilon_of(spent, 1e-7))), without_privacy=True)
        assert settle(loss_at(BASE, None, None), BASE, word, 10, None, None).rho >= spent


def test_an_account_with_no_budget_is_not_carried_across_a_jump_unasked():
    known = run([BUDGET, None, None])
    with pytest.raises(LayerfoldError, match="--spent"):
        settle(loss_at(known, None, None), known, Word(10**13, without_privacy=True), 10**14, None, None)


def test_lost_rounds_are_paid_on_top_of_a_declaration_that_no_manifest_stated():
    declared = accounting.rho_of(5, BUDGET.delta)
    first = run([BUDGET])
    first = replace(first, privacy=accounting.spending(declared + rho(first), BUDGET.delta, 1))
    paid = settle(loss_at(BASE, BUDGET, BUDGET), BASE, Word(6), 1, BUDGET, BUDGET, declared)
    assert rho(run([BUDGET] * 5, first)) <= paid.rho <= accounting.rho_of(8, BUDGET.delta)
