"""Bugs of the aggregators that are still open."""

import pytest

from tests.kit.pressure import first_round


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the door needs slow commits as its evidence")
def test_storage_that_carries_a_third_of_the_load_leaves_a_first_rounds_receipts_prompt():
    assert max(first_round(3, lambda updates: updates / 3, seed).p99_s for seed in (4, 13)) < 8
