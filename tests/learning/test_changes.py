"""No ordinary change in mid-training makes the model diverge, stall or starve a layer."""

import random

import msgspec
import numpy as np
import pytest

from layerfold.learning.state import decode_state
from layerfold.protocol.messages import Profile
from tests.kit.seeds import SHIFT
from tests.learning.course import CHEAP, Course, phones

RECIPES = [{"rate": 1e-3}, {"rate": 1e-6}, {"steps": 512}, {"steps": 1, "window": 2048}]
"""None gives a phone less text than 16 steps of 128 tokens do."""


@pytest.mark.parametrize("optimiser", [None, "momentum", "adam", "muon"])
def test_a_sixteenth_of_the_text_shortens_the_steps_and_leaves_the_loss_alone(optimiser, request):
    settings = {}
    if optimiser:
        settings["optimiser"] = optimiser
        request.getfixturevalue("unwhitened")
    changed, twin = (Course().play(100, steps=16, **settings) for _ in range(2))
    assert max(changed.play(1, steps=1).loss() / twin.play(1).loss() for _ in range(30)) < 1.5
    assert not changed.server.state.paces[0].whitening
    head, twins_head = changed.step_lengths(20)[-1], twin.step_lengths(20)[-1]
    assert head == pytest.approx(twins_head / 4, rel=0.4)


@pytest.mark.parametrize("change", RECIPES, ids=str)
def test_another_recipe_leaves_whitened_steps_about_as_long_unless_it_ends_the_whitening(change):
    changed, twin = (Course().play(100, steps=16) for _ in range(2))
    assert max(changed.play(1, **change).loss() / twin.play(1).loss() for _ in range(30)) < 1.5
    shares = [each.server.state.paces[0].whitening for each in (changed, twin)]
    assert shares == [change.get("steps") != 1, 1]
    due = twin.step_lengths(20) / (1 if shares[0] else [3, 3, 1])  # Muon's are a third as long.
    assert changed.step_lengths(20) == pytest.approx(due, rel=0.4)


@pytest.mark.usefixtures("unwhitened")
@pytest.mark.parametrize("optimiser", ["momentum", "adam", "muon"])
@pytest.mark.parametrize("change", RECIPES, ids=str)
def test_another_recipe_leaves_the_steps_about_as_long(optimiser, change):
    changed, twin = (Course().play(100, optimiser=optimiser, steps=16) for _ in range(2))
    assert max(changed.play(1, **change).loss() / twin.play(1).loss() for _ in range(30)) < 1.5
    assert changed.step_lengths(20) == pytest.approx(twin.step_lengths(20), rel=0.4)


@pytest.mark.parametrize("times", [3, 30])
def test_one_round_at_too_high_a_rate_does_not_slow_the_head_for_long(times):
    slipped, twin = Course().play(200).play(1, rate=times * 3e-5).play(5, rate=3e-5), Course().play(206)
    assert slipped.step_lengths(40)[2] == pytest.approx(twin.step_lengths(40)[2], rel=0.15)


def test_many_small_rises_of_the_deltas_add_up_to_a_conversion():
    changed, twin = (Course().play(100, optimiser="momentum") for _ in range(2))
    for steps in np.geomspace(4, 400, 60).astype(int).tolist():
        assert changed.play(1, steps=steps).loss() < 1.5 * twin.play(1).loss()


@pytest.mark.parametrize("first", [{"rate": 1e-3}, {"steps": 64}], ids=str)
def test_shorter_deltas_early_in_the_search_do_not_blind_it(first):
    changed = Course(distances=5).play(2, **first).play(6, rate=3e-5, steps=4)
    assert changed.server.rates == pytest.approx(Course(distances=5).play(8).server.rates, rel=0.1)


def test_the_state_follows_a_recipe_that_changes_with_the_optimiser():
    together = Course().play(100, optimiser="adam", rate=3e-3).play(1, optimiser="muon", rate=3e-5)
    twin = Course().play(100, optimiser="adam").play(1, optimiser="muon")
    assert together.step_lengths(10) == pytest.approx(twin.step_lengths(10), rel=0.1)


@pytest.mark.parametrize("own", ["momentum", "muon"])
@pytest.mark.parametrize("other", ["mean", "adam"])
def test_an_optimiser_takes_up_its_rates_again_even_under_another_recipe(own, other):
    changed, twin = (Course().play(150, optimiser=own) for _ in range(2))
    changed.play(1, optimiser=other, rate=3e-4).play(20, optimiser=own)
    assert changed.step_lengths(40) == pytest.approx(twin.play(21).step_lengths(40), rel=0.4)


def test_the_head_keeps_one_pace_for_adam_and_muon_whatever_comes_between():
    course = Course().play(5).play(1, optimiser="momentum").play(2, optimiser="adam")
    assert course.play(1, optimiser="mean").play(1, optimiser="muon").server.state.paces[2].steps == 8


def test_paces_that_were_stored_without_a_unit_go_on_and_follow_the_next_recipe():
    old, twin = (Course().play(100, optimiser="momentum") for _ in range(2))
    stored = msgspec.to_builtins(old.server.state)
    for pace in stored["paces"].values():
        pace["phone_rate"], _ = 3e-5, pace.pop("unit")
    old.server.state = decode_state(msgspec.json.encode(stored))
    assert old.play(0, rate=1e-6).step_lengths(5) == pytest.approx(twin.step_lengths(5), rel=0.15)


def test_the_floor_is_lower_for_as_long_as_rounds_are_thinner_than_in_the_search():
    course = Course().play(150, phones=phones("abc", 15))
    full = course.step_lengths(5)
    assert max(course.play(60, phones=phones("abc", 1)).step_lengths(20) / full) < 0.5
    assert course.play(10, phones=phones("abc", 15)).step_lengths(5)[:2] == pytest.approx(full[:2], rel=0.2)


@pytest.mark.parametrize("seed", range(SHIFT, SHIFT + 8))
def test_after_random_changes_the_model_does_about_as_well_as_a_twin_that_had_none(seed):
    rng, course = random.Random(seed), Course(distances=10)
    course.play(rng.choice([3, 30, 80]))
    choices = {
        "rate": [3e-6, 3e-5, 1e-3],
        "steps": [1, 4, 64],
        "optimiser": ["momentum", "adam", "muon"],
        "phones": [phones(makers, each) for makers in ("ab", "abc", "cde") for each in (2, 5)],
    }
    versions = []
    for kind in rng.sample([*choices, "mean", "private", "revert", "copy"], 8):
        versions.append(course.version())
        rounds = rng.choice([1, 10, 40])
        if kind == "mean":
            optimiser = course.now["optimiser"]
            course.play(3, optimiser="mean").play(0, optimiser=optimiser)
        elif kind == "private":
            course.play_privately(rounds)
        elif kind == "revert":
            course.take(rng.choice(versions))
        elif kind == "copy":
            assert course.worst_lag < 0.02
            course = Course(seed + 1, distances=10).take(versions[-1]).play(rounds)
            versions.clear()
        else:
            course.play(rounds, **{kind: rng.choice(choices[kind])})
    twin = Course(distances=10).play(course.play(50).server.state.rounds, **course.now)
    shipped, twins = (each.loss(each.server.shipped) for each in (course, twin))
    assert 1 - shipped > 0.8 * (1 - twins) and course.worst_lag < 0.02


def share_of_the_top_rate(course):
    """The bottom block's limit."""
    return course.server.policy.rules([])[0].most / max(course.server.rates[:-1])


@pytest.mark.parametrize("makers", ["a", "ab"])
def test_one_cheap_phone_each_of_two_new_makers_holds_no_block_back(makers):
    usual = phones(makers, 24 // len(makers))
    course = Course().play(14, phones=usual).play(1, phones=usual + phones("yz", 1, CHEAP))
    assert share_of_the_top_rate(course) > 0.5
    assert share_of_the_top_rate(course.play(10, phones=usual)) > 1


def test_makers_that_have_left_hold_no_block_back():
    course = Course().play(10, phones=phones("ab", 6) + phones("yz", 6, CHEAP))
    assert share_of_the_top_rate(course) == pytest.approx(1 / 64)
    assert share_of_the_top_rate(course.play(10, phones=phones("ab", 6))) > 1


def test_makers_that_have_left_have_no_say_on_the_clip_or_the_examples():
    course = Course().play(5, phones=phones("abyz", 6))
    clip = course.server.policy.clip(0)
    course.play(20, phones=phones("ab", 6), steps=64)
    assert course.server.policy.clip(0) > 12 * clip and course.server.state.median_examples == 64


def test_a_block_that_nearly_all_phones_reach_can_become_faster_than_the_top_one():
    course = Course(distances=[30, 0.3, 1]).play(1, phones=phones("abc", 40) + phones("abc", 1, CHEAP))
    assert course.play(20, phones=phones("abc", 6)).server.rates[0] == 0.2


def test_blocks_that_were_hard_to_reach_in_their_search_get_a_floor_later():
    course = Course(kinds=["block"] * 9)
    course.play(55, phones=phones("abc", 1) + phones("abc", 2, Profile(9, 8)))
    server = course.play(100, phones=phones("abc", 3)).server
    receipt = server.count("a", Profile(9), 4, dict(enumerate(np.ones((9, 128), np.float32))))
    *lower, top = (rule.least for rule in server.policy.rules([receipt] * 9))
    assert min(lower) > top / 3


def test_a_round_too_thin_to_vote_blames_no_maker_for_its_examples():
    server = Course().server
    server.close([server.count(maker, Profile(1), 4, {0: np.ones(128, np.float32)}) for maker in "ab"])
    assert server.policy.concerns() == []
