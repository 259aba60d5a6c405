"""The door of commits, when each update adds to a commit's time."""

from layerfold.aggregator.admission.commits import Commits, retry_after_s
from layerfold.aggregator.uploads.tries import Tries


def after(*commits):
    door, now_s = Commits(1.5), 0.0
    for updates, seconds in commits:
        door.speed.counted(updates, 1.0, now_s, now_s := now_s + seconds)
    return door, now_s


def test_a_small_commit_is_not_forgotten_for_one_that_was_a_little_cheaper():
    door, _ = after((1, 0.29), (3, 0.63), (8, 1.6), (13, 3.6))
    assert door.speed.is_linear


def test_commits_that_swell_behind_another_servers_are_known_to_grow_until_one_is_cheaper():
    swelling = (3, 0.64), (4, 1.54), (8, 2.58), (9, 3.0)
    assert after(*swelling)[0].speed.grows and after(*swelling, (7, 3.0))[0].speed.grows
    assert not after(*swelling, (30, 3.1))[0].speed.grows
    assert not after((10, 0.1), (15, 7.0), (70, 7.1))[0].speed.grows, "storage only turned slow"


def test_no_more_wait_for_a_commit_than_it_can_take_in_time():
    for commits, has_room in (((4, 0.8), (8, 1.6)), False), (((4, 1.6), (8, 1.6)), True):
        door, now_s = after(*commits)
        door.waiting = dict.fromkeys(range(20), now_s)
        assert door.admits(0, now_s)
        door.waiting = dict.fromkeys(range(30), now_s)
        assert door.admits(0, now_s) == has_room


def test_a_phone_that_is_kept_out_again_and_again_is_told_to_wait_longer_until_it_gets_in():
    tries, key, waits_s = Tries(), (1, "phone"), []
    for _ in range(12):
        waits_s.append(retry_after_s(tries.times_kept_out(key) + 1))
        tries.note_kept_out(key, sum(waits_s))
    assert waits_s[:2] == [1, 1] and waits_s == sorted(waits_s) and 4 < waits_s[-1] <= 8
    tries.note_let_in(key)
    assert tries.times_kept_out(key) == 0
