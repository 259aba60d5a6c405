"""Admission by the slowest stage: first with real aggregators in virtual time, then in the quicker model."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from benchmarks.admission_model import FULL_COMMIT_MB, LEAN, Cluster, WalkIns, play
from layerfold.aggregator.admission import limits
from layerfold.protocol.settings import RoundSettings
from layerfold.support.clock import now_s
from tests.kit.arrivals import SMALL
from tests.kit.pressure import (
    NEEDED_PER_S,
    ROUND,
    Crowd,
    delay_commits,
    first_round,
    round_of_commits,
    round_of_uneven_commits,
)
from tests.simulation.world import simulate


def limit_commits(monkeypatch, servers, per_s):
    """These servers' commits share one link, which carries so many updates a second."""
    delay_commits(monkeypatch, servers, lambda updates: updates / per_s[0])


async def warnings(server):
    return limits.warnings((await server.core.tracker.fresh()).view)


def test_with_too_little_storage_rounds_shrink_receipts_stay_prompt_and_rounds_grow_back(monkeypatch):
    async def main(world):
        servers = await world.start(**ROUND, aggregator={"commit_interval_s": 1.5})
        limit_commits(monkeypatch, servers, per_s := [NEEDED_PER_S / 2])
        crowd = Crowd(world)
        await world.published(1, within_s=120)
        assert crowd.p99_s() < 8  # Those let in before the first slow receipt cannot be called back.
        crowd.waits_s.clear()
        await asyncio.sleep(60)
        assert "receipts would take too long" in (await warnings(servers[0]))[0]
        phones = (await world.published(2, within_s=120)).round.phones
        assert phones >= 0.8 * per_s[0] * (100 - 12)
        assert phones >= 0.9 * crowd.invited[2]
        assert crowd.p99_s() < 5
        per_s[0] = 1000
        assert (await world.published(3, within_s=120)).round.phones >= 0.95 * ROUND["goal"]

    simulate(main)


def test_with_too_little_storage_even_the_first_round_has_its_receipts_within_5_s(monkeypatch):
    async def main(world):
        servers = await world.start(**ROUND, aggregator={"commit_interval_s": 1.5})
        limit_commits(monkeypatch, servers, [NEEDED_PER_S / 2])
        crowd = Crowd(world)
        await world.published(1, within_s=120)
        assert crowd.p99_s() < 5

    simulate(main)


@pytest.mark.parametrize("times", [2, 3])
def test_on_a_full_link_that_no_server_sees_rounds_shrink_to_what_it_carries_and_grow_back(times):
    async def main(world):
        server, _ = await world.start(**ROUND)
        crowd = Crowd(world, NEEDED_PER_S / times)
        await world.published(1, within_s=110)
        await asyncio.sleep(60)
        assert "from invitation to receipt" in (await warnings(server))[0]
        phones = (await world.published(2, within_s=110)).round.phones
        assert phones >= 0.8 * crowd.link_per_s * (100 - 12)
        assert phones >= 0.9 * crowd.invited[2]
        crowd.link_per_s = 1000
        assert (await world.published(4, within_s=220)).round.phones >= 0.95 * ROUND["goal"]

    simulate(main)


def test_phones_are_steered_away_from_a_slow_server(monkeypatch):
    async def main(world):
        *_, slow = await world.start(servers=3, **ROUND, aggregator={"commit_interval_s": 1.5})
        limit_commits(monkeypatch, [slow], [0.5])
        crowd = Crowd(world)
        await asyncio.sleep(40)
        crowd.waits_s.clear()
        assert (await world.published(1, within_s=70)).round.phones >= 0.95 * ROUND["goal"]
        assert crowd.counted_by[slow] < 0.1 * ROUND["goal"]
        assert crowd.p99_s() < 3

    simulate(main)


def test_a_server_whose_downloads_queue_invites_nobody_says_so_and_recovers_at_once():
    async def main(world):
        [server] = await world.start(servers=1, **ROUND)
        crowd = Crowd(world)
        for _ in range(30):
            assert not server.core.load.has_room_for_download(now_s(), threads_are_behind=True)
            await asyncio.sleep(1)
        assert (before := crowd.invited[1]) <= 2 * NEEDED_PER_S
        assert "downloads are queueing" in (await warnings(server))[0]
        await asyncio.sleep(5)
        assert not await warnings(server)
        assert crowd.invited[1] - before >= 3 * NEEDED_PER_S

    simulate(main)


def test_a_round_that_loses_a_site_with_its_phones_still_fills():
    async def main(world):
        await world.start(servers=3, **ROUND)
        crowd = Crowd(world)
        await asyncio.sleep(55)
        crowd.lost = world.servers.pop()
        crowd.lost.crash()
        assert (await world.published(1, within_s=60)).round.phones >= 0.95 * ROUND["goal"]

    simulate(main)


def test_a_server_that_restarts_after_it_was_fenced_knows_how_many_were_invited_and_when():
    async def main(world):
        _, killed = await world.start(**ROUND)
        crowd = Crowd(world)
        await asyncio.sleep(35)
        crowd.lost = world.servers.pop()
        killed.crash()
        await asyncio.sleep(5)
        world.servers.append(restarted := world.new_server(1))
        await asyncio.sleep(5)
        view, book = await restarted.core.tracker.fresh()
        assert restarted.core.admission.invited(view, book, now_s()) >= 0.95 * crowd.invited[1]
        assert 10 < restarted.core.admission._round.quota.trip_s < 16

    simulate(main)


def test_invitations_are_remembered_when_the_only_aggregator_is_restarted():
    async def main(world):
        [server] = await world.start(servers=1, **ROUND)
        crowd = Crowd(world)
        await asyncio.sleep(30)
        server.stop()
        invited = crowd.invited[1]
        await asyncio.sleep(2)
        restarted = world.new_server(0)
        await asyncio.sleep(5)
        assert (
            restarted.core.admission.invited(*await restarted.core.tracker.fresh(), now_s()) >= 0.9 * invited
        )

    simulate(main)


def model(settings=SMALL, servers=2, **changes):
    vars(cluster := Cluster(settings, servers)).update({"sizes_mb": LEAN, "slowness": 0.5} | changes)
    return cluster, [WalkIns(cluster, 16)]


@pytest.mark.parametrize("stage", ["download", "upload"])
def test_on_a_fifth_of_the_link_rounds_count_most_of_what_it_carries(stage):
    cluster, crowds = model()
    play(cluster, crowds, 1)
    cluster.capacity_per_s = {stage: (per_s := 1000 / 180 / 5)}
    first, second = play(cluster, crowds, 2)
    assert min(first.counted, second.counted) >= 0.8 * per_s * 275
    assert second.on_time_counted >= 0.9
    cluster.capacity_per_s = {}
    assert play(cluster, crowds, 1)[0].counted >= 950


def test_phones_that_must_send_again_go_ahead_of_the_line():
    """The server is lost at many moments, since the line's length and the resends come and go."""
    resent_past_a_line = 0
    for seconds in range(30, 111, 5):
        cluster, crowds = model(servers=3, capacity_per_s={"storage": 1000 / 180 / 2})
        play(cluster, crowds, seconds=seconds)
        resending = [*cluster.servers[0].waiting, *cluster.servers[0].batch]
        line = [visit for visit in cluster.visits.values() if visit.backoff and not visit.last_byte_s]
        cluster.lose_server(with_its_phones=False)
        play(cluster, crowds, seconds=10)
        assert all(visit.is_over for visit in resending), seconds
        if len(line) >= 40:
            assert sum(visit.is_over for visit in line) < len(line) / 2, seconds
            resent_past_a_line += len(resending)
    assert resent_past_a_line >= 3


_LATE_RESEND = pytest.mark.xfail(raises=AssertionError, reason="a resend can find even its wider window full")


@pytest.mark.parametrize("seconds", [pytest.param(60, marks=_LATE_RESEND), 100])
def test_a_resend_does_not_keep_the_waits_of_the_line_that_it_stood_in(seconds):
    """The line is longest at 60 s. This model does not let resends past the window after a loss."""
    for seed in range(14):
        vars(cluster := Cluster(SMALL, 3, seed)).update(sizes_mb=LEAN, slowness=0.5)
        cluster.capacity_per_s = {"storage": 1000 / 180 / 2}
        play(cluster, crowds := [WalkIns(cluster, 16)], seconds=seconds)
        resending = [*cluster.servers[0].waiting, *cluster.servers[0].batch]
        cluster.lose_server(with_its_phones=False)
        play(cluster, crowds, seconds=5 + max((visit.needs_s[2] for visit in resending), default=0))
        assert all(visit.is_over for visit in resending), seed


def test_a_restarted_server_does_not_repeat_invitations_before_it_hears_of_its_last_life():
    cluster, crowds = model()
    play(cluster, crowds, seconds=100)
    cluster.lose_server(with_its_phones=False)
    last_life = cluster.view.gone.pop()
    play(cluster, [], seconds=3)
    cluster.start_server()
    restarted = cluster.servers[-1].admission
    play(cluster, crowds, seconds=2)
    assert restarted._round.invitations.own.total() <= 3
    cluster.view.gone.append(last_life)
    play(cluster, crowds, seconds=6)
    ages_s, counts, starts = restarted._round.invitations.ages(cluster.now_s)
    first = starts["maker-0"]
    own = slice(first, min((at for at in starts.values() if at > first), default=None))
    assert 45 < ages_s[own] @ counts[own] / counts[own].sum() < 65


def test_a_stall_of_storage_is_not_taken_for_its_capacity():
    cluster, crowds = model()
    play(cluster, crowds, seconds=80)
    cluster.capacity_per_s = {"storage": 0.0}
    play(cluster, crowds, seconds=30)
    cluster.capacity_per_s = {}
    assert play(cluster, crowds, 1)[0].counted >= 950


def test_commits_that_become_slow_at_any_load_do_not_shrink_the_round():
    cluster, crowds = model(servers=6)
    play(cluster, crowds, seconds=60)
    cluster.commit_latency_s = 2.3
    assert play(cluster, crowds, 1)[0].counted >= 950


def test_behind_a_jammed_cdn_even_the_first_round_counts_most_of_what_it_carries():
    cluster, crowds = model(RoundSettings(), slowness=1, capacity_per_s={"cdn": (per_s := 5000 / 360 / 3)})
    assert min(one.counted for one in play(cluster, crowds * 2, 2)) >= 0.8 * per_s * 545


def test_behind_a_jammed_cdn_even_a_small_first_round_counts_most_of_what_it_carries():
    for seed in range(4):
        vars(cluster := Cluster(SMALL, 2, seed)).update(sizes_mb=LEAN, slowness=0.5)
        cluster.capacity_per_s = {"cdn": (per_s := 1000 / 180 / 3)}
        assert min(one.counted for one in play(cluster, [WalkIns(cluster, 16)], 2)) >= 0.75 * per_s * 275


@pytest.mark.parametrize("calm_rounds", [0, 1])
def test_behind_a_cdn_with_a_tenth_of_what_is_needed_a_round_closes_on_time(calm_rounds):
    cluster, crowds = model(capacity_per_s={"cdn": 1000})
    for _ in range(calm_rounds):
        play(cluster, crowds, 1)
    cluster.capacity_per_s = {"cdn": (per_s := 1000 / 180 / 10)}
    [jammed] = play(cluster, crowds, 1)
    assert jammed.seconds < 310 and jammed.counted >= 0.7 * per_s * 275


@pytest.mark.parametrize("share", [1 / 20, 1 / 40])
def test_a_round_closes_on_time_when_the_cdn_falls_to_a_small_share_of_what_is_needed(share):
    vars(cluster := Cluster(SMALL, 2)).update(slowness=0.5, capacity_per_s={"cdn": 1000})
    play(cluster, crowds := [WalkIns(cluster, 16)], 1)
    cluster.capacity_per_s = {"cdn": 1000 / 180 * share}
    assert play(cluster, crowds, seconds=SMALL.deadline_s + SMALL.quorum_wait_s + 10)


def test_behind_a_jammed_cache_that_the_servers_know_nothing_of_the_next_round_is_smaller_and_counts_more():
    cluster, crowds = model(capacity_per_s={"cdn": 1000 / 180 / 3}, sets_files_url=False)
    first, second = play(cluster, crowds, 2)
    assert second.counted >= max(2 * first.counted, 250)


def test_rounds_that_were_cut_grow_back_whatever_phone_s_says():
    cluster, crowds = model(
        replace(SMALL, phone_s=0), capacity_per_s={"cdn": 1000 / 180 / 3}, sets_files_url=False
    )
    assert play(cluster, crowds, 2)[-1].counted < 300
    cluster.capacity_per_s = {}
    assert play(cluster, crowds, 4)[-1].counted >= 950


@pytest.mark.parametrize("slowness", [0.5, 1])
def test_behind_a_sound_cdn_even_the_first_round_is_whole(slowness):
    cluster, crowds = model(capacity_per_s={"cdn": 1000}, slowness=slowness)
    assert play(cluster, crowds, 1)[0].counted >= 950


@pytest.mark.parametrize(
    "changes",
    [
        {"slowness": 1.5},
        {"commit_latency_s": 2.5},
        {"servers": 16, "lag_s": 4.5},
        {"settings": replace(RoundSettings(), goal=1000, quorum=4, deadline_s=180), "slowness": 1},
    ],
    ids=["slow phones", "distant storage", "many servers", "a short round"],
)
def test_what_fewer_phones_would_not_cure_leaves_the_first_round_whole(changes):
    cluster, crowds = model(**changes)
    [first] = play(cluster, crowds, 1)
    assert first.counted >= 950
    assert first.on_time_counted >= 0.97


@pytest.mark.parametrize(("commit_s", "longest_wait_s"), [(0.02, 2.1), (0.9, 2.1), (1.25, 2.7), (4, 8.5)])
def test_slow_commits_lengthen_and_keep_the_pace_from_the_first_phone(monkeypatch, commit_s, longest_wait_s):
    async def main(world):
        servers = await world.start(1, aggregator={"commit_interval_s": 1.5, "busy_updates": 10}, **ROUND)
        delay_commits(monkeypatch, servers, lambda _: commit_s)
        crowd = Crowd(world)
        await asyncio.sleep(40 + 2 * commit_s)
        assert len(crowd.waits_s) > NEEDED_PER_S * (40 - 15)
        assert (await world.published(1, 45)).round.phones >= ROUND["goal"]
        assert crowd.p99_s() < longest_wait_s
        assert world.history.landed["commit"] < (55 if commit_s < 0.5 else 70)

    simulate(main)


@pytest.mark.parametrize(("commit_s", "lasting_s"), [(2, 100), (4, 100), (7, 1.5)])
def test_full_commits_that_turn_slow_at_any_size_keep_the_round_whole(monkeypatch, commit_s, lasting_s):
    async def main(world):
        servers = await world.start(1, aggregator={"commit_interval_s": 1.5}, **ROUND)
        slow_s = now_s() + 25
        delay_commits(monkeypatch, servers, lambda _: commit_s if 0 < now_s() - slow_s < lasting_s else 0.3)
        Crowd(world)
        assert (await world.published(1, 90)).round.phones >= ROUND["goal"]

    simulate(main)


def test_the_line_is_in_and_invitations_are_at_full_pace_within_seconds_of_a_faults_end(monkeypatch):
    async def main(world):
        servers = await world.start(**ROUND, aggregator={"commit_interval_s": 1.5})
        with monkeypatch.context() as fault:
            limit_commits(fault, servers, [NEEDED_PER_S / 5])
            crowd = Crowd(world)
            await asyncio.sleep(40)
            assert await warnings(servers[0])
        invited = crowd.invited[1]
        await asyncio.sleep(10)
        assert len(crowd.waits_s) > 0.9 * invited
        assert crowd.invited[1] - invited > 6 * NEEDED_PER_S
        assert (await world.published(1, within_s=55)).round.phones >= ROUND["goal"]

    simulate(main)


def test_a_line_does_not_swamp_commits_whose_time_grows_though_their_bytes_do_not(monkeypatch):
    async def main(world):
        servers = await world.start(**ROUND, aggregator={"commit_interval_s": 1.5})
        delay_commits(monkeypatch, servers, lambda updates: updates / (NEEDED_PER_S / 2))
        crowd = Crowd(world)
        assert (await world.published(1, within_s=130)).round.phones >= 0.8 * NEEDED_PER_S / 2 * (100 - 12)
        assert max(crowd.waits_s) < 30

    simulate(main)


@pytest.mark.parametrize("servers", [1, 6])
@pytest.mark.parametrize("from_s", [0, 60])
@pytest.mark.parametrize("commit_s", [0.9, 1.3, 2, 5])
def test_no_fixed_time_of_a_commit_holds_the_door_shut(servers, from_s, commit_s):
    cluster, crowds = model(servers=servers, full_commit_mb=FULL_COMMIT_MB)
    play(cluster, crowds, seconds=from_s + 0.5)
    cluster.commit_latency_s = commit_s
    assert play(cluster, crowds, 1)[0].counted >= 980


def test_storage_that_carries_a_third_of_the_bodies_takes_the_whole_round_as_sums():
    cluster, crowds = model(replace(SMALL, goal=4000), full_commit_mb=FULL_COMMIT_MB)
    cluster.capacity_per_s = {"storage": 4000 / 180 / 3}
    [whole] = play(cluster, crowds * 3, 1)
    assert whole.counted >= 4000 and whole.kept_out_s < 1 and whole.longest_wait_s < 10


@pytest.mark.parametrize("outage_s", [40, 100])
def test_a_round_that_is_a_few_phones_short_when_every_server_restarts_fills_within_two_trips(outage_s):
    cluster, crowds = model(replace(SMALL, deadline_s=900), vanish=0.2)
    play(cluster, crowds, seconds=190)
    cluster.now_s += outage_s
    for _ in range(2):
        cluster.start_server()
        cluster.lose_server(with_its_phones=False)
    cluster.forget_beats()
    [late] = play(cluster, crowds, 1)
    assert late.counted >= SMALL.goal and late.seconds < 190 + outage_s + 90


COMMIT_SEEDS = range(int(os.environ.get("LAYERFOLD_COMMIT_SEEDS", 2)))
"""`make test-faults` runs 40."""


@pytest.mark.parametrize("seed", COMMIT_SEEDS)
def test_commits_that_all_take_7_s_leave_a_round_most_of_its_phones(seed):
    assert first_round(1, lambda _: 7, seed).phones >= 0.8 * ROUND["goal"]


@pytest.mark.parametrize("seed", [*COMMIT_SEEDS, 288])
def test_servers_whose_commits_queue_behind_each_others_keep_receipts_prompt(seed):
    assert first_round(2, lambda updates: updates / 5, seed).p99_s < 8


@pytest.mark.parametrize(("seed", "longest_s"), [(2, 14), (4, 8), (13, 8)])
def test_storage_that_carries_a_third_of_the_load_leaves_a_first_rounds_receipts_prompt(seed, longest_s):
    assert first_round(3, lambda updates: updates / 3, seed).p99_s < longest_s


def test_a_round_counts_most_of_what_a_cdn_carries_that_has_fallen_to_half():
    for seed in range(10):
        vars(cluster := Cluster(SMALL, 2, seed)).update(
            sizes_mb=LEAN, slowness=0.5, capacity_per_s={"cdn": 1000}
        )
        play(cluster, crowds := [WalkIns(cluster, 16)], 1)
        cluster.capacity_per_s = {"cdn": (per_s := 1000 / 180 / 2)}
        assert play(cluster, crowds, 1)[0].counted >= 0.75 * per_s * 275, seed


@pytest.mark.parametrize("seed", COMMIT_SEEDS)
@pytest.mark.parametrize(("median_s", "sigma"), [(1.1, 0.7), (1.5, 0.4)])
def test_commits_of_uneven_length_do_not_starve_a_model(median_s, sigma, seed):
    assert round_of_uneven_commits(median_s, sigma, seed, number=2) >= 0.9 * ROUND["goal"]


@pytest.mark.parametrize(("median_s", "sigma", "seed"), [(1.5, 0.4, 22), (1.5, 0.4, 25), (1.1, 0.7, 25)])
def test_first_commits_that_grow_longer_by_chance_do_not_slow_a_first_round(median_s, sigma, seed):
    assert round_of_uneven_commits(median_s, sigma, seed) >= 0.9 * ROUND["goal"]


def test_commits_of_uneven_length_leave_a_first_round_whole(monkeypatch):
    monkeypatch.setattr("tests.kit.seeds.SHIFT", 70101)
    assert round_of_uneven_commits(1.1, 0.7, 25) >= 0.9 * ROUND["goal"]


@pytest.mark.parametrize("seed", COMMIT_SEEDS)
def test_commits_of_1_to_7_s_leave_a_first_round_whole(seed):
    assert round_of_commits(lambda rng: rng.uniform(1, 7), seed) >= 0.95 * ROUND["goal"]
