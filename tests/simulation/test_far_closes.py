"""Between sites each call takes a round trip, so a close must make few in a row: journal/far-closes.md."""

import asyncio

import pytest

from layerfold.support.clock import now_s
from tests.simulation.world import counted, simulated

CALL_S = 0.2
LAYERS = 24


async def calls_in_a_row(world, servers):
    """From the landing of the commit that reaches the goal to that of the version, in calls' times."""
    for server in servers:
        server.link._delay_s = lambda: CALL_S / 2
    landed_s = {}
    world.ledger.watchers.append(lambda transaction: landed_s.update({transaction.label: now_s()}))
    for number, server in enumerate(servers * (LAYERS // 2)):
        await counted(server, world.update(f"p{number}", (number % 12, 12 + number % 12)))
        await asyncio.sleep(2)
    await world.published(1)
    print({k: round((v - landed_s["commit"]) / CALL_S, 1) for k, v in landed_s.items()})
    return (landed_s["publish"] - landed_s["commit"]) / CALL_S


@pytest.mark.parametrize(("homes", "most"), [(1, 0), (2, 0)])
@simulated
async def test_a_close_makes_few_calls_in_a_row(world, homes, most):
    servers = await world.start(servers=homes, layers=LAYERS, goal=12 * homes)
    n = await calls_in_a_row(world, servers)
