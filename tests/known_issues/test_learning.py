"""Open bugs in learning. The README lists them."""

import numpy as np
import pytest

from benchmarks.long_study import suite
from tests.learning.test_makers import ANY, Crowd


@pytest.mark.xfail(reason="only a push along or against the trace is measured", strict=True)
def test_a_maker_that_pushes_to_and_fro_is_named():
    server, rng = Crowd().server, np.random.default_rng(0)
    push = rng.standard_normal(1024, np.float32)
    for sign in (1, -1) * 15:
        deltas = 0.1 + rng.standard_normal((180, 1024), np.float32)
        deltas[:20] += 0.3 * sign * push
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
    assert [concern.maker for concern in server.policy.concerns()] == ["m0"]


@pytest.mark.xfail(run=False, reason="one maker's rose by 0.029. It takes 40 minutes: use --runxfail")
def test_no_makers_loss_rises_by_over_two_hundredths_late_in_a_long_run():
    curves = dict(suite.train({"ours": suite.Run(**suite.RUNS["ours"])}, workers=1))
    assert suite.summary(curves)["worst_rise"] <= 0.02
