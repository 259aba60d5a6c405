import numpy as np
import pytest

from layerfold.learning.choice import choose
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
