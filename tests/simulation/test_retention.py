"""What is kept of old versions, and how long the disks last."""

import asyncio
from types import SimpleNamespace

import pytest

from layerfold.aggregator.closing.retention import within
from layerfold.aggregator.reports import forecast
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.operator import NodeHealth, VersionSummary
from layerfold.protocol.settings import Retention
from tests.kit.scenes import run_round
from tests.simulation.world import simulated

THIN = Retention(versions=8, thin=True)


def test_thinning_never_wants_back_what_it_let_go_and_survives_a_restore():
    published, kept = [*range(700), *range(10**12 + 3, 10**12 + 40)], []
    for count, version in enumerate(published, 1):
        kept = sorted(within([*kept, version], THIN))
        assert kept == sorted(within(published[:count], THIN))
    assert kept[-8:] == published[-8:] and kept[:3] == [0, 128, 192] and len(kept) < 40


@simulated
async def test_optimiser_state_is_kept_only_where_it_can_be_used(world):
    [server] = await world.start(servers=1, goal=1, learning=LearningSettings(optimiser="momentum"))
    for layers in [(0, 1), (0,), (0,), (0,), (0,)]:
        await run_round(world, server, layers)
    await asyncio.sleep(15)
    states = {name for node in world.storage.nodes for name in node.disk if "-state." in name}
    assert sorted(name[:2] for name in states) == ["v1", "v4", "v5"], (
        "layer 1 has not changed since version 1"
    )
    assert all(entry.has_weights for entry in world.ledger.versions().values())
    await run_round(world, server, (0, 1))


def days_left(retention, kept, room=1440):
    """With a version of 1 GB every ten minutes."""
    history = [
        VersionSummary(
            version=n,
            published_at=600.0 * n,
            close_s=0,
            phones=1,
            quorum=1,
            by_layer=[1],
            evaluation=None,
            new_bytes=10**9,
        )
        for n in range(3)
    ]
    storage = [NodeHealth("s", "", True, "", free_bytes=free) for free in (10**15, room * 10**9, None)]
    seconds = forecast.full_in_s(history, storage, retention, kept)
    return seconds and seconds / forecast.DAY_S


def test_the_forecast_counts_inodes():
    version = {"close_s": 0, "phones": 1, "quorum": 1, "by_layer": [1], "evaluation": None}
    history = [
        VersionSummary(version=n, published_at=600.0 * n, new_bytes=1000, new_files=50, **version)
        for n in range(3)
    ]
    storage = [NodeHealth("s", "", True, "", free_bytes=10**12, free_files=50 * 144)]
    assert forecast.full_in_s(history, storage, Retention(), 0) == forecast.DAY_S


def test_the_forecast_follows_the_fullest_disk_and_the_retention():
    assert days_left(Retention(), 0) == days_left(Retention(versions=2000), 500) == 10
    assert days_left(Retention(versions=2000), 1900) is None
    assert "retention" in forecast.warnings(10 * forecast.DAY_S)[0]

    thin = Retention(versions=100, thin=True)
    kept, later = (len(within(list(range(rounds)), thin)) for rounds in (400, 400 + 6000))
    assert days_left(thin, kept, room=later - kept) == pytest.approx(6000 / 144, rel=0.1)


def test_a_busy_rounds_room_is_that_of_pieces_cut_while_a_site_is_dark():
    """Nine nodes then cut a blob in two."""
    no_layers = SimpleNamespace(layers=())
    whole = forecast.working_bytes(no_layers, 1000, 10, nodes=1)
    assert [whole // forecast.working_bytes(no_layers, 1000, 10, nodes) for nodes in (2, 3, 9)] == [1, 1, 2]


@pytest.mark.parametrize("is_paused", [False, True])
@simulated
async def test_receipts_go_on_time_however_often_the_aggregators_restart(world, is_paused):
    [server] = await world.start(servers=1, goal=1)
    await run_round(world, server, (0,))
    world.configure(retention=Retention(receipt_days=100 / 86_400), paused=is_paused)
    for restart in range(8):
        assert restart > 4 or world.ledger.versions()[1].has_receipts
        await asyncio.sleep(20)
        server.stop()
        server = world.new_server(0)
    assert not world.ledger.versions()[1].has_receipts
