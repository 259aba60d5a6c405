"""A close that takes long, but moves, costs no incarnation and no work twice."""

import asyncio
from unittest import mock

from layerfold.aggregator.closing import rules
from layerfold.aggregator.closing.queue import Place
from layerfold.protocol.messages import Invitation
from layerfold.support.clock import now_s
from tests.simulation.world import counted, simulated, why_late


@simulated
async def test_the_leader_waits_longer_for_larger_layers(world):
    with mock.patch.object(rules, "_VALUES_A_FLUSH", 1):  # four values a layer, so 20 s
        leader, other = await world.start(layers=2, goal=1)
        incarnations, storing = (leader.core.me, other.core.me), other.link.trap("put")
        await counted(leader, world.update("a", range(2)))
        await storing.sprung.wait()
        await asyncio.sleep(18)
        await storing.release()
        await world.published(1)
    assert (leader.link.calls["reduce"], other.link.calls["reduce"]) == (1, 1)
    assert not any(me.retired.is_set() for me in incarnations)


@simulated
async def test_a_reducer_that_finishes_some_layers_in_each_try_does_not_give_up(world):
    (server,) = await world.start(1, layers=4, goal=1)
    me, update = server.core.me, world.update("a", range(4))

    def arm(failures):
        for _ in range(failures):
            server.link.trap("reduce", "late")
        return server.link.trap("reduce")

    slow = [arm(failures) for failures in (3, 2, 1, 0)]
    await counted(server, update)
    for layer in slow:
        await layer.sprung.wait()
        await asyncio.sleep(10)
        await layer.release()
    await world.published(1)
    assert not me.retired.is_set()


@simulated
async def test_a_due_round_stays_open_for_its_turn_and_says_so(world):
    leader, other = await world.start(goal=1)
    beside = Place(leader.core.server.closes, "another model")
    assert await beside.may_close(1, 10**8)
    Place(leader.core.server.closes, "a third").note_left(1, 10**8)
    for server, phone in (leader, "reaches the goal"), (other, "comes meanwhile"):
        await counted(server, world.update(phone))
        await asyncio.sleep(2)
    assert "other models' closes" in await why_late(other)
    beside.leave(is_over=True)
    assert (await world.published(1, within_s=2)).round.phones == 2


@simulated
async def test_a_lost_servers_logs_are_replayed_while_the_close_waits_for_its_phones(world):
    frozen, other = await world.start(goal=4)
    for number in range(6):
        assert isinstance(await other.check_in(f"invited-{number}"), Invitation)
    world.log_chance = 1
    for number in range(3):
        await counted(frozen, world.update(f"logged-{number}", (number % 2, 2)))
    frozen.core.uploads.hear_all = lambda: asyncio.sleep(60)  # It never gets to say that it is done.
    await counted(other, world.update("reaches the goal"))
    await world.until(lambda: world.history.round.phase == "closing")
    frozen.pause()
    began_s = now_s()
    await world.until(lambda: world.history.landed["replay"])
    assert world.history.round.phase == "closing"
    await world.published(1)
    assert 10 <= now_s() - began_s < 12.5
