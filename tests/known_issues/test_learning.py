"""Open bugs in learning. The README lists them."""

import numpy as np
import pytest

from tests.kit.quadratic import ANY, Crowd


@pytest.mark.xfail(reason="a push of 0.3% of the clip looks like honest text", strict=True)
def test_a_maker_that_pushes_faintly_is_named():
    crowd = Crowd()
    crowd.play(30, push=0.003)
    assert [concern.maker for concern in crowd.server.policy.concerns()] == ["m0"]


@pytest.mark.xfail(reason="a maker with text of its own can lean as one that pushes does", strict=True)
def test_an_honest_maker_whose_text_is_far_from_the_others_keeps_its_weight():
    server, rng = Crowd().server, np.random.default_rng(0)
    bests = np.repeat(rng.normal(0, 0.3, (2, 1024)), [20, 160], axis=0)
    for _ in range(30):
        deltas = (bests - server.weights[0] + rng.standard_normal(bests.shape)).astype(np.float32)
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
    assert server.policy.weight("m0", ANY, 0, 1) == server.policy.weight("m1", ANY, 0, 1)


@pytest.mark.xfail(reason="only a push along or against the trace is measured", strict=True)
def test_a_maker_that_pushes_to_and_fro_is_named():
    server, rng = Crowd().server, np.random.default_rng(0)
    push = rng.standard_normal(1024, np.float32)
    for sign in (1, -1) * 15:
        deltas = 0.1 + rng.standard_normal((180, 1024), np.float32)
        deltas[:20] += 0.3 * sign * push
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
    assert [concern.maker for concern in server.policy.concerns()] == ["m0"]


@pytest.mark.xfail(run=False, reason="one maker's rose by 0.022. It takes 40 minutes: use --runxfail")
def test_no_makers_loss_rises_by_over_two_hundredths_late_in_a_long_run_with_no_recomputing():
    from benchmarks.study import rounds, run, suite  # They need PyTorch.

    curves = {"unreached": rounds.Training(run.Run(**suite.NARROW | suite.RUNS["unreached"])).train()}
    assert suite.summary(curves)["unreached_worst_rise"] <= 0.02
