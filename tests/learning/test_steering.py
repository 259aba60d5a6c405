"""Phones choose by the prices, round after round, and every layer that they could fill has its quorum."""

import itertools

import numpy as np
import pytest

from layerfold.learning.choice import choose, importance
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.settings import RoundSettings

SETTLING_ROUNDS = 25


def counts_by_round(fleet, layers, quorum, rounds=40, norms=None, seed=0):
    """`fleet` says how many phones have each reach. Each trains three layers, and no round waits."""
    layout = Layout(tuple(Layer(f"h.{i}", (TensorSpec(f"w{i}", (10**6,)),)) for i in range(layers)))
    state, rng, counts = initial_state(layout), np.random.default_rng(seed), []
    profiles = [Profile(3, reach) for reach, phones in fleet.items() for _ in range(phones)]
    for _ in range(SETTLING_ROUNDS + rounds):
        policy, receipts = Policy(state, layout, RoundSettings(quorum=quorum)), []
        for number, profile in enumerate(profiles):
            maker = "abc"[number % 3]
            prices = policy.prices(maker, profile, (), late=False)
            odds = norms and importance(norms(rng), policy.usual_norms(maker) or 0)
            chosen = choose(layout, profile, prices, odds, 8, rng)
            counted = tuple(CountedLayer(layer, 1.0, 1, 0.0, 0) for layer in chosen)
            receipts.append(Receipt(1, maker, "", "", 4, profile, counted))
        counts.append(np.bincount([each.layer for r in receipts for each in r.layers], minlength=layers))
        state = policy.advance(receipts, {})
    return np.array(counts[SETTLING_ROUNDS:])


@pytest.mark.parametrize(
    ("fleet", "layers", "quorum"),
    [({0: 18, 3: 72}, 12, 12), ({0: 36, 4: 564}, 24, 20), ({0: 20, 3: 40, 8: 140}, 16, 10)],
)
def test_the_few_phones_that_reach_the_low_layers_are_sent_there(fleet, layers, quorum):
    assert (counts_by_round(fleet, layers, quorum) >= quorum).mean(axis=0).min() >= 0.95


def test_phones_too_few_for_all_the_low_layers_fill_as_many_as_they_can():
    at_quorum = (counts_by_round({0: 15, 6: 135}, 12, 12) >= 12).mean(axis=0)
    assert at_quorum[3:].min() >= 0.95


@pytest.mark.parametrize("share_with_images", [0, 0.03])
def test_layers_on_which_phones_have_no_gradient_take_nothing_from_the_others(share_with_images):
    def norms(rng):
        return np.repeat([rng.random() < share_with_images, 1.0], 12)

    counts = counts_by_round({0: 33, 16: 67}, 24, 10, norms=norms)
    assert (counts[:, 12:] >= 10).mean(axis=0).min() >= 0.95


def test_layers_that_phones_begin_to_use_are_filled_too():
    calls = itertools.count()

    def norms(rng):
        return np.repeat([next(calls) >= 20 * 200, 1.0], 6)

    assert (counts_by_round({0: 200}, 12, 10, norms=norms)[5:] >= 10).all()


def test_gradients_that_differ_a_thousand_times_between_layers_starve_none():
    def norms(rng):
        return np.geomspace(1e-3, 1, 12) * rng.lognormal(0, 0.5, 12)

    assert (counts_by_round({0: 24, 3: 76}, 12, 12, norms=norms) >= 12).mean(axis=0).min() >= 0.95


def test_layers_with_a_small_gradient_are_filled_once_phones_begin_to_use_them():
    calls = itertools.count()

    def norms(rng):
        low = (next(calls) >= 8 * 90) / 160
        return np.repeat([low, 1], [3, 9]) * rng.lognormal(0, 0.5, 12)

    assert (counts_by_round({0: 18, 3: 72}, 12, 7, norms=norms) >= 7).mean(axis=0).min() >= 0.95
