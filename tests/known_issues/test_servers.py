"""Bugs of the aggregators that are still open."""

import pytest

from layerfold.support import pages, spill
from tests.kit.pressure import first_round


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a close holds every aggregator's cells of a layer at once")
def test_a_masked_close_stays_within_the_pool_beside_a_failed_scratch_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(spill, "_room", spill._Room())
    monkeypatch.setattr(pages, "_pool", pages._Pool())
    pages.keep_at_most(2 << 20)
    spill.after(0, str(tmp_path / "missing"))
    gathered = [spill.beyond_the_pool(1 << 20) for _ in range(3)]
    assert gathered and not pages.overflow_bytes()


# About one seed in a hundred shows this, and any change reshuffles them. So a pass proves nothing.
@pytest.mark.xfail(raises=AssertionError, reason="two servers can both see late that commits grow")
def test_commits_that_grow_with_their_updates_leave_a_first_rounds_receipts_prompt():
    assert first_round(2, lambda updates: updates / 5, seed=288).p99_s < 8
