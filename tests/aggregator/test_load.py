"""A link's door against a model of a link that phones share."""

import contextlib
import itertools
import random
import statistics

import pytest

from layerfold.aggregator.admission.link import Link

FILE_BYTES, STEP_S = 188e6, 0.25


def play(link_bytes_s, phones_per_s, tricklers=0):
    """Return the median seconds that a download took, the link's use, and the share that was refused."""
    rng, link, downloads, held = random.Random(0), Link(), [], contextlib.ExitStack()
    link.plan(45.0)
    took_s, moved, asked, refused = [], 0.0, 0, 0
    for step in range(1600):
        now_s = step * STEP_S
        for _ in range(tricklers if now_s == 50 else 0):
            held.enter_context(link.carrying(FILE_BYTES))
        while asked < now_s * phones_per_s:
            asked += 1
            if link.holds(1):
                refused += 1
            else:
                downloads.append([FILE_BYTES, rng.lognormvariate(16, 0.6), now_s, contextlib.ExitStack()])
                downloads[-1][-1].enter_context(link.carrying(FILE_BYTES)).has_finished = True
        room = link_bytes_s * STEP_S
        for index, download in enumerate(sorted(downloads, key=lambda one: one[1])):
            count = min(download[0], download[1] * STEP_S, room / (len(downloads) - index))
            download[0], room = download[0] - count, room - count
        moved += (step_bytes := link_bytes_s * STEP_S - room)
        link.observe(step_bytes, STEP_S)
        for left, _, began_s, carrying in downloads:
            if left < 1:
                took_s.append(now_s - began_s)
                carrying.close()
        downloads = [one for one in downloads if one[0] >= 1]
    return statistics.median(took_s), moved / link_bytes_s / 400, refused / asked


@pytest.mark.parametrize("times", [2, 3, 10])
def test_downloads_on_a_full_link_still_finish(times):
    link_bytes_s = 1.25e9
    median_s, use, _ = play(link_bytes_s, times * link_bytes_s / FILE_BYTES)
    assert median_s < 90  # with no gate it passes 170 s, and goes on rising
    assert use > 0.95


@pytest.mark.parametrize("phones_per_s", [0.5, 5, 30])
def test_nobody_is_refused_while_phones_set_the_pace(phones_per_s):
    assert play(1e11, phones_per_s)[2] == 0


def test_tricklers_cannot_keep_the_others_out():
    assert play(1e11, 10, tricklers=5000)[2] < 0.3


def longest_shut_s(slow_bytes_s, is_slow):
    """On an idle link a phone comes every second for 32 MB, which takes a quick one a second."""
    link, downloads, let_in_s = Link(), [], [0]
    link.plan(45.0)
    for now_s in range(600):
        if not link.holds(1):
            carrying = contextlib.ExitStack()
            carrying.enter_context(link.carrying(32e6)).has_finished = True
            downloads.append([32e6, slow_bytes_s if is_slow(len(let_in_s)) else 32e6, carrying])
            let_in_s.append(now_s)
        link.observe(sum(min(left, speed) for left, speed, _ in downloads), 1.0)
        for download in downloads:
            download[0] -= download[1]
            if download[0] <= 0:
                download[2].close()
        downloads = [one for one in downloads if one[0] > 0]
    return max(later - earlier for earlier, later in itertools.pairwise([*let_in_s, 600]))


@pytest.mark.parametrize("slow_bytes_s", [20e3, 60e3, 100e3])
@pytest.mark.parametrize(
    "is_slow",
    [lambda n: n <= 10, lambda n: n <= 20, lambda n: n % 5 == 0, lambda n: n % 3 == 0, lambda n: True],
    ids=["the first ten", "the first twenty", "every fifth", "every third", "all"],
)
def test_slow_phones_do_not_shut_an_idle_link(slow_bytes_s, is_slow):
    assert longest_shut_s(slow_bytes_s, is_slow) <= 4
