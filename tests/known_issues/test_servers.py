"""Bugs of the aggregators that are still open."""

import pytest

from tests.kit.pressure import first_round


# About one seed in a hundred shows this, and any change reshuffles them. So a pass proves nothing.
@pytest.mark.xfail(raises=AssertionError, reason="two servers can both see late that commits grow")
def test_commits_that_grow_with_their_updates_leave_a_first_rounds_receipts_prompt():
    assert first_round(2, lambda updates: updates / 5, seed=288).p99_s < 8
