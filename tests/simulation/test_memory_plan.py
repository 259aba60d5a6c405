"""How `memory_gb` is shared out, and that the least of everything still gives exact rounds."""

import asyncio

import pytest
from msgspec.structs import replace

from layerfold.aggregator import memory
from tests.simulation.world import counted, simulate


def test_room_is_kept_for_an_update_that_is_too_large_for_memory_mb():
    async def main(world):
        [server] = await world.start(servers=1)
        settings, book = replace(server.core.settings, memory_mb=1), server.core.tracker.state.book
        book.format.max_bytes = 10**10
        assert "memory_gb of 11" in memory.shortage(replace(settings, memory_gb=10), book)
        assert memory.shortage(replace(settings, memory_gb=12), book) is None

    simulate(main)


@pytest.mark.parametrize("dies", [False, True])
def test_a_round_closes_with_one_of_everything_at_a_time(monkeypatch, dies):
    grown = memory._grown
    monkeypatch.setattr(memory, "_grown", lambda _, *wanted: grown(0, *wanted))

    async def main(world):
        servers = await world.start(servers=8, goal=49)
        await asyncio.gather(*(counted(servers[i % 8], world.update(f"p{i}")) for i in range(48)))
        await counted(servers[0], world.update("last"))
        if dies:
            servers[-1].crash()
        await world.published(1)
        assert world.history.manifests[1].round.phones == 49

    simulate(main)
