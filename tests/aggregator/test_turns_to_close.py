"""A server's models close in turn, and none is kept out for long."""

import itertools
import math

import pytest

from layerfold.aggregator.closing.turns import Turns

FULL, SMALL = 45_000_000, 450_000


def play(sizes, takes_s):
    """All are due at once, and look twice a second. Return when each began to close."""
    queue = {}
    models, began_s = [Turns(queue) for _ in sizes], {}
    for now_s in (tick / 2 for tick in range(2000)):
        for index, (turns, values) in enumerate(zip(models, sizes, strict=True)):
            if index not in began_s and turns.may_close(values, now_s):
                began_s[index] = now_s
            left = 1 - (now_s - began_s.get(index, now_s)) / takes_s
            stage = None if left <= 0 else "closing" if index in began_s else "ready"
            turns.note(1, stage, round(values * left), now_s)
    return [began_s[index] for index in range(len(sizes))]


@pytest.mark.parametrize("takes_s", [4, 20])
def test_a_full_size_close_begins_when_the_last_is_nearly_done_however_slow_the_disks(takes_s):
    began_s = play([FULL] * 32, takes_s)
    assert all(0.7 * takes_s <= later - earlier < takes_s for earlier, later in itertools.pairwise(began_s))


def test_small_models_close_eight_at_once_and_pass_large_ones():
    assert play([SMALL] * 32, 3) == [3 * (index // 8) for index in range(32)]
    assert [at_s == 0 for at_s in play([10 * FULL, FULL, SMALL, SMALL], 20)] == [True, False, True, True]


def test_a_close_that_is_stuck_or_crawls_holds_another_for_a_bounded_time():
    assert play([FULL, FULL], math.inf) == [0, 10]
    assert play([FULL, FULL], 900) == [0, 60]


def test_a_reducer_that_is_too_busy_to_look_keeps_its_room():
    Turns(queue := {}).note(1, "closing", FULL, 0)
    assert not Turns(queue).may_close(FULL, 9)


def test_closes_that_other_servers_lead_cannot_keep_the_first_in_line_out():
    mine = Turns(queue := {})
    other = Turns(queue)
    for now_s in range(11):
        other.note(now_s, "closing", FULL, now_s)
        assert mine.may_close(FULL, now_s) == (now_s == 10)
        mine.note(1, "ready", FULL, now_s)


def test_a_model_that_has_fallen_silent_leaves_the_line():
    mine = Turns(queue := {})
    Turns(queue).note(1, "ready", FULL, 0)
    assert [mine.may_close(FULL, now_s) for now_s in (1, 6)] == [False, True]


def test_only_the_next_to_close_fetches_its_old_weights():
    models = [Turns(queue := {}), Turns(queue), Turns(queue)]
    for turns in models:
        turns.note(1, "near", FULL, 0)
    assert [turns.may_fetch_ahead(FULL, 1) for turns in models] == [True, False, False]
    models[2].note(1, "ready", FULL, 1)
    assert [turns.may_fetch_ahead(FULL, 1) for turns in models] == [False, False, True]
