"""A maker that pushes to and fro, in a direction of its own, leaves nothing in the trace."""

import msgspec
import numpy as np
import pytest

from layerfold.learning.state import decode_state
from tests.kit.quadratic import ANY, Crowd

PUSH = np.random.default_rng(1).standard_normal(1024, np.float32)


def named(server):
    return [concern.maker for concern in server.policy.concerns()]


def test_a_maker_that_pushes_to_and_fro_is_named():
    server, rng = Crowd().server, np.random.default_rng(0)
    push = rng.standard_normal(1024, np.float32)
    for sign in (1, -1) * 15:
        deltas = 0.1 + rng.standard_normal((180, 1024), np.float32)
        deltas[:20] += 0.3 * sign * push
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
    assert named(server) == ["m0"]


@pytest.mark.parametrize("rhythm", [(1, 1, -1, -1), (1, 1, 1, -1, -1, -1), (1, -1, 0)], ids=str)
def test_it_is_named_at_any_rhythm_and_only_until_it_has_stopped(rhythm):
    crowd = Crowd()
    for sign in np.resize(rhythm, 96).tolist():
        crowd.play(1, adds=0.5 * sign * PUSH)
        assert named(crowd.server) in ([], ["m0"])
    assert named(crowd.server) == ["m0"]
    crowd.play(30)
    assert named(crowd.server) == []


def test_a_probe_of_release_0_5_0_measures_no_reversal():
    (crowd := Crowd()).play(3)
    stored = msgspec.to_builtins(crowd.server.state)
    del stored["paces"][0]["probe"]["recent_signs"]
    for maker in stored["makers"].values():
        del maker["reversals"]
    crowd.server.state = decode_state(msgspec.json.encode(stored))
    crowd.server.open()
    crowd.play(1, push=-1)
    pusher = crowd.server.state.makers["m0"]
    assert pusher.leans[0] < -0.1 and not any(pusher.reversals)
