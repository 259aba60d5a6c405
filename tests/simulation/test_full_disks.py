"""Storage nodes that have room only for versions, while phones keep sending."""

import asyncio
from functools import partial

import pytest

from layerfold.errors import NoRoom, Unavailable
from layerfold.protocol import names
from tests.kit.full_nodes import LONGEST_WAIT_S, is_a_commit
from tests.simulation.loop import watched
from tests.simulation.world import UNDECIDED, counted, simulated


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
