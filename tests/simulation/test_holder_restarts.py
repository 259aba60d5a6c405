"""While a key holder is away, the others wait to restart, so that a routine restart stalls no round."""

import asyncio
from unittest import mock

import msgspec
import pytest

from layerfold.aggregator.closing.failures import Awaiting
from layerfold.aggregator.counting import envelopes
from layerfold.aggregator.reports import diagnosis
from layerfold.aggregator.reports.status import Reporter
from layerfold.holder import messages
from layerfold.holder.client import first_asked
from tests.kit.masked_scenes import fates, fill, stop
from tests.kit.masked_world import simulated


async def restart(holder):
    """As its service manager would, after SIGTERM."""
    holder.core.is_stopping = True
    await holder.core.holds.wait(900, asyncio.Event())
    holder.is_up = False
    await asyncio.sleep(2)
    holder.start()


async def warnings(world):
    server = world.servers[-1]
    status = await server.process.start(Reporter(server.core).status(await server.core.tracker.fresh(), 0))
    return " ".join(status.warnings)


async def half_full(world, *away):
    await world.start(holders=9, goal=8, deadline_s=600)
    await fill(world)
    stop(world, *away)
    await asyncio.sleep(10)


@pytest.mark.parametrize("away", [["h8"], ["h7", "h8"]])
@pytest.mark.parametrize("gap_s", [0, 1, 30])
@simulated
async def test_all_the_others_restart_and_every_round_closes_while_one_or_two_are_away(world, away, gap_s):
    await half_full(world, *away)
    restarts = []
    for name in sorted(world.holders.keys() - away):
        restarts.append(asyncio.ensure_future(restart(world.holders[name])))
        await asyncio.sleep(gap_s)
    await asyncio.sleep(200)
    assert sum(one.done() for one in restarts) == 2 - len(away)
    await fill(world, name="q")
    assert fates(await world.published(1)) == (True, 8, [])
    await asyncio.wait_for(asyncio.gather(*restarts), 30)
    await fill(world, 8)
    assert fates(await world.published(2)) == (True, 8, [])


@simulated
async def test_no_restart_waits_while_every_holder_answers_or_once_the_last_one_is_back(world):
    await half_full(world)
    assert not any(one.core.holds.rounds for one in world.holders.values())
    stop(world, "h7", "h8")
    await asyncio.sleep(10)
    waiting = asyncio.ensure_future(restart(world.holders["h0"]))
    await asyncio.sleep(60)
    assert not waiting.done()
    world.holders["h7"].start()
    world.holders["h8"].start()
    await asyncio.wait_for(waiting, 15)
    await fill(world, name="q")
    assert fates(await world.published(1)) == (True, 8, [])


@simulated
async def test_a_close_sends_nothing_again_to_holders_that_all_restarted(world):
    await half_full(world)
    for holder in world.holders.values():
        holder.start(keeps_pages=True)
    with mock.patch.object(envelopes, "read", side_effect=AssertionError("stored envelopes were read")):
        await fill(world, name="q")
        assert fates(await world.published(1, within_s=5)) == (True, 8, [])


async def while_holders_catch_up(world, an_envelope_s):
    """A power cut costs each the round. Returns what `status` says for 90 s, and who is sent envelopes."""
    await world.start(holders=9, goal=41, deadline_s=600)
    await fill(world, 40)
    await asyncio.sleep(10)
    send, told, said = world.send, set(), set()

    async def slowly(url, body):
        if url.endswith("/hear"):
            told.add(url.split("/")[2])
            await asyncio.sleep(an_envelope_s * len(msgspec.msgpack.decode(body)["parts"]))
        return await send(url, body)

    for holder in world.holders.values():
        holder.start()
    with mock.patch.object(world, "send", slowly), mock.patch.object(messages, "MOST_PARTS", 2):
        await fill(world, 1, "last")
        for _ in range(90):
            await asyncio.sleep(1)
            view, book = await world.servers[0].process.start(world.servers[0].core.tracker.fresh())
            if view.round.phase == "sealed":
                said.add((diagnosis.is_stalled(view, book, 0), diagnosis.waiting_for(view, book, 0, 0)))
    assert fates(await world.published(1)) == (True, 41, [])
    return said, told


@simulated
async def test_a_round_is_not_stalled_while_holders_take_what_they_lack(world):
    said, told = await while_holders_catch_up(world, an_envelope_s=1)
    assert not any(is_stalled for is_stalled, _ in said), said
    assert any("Leave them running" in words for _, words in said)
    assert told == first_asked(world.rounds[1]), "the spares would only add work"


@simulated
async def test_a_round_is_stalled_once_no_envelope_gets_through(world):
    said, _ = await while_holders_catch_up(world, an_envelope_s=30)
    assert any(is_stalled for is_stalled, _ in said)


@simulated
async def test_a_holder_stops_in_the_end_if_no_leader_speaks_to_it(world):
    await half_full(world, "h7", "h8")
    for server in world.servers:
        server.pause()
    await asyncio.wait_for(restart(world.holders["h0"]), 130)
    for server in world.servers:
        server.resume()


@simulated
async def test_status_says_how_many_holders_may_restart(world):
    await half_full(world)
    assert "may restart" not in await warnings(world)
    stop(world, "h8")
    assert "h8 away, at most 1 more may restart before round 1" in await warnings(world)
    world.holders["h0"].start()
    assert "h8 away, no other may restart" in await warnings(world)


@simulated
async def test_a_paused_round_with_no_receipt_holds_nobody_and_makes_way_for_new_terms(world):
    await world.start(holders=9, deadline_s=600)
    world.configure(paused=True)
    stop(world, "h8")
    await asyncio.sleep(30)
    await asyncio.wait_for(asyncio.gather(*(restart(world.holders[name]) for name in ("h0", "h1"))), 5)
    await asyncio.sleep(30)
    world.configure(paused=False)
    await world.published(1)
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_a_round_with_no_receipt_ends_rather_than_keep_holders_from_stopping(world):
    """A quiet model's round may never fill, and no model gets new terms while three holders are away."""
    await world.start(holders=9, deadline_s=600)
    stop(world, "h8")
    await asyncio.sleep(10)
    await asyncio.wait_for(asyncio.gather(*(restart(world.holders[f"h{at}"]) for at in range(3))), 30)
    assert (await world.published(1)).round.ended
    await fill(world)
    assert fates(await world.published(2)) == (True, 4, [])


@simulated
async def test_a_holder_that_missed_a_rounds_end_is_not_held_by_that_round(world):
    await half_full(world, "h7", "h8")
    world.holders["h0"].silent_on = "finish"
    await fill(world, name="q")
    await world.published(1)
    world.holders["h7"].start()
    world.holders["h8"].start()
    await asyncio.wait_for(restart(world.holders["h0"]), 20)


@pytest.mark.parametrize("state", ["paused", "overdue", "on time"])
@simulated
async def test_a_stuck_round_lets_holders_stop_once_another_model_awaits_its_terms(world, state):
    await world.start(holders=9, goal=8, deadline_s=600, quorum=8 if state == "overdue" else 2)
    await fill(world)
    world.configure(paused=state == "paused")
    stop(world, "h8")
    await asyncio.sleep(1000 if state == "overdue" else 10)
    await restart(world.holders["h0"])
    await asyncio.sleep(10)
    restarts = [asyncio.ensure_future(restart(world.holders[name])) for name in ("h1", "h2")]
    await asyncio.sleep(60)
    assert not any(one.done() for one in restarts), "they delay no other model yet"
    view, book = world.servers[0].core.tracker.state

    async def as_another_models_leader():
        with pytest.raises(Awaiting):
            await book.scheme.prepare(view)

    await world.servers[0].process.start(as_another_models_leader())
    await asyncio.sleep(5)
    assert [one.done() for one in restarts] == [state != "on time"] * 2
    world.holders["h8"].start()
    await asyncio.gather(*restarts)
    world.configure(paused=False)
    await fill(world, name="q")
    assert fates(await world.published(1)) == (True, 8, [])
