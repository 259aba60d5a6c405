"""What nodes keep for a close, against what the optimisers write."""

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.learning import optimiser
from layerfold.learning.rates import SEARCH_STEPS, Rule
from layerfold.protocol import weights
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.pace import Pace
from layerfold.storage.node.close_size import most_written
from layerfold.storage.node.earmarks import Room
from tests.storage.versions import make_version


@pytest.mark.parametrize("kind", ["block", "head"])
@pytest.mark.parametrize("name", ["mean", "momentum", "adam", "muon"])
@pytest.mark.parametrize("steps", [0, 1, SEARCH_STEPS])
def test_the_room_for_a_close_is_enough_and_little_more(name, kind, steps):
    """The base has no state and no average, as after rounds under `mean`."""
    layer = Layer("layer", (TensorSpec("a", (256, 512)), TensorSpec("b", (512, 256))), kind)
    flat, mean = np.random.default_rng(0).standard_normal((2, layer.size), np.float32)
    files = weights.encode_layer(0, layer, flat)[0].counted(steps, steps)
    base = replace(make_version(0, None)[1], layout=Layout((layer,)), layers=(files,), version=steps)

    rule = Rule(1.0, pace=None if name == "mean" else Pace(1.0, steps=steps), whitening=1.0)
    state = {"momentum": np.roll(mean, 1)} if steps else {}
    stepped = optimiser.step(LearningSettings(optimiser=name), layer, flat, mean, state, steps, rule)
    assert ("covariances" in stepped.state) == ((name, kind) == ("muon", "block") and steps > 0)
    average = optimiser.averaged(flat, stepped.weights, steps + 1)
    blobs = [*weights.encode_layer(1, layer, stepped.weights, None, average)[1].values()]
    blobs += [weights.encode_file(optimiser.stored(stepped.state))] if stepped.state else []

    written, kept = Room.of(list(map(len, blobs))), most_written(base)[name]
    assert kept.holds(written) and kept.size_bytes < 1.03 * written.size_bytes
