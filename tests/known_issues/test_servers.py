"""Bugs of the aggregators that are still open."""

import pytest

from benchmarks import soak
from benchmarks.admission_model import LEAN, Cluster, WalkIns, play
from layerfold.support import spill
from tests.kit.arrivals import SMALL
from tests.kit.pressure import ROUND, Crowd, delay_commits
from tests.kit.wire import share_held_by_stalled_readers
from tests.simulation.world import simulate


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("bytes that the kernel has taken come back only with the connection, which has `idle_s`")
async def test_readers_that_stall_in_turn_after_megabytes_leave_others_a_tenth_of_the_kernels_budget():
    assert await share_held_by_stalled_readers(reading_bytes=8 << 20) <= 0.9


@pytest.mark.xfail(run=False, reason="the C heap grows: `python benchmarks/soak.py --rounds 1500`")
async def test_an_aggregators_memory_levels_off(tmp_path):
    assert soak.kb_per_round(await soak.soak(tmp_path, 1500))["aggregator"] < 1


@known("a full disk must cost memory or an acknowledged update")
def test_masked_cells_stay_within_the_spare_memory_beside_a_failed_scratch_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(spill, "_room", spill._Room())
    spill.after(1 << 20, str(tmp_path / "missing"))
    held = [spill.buffer(1 << 20) for _ in range(3)]
    assert held and sum(spill._room.lent.values()) <= 1 << 20


@known("a server cannot tell its own slow commit from one that queued behind another server's")
@pytest.mark.parametrize("seconds_for", [lambda updates: updates / 5, lambda _: 7], ids=["growing", "fixed"])
def test_slow_commits_cost_a_round_neither_prompt_receipts_nor_phones_that_fit(seconds_for, monkeypatch):
    async def main(world):
        is_fixed = seconds_for(1) == seconds_for(2)
        servers = await world.start(2 - is_fixed, **ROUND, aggregator={"commit_interval_s": 1.5})
        with monkeypatch.context() as patch:
            delay_commits(patch, servers, seconds_for)
            crowd = Crowd(world)
            phones = (await world.published(1, within_s=150)).round.phones
        assert phones >= 0.8 * ROUND["goal"] if is_fixed else crowd.p99_s() < 8

    for seed in range(40):
        simulate(main, seed)


@known("scouts find the link empty, and no server sees it")
def test_a_round_counts_half_of_what_a_cdn_carries_that_has_fallen_to_half():
    for seed in range(10):
        vars(cluster := Cluster(SMALL, 2, seed)).update(
            sizes_mb=LEAN, slowness=0.5, capacity_per_s={"cdn": 1000}
        )
        play(cluster, crowds := [WalkIns(cluster, 16)], 1)
        cluster.capacity_per_s = {"cdn": (per_s := 1000 / 180 / 2)}
        assert play(cluster, crowds, 1)[0].counted >= 0.5 * per_s * 275
