"""No maker's phones may take over a layer. Each story runs the policy and the optimiser round by round."""

import numpy as np
import pytest

from benchmarks.server import Server
from layerfold.aggregator.http.learning_warnings import warnings
from layerfold.learning.votes import Concern
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings

LAYOUT = Layout(tuple(Layer(f"blocks.{index}", (TensorSpec(f"w{index}", (4, 8)),)) for index in range(3)))
THIN = 0
WANTED = np.linspace(-1, 1, 32, dtype=np.float32) / 100
ANY = Profile(2)


class Story:
    """Eight honest makers have 25 phones each, and one phone of each trains the thin layer."""

    def __init__(self, rounds=0):
        self.server = Server(LAYOUT, [np.zeros(32, np.float32) for _ in range(3)], RoundSettings(quorum=4))
        for _ in range(rounds):
            self.round()

    def round(self, phones=0, layer=THIN, times=1.0, profile=ANY, examples=10, thin_makers=8):
        """Returns how `layer` moved."""
        server, before = self.server, self.server.weights[layer].copy()
        receipts = [
            server.count(f"honest-{maker}", ANY, 10, {index: WANTED.copy() for index in layers})
            for maker in range(8)
            for layers in [(THIN, 1) if maker < thin_makers else (1, 2)] + [(1, 2)] * 24
        ]
        receipts += [server.count("odd", profile, examples, {layer: WANTED * times}) for _ in range(phones)]
        server.close(receipts)
        return server.weights[layer] - before


def cosine(one, other):
    return one @ other / (np.linalg.norm(one) * np.linalg.norm(other) or 1)


def is_honest(moved):
    """The optimiser evens out the values, so even an honest step has a cosine of only 0.87 with WANTED."""
    return cosine(moved, Story().round()) > 0.99 and cosine(moved, WANTED) > 0.85


@pytest.mark.parametrize("honest_rounds", [0, 10])
def test_huge_values_on_a_thin_layer_move_neither_its_clip_nor_its_rate(honest_rounds):
    story = Story(honest_rounds)
    rate = story.server.policy.rules([])[THIN].pace.rate
    story.round(15, times=-1e6)
    assert story.server.state.paces[THIN].rate <= rate
    story.round(15, times=-1e6)
    assert story.server.policy.clip(THIN) == pytest.approx(3 * np.linalg.norm(WANTED))
    said = warnings(story.server.policy.concerns(), ["bottom", "middle", "top"])
    assert said[0].startswith("The phones of odd send values over 1000 times the other makers' for bottom,")
    assert all(is_honest(story.round()) for _ in range(5))
    assert story.server.policy.concerns() == []


def test_a_layer_that_only_the_faulty_maker_trains_keeps_a_sane_clip():
    story = Story()
    first = story.server.policy.rules([])[THIN].pace.rate
    for _ in range(20):
        story.round(15, times=1e6, thin_makers=0)
    assert story.server.policy.clip(THIN) == pytest.approx(3 * np.linalg.norm(WANTED))
    assert story.server.rates[THIN] <= first


def test_a_large_makers_reach_slows_nobody_else():
    honest, lying = Story(), Story()
    for _ in range(12):
        honest.round(100, layer=2)
        lying.round(100, layer=2, profile=Profile(1, 2))
    assert lying.server.rates == pytest.approx(honest.server.rates) and honest.server.rates[1] > 0.01
    assert [concern.kind for concern in lying.server.policy.concerns()] == ["reach"]


@pytest.mark.parametrize("honest_rounds", [0, 10])
@pytest.mark.parametrize(("layer", "phones"), [(2, 15), (THIN, 4)])
def test_inflated_examples_in_an_unused_device_class_do_not_reverse_a_step(honest_rounds, layer, phones):
    story, unused = Story(), Profile(2, 0, 7)
    for _ in range(honest_rounds):
        story.round(phones, layer=1, profile=unused)
    assert all(is_honest(story.round(phones, layer, -1, unused, 10**9)) for _ in range(20))
    assert Concern("odd", "examples") in story.server.policy.concerns()
    assert story.server.state.median_examples == 10
