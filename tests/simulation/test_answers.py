"""The upload routes on a simulated aggregator: each answer comes in time, and has the true reason."""

import asyncio
import dataclasses
from unittest import mock

import pytest
from msgspec.structs import replace

from layerfold.aggregator import reach
from layerfold.aggregator.counting.seats import Seats
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.http.file_cache import FileCache
from layerfold.aggregator.state import archive
from layerfold.protocol import names, records, tickets
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from tests.kit import senders
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulated


async def ask(world, server, update, method, awaits_continue=False, was_cut=False):
    """The reason of the refusal, and how long it took."""
    ticket, began_s = replace(update.ticket, layers=()), now_s()
    token = tickets.issue(ticket, world.ledger.get(records.SECRETS, records.Secrets).ticket_key)
    with pytest.raises(Refusal) as refused:
        if method == "GET":
            assert isinstance(await server.core.uploads.look_up(token, update.digest), tuple)
            raise Refusal(Reason.NOT_RECEIVED, "")
        await senders.upload(
            server.core, token, update.digest, update.body, awaits_continue=awaits_continue, was_cut=was_cut
        )
    return refused.value.reason.value, now_s() - began_s


@pytest.mark.parametrize("method", ["GET", "PUT"])
@simulated
async def test_a_server_that_cannot_read_old_receipts_says_unavailable_in_time(world, method):
    [server] = await world.start(servers=1, goal=1)
    await counted(server, update := world.update("a"))
    await world.published(1)
    await asyncio.sleep(2)
    reading = server.link.trap("get")
    asyncio.get_running_loop().call_later(20, reading._released.set)
    reason, took_s = await ask(world, server, update, method)
    assert reason == "unavailable" and took_s < 3


@simulated
async def test_a_close_waits_for_a_body_that_was_turned_away_unread_by_a_server_that_was_behind(world):
    leader, behind = await world.start(goal=1)
    opening = behind.link.trap("get", matches=lambda name: name.startswith("v1") and "learning" in name)
    await counted(leader, world.update("first"))
    await opening.sprung.wait()
    update = world.update("arrived")
    assert (await ask(world, behind, update, "PUT"))[0] == "unavailable"
    await opening.release()
    await asyncio.sleep(2)
    await counted(leader, world.update("reaches the goal"))
    await asyncio.sleep(3)
    await counted(leader, update)
    assert (await world.published(2)).round.phones == 2


@simulated
async def test_an_upload_that_waited_for_a_seat_until_its_round_was_published_is_stale(world):
    leader, other = await world.start(goal=2, makers=("acme", "other"), max_maker_share=0.5)
    asking, ask_for_block = asyncio.Event(), Seats._request

    async def late(seats, *arguments):
        if seats._me is other.core.me:
            await asking.wait()
        await ask_for_block(seats, *arguments)

    with mock.patch.object(Seats, "_request", late):
        sending = watched(other.upload(world.update("late"), patience_s=200))
        await asyncio.sleep(1)
        other.pause()
        for maker in ("acme", "other"):
            await counted(leader, world.update(f"of-{maker}", maker=maker))
        await world.published(1)
        other.resume()
        await asyncio.sleep(5)
        asking.set()
        assert await sending == "stale"


@simulated
async def test_a_body_is_answered_within_a_minute_whatever_storage_does(world):
    [server] = await world.start(servers=1)
    server.link.trap("put")
    sending = watched(server.upload(world.update("a")))
    await asyncio.sleep(29)
    for _ in range(5):
        server.link.trap("read")
    assert await sending in ("unavailable", "in_progress")


@simulated
async def test_the_cache_of_old_receipts_is_bounded_by_bytes(world):
    [server] = await world.start(servers=1, goal=1)
    with mock.patch.object(archive, "_CACHED_BYTES", 1, create=True):
        for number in (1, 2, 3):
            receipt = await counted(server, update := world.update("a"))
            await world.published(number)
            await asyncio.sleep(2)
            assert await server.look_up(update) == receipt
    assert len(server.core.archive._shard._results) == 1


async def close_and_send_again(world, leader, update):
    await counted(leader, world.update("reaches the goal"))
    await asyncio.sleep(3)
    await counted(leader, update)
    assert (await world.published(1)).round.phones == 2


@pytest.mark.parametrize("reason", ["unavailable", "draining"])
@simulated
async def test_a_close_waits_for_a_body_that_an_unfit_server_turned_away_unread(world, reason):
    leader, other = await world.start(goal=1)
    if reason == "draining":
        other.core.drain()
    else:
        other.core.fitness.note(Ailment.CANNOT_STORE, reach.CANNOT_STORE)
    update = world.update("arrived")
    assert (await ask(world, other, update, "PUT"))[0] == reason
    await close_and_send_again(world, leader, update)


@simulated
async def test_a_phone_that_is_turned_away_again_and_again_is_still_asking(world):
    leader, other = await world.start(goal=1)
    other.core.fitness.note(Ailment.CANNOT_STORE, reach.CANNOT_STORE)
    update = world.update("arrived")
    for awaits_continue in (False, True, True, True):
        await asyncio.sleep(10)
        await ask(world, other, update, "PUT", awaits_continue)
    await close_and_send_again(world, leader, update)


@simulated
async def test_a_close_does_not_wait_for_a_body_that_was_never_asked_for(world):
    leader, other = await world.start(goal=1)
    other.core.fitness.note(Ailment.CANNOT_STORE, reach.CANNOT_STORE)
    await ask(world, other, world.update("not sent"), "PUT", awaits_continue=True)
    await counted(leader, world.update("reaches the goal"))
    await world.published(1, within_s=4)


@simulated
async def test_a_spoiled_attempt_does_not_cost_its_phones_sound_one_its_place(world):
    leader, other = await world.start(goal=1)
    update = world.update("arrived")
    spoiled = watched(other.upload(dataclasses.replace(update, body=update.body[::-1]), sending_s=1))
    await asyncio.sleep(0.5)
    other.core.fitness.note(Ailment.CANNOT_STORE, reach.CANNOT_STORE)
    await ask(world, other, update, "PUT")
    with mock.patch.object(world.history, "answered"):
        assert await spoiled == "digest_mismatch"
    await close_and_send_again(world, leader, update)


@pytest.mark.parametrize(("lost", "reason"), [("storage", "in_progress"), ("the ledger", "unavailable")])
@simulated
async def test_only_a_server_that_reaches_the_ledger_says_that_it_is_saving(world, lost, reason):
    """A phone stays with a server that says so, and a close waits for it only briefly after a fence."""
    _, other = await world.start()
    storing, update = other.link.trap("put"), world.update("a")
    watched(other.upload(update))
    await storing.sprung.wait()
    if lost == "the ledger":
        for _ in range(20):
            other.link.trap("read")
    await asyncio.sleep(1)
    assert (await ask(world, other, update, "GET"))[0] == reason


@simulated
async def test_a_file_is_not_called_gone_by_a_server_that_has_not_seen_the_model(world):
    [server] = await world.start(servers=1)
    name = names.version_file(7, "weights", b"not restored yet").name
    for tracker, reason in (
        (server.core.tracker, "not_found"),
        (mock.Mock(state=None, blobs=server.link), "unavailable"),
    ):
        with pytest.raises(Refusal, match=reason):
            await FileCache(tracker).get(name)


@simulated
async def test_a_close_does_not_wait_for_bytes_that_were_turned_away_and_are_refused_for_good(world):
    leader, other = await world.start(goal=1)
    update = dataclasses.replace(world.update("faulty"), body=b"no update", digest=names.digest(b"no update"))
    other.core.fitness.note(Ailment.CANNOT_STORE, reach.CANNOT_STORE)
    await ask(world, other, update, "PUT")
    other.core.fitness.note(Ailment.CANNOT_STORE, None)
    with mock.patch.object(world.history, "answered"):
        assert await other.upload(update) == "bad_format"
    await counted(leader, world.update("reaches the goal"))
    await world.published(1, within_s=4)


@simulated
async def test_a_close_does_not_wait_for_a_body_that_was_cut_before_its_handler_began(world):
    leader, other = await world.start(goal=1)
    assert (await ask(world, other, world.update("cut"), "PUT", was_cut=True))[0] == "short_body"
    await counted(leader, world.update("reaches the goal"))
    await world.published(1, within_s=4)
