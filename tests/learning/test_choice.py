import copy

import numpy as np
import pytest

from layerfold.learning.choice import choose, corrections, importance
from layerfold.protocol.layout import Layer, Layout
from layerfold.protocol.messages import Profile

LAYOUT = Layout(tuple(Layer(f"blocks.{index}", ()) for index in range(4)))


@pytest.mark.parametrize(
    ("profile", "max_layers", "expected"),
    [
        (Profile(2, 0), 8, [0, 1]),
        (Profile(2, 1), 8, [1, 2]),
        (Profile(3, 0), 1, [0]),
        (Profile(9, 2), 8, [2, 3]),
        (Profile(2, 4), 8, []),
    ],
)
def test_no_price_takes_a_phone_past_what_it_can_afford(profile, max_layers, expected):
    prices = [-3000, -2000, -1000, 0]
    assert choose(LAYOUT, profile, prices, None, max_layers, np.random.default_rng(0)) == expected


def test_the_odds_are_the_norm_times_exp_of_minus_the_price():
    rng = np.random.default_rng(0)
    prices, norms = [0, 0, np.log(2), -np.log(2)], [1, 2, 6, 2]
    chosen = [choose(LAYOUT, Profile(1), prices, norms, 8, rng)[0] for _ in range(4000)]
    np.testing.assert_allclose(np.bincount(chosen) / 4000, [0.1, 0.2, 0.3, 0.4], atol=0.025)


def test_layers_with_no_usable_norm_come_last_but_still_fill_the_budget():
    rng, norms = np.random.default_rng(0), [np.nan, 1e-20, 0, np.inf]
    assert choose(LAYOUT, Profile(1), [0, 30, 0, 0], norms, 8, rng) == [1]
    assert len(choose(LAYOUT, Profile(3), [0] * 4, norms, 8, rng)) == 3


@pytest.mark.parametrize("profile", [Profile(1), Profile(2), Profile(2, 1), Profile(9)])
def test_importance_changes_who_trains_a_layer_and_not_what_a_phone_adds_to_it(profile):
    rng, prices, odds = np.random.default_rng(0), [0.5, 0, -1, 0], importance([9, 1, 0.5, 0], [1, 2, 1, 1])
    plain, taken, added = np.zeros((3, 4))
    for _ in range(draws := 4000):
        plain[choose(LAYOUT, profile, prices, odds > 0, 8, rng)] += 1 / draws
        scales = corrections(profile, prices, odds, 8, copy.deepcopy(rng))
        for layer in choose(LAYOUT, profile, prices, odds, 8, rng):
            taken[layer] += 1 / draws
            added[layer] += scales[layer] / draws
    np.testing.assert_allclose(added, plain, atol=0.04)
    assert profile.reach or profile.budget > 2 or taken[0] > 1.5 * plain[0]


def test_importance_is_bounded_and_needs_a_usual_norm():
    assert importance([1e30, 1e-30, 4, 4, 0], [1, 1, 1, 0, 1]).tolist() == [3, 1 / 3, 2, 1, 0]
