"""What a masked round learns from buckets: where to steer each maker's phones, and their scores."""

import dataclasses

import numpy as np
import pytest

from layerfold.aggregator.masking import lessons
from layerfold.learning.cohort import Cohort
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.masks import opening
from layerfold.masks.figures import Scores
from layerfold.masks.terms import COMPARED, SCORES
from layerfold.operator.score_report import doubt
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.scores import MAX_LOSS, Comparison, ComparisonResult, verdict_of
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.shipping import Shipping
from layerfold.sim import shapes
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS
from tests.kit.masked import Operator, Parties


def counts_of(masks, goal):
    layout, rng, seen = shapes.layout("small"), np.random.default_rng(0), []
    state, zeros, ones = initial_state(layout), np.zeros(goal, int), np.ones(4 * goal, int)
    blank = Cohort(
        list(MAKERS), 24, zeros, zeros, zeros, zeros + 4, zeros + 1, ones, ones, ones, ones / 9, 0 * ones
    )
    for _ in range(20):
        policy, makers = (
            Policy(state, layout, RoundSettings(masks=masks)),
            rng.choice(9, goal, p=MAKER_SHARES),
        )
        prices = np.array([policy.prices(maker, None, (), False) for maker in MAKERS])[makers]
        slots = np.minimum(4, (prices < 1000).sum(axis=1))
        phone, layer = np.nonzero(
            (prices - rng.gumbel(size=prices.shape)).argsort().argsort() < slots[:, None]
        )
        state = policy.advance(
            cohort := dataclasses.replace(
                blank, maker=makers, phone=phone, layer=layer, slots=slots, budget=zeros + 4
            ),
            {},
        )
        seen.append(cohort.by_maker_and_layer())
    return np.array(seen[10:])


def test_a_small_maker_fills_a_bucket_on_every_layer_in_turn():
    assert (counts_of(MaskSettings(), 4000)[:, -1] >= 10).sum(axis=0).min() >= 3


def dropped_share(masks, goal=1000):
    counts = counts_of(masks, goal)
    return counts[counts < 10].sum() / counts.sum()


def test_prices_bring_a_thin_rounds_phones_together():
    assert dropped_share(MaskSettings()) < dropped_share("off") / 2


@pytest.mark.parametrize(("goal", "most"), [(1000, 0.005), (5000, 0.0002)])
def test_hardly_any_bucket_is_left_for_the_wait_to_fill(goal, most):
    assert dropped_share(MaskSettings(), goal) < most


@pytest.mark.parametrize("score", [(-5, 0, 0), (2, -0.5, 0), (2, 0, -1)])
def test_a_negative_score_is_shown_only_as_a_difference(score):
    operator = Operator(parties := Parties(3), parties.round()).play("acme", 10, score=score)
    [bucket] = operator.plan().buckets[SCORES]
    assert opening.open_scores(operator.round, SCORES, bucket, shares := operator.shares(SCORES)) == {}
    assert opening.open_scores(operator.round, -COMPARED, bucket, shares)[COMPARED].phones == 10


@pytest.mark.parametrize("phones", [10, 11])
def test_holders_give_a_sum_of_squares_only_if_it_takes_nine_phones_to_solve_it(phones):
    operator = Operator(parties := Parties(3), parties.round()).play("acme", phones, score=(2, 0.5, 1))
    [bucket], shares = operator.plan().buckets[SCORES], operator.shares(SCORES)
    assert any(opening.open_figures(operator.round, SCORES, bucket, shares)[4:]) == (phones == 11)
    loss = lessons.figures(
        [*opening.open_scores(operator.round, SCORES, bucket, shares).values()], [], 10
    ).loss
    assert (loss.mean, loss.margin) == (2, 0 if phones == 11 else MAX_LOSS)


@pytest.mark.parametrize(
    ("sums", "due"),
    [([20], "unclear"), ([-20], "unclear"), ([0], "unclear"), ([-5, -5.1], "better"), ([-1, -5], "unclear")],
)
def test_buckets_without_squares_vote_for_a_version_only_if_two_agree(sums, due):
    assert verdict_of(lessons.figures([Scores(10, (one, 0, 0), ()) for one in sums], [], 10)) == due


@pytest.mark.parametrize(("total", "worse"), [(20, 2), (-20, 1)])
def test_a_hidden_spread_gives_no_vote_and_a_question_about_either_side(total, worse):
    own = lessons.figures([Scores(10, (total, 0, 0), ())], [], 10)
    asked = Comparison(3, VersionRef(2, "b", "b"), VersionRef(1, "a", "a"), 60, "average")
    result = ComparisonResult(asked, verdict_of(own), {"acme": own})
    assert result.verdict == "unclear" and "Masks hide" in doubt([result], Shipping(), worse, True)
    assert not doubt([result], Shipping(), 3 - worse, True)


@pytest.mark.parametrize(("phones", "first_most", "due"), [(24, 8, 5), (30, 1, 7)])
def test_layers_that_were_closed_do_not_make_the_phones_seem_to_afford_fewer(phones, first_most, due):
    layout, rng = shapes.layout("small"), np.random.default_rng(0)
    state, zeros = initial_state(layout), np.zeros(phones, int)
    for most in first_most, *[8] * 6:
        policy = Policy(state, layout, RoundSettings(masks=MaskSettings(), max_layers=most))
        prices, open_layers = policy.prices("a", None, (), False), 24 - len(policy.closed_layers("a"))
        slots = min(6, most, open_layers)
        phone, layer = np.nonzero((prices - rng.gumbel(size=(phones, 24))).argsort().argsort() < slots)
        ones = np.ones_like(phone)
        of_phones = zeros, zeros, zeros, zeros + slots, zeros + 1
        state = policy.advance(
            Cohort(["a"], 24, *of_phones, phone, layer, ones, ones / 9, 0 * ones, budget=zeros + 6), {}
        )
    assert open_layers >= due
