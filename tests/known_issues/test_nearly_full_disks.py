"""Storage nodes whose replays free room for a commit now and then, while phones keep sending."""

import asyncio
from functools import partial

import pytest

from layerfold.errors import Unavailable
from layerfold.support.clock import now_s
from tests.kit.full_nodes import LONGEST_WAIT_S, is_a_commit
from tests.simulation.loop import watched
from tests.simulation.world import UNDECIDED, counted, simulated

ROOM_EVERY_S = 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each commit that lands begins the wait again")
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
