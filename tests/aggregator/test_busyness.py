"""The figure to scale by."""

import pytest

from layerfold.aggregator.busyness import Busyness, Used


def after(seconds, loop=0.0, cores=0.0, gbit_s=0.0, has_a_queue=False, step_s=3):
    """On four cores and 10 Gbit/s, with a bridge that counts the link's bytes again."""

    def used(at_s):
        sent = round(gbit_s * 1e9 / 8 * at_s)
        return Used(at_s, loop * at_s, cores * at_s, {"eth0 out": sent, "br0 out": sent, "eth0 in": 0})

    busyness = Busyness(used(0), 4, 10)
    for at_s in range(step_s, seconds + 1, step_s):
        busyness.note(used(at_s), has_a_queue)
    return busyness.share


@pytest.mark.parametrize(
    ("use", "share"),
    [
        ({}, 0),
        ({"loop": 0.5, "cores": 1, "gbit_s": 1}, 0.5),
        ({"loop": 0.2, "cores": 3, "gbit_s": 1}, 0.75),
        ({"loop": 0.2, "cores": 1, "gbit_s": 6}, 0.6),
        ({"gbit_s": 25}, 1),
        ({"loop": 0.1, "has_a_queue": True}, 1),
    ],
)
def test_it_follows_whatever_would_run_out_first(use, share):
    assert after(300, **use) == pytest.approx(share, abs=0.001)


def test_a_burst_hardly_moves_it_however_often_it_is_read():
    assert after(3, loop=1) == pytest.approx(after(3, loop=1, step_s=1)) and after(3, loop=1) < 0.1


def test_an_interface_that_appears_or_starts_again_from_zero_is_no_load():
    busyness = Busyness(Used(0, 0, 0, {"old in": 10**12}), 4, 10)
    busyness.note(Used(3, 0, 0, {"old in": 0, "new in": 10**12}), has_a_queue=False)
    assert busyness.share == 0
