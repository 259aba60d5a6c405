"""What a masked round learns from buckets: where to steer each maker's phones, and the next gains."""

import dataclasses

import numpy as np
import pytest

from layerfold.learning.cohort import Cohort
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.masks import opening, scales
from layerfold.masks.terms import SCORES
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS
from tests.kit.masked import LAYOUT, Operator, Parties


def dropped_share(masks, goal=1000):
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
        phone, layer = np.nonzero((prices - rng.gumbel(size=prices.shape)).argsort().argsort() < 4)
        state = policy.advance(
            cohort := dataclasses.replace(blank, maker=makers, phone=phone, layer=layer), {}
        )
        seen.append(cohort.by_maker_and_layer())
    counts = np.array(seen[10:])
    return counts[counts < 10].sum() / counts.sum()


def test_prices_bring_a_thin_rounds_phones_together():
    assert dropped_share(MaskSettings()) < dropped_share("off") / 2


def test_gains_alone_remember_as_well_as_the_energies_would():
    layer, rng, energies, gains = LAYOUT.layers[0], np.random.default_rng(0), None, b""
    spread = np.append(np.outer(rng.lognormal(0, 2, 70), rng.lognormal(0, 1, 100)), np.full(100, 0.1))
    for number in range(1, 60):
        total = (spread * rng.standard_normal(layer.size)).astype(np.float32)
        energies, gains = (
            scales.observe(layer, energies, total, number),
            scales.advance(layer, gains, total, number),
        )
    for kept, exact in zip(
        *(scales.decode(layer, each) for each in (gains, scales.encode(layer, energies))), strict=True
    ):
        assert np.outer(kept.rows, kept.columns) == pytest.approx(
            np.outer(exact.rows, exact.columns), rel=0.1
        )


@pytest.mark.parametrize("score", [(-5, 0, 0), (2, -0.5, 0), (2, 0, -1)])
def test_a_negative_score_is_shown_only_as_a_difference(score):
    operator = Operator(parties := Parties(3), parties.round()).play("acme", 10, score=score)
    [bucket] = operator.plan().buckets[SCORES]
    assert opening.open_scores(operator.round, bucket, operator.shares(SCORES)) is None
    assert (
        opening.open_scores(operator.round, bucket, operator.shares(SCORES), is_difference=True).phones == 10
    )
