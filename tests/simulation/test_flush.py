"""A close keeps what has arrived, follows no date, and gets past nodes and threads that keep failing."""

import asyncio
from unittest import mock

import pytest

from layerfold.protocol import records
from layerfold.protocol.messages import Receipt
from layerfold.support.clock import now_s
from tests.simulation.loop import PROCESS, watched
from tests.simulation.world import counted, simulated


@simulated
async def test_a_body_that_arrived_before_the_close_is_claimed_during_it(world):
    leader, other = await world.start(goal=1)
    claim = other.link.trap("claim")
    sending = watched(other.upload(world.update("arrived")))
    await claim.sprung.wait()
    await counted(leader, world.update("fast"))
    await world.until(lambda: world.history.round.phase == "closing")
    await asyncio.sleep(2)
    assert await claim.release() is None
    assert isinstance(await sending, Receipt)
    assert (await world.published(1)).round.phones == 2


@simulated
async def test_a_close_waits_as_long_as_commits_have_been_taking(world):
    leader, far = await world.start(goal=2)

    async def upload_slowly(phone, and_meanwhile=None):
        storing = far.link.trap("put")
        sending = watched(far.upload(world.update(phone)))
        await storing.sprung.wait()
        if and_meanwhile:
            await counted(leader, and_meanwhile)
        await asyncio.sleep(12)
        await storing.release()
        assert isinstance(await sending, Receipt)

    await upload_slowly("first")
    await upload_slowly("second", and_meanwhile=world.update("reaches the goal"))
    assert (await world.published(1)).round.phones == 3


@pytest.mark.parametrize("error_s", [-3 * 3600, 3 * 3600])
@simulated
async def test_a_leaders_wrong_date_moves_no_deadline(world, error_s):
    leader, other = await world.start(goal=2, deadline_s=100, aggregator={"commit_interval_s": 0})
    leader.process.date_error_s = error_s
    await asyncio.gather(*(counted(leader, world.update(phone)) for phone in "ab"))
    await world.published(1)
    opened_s = now_s()
    await counted(other, world.update("a"))
    await asyncio.sleep(40)
    leader.crash()
    other.crash()
    heir = world.new_server(2)
    await world.until(lambda: heir.is_leader)
    assert (await heir.check_in("b")).deadline_s == pytest.approx(opened_s + 100 - now_s(), abs=2)
    await world.published(2, within_s=100)
    assert now_s() - opened_s == pytest.approx(100, abs=5)


@simulated
async def test_a_node_that_keeps_restarting_costs_no_finished_layer(world):
    [server] = await world.start(servers=1, layers=40, goal=1, max_layers=40)
    real_put = server.link.put

    async def slow_put(blobs, storage):
        await asyncio.sleep(2.5 * (len(blobs) > 1 and all("-weights." in name for name in blobs)))
        return await real_put(blobs, storage)

    async def flap():
        while True:
            await asyncio.sleep(1)
            world.storage.nodes[0].wipe(down_s=0.2)

    recorded = []
    world.ledger.watchers.append(lambda one: recorded.extend(one.puts if one.label == "reduce" else ()))
    with mock.patch.object(server.link, "put", slow_put):
        watched(flap())
        await counted(server, world.update("a", range(40)))
        await world.published(1, within_s=15)
    assert world.history.landed["epoch"] >= 5
    assert len(recorded) == 40


@simulated
async def test_a_leader_whose_threads_stall_gives_way(world):
    leader, other = await world.start(goal=1)
    loop, real = asyncio.get_running_loop(), asyncio.get_running_loop().run_in_executor

    def stalled(*arguments):
        return loop.create_future() if PROCESS.get() is leader.process else real(*arguments)

    with mock.patch.object(loop, "run_in_executor", stalled):
        await counted(other, world.update("a"))
        await world.published(1, within_s=30)
    assert world.ledger.get(records.LEADER, str) == other.core.me.id


@simulated
async def test_an_aggregator_that_finds_the_ledger_again_a_little_later_is_not_fenced(world):
    quick, slow = servers = await world.start()
    incarnation = slow.core.me
    for server in servers:
        server.link.refuses = lambda label: True
    await asyncio.sleep(3)
    quick.link.refuses = lambda label: False
    await asyncio.sleep(1.9)
    slow.link.refuses = lambda label: False
    await asyncio.sleep(5)
    assert slow.core.me is incarnation


@pytest.mark.parametrize("settings", [{"goal": 4}, {"goal": 99, "quorum": 4, "deadline_s": 5}], ids=str)
@simulated
async def test_no_interval_holds_back_a_rounds_last_updates(world, settings):
    servers = await world.start(aggregator={"commit_interval_s": 600}, **settings)
    for number in range(4):
        watched(servers[number % 2].upload(world.update(f"p{number}")))
    assert (await world.published(1, within_s=10)).round.phones == 4
