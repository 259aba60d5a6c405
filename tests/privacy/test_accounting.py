"""The account against brute force, and against figures from Google's `dp-accounting`."""

import itertools
import math

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.privacy import accounting, worth
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.privacy import Budget, BudgetSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.chaos.checker.privacy import least_epsilon, worst_rho

TALLOW = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"l{i}", (1_875_000,)),)) for i in range(24)))


def patterns(rounds, gap):
    every = itertools.chain(*(itertools.combinations(range(rounds), k) for k in range(1, rounds + 1)))
    return [turns for turns in every if all(b - a >= gap for a, b in itertools.pairwise(turns))]


@pytest.mark.parametrize(("rounds", "gap"), [(1, 1), (6, 1), (9, 2), (11, 3), (12, 4), (12, 5), (7, 7)])
@pytest.mark.parametrize("decay", [0, 0.5, 0.97])
def test_sensitivity_is_the_most_over_every_pattern_of_turns_and_signs(rounds, gap, decay):
    undo = np.linalg.inv(np.eye(rounds) - decay * np.eye(rounds, k=-1))
    most = max(
        np.linalg.norm(undo[:, turns] @ signs)
        for turns in patterns(rounds, gap)
        for signs in itertools.product((1, -1), repeat=len(turns))
    )
    assert accounting.sensitivity(rounds, gap, decay) == pytest.approx(most, rel=1e-12)


@pytest.mark.parametrize("updates", [(2, 0, 2), (2, 0, -2), (0, 2, 0), (1, 0, 0)])
def test_a_whole_small_mechanism_stays_within_its_delta(updates):
    """The chance of every transcript of three rounds of one value, with and without a phone."""
    variance, decay, reach = 16, 0.625, np.arange(-70, 71)

    def log_chances(totals):
        noise, logs = 0, 0
        for released, total in zip(np.meshgrid(reach, reach, reach, sparse=True), totals, strict=True):
            noise = released - total + np.floor(decay * noise)
            logs = logs - noise**2 / (2 * variance) - np.log(np.exp(-(reach**2) / (2 * variance)).sum())
        return logs

    with_phone, without = np.exp(log_chances(updates)), np.exp(log_chances((0, 0, 0)))
    assert with_phone.sum() == pytest.approx(1, abs=1e-12)
    shifts = 2 * accounting.sensitivity(3, 2, decay) + accounting.flooring(1, 3, decay)
    epsilon = accounting.epsilon_of(shifts**2 / (2 * variance), 1e-5)
    for one, other in itertools.permutations((with_phone, without)):
        assert np.maximum(one - math.exp(epsilon) * other, 0).sum() <= 1e-5


@pytest.mark.parametrize(
    ("rho", "delta", "renyi", "exact"),
    [
        (0.0005, 1e-07, 0.14286, 0.13265),
        (0.08, 1e-07, 2.08274, 1.95607),
        (0.9, 1e-07, 7.90397, 7.46825),
        (0.9, 1e-12, 10.36281, 9.98898),
        (3.0, 0.0001, 12.46752, 11.50524),
        (15.0, 1e-09, 48.97875, 47.17737),
    ],
)
def test_epsilon_is_that_of_the_renyi_accountant_and_above_the_exact_one(rho, delta, renyi, exact):
    """`journal/experiments/privacy_reference.py` prints the figures."""
    assert accounting.epsilon_of(rho, delta) == pytest.approx(renyi, rel=1e-4)
    assert least_epsilon(rho, delta) == pytest.approx(exact, rel=1e-3)
    assert accounting.epsilon_of(rho, delta) > exact


@pytest.mark.parametrize("epsilon", [0.1, 2, 8, 50])
@pytest.mark.parametrize(
    ("rounds", "turns"), [(1, 3), (10, 3), (1000, 1), (1000, 3), (1000, 1000), (20_000, 7)]
)
def test_a_period_spends_its_budget_and_no_more(epsilon, rounds, turns):
    budget = Budget(epsilon=epsilon, rounds=rounds, turns=turns)
    period = accounting.plan(budget, None, TALLOW, 1)
    assert math.ceil(rounds / period.gap) <= turns
    spent = [accounting.spent_rho(period, done) for done in sorted({1, 1 + rounds // 2, rounds})]
    assert spent == sorted(spent) and spent[-1] > worst_rho(period, rounds)
    assert 0.999 * epsilon < accounting.epsilon_of(spent[-1], budget.delta) <= epsilon


def after(period, rounds):
    spent = accounting.spending(accounting.spent_rho(period, rounds), period.budget.delta, 1)
    return replace(spent, period=period, rounds=rounds)


def test_a_changed_budget_gets_only_what_is_left():
    budget = Budget(epsilon=8)
    first = accounting.plan(budget, None, TALLOW, 1)
    assert accounting.plan(budget, after(first, 999), TALLOW, 1000) == first
    assert accounting.plan(replace(budget, rounds=5), after(first, 1000), TALLOW, 1001) is None
    for spent in (after(first, 400), accounting.after_plain_round(after(first, 400))):
        second = accounting.plan(replace(budget, rounds=5), spent, TALLOW, 401)
        assert second.rho_before == spent.rho and 7.99 < after(second, 5).epsilon <= 8
    assert accounting.plan(replace(budget, epsilon=4), after(first, 400), TALLOW, 401) is None
    assert accounting.plan(replace(budget, spent_at_least=8), None, TALLOW, 1) is None


def test_a_budget_that_is_spread_too_thin_is_refused_and_not_taken_for_spent():
    layout = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"l{i}.w", (8192, 8192)),)) for i in range(4)))
    thin = BudgetSettings(epsilon=0.1, delta=1e-12, rounds=100_000, turns=1)
    assert accounting.plan(thin, None, layout, 1) is None
    assert "too small to spread" in worth.refusal(RoundSettings(privacy=thin, fleet=10**9), None, layout)
    assert (
        worth.refusal(RoundSettings(privacy=thin, fleet=10**9), accounting.spending(1, 1e-12, 1), layout)
        is None
    )
