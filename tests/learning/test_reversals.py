"""A maker that pushes to and fro, in a direction of its own, leaves nothing in the trace."""

from collections import Counter

import msgspec
import numpy as np
import pytest

from benchmarks.server import Server
from layerfold.learning.state import decode_state
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.settings import RoundSettings
from tests.kit.quadratic import ANY, Crowd, named_while_pushing
from tests.kit.seeds import SHIFT

PUSH = np.random.default_rng(1).standard_normal(1024, np.float32)


def named(server):
    return [concern.maker for concern in server.policy.concerns()]


@pytest.mark.parametrize(("rhythm", "size", "rounds"), [((1, -1), 0.3, 30), ((1, 1, 1, -1, -1, -1), 0.7, 96)])
def test_a_maker_that_pushes_whitened_layers_to_and_fro_is_named_until_it_has_stopped(rhythm, size, rounds):
    rng, found = np.random.default_rng(0), []
    layout = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"w{i}", (16, 32)),)) for i in range(5)))
    server = Server(layout, list(np.zeros((5, 512), np.float32)), RoundSettings(quorum=4))
    best, push = rng.standard_normal((2, 5, 512), np.float32)
    for sign in np.resize(rhythm, rounds).tolist() + [0] * 60:
        deltas = 0.1 * best - server.weights + rng.standard_normal((108, 5, 512), np.float32)
        deltas[:12] += size * sign * push
        server.close(
            [server.count(f"m{i // 12}", ANY, 1, dict(enumerate(own))) for i, own in enumerate(deltas)]
        )
        found.append(named(server))
    assert all(each in ([], ["m0"]) for each in found) and found[rounds - 1] and not found[-1]
    assert all(pace.whitening == 1 for pace in server.state.paces.values())


@pytest.mark.usefixtures("unwhitened")
@pytest.mark.parametrize("seed", range(SHIFT, SHIFT + 4))
def test_a_maker_that_pushes_to_and_fro_is_named(seed):
    """Each layer shows one kind of reversal in a round, by a draw. So one layer would leave this to luck."""
    assert named_while_pushing([0.3, -0.3] * 15, layers=4, seed=seed)[-1] == ["m0"]


@pytest.mark.usefixtures("unwhitened")
@pytest.mark.parametrize("seed", range(SHIFT, SHIFT + 2))
@pytest.mark.parametrize("rhythm", [(1, 1, -1, -1), (1, 1, 1, -1, -1, -1), (1, -1, 0)], ids=str)
def test_it_is_named_at_any_rhythm_and_only_until_it_has_stopped(rhythm, seed):
    found = named_while_pushing(
        np.resize(0.5 * np.array(rhythm), 96).tolist() + [0] * 36, layers=4, seed=seed
    )
    assert all(each in ([], ["m0"]) for each in found) and found[95] and not found[-1]


def test_a_probe_of_release_0_5_0_measures_no_reversal():
    (crowd := Crowd()).play(3)
    stored = msgspec.to_builtins(crowd.server.state)
    del stored["paces"][0]["probe"]["recent_signs"]
    for maker in stored["makers"].values():
        del maker["reversals"], maker["swings"]
    crowd.server.state = decode_state(msgspec.json.encode(stored))
    crowd.server.open()
    crowd.play(1, push=-1)
    pusher = crowd.server.state.makers["m0"]
    assert pusher.leans[0] < -0.1 and not any(pusher.reversals)


def named_while_swinging(steepness, push=0.0, scatter=0.0):
    """The model swings across a valley as it goes down it. The first maker's text is so much steeper there.

    As with real text, gradients vary more where the loss is steeper. Counts the rounds that name each maker.
    """
    server, rng, found = Crowd().server, np.random.default_rng(0), Counter()
    across, down = np.sign(rng.standard_normal((2, 1024))) / 32
    curvatures = np.repeat([steepness, 1], [20, 160])[:, None]
    for sign in (1, -1) * 20:
        pulls = 1.5 * sign * curvatures + 2 * np.sqrt(curvatures) * rng.standard_normal((180, 1))
        deltas = rng.standard_normal((180, 1024)) + pulls * across + down
        deltas[:20] += sign * push * PUSH * np.resize([1 + scatter, 1 - scatter], (20, 1))
        sent = deltas.astype(np.float32)
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(sent)])
        found.update(named(server))
    return found


@pytest.mark.parametrize("steepness", [2, 3])
def test_an_honest_maker_that_pulls_back_harder_from_each_overshoot_is_not_named(steepness):
    assert not named_while_swinging(steepness)


@pytest.mark.parametrize("scatter", [0, 3], ids=["alike", "scattered to look steep"])
def test_a_maker_that_pushes_to_and_fro_is_named_though_the_model_swings_anyway(scatter):
    found = named_while_swinging(steepness=1, push=0.5, scatter=scatter)
    assert list(found) == ["m0"] and found["m0"] >= 30
