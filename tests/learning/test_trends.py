"""The watch on the loss, on long drawn curves."""

import numpy as np
import pytest

from layerfold.learning import trends
from layerfold.learning.trends import EVALUATOR, PHONES
from layerfold.protocol.scores import Estimate

SOURCES = pytest.mark.parametrize("source", [PHONES, EVALUATOR], ids=["phones", "evaluator"])


def watch(losses, margin=0.001, source=PHONES, reverts=()):
    """Version -> its rise, for those with one."""
    known, raised = {}, {}
    for version, loss in enumerate(losses):
        since = max((each for each in reverts if each <= version), default=0)
        known = trends.advance(known, version, {"m": Estimate(loss, margin)}, source, since)
        for rise in trends.rises(known, source, since):
            raised[version] = rise
    return raised


def alarms(*arguments, **options):
    return list(watch(*arguments, **options))


def test_only_a_sustained_rise_is_an_alarm():
    assert not alarms(np.random.default_rng(0).normal(4, 0.05, 3000), 0.1)
    assert not alarms(np.random.default_rng(0).normal(4, 0.05, 1000), 0.03)
    assert not alarms([4, 4, 4, 9, 9, 4, 9, 4], 0.1)
    assert alarms([4, 4, 4, 5, 5, 5, 5, 4], 0.1) == [5, 6]
    assert alarms(4 + 0.001 * np.arange(300), 0.05)[0] < 150


@pytest.mark.parametrize("rise_at", [990, 1003, 1060])
def test_a_rise_is_an_alarm_when_the_best_level_has_just_been_forgotten(rise_at):
    raised = alarms([2.99] * 4 + [3] * (rise_at - 4) + [4] * 1100)
    assert raised == list(range(rise_at + 2, raised[-1] + 1)) and 950 <= raised[-1] - rise_at <= 1003


@pytest.mark.parametrize("versions", [100, 700, 10_000])
def test_the_evaluators_baseline_does_not_move_with_the_damage(versions):
    raised = watch(np.linspace(3, 3.05, versions), 0, EVALUATOR)
    assert list(raised) == list(range(min(raised), versions)) and min(raised) < versions / 4
    assert (raised[versions - 1].best_loss, raised[versions - 1].best_version) == (3, 0)


@SOURCES
@pytest.mark.parametrize("noise", [0, 0.005])
def test_a_revert_ends_the_alarm_until_the_loss_rises_again(source, noise):
    parts = np.linspace(4, 3, 300), [4.5] * 10, np.linspace(3.9, 3.5, 2000), np.linspace(3.5, 3.7, 500)
    losses = np.concatenate(parts) + np.random.default_rng(0).normal(0, noise, 2810)
    raised = watch(losses, 2 * noise, source, reverts=[310])
    assert [version for version in raised if version < 2310] == list(range(302, 310))
    assert raised[2809].best_version > 2200


@SOURCES
def test_a_fresh_optimisers_jolt_is_no_alarm_while_the_loss_comes_down(source):
    before = [*np.linspace(4, 3.5, 11), 4.5, 4.5, 4.5]
    assert alarms([*before, 3.9, *np.linspace(4.2, 3.6, 30)], source=source, reverts=[14]) == [13]
    assert alarms([*before, 3.9, 30, 29.9, 29.8], source=source, reverts=[14]) == [13, 17]


def test_the_best_version_is_not_the_first_of_the_rise():
    assert watch([4, 3.5, 3, 3.4, 3.4, 3.4, 3.4])[5].best_version == 2


def test_a_maker_that_has_not_scored_since_a_revert_has_no_rise():
    known = {}
    for version, loss in enumerate((3, 4, 4, 4)):
        known = trends.advance(known, version, {"m": Estimate(loss, 0)}, PHONES)
    assert trends.rises(known, PHONES) and not trends.rises(known, PHONES, since=4)
