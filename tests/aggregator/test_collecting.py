"""When a server has the collector look at everything."""

import asyncio
from types import SimpleNamespace

import pytest

from layerfold.aggregator import server
from tests.simulation.loop import watched
from tests.simulation.world import simulated


def model(is_visiting):
    state = SimpleNamespace(book=SimpleNamespace(number=1))
    return SimpleNamespace(tracker=SimpleNamespace(is_visiting=is_visiting, state=state))


@pytest.mark.parametrize(
    ("is_visiting", "takes_s", "expected"), [(False, 0.01, 21), (False, 0.19, 5), (True, 0.01, 1)]
)
@simulated
async def test_it_follows_each_of_its_own_rounds_unless_that_would_fill_the_loop(
    world, monkeypatch, is_visiting, takes_s, expected
):
    collections, served = [], {"": model(False), "other": model(is_visiting)}
    monkeypatch.setattr(server, "gc", SimpleNamespace(collect=lambda oldest=2: collections.append(oldest)))
    monkeypatch.setattr(server, "time", SimpleNamespace(thread_time=lambda: takes_s * len(collections)))
    collecting = watched(server._collect_by_the_clock(SimpleNamespace(served=served)))
    await asyncio.sleep(6)
    for _ in range(20):
        served["other"].tracker.state.book.number += 1
        await asyncio.sleep(10)
    collecting.cancel()
    assert collections.count(2) == expected
