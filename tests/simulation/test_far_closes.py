"""Between sites each call takes a round trip, so a close must make few in a row: journal/far-closes.md."""

import asyncio
from unittest import mock

import pytest

from layerfold.aggregator.closing.results import Results
from layerfold.protocol import records
from layerfold.storage.interfaces import under
from layerfold.support.clock import now_s
from tests.simulation.world import counted, simulated, why_late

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
    return (landed_s["publish"] - landed_s["commit"]) / CALL_S


@pytest.mark.parametrize(("homes", "most"), [(1, 12), (2, 16)])
@simulated
async def test_a_close_makes_few_calls_in_a_row(world, homes, most):
    servers = await world.start(servers=homes, layers=LAYERS, goal=12 * homes)
    assert await calls_in_a_row(world, servers) <= most
    assert sum(server.link.calls["reduce"] for server in servers) <= LAYERS // 2


@simulated
async def test_results_that_share_a_write_with_one_that_another_has_recorded_still_land(world):
    [server] = await world.start(servers=1)
    view = (await server.core.tracker.fresh()).view
    first, second = (
        records.Reduced(view.epoch, "", server.core.tracker.state.book.base.layers[0], rate)
        for rate in (1.0, 2.0)
    )
    world.ledger.watchers.clear()  # The history would object to results in an open round.
    await Results(server.link, view).offer(1, first)
    results = Results(server.link, view)
    await asyncio.gather(*(results.offer(layer, second) for layer in range(3)))
    found = [world.ledger.get(f"{records.REDUCED}{layer}", records.Reduced) for layer in range(3)]
    assert found == [second, first, second]
    assert results.standing == world.ledger.read(under(records.REDUCED)).entries
    assert server.link.calls["reduce"] == 3


@simulated
async def test_a_write_that_is_a_round_late_takes_no_later_result_for_its_own(world):
    [server] = await world.start(servers=1, goal=1)
    view, book = await server.core.tracker.fresh()
    await counted(server, world.update("a"))
    await world.published(1)
    publishing = server.link.trap("publish")
    await counted(server, world.update("b"))
    await publishing.sprung.wait()
    assert f"{records.REDUCED}0" in world.ledger.entries
    await (late := Results(server.link, view)).offer(0, records.Reduced(0, "", book.base.layers[0], 1.0))
    assert not late.standing
    await publishing.release()


def told(asking):
    """The values that a close said it had left."""
    return [turn.values for (turn,), _ in asking.call_args_list if turn.is_closing]


@simulated
async def test_a_round_stays_open_and_counts_until_the_cluster_has_room_for_its_close(world):
    [server] = await world.start(servers=1, goal=1)
    asking = server.core.place.ask_the_cluster = mock.AsyncMock(return_value=False)
    await counted(server, world.update("a", [0]))
    await asyncio.sleep(20)
    await counted(server, world.update("b", [1]))
    assert "leave room" in await why_late(server)
    asking.return_value = True
    assert (await world.published(1, within_s=2)).round.phones == 2
    await asyncio.sleep(1)
    assert told(asking)[-4:] == [8, 4, 1, 0]


@simulated
async def test_a_close_tells_the_cluster_while_it_waits_for_the_nodes_and_not_while_it_is_stuck(world):
    [server] = await world.start(servers=1, goal=1)
    asking = server.core.place.ask_the_cluster = mock.AsyncMock(return_value=True)
    storing = server.link.trap("put", matches=lambda names: any("weights" in name for name in names))
    recording = server.link.trap("reduce")
    await counted(server, world.update("a", [0]))
    await storing.sprung.wait()
    asking.reset_mock()
    await asyncio.sleep(4.5)
    assert len(told(asking)) >= 4
    await storing.release()
    await recording.sprung.wait()
    await asyncio.sleep(0.1)
    asking.reset_mock()
    await asyncio.sleep(3)
    assert not asking.called
    await recording.release()
    await world.published(1)


@simulated
async def test_a_close_tells_the_cluster_while_it_waits_for_its_last_commit(world):
    [server] = await world.start(servers=1, goal=1)
    asking = server.core.place.ask_the_cluster = mock.AsyncMock(return_value=False)
    await counted(server, world.update("a", [0]))
    committing = server.link.trap("put")
    late = asyncio.create_task(counted(server, world.update("b", [1])))
    await committing.sprung.wait()
    asking.return_value = True
    await asyncio.sleep(4.5)
    assert world.history.round.phase == "closing"
    assert len(told(asking)) >= 2
    await committing.release()
    await late
    assert (await world.published(1)).round.phones == 2
