"""Bugs of the aggregators that are still open."""

import pytest

from benchmarks import soak
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.settings import AggregatorSettings
from tests.kit.arrivals import SMALL
from tests.kit.wire import share_held_by_stalled_readers


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("no server can tell a phone that was cut off elsewhere from one that only says so")
def test_a_phone_cannot_pass_a_full_door_by_saying_that_it_was_cut_off():
    load = Load(AggregatorSettings(storage=["unused"]))
    load.plan(SMALL)
    uploads = [load.let_upload_in(1000) for _ in range(100)]
    load.observe(0, 100_000 / load.uploads.allowed_s * 0.9, 1, 1)
    load.uploads.observe(100_000 / load.uploads.allowed_s * 0.9 * 3, 3)
    uploads.append(load.let_upload_in(1000))
    if load.has_room_for_upload(0, False, 4):
        pytest.fail("the door should be shut")
    assert not load.has_room_for_upload(0, True, 4)


@known("bytes that the kernel has taken come back only with the connection, which has `idle_s`")
async def test_readers_that_stall_in_turn_after_megabytes_leave_others_a_tenth_of_the_kernels_budget():
    assert await share_held_by_stalled_readers(reading_bytes=8 << 20) <= 0.9


@pytest.mark.xfail(run=False, reason="the C heap grows: `python benchmarks/soak.py --rounds 1500`")
async def test_an_aggregators_memory_levels_off(tmp_path):
    assert soak.kb_per_round(await soak.soak(tmp_path, 1500))["aggregator"] < 1
