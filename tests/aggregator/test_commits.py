"""The door of commits: how wide its window is, and who gets in."""

import pytest

from layerfold.aggregator.admission.commits import Commits, retry_after_s
from layerfold.aggregator.admission.pace import Pace
from layerfold.aggregator.counting.speed import FULL_OF_SUMS
from layerfold.aggregator.uploads.tries import Tries


def after(*commits, servers=1, others_s=float("inf"), full_updates=1, interval_s=1.5):
    door, now_s = Commits(interval_s), 0.0
    door.hear(others_s, servers)
    for updates, seconds in commits:
        door.speed.counted(updates, FULL_OF_SUMS * updates / full_updates, now_s, now_s := now_s + seconds)
    return door, now_s


def places(door, now_s, seniority=1):
    """How many it lets wait, of 1,000 whose bodies arrive at once."""
    while len(door.waiting) < 1000 and door.admits(seniority, now_s):
        door.arrived(object(), now_s)
    return len(door.waiting)


def test_no_more_wait_than_commits_store_in_time_if_their_time_grows_with_their_updates():
    assert places(*after((1, 0.2), (4, 0.8), (8, 1.6))) == 13
    assert places(*after((1, 0.29), (3, 0.63), (8, 1.6), (13, 3.6))) < 30


def test_time_in_the_queue_behind_other_servers_does_not_widen_the_window():
    swelling = (3, 0.64), (4, 1.54), (8, 2.58), (9, 3.0)
    assert places(*after(*swelling, servers=2)) <= 10
    assert places(*after(*swelling, (30, 3.1), servers=2)) >= 24


@pytest.mark.parametrize("seconds", [(1.6, 1.6), (7, 7), (7, 1), (1, 7, 2)])
def test_commits_that_fewer_updates_would_not_shorten_leave_room_for_larger_ones(seconds):
    commits = [(4**at, each) for at, each in enumerate(seconds)]
    assert places(*after(*commits)) >= 2.5 * commits[-1][0]


def test_time_that_bytes_explain_does_not_widen_the_window_though_updates_do_not_explain_it():
    door, now_s = Commits(1.5), 0.0
    for updates, sums in (1, 1), (3, 3), *[(8, 10), (1, 5)] * 4:
        door.speed.counted(updates, sums / 1000, now_s, now_s := now_s + sums / 4)
    assert places(door, now_s) == 8


def test_what_commits_took_before_storage_turned_slow_is_forgotten():
    quick = [(10, 0.1)] * 8
    assert places(*after(*quick, (15, 3), (30, 6))) == 13
    assert places(*after(*quick, (15, 7.0), (70, 7.1))) > 2.5 * 70


def test_commits_may_grow_to_their_ceiling_if_a_full_one_would_be_bearable():
    growing = (1, 0.25), (4, 1), (8, 2)
    assert places(*after(*growing, full_updates=20)) == 72
    assert places(*after(*growing, full_updates=200)) == 10


def test_commits_that_are_set_far_apart_get_a_window_to_match():
    assert places(*after((1, 0.1), (5, 0.5), interval_s=15)) == 150


def test_quick_commits_keep_nobody_out_until_one_stalls():
    door, now_s = after((1, 0.1))
    assert places(door, now_s) == 1000
    assert not door.admits(1, now_s + 2)


def test_a_server_far_slower_than_the_others_takes_one_upload_at_a_time():
    assert places(*after((1, 2), servers=3, others_s=0.1)) == 1


@pytest.mark.parametrize("others_s", [0.15, 0.5, 1])
@pytest.mark.parametrize("first", [[], [(2, 0.55)]])
def test_a_busy_home_with_far_storage_has_room_though_the_others_commit_more_quickly(first, others_s):
    door, now_s = after(*first, *[(100, 1.1)] * 8, servers=4, others_s=others_s, full_updates=20)
    assert places(door, now_s) > 300


def test_a_line_comes_in_by_the_window_though_its_bodies_are_slow_and_cannot_hold_it_shut():
    door, now_s = after((1, 0.2), (8, 1.6))
    width = places(door, now_s)
    door.waiting.clear()
    assert all(door.admits(1, now_s, is_again=True) for _ in range(100))
    assert sum(door.admits(1, now_s) for _ in range(100)) == width
    assert door.admits(1, now_s + 3.1)


def test_those_who_were_first_in_line_find_the_window_wider():
    last, first, resend = (places(*after((1, 0.2), (8, 1.6)), seniority) for seniority in (0, 1, 4))
    assert last < first < resend < 2 * first


@pytest.mark.parametrize("knocks", [1, 30])
@pytest.mark.parametrize(("joining", "is_slowed"), [(4, False), (6, True)])
def test_the_pace_goes_by_the_phones_that_join_the_line_however_often_they_knock(joining, is_slowed, knocks):
    pace = Pace()
    pace.longest_hold_s = 30
    for _ in range(60):
        pace.let_in += 10
        for knock in range(joining * knocks):
            pace.note_refusal(knock < joining)
        per_s = pace.per_s(1)
    assert (per_s < 9.8) == is_slowed and 9 < per_s < 11


def test_a_phone_that_is_kept_out_again_and_again_is_told_to_wait_longer_until_it_gets_in():
    tries, key, waits_s = Tries(), (1, "phone"), []
    for _ in range(12):
        waits_s.append(retry_after_s(tries.times_kept_out(key) + 1))
        tries.note_kept_out(key, sum(waits_s))
    assert waits_s[:2] == [1, 1] and waits_s == sorted(waits_s) and 4 < waits_s[-1] <= 8
    tries.note_let_in(key)
    assert tries.times_kept_out(key) == 0
