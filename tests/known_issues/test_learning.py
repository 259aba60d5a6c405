"""Open bugs in learning. The README lists them."""

import numpy as np
import pytest

from benchmarks.fleets.course import breaches, with_twin
from benchmarks.fleets.grid import FLEETS
from benchmarks.private_server import PrivateServer
from layerfold.learning import whitening
from layerfold.protocol.privacy import Budget
from tests.kit.private_steps import rebound
from tests.kit.quadratic import ANY, Crowd, named_while_pushing


@pytest.mark.xfail(reason="a push of 0.3% of the clip looks like honest text", strict=True)
def test_a_maker_that_pushes_faintly_is_named():
    crowd = Crowd()
    crowd.play(120, push=0.003)  # Long enough to name one of 0.007.
    assert [concern.maker for concern in crowd.server.policy.concerns()] == ["m0"]


@pytest.mark.xfail(reason="a noised total says nothing of makers", raises=AssertionError, strict=True)
def test_a_maker_that_pushes_in_private_rounds_is_named():
    plain = (crowd := Crowd()).server
    crowd.server = PrivateServer(Budget(epsilon=8), 0, plain.layout, plain.weights, plain.settings)
    crowd.play(30, adds=1.0)
    crowd.server.open()
    assert [concern.maker for concern in crowd.server.policy.concerns()] == ["m0"]


@pytest.mark.xfail(reason="a maker with text of its own can lean as one that pushes does", strict=True)
def test_an_honest_maker_whose_text_is_far_from_the_others_keeps_its_weight():
    server, rng = Crowd().server, np.random.default_rng(0)
    bests = np.repeat(rng.normal(0, 0.3, (2, 1024)), [20, 160], axis=0)
    for _ in range(30):
        deltas = (bests - server.weights[0] + rng.standard_normal(bests.shape)).astype(np.float32)
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
    assert server.policy.weight("m0", ANY, 0, 1) == server.policy.weight("m1", ANY, 0, 1)


@pytest.mark.xfail(reason="training follows the mixture of all makers' text", strict=True)
def test_a_small_maker_whose_text_the_model_knew_ends_no_worse():
    (crowd := Crowd()).play(30)
    known = crowd.server.weights[0].copy()
    bests = known + np.repeat([0, 0.05], [4, 176])[:, None]
    server, rng = crowd.server, np.random.default_rng(0)
    for _ in range(30):
        deltas = (bests - server.weights[0] + rng.standard_normal(bests.shape)).astype(np.float32)
        server.close([server.count(f"m{(i + 18) // 22}", ANY, 1, {0: one}) for i, one in enumerate(deltas)])
    assert (server.weights[0] - known).mean() < 0.005


@pytest.mark.xfail(reason="a layer's first total is the same however steep the layer is", strict=True)
def test_a_private_periods_first_step_suits_a_layer_of_any_steepness():
    assert rebound(1e-6, is_shipped=True) < 0.1


@pytest.mark.xfail(run=False, reason="the smallest maker's rose by 0.048. It takes 3 minutes: use --runxfail")
def test_no_makers_loss_rises_by_over_two_hundredths_late_in_a_long_run_of_thin_rounds():
    from benchmarks.study import rounds, run, suite  # They need PyTorch.

    thin = run.Run(**suite.NARROW | {"phones": 256, "rounds": suite.LONG, "score_every": 100})
    assert rounds.Training(thin).train().rises(suite.SHORT).max() <= 0.02


@pytest.mark.xfail(reason="the rise was 0.03 to 0.09", raises=AssertionError)
@pytest.mark.parametrize("name", ["large pusher", "large pusher, masked", "fewer steps", "shorter windows"])
def test_no_sudden_change_raises_the_shipped_loss_by_over_three_hundredths(name):
    assert breaches(FLEETS[name], *with_twin(FLEETS[name], seed=0)) == []


@pytest.mark.xfail(reason="it leans hard while the model first learns its text", raises=AssertionError)
@pytest.mark.parametrize(
    ("name", "seed"), [("two small cheap makers", 2), ("cheap makers reach only the head", 1)]
)
def test_no_honest_maker_is_named_in_a_models_first_rounds(name, seed):
    assert breaches(FLEETS[name], *with_twin(FLEETS[name], seed)) == []


@pytest.mark.xfail(reason="it is missed on about half of all seeds", raises=AssertionError)
def test_a_maker_that_pushes_a_model_of_one_layer_to_and_fro_is_always_named(monkeypatch):
    monkeypatch.setattr(whitening, "is_affordable", lambda _: False)
    pushes = ([0.5] * 3 + [-0.5] * 3) * 16
    assert all(named_while_pushing(pushes, layers=1, seed=seed)[-1] for seed in range(1, 7))


@pytest.mark.xfail(run=False, reason="it moved 0.42 as far. It takes 5 minutes: use --runxfail")
def test_in_thin_rounds_the_bottom_third_moves_half_as_far_as_the_top_third():
    from benchmarks.study import rounds, run  # They need PyTorch.

    thin = run.Run(model="quarter", text="third", phones=256, rounds=300, threads=1, score_every=25)
    moved = rounds.Training(thin).train().moved[-1]
    assert sum(moved[:8]) >= sum(moved[16:24]) / 2
