import math
import socket

import pytest

from layerfold.storage import pacing


def after(*ticks, bytes_per_s=10e6, is_burst=False):
    """Each is a loss and a queue in ms. The connection sends at its limit, but for what is lost."""
    limit, sent, resent = pacing.Limit(is_burst), 0, 0
    for count, (loss, queue_ms) in enumerate(ticks, 1):
        more = min(limit.rate, bytes_per_s) * pacing.TICK_S
        sent, resent = sent + more, resent + loss * more
        busy_us = count * 200_000
        limit.observe(pacing.Counts(50_000 + 1000 * queue_ms, sent - resent, 50_000, busy_us, sent, resent))
    return limit.rate


@pytest.mark.parametrize("ticks", [[(0.0005, 30)] * 50, [(0.03, 0)] * 50, [(0.5, 200), *[(0, 0)] * 5] * 5])
def test_a_lossy_line_or_a_burst_slows_no_connection(ticks):
    assert after(*ticks) == math.inf


@pytest.mark.parametrize("full", [(0.1, 20), (0, 400)])
def test_a_full_link_slows_a_connection_but_never_stops_it(full):
    assert after(*[full] * 5) < 10e6
    assert after(*[full] * 100) == pacing.LEAST_BYTES_PER_S
    assert after(*[full] * 100, *[(0, 0)] * 100) == math.inf


def test_a_connection_of_a_burst_soon_claims_a_link_that_has_emptied_and_no_other():
    crowded = [(0.1, 20)] * 300
    assert after(*crowded, *[(0, 2)] * 6, is_burst=True) > 10e6 > 10 * after(*crowded, *[(0, 2)] * 6)
    for busy in [(0.01, 2), (0, 60)]:
        assert after(*crowded, *[busy] * 6, is_burst=True) == after(*crowded, *[busy] * 6)


def test_a_time_out_on_a_thin_link_does_not_cost_a_connection_its_share():
    assert 600e3 < after(*[(0, 0)] * 20, *[(1, 0)] * 8, bytes_per_s=900e3) < 900e3


def test_the_kernels_counts_are_read_from_the_right_places():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        sender.sendall(bytes(1000))
        receiver.sendall(receiver.recv(1000))
        sender.recv(1)
        counts = pacing.counts_of(sender)
    assert counts.sent_bytes - counts.resent_bytes == 1000
    assert counts.acknowledged_bytes == 1001  # with the SYN
    assert 0 < counts.least_round_trip_us <= counts.round_trip_us
