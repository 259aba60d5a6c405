"""Paired runs fix the votes' sample. They must leave the rest of a step as the product takes it."""

import numpy as np

from benchmarks.study.paired import share_samples
from layerfold.learning import optimiser, probe
from layerfold.learning.rates import Rule
from layerfold.protocol.layout import Layer, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.pace import Pace

LAYER = Layer("block", (TensorSpec("block.weight", (256, 512)),))


def test_nearly_equal_steps_get_one_sample_of_their_own_traces(monkeypatch):
    weights, mean, noise = np.random.default_rng(0).standard_normal((3, LAYER.size), np.float32)

    def step(mean):
        return optimiser.step(LearningSettings(), LAYER, weights, mean, {}, 0, Rule(1.0, Pace(0.01)))

    secret = step(mean)
    monkeypatch.setattr(optimiser, "step", optimiser.step)  # So that it is put back.
    share_samples()
    steps = step(mean), step(mean + noise / 100)
    one, other = (probe.Meter(LAYER, each.pace.probe).direction() for each in steps)
    assert np.array_equal(steps[0].weights, secret.weights)
    assert np.array_equal(one != 0, other != 0)
    assert np.array_equal(np.sign(one[one != 0]), np.sign(secret.state["trace"][one != 0]))
