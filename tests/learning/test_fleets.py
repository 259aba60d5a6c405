"""The quick part of the grid of unequal fleets. `python -m benchmarks.fleets.grid` runs all of it."""

import pytest

from benchmarks.fleets.course import breaches, with_twin
from benchmarks.fleets.grid import FLEETS
from tests.kit.seeds import SHIFT

QUICK = [
    "nine sizes",
    "large maker has more text",
    "large maker has more text, masked",
    "large maker has less text",
    "large maker sends outsized deltas, masked",
    "cheap maker of three",
    "cheap maker of nine, masked",
    "two of nine reach the bottom",
    "day and night",
    "pusher of nine, masked",
    "cautious start",
]
PASSING_RISE = 0.15
"""A push of a large maker stays in the momentum for some rounds after the cut."""
STILL_RISING = {
    "large pusher": PASSING_RISE,
    "large pusher, masked": PASSING_RISE,
    "pusher beside a cheap maker": PASSING_RISE,
    "pusher beside a maker that leaves": PASSING_RISE,
    "fewer steps": 0.07,
    "shorter windows": 0.07,
}
"""These can break the bound on the rise, which `tests/known_issues/test_learning.py` shows."""


@pytest.mark.parametrize("name", QUICK)
def test_an_unequal_fleet_keeps_every_bound(name):
    assert breaches(FLEETS[name], *with_twin(FLEETS[name], SHIFT)) == []


@pytest.mark.parametrize("name", STILL_RISING)
def test_after_a_sudden_change_the_loss_rises_only_a_little_and_every_other_bound_holds(name):
    course, twin = with_twin(FLEETS[name], SHIFT)
    assert breaches(FLEETS[name], course, twin) in ([], ["rise"]) and course.rise < STILL_RISING[name]
