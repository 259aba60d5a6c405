"""Storage nodes that have room only for versions, while phones keep sending."""

import asyncio
from functools import partial

import pytest

from layerfold.errors import NoRoom, Unavailable
from layerfold.protocol import names
from layerfold.support.clock import now_s
from tests.kit.full_nodes import LONGEST_WAIT_S, is_a_commit
from tests.kit.scenes import close_round
from tests.simulation.loop import watched
from tests.simulation.world import UNDECIDED, counted, simulated

ROOM_EVERY_S = 30


@pytest.mark.parametrize("tries", [1, 1000])
@simulated
async def test_a_round_is_published_though_full_nodes_refuse_its_last_phones(world, tries):
    async def refusing(put, blobs, storage):
        if any(map(is_a_commit, blobs)):
            raise Unavailable("the disk is full")
        await put(blobs, storage)

    async def keep_sending(update):
        for _ in range(tries):
            if await world.rng.choice(servers).upload(update, patience_s=4) not in UNDECIDED:
                return
            await asyncio.sleep(world.rng.uniform(1, 5))

    servers = await world.start(servers=3, goal=100, deadline_s=20)
    for number in range(5):
        await counted(servers[number % 3], world.update(f"early-{number}"))
    for server in servers:
        server.link.put = partial(refusing, server.link.put)
    for number in range(6):
        watched(keep_sending(world.update(f"late-{number}")))
    await world.until(lambda: world.history.round.phase != "open", 300)
    await world.published(1, within_s=LONGEST_WAIT_S)


@simulated
async def test_replays_that_the_nodes_have_no_room_for_are_made_in_memory(world):
    async def refusing(put, blobs, storage):
        if any(getattr(names.parse(name), "sequence", 0) == names.REPLAY_SEQUENCE for name in blobs):
            raise NoRoom("the disk is full")
        await put(blobs, storage)

    servers = await world.start(servers=6, goal=5, deadline_s=600)
    world.log_chance = 1
    for server in servers:
        server.link.put = partial(refusing, server.link.put)
    for number, server in enumerate(servers[2:]):
        await counted(server, world.update(f"early-{number}", (0, 1, 2)))
    for server in servers[2:]:
        server.crash()
    await asyncio.sleep(30)
    survivors = [server.core.me for server in servers[:2]]
    await counted(servers[0], world.update("last"))
    assert (await world.published(1, within_s=30)).round.phones == 5
    assert not world.history.landed["replay"] and survivors == [server.core.me for server in servers[:2]]


@simulated
async def test_uploads_that_had_arrived_are_counted_however_long_slow_nodes_take_them_in_turn(world):
    async def slowly(blobs, storage):
        await asyncio.sleep(40 * any(map(is_a_commit, blobs)))
        await put(blobs, storage)

    leader, other = await world.start(goal=1)
    put, other.link.put = other.link.put, slowly
    for number in range(2):
        watched(other.upload(world.update(f"arrived-{number}")))
        await asyncio.sleep(3)
    await close_round(world, leader)
    began_s = now_s()
    assert (await world.published(1, within_s=100)).round.phones == 3 and now_s() - began_s > 70


@simulated
async def test_a_round_is_published_soon_though_full_nodes_take_a_commit_now_and_then(world):
    async def refusing(put, blobs, storage):
        nonlocal room_at_s
        if any(map(is_a_commit, blobs)):
            if now_s() < room_at_s:
                raise Unavailable("the disk is full")
            room_at_s = now_s() + ROOM_EVERY_S
        await put(blobs, storage)

    async def keep_sending(update):
        while await world.rng.choice(servers).upload(update, patience_s=4) in UNDECIDED:
            await asyncio.sleep(world.rng.uniform(1, 5))

    servers = await world.start(servers=3, goal=100, deadline_s=20)
    for number in range(5):
        await counted(servers[number % 3], world.update(f"early-{number}"))
    room_at_s = now_s() + ROOM_EVERY_S
    for server in servers:
        server.link.put = partial(refusing, server.link.put)
    for number in range(20):
        watched(keep_sending(world.update(f"late-{number}")))
    await world.until(lambda: world.history.round.phase != "open", 300)
    await world.published(1, within_s=LONGEST_WAIT_S)
