"""Bugs of the aggregators that are still open."""

import asyncio
from unittest import mock

import pytest

from layerfold.errors import NoRoom
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.support.clock import now_s
from tests.kit.arrivals import invited_update
from tests.kit.full_nodes import is_a_commit
from tests.kit.pressure import first_round
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulated


@pytest.mark.xfail(raises=AssertionError, reason="the window needs ended commits as its evidence")
def test_storage_that_carries_a_third_of_the_load_leaves_every_first_rounds_receipts_prompt():
    """Any change of timing moves the bug to other seeds, so this is not strict."""
    assert all(first_round(3, lambda updates: updates / 3, seed).p99_s < 8 for seed in (0, 5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no beat names a lost server's last uploads")
@simulated
async def test_a_phone_that_sent_nothing_cannot_pass_for_a_lost_servers(world):
    dead, other = await world.start(goal=1000)
    dead.crash()
    await asyncio.sleep(5)
    other.core.load.has_room_for_upload = mock.Mock(return_value=False)
    assert not isinstance(await other.upload(world.update("greedy"), offset="0"), Receipt)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the close waits 2 x flush_s for its phones")
@simulated
async def test_a_round_whose_leader_falls_silent_as_it_closes_is_published_within_10_s(world):
    """journal/slow-aggregators.md says why that and the promise to count arrived bodies cannot both hold."""
    leader, other = await world.start(goal=1)
    for phone in ("vanishes", "another"):
        assert isinstance(await leader.check_in(phone), Invitation)
    await asyncio.sleep(2)
    await counted(other, world.update("another"))
    while world.history.round.phase == "open":
        await asyncio.sleep(0.001)
    leader.link.refuses, began_s = lambda label: True, now_s()
    await world.published(1, within_s=30)
    assert now_s() - began_s <= 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other carrier's phones still check in")
@simulated
async def test_phones_that_sit_out_one_carriers_outage_are_not_replaced(world):
    [server] = await world.start(servers=1, goal=60, invite_s=10, deadline_s=200, phone_s=30, return_rate=1)
    ends_s, invited = now_s() + 80, []

    async def visit(number):
        if isinstance(invitation := await server.check_in(f"p{number}"), Invitation):
            invited.append(number)
            await asyncio.sleep(max(10, (ends_s - now_s()) * (number % 2)))
            await server.upload(invited_update(world, f"p{number}", invitation))

    for number in range(1200):
        if number < 100 or number % 2 == 0:
            watched(visit(number))
        await asyncio.sleep(0.1)
        if world.history.round.number > 1:
            break
    assert (await world.published(1, within_s=100)).round.phones >= 0.9 * len(invited)


@pytest.mark.xfail(raises=AssertionError, reason="a refusal for room passes for any failed write")
@simulated
async def test_a_server_whose_commits_are_refused_for_room_stops_taking_bodies(world):
    async def refusing(blobs, storage):
        if any(map(is_a_commit, blobs)):
            raise NoRoom("the disk is full")
        await put(blobs, storage)

    [server] = await world.start(servers=1, goal=1000, deadline_s=3600)
    put, server.link.put = server.link.put, refusing
    entrance = server.core.entrance
    for number in range(60):
        if number == 30:
            entrance.note_in_hand = taken = mock.Mock(wraps=entrance.note_in_hand)
        watched(server.upload(world.update(f"phone-{number}")))
        await asyncio.sleep(2)
    assert taken.call_count < 3
