"""Calls to the ledger are shared, and sharing them costs no right answer."""

import asyncio
import itertools

import pytest

from layerfold.aggregator.counting.claims import Claims
from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.aggregator.rhythm import Tempo
from layerfold.protocol import records
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.storage.interfaces import under
from layerfold.support.clock import now_s
from tests.simulation.loop import watched
from tests.simulation.placed import beside_a_first_model
from tests.simulation.world import counted, simulated, token


@pytest.fixture(autouse=True)
def one_phase(monkeypatch):
    """A server draws its own, and not from the simulation's seed."""
    monkeypatch.setattr(Tempo, "_any_phase", lambda self: 0.31 / 1.5)


def claims_of(server, patience_s):
    return Claims(server.core.tracker, server.core.me, 1, patience_s)


@simulated
async def test_beats_check_ins_and_the_commits_of_others_all_share_the_poll(world):
    busy, server = await world.start(goal=1000)
    await counted(busy, world.update("first"))
    for number in range(10):
        await server.check_in(f"early-{number}")
    server.link.calls.clear()
    began_s, incarnation = now_s(), server.core.me
    for number in range(20):
        await counted(busy, world.update(f"p{number}"))
        answers = await asyncio.gather(*(server.check_in(f"q{number}-{other}") for other in range(5)))
        assert all(isinstance(answer, Invitation) for answer in answers)
    assert server.link.calls.keys() == {"read"}
    assert server.link.calls["read"] <= (now_s() - began_s) / server.core.settings.poll_s + 2
    assert (len(server.core.tracker.state.book.receipts), server.core.me) == (21, incarnation)


@simulated
async def test_a_few_calls_to_a_quiet_server_do_not_wait_for_polls(world):
    [server] = await world.start(servers=1, goal=1000)
    began_s = now_s()
    for number in range(8):
        assert isinstance(await server.check_in(f"p{number}"), Invitation)
    assert now_s() - began_s < 0.25


@simulated
async def test_a_check_in_does_not_share_a_poll_that_began_before_it(world):
    leader, server = await world.start(goal=1, aggregator={"flush_s": 0.1})
    poll = server.link.trap("read", "after", lambda keys: under(records.LIVE) in keys)
    await poll.sprung.wait()
    await counted(leader, world.update("a"))
    await world.published(1)
    asking = watched(server.check_in("b"))
    await asyncio.sleep(0.1)
    await poll.release()
    assert (await asking).base.version == 1


@simulated
async def test_an_aggregator_whose_read_is_slow_still_beats(world):
    _, server = await world.start()
    incarnation, poll = server.core.me, server.link.trap("read")
    await asyncio.sleep(10)
    await poll.release()
    assert records.MEMBER + incarnation.id in world.ledger.entries


@simulated
async def test_a_few_claims_wait_for_each_other_until_they_are_sent(world):
    [server] = await world.start(servers=1)
    claims, waits = claims_of(server, patience_s=3600), []
    for phone in "abc":
        waits.append(watched(claims.claim(f"acme/{phone}")))
        await asyncio.sleep(1)
    assert world.history.landed["claim"] == 0
    claims.send_now()
    assert await asyncio.wait_for(asyncio.gather(*waits), 0.1) == [True] * 3
    assert world.history.landed["claim"] == 1


@simulated
async def test_a_full_batch_of_claims_does_not_wait(world):
    [server] = await world.start(servers=1)
    claims = claims_of(server, patience_s=3600)
    waits = asyncio.gather(*(claims.claim(f"acme/{phone}") for phone in range(200)))
    assert all(await asyncio.wait_for(waits, 0.1))
    assert world.history.landed["claim"] == 4


@simulated
async def test_a_phone_that_is_taken_costs_its_batch_one_more_write(world):
    other, server = await world.start()
    assert await claims_of(other, patience_s=0).claim("acme/b")
    claims = claims_of(server, patience_s=1)
    assert await asyncio.gather(*(claims.claim(f"acme/{phone}") for phone in "abc")) == [True, False, True]
    assert server.link.calls["claim"] == 2


@simulated
async def test_a_commit_does_not_wait_to_learn_the_fate_of_a_phone_that_is_taken(world):
    other, server = await world.start(goal=1000, aggregator={"commit_interval_s": 1})
    assert await claims_of(other, patience_s=0).claim("acme/b")
    await counted(server, world.update("first"))
    began_s, search = now_s(), server.link.trap("read", "before", lambda keys: records.ROUND in keys)
    taken = watched(server.upload(world.update("b")))
    await counted(server, world.update("a"))
    assert now_s() - began_s < 1.2
    await asyncio.wait_for(search.sprung.wait(), 1)
    assert not taken.done()
    await search.release()


@simulated
async def test_a_phone_that_lost_its_connection_waits_for_its_receipt_while_its_claim_waits(world):
    [server] = await world.start(servers=1, goal=1000, aggregator={"commit_interval_s": 2})
    await counted(server, world.update("first"))
    update = world.update("a")
    assert await server.upload(update, patience_s=0.3) == "no_answer"
    assert world.history.landed["claim"] == 1
    assert isinstance(await server.look_up(update), Receipt)


@simulated
async def test_any_number_of_look_ups_at_once_learn_of_their_claims(world):
    other, server = await world.start(goal=1000)
    updates, claims = [world.update(f"p{number}") for number in range(300)], claims_of(other, patience_s=0)
    assert all(await asyncio.gather(*(claims.claim(f"acme/p{number}") for number in range(300))))
    server.link.calls.clear()
    assert set(await asyncio.gather(*map(server.look_up, updates))) == {"in_progress"}
    assert server.link.calls["read"] < 15


@simulated
async def test_in_a_paced_round_a_steady_stream_of_phones_adds_no_call(world):
    [server] = await world.start(servers=1, goal=5000, invite_s=400, deadline_s=600)
    phones, asking = PhoneRoutes(server.core, None, None), []

    async def stream(seconds):
        for _ in range(20 * seconds):
            name = f"p{len(asking)}"
            asking.append(watched(server.check_in(name)))
            asking.append(server.process.start(phones.latest(token(name, "acme"), "0")))
            await asyncio.sleep(0.05)

    await stream(9)
    server.link.calls.clear()
    await stream(9)
    assert server.link.calls.total() <= 9 / 1.5 + 1
    answers = await asyncio.wait_for(asyncio.gather(*asking), 2)
    assert any(isinstance(answer, Invitation) for answer in answers)


@simulated
async def test_the_last_updates_do_not_wait_for_the_interval_though_no_server_has_them_all(world):
    servers = await world.start(goal=9, aggregator={"commit_interval_s": 20})
    await asyncio.gather(*(counted(servers[0], world.update(f"early-{number}")) for number in range(5)))
    await asyncio.sleep(1)
    last = (counted(servers[number % 2], world.update(f"p{number}")) for number in range(4))
    await asyncio.wait_for(asyncio.gather(*last), 3)


@pytest.mark.parametrize("is_receiving", [False, True])
@simulated
async def test_a_crowd_of_updates_waits_for_the_interval_only_while_more_are_coming(world, is_receiving):
    settings = {"commit_interval_s": 10, "busy_updates": 4}
    [server] = await world.start(servers=1, goal=1000, aggregator=settings)
    if is_receiving:
        watched(server.upload(world.update("slow"), sending_s=30))
    began_s = now_s()
    await asyncio.gather(*(counted(server, world.update(f"p{number}")) for number in range(4)))
    assert (now_s() - began_s > 2) == is_receiving


@simulated
async def test_the_stragglers_of_a_crowd_do_not_wait_for_the_interval_and_later_updates_do(world):
    settings = {"commit_interval_s": 10, "busy_updates": 4}
    [server] = await world.start(servers=1, goal=1000, aggregator=settings)
    await asyncio.gather(*(counted(server, world.update(f"p{number}")) for number in range(4)))
    await asyncio.wait_for(counted(server, world.update("straggler")), 2)
    await asyncio.sleep(4)
    began_s = now_s()
    await counted(server, world.update("later"))
    assert now_s() - began_s > 4


@simulated
async def test_polls_are_quick_near_the_end_of_a_rush_and_slow_again_if_it_stalls(world):
    [server] = await world.start(servers=1, goal=401)
    await asyncio.gather(*(counted(server, world.update(f"p{number}")) for number in range(400)))

    async def reads_in_two_seconds():
        server.link.calls.clear()
        await asyncio.sleep(2)
        return server.link.calls["read"]

    assert await reads_in_two_seconds() >= 10
    await asyncio.sleep(8)
    assert await reads_in_two_seconds() <= 5


PACED = {"invite_s": 400, "deadline_s": 600, "aggregator": {"commit_interval_s": 1.5}}


def times_of_reads(server):
    """Also of those that follow a write."""
    times_s, read = [], server.link.read

    async def noting(*keys, after=None):
        times_s.append((now_s(), after and after.label))
        return await read(*keys, after=after)

    server.link.read = noting
    return times_s


async def keep_counting(world, server, seconds):
    for _ in range(4 * seconds):
        name = f"p{now_s():.2f}"
        watched(server.check_in(name))
        watched(counted(server, world.update(name)))
        await asyncio.sleep(0.25)


def slow_down_writes(server, delay_s):
    put = server.link.put

    async def slowly(*arguments):
        await asyncio.sleep(delay_s())
        await put(*arguments)

    server.link.put = slowly


@pytest.mark.parametrize("storing_s", [0.0, 0.4])
@simulated
async def test_a_models_polls_go_with_the_commits_of_the_servers_other_model(world, storing_s):
    [quiet] = (await beside_a_first_model(world, **PACED)).servers
    [busy] = await world.start(servers=1, goal=5000, **PACED)
    slow_down_writes(busy, lambda: storing_s + world.rng.uniform(0, 0.1))
    await keep_counting(world, busy, 15)
    polls, calls = times_of_reads(quiet), times_of_reads(busy)
    await keep_counting(world, busy, 15)
    commits_s = [at_s for at_s, label in calls if label == "commit"]
    assert {label for _, label in calls} == {"claim", "commit"} and len(commits_s) >= 9
    assert [at_s for at_s, _ in polls] == pytest.approx(commits_s, abs=0.005, rel=0)


@simulated
async def test_a_commit_that_is_stuck_holds_up_no_models_polls(world):
    [quiet] = (await beside_a_first_model(world, **PACED)).servers
    [busy] = await world.start(servers=1, goal=5000, **PACED)
    await keep_counting(world, busy, 15)
    reads = times_of_reads(quiet), times_of_reads(busy)
    slow_down_writes(busy, lambda: 6)
    await keep_counting(world, busy, 12)
    for own in reads:
        assert len(own) >= 7 and all(later - at_s < 1.8 for (at_s, _), (later, _) in itertools.pairwise(own))


@simulated
async def test_a_visitor_reads_all_the_commits_since_its_last_look_in_one_call(world):
    await beside_a_first_model(world, **PACED)
    home, visitor = await world.start(goal=5000, **PACED)
    visitor.core.residence.follow(records.Place((home.core.settings.name,)))
    await keep_counting(world, home, 60)
    calls = times_of_reads(visitor)
    await keep_counting(world, home, 48)
    assert [label for _, label in calls] == ["read"] * 2
    assert len(visitor.core.tracker.state.book.receipts) > 4 * 80


@simulated
async def test_a_view_decodes_only_the_records_that_have_changed(world):
    [server] = await world.start(servers=1, goal=1000)
    before = (await server.core.tracker.fresh()).view
    await counted(server, world.update("a"))
    after = (await server.core.tracker.fresh()).view
    assert after.config is before.config and after.round is before.round
    assert (before.sequences, after.sequences) == ({}, {server.core.me.id: 1})


@simulated
async def test_a_look_that_nobody_waits_for_goes_with_the_next_commit_or_at_once_without_any(world):
    first = await beside_a_first_model(world, **PACED)
    home, visitor = await world.start(goal=5000, **PACED)
    visitor.core.residence.follow(records.Place((home.core.settings.name,)))
    await world.until(lambda: visitor.core.tracker.is_visiting)
    await keep_counting(first, first.servers[0], 27)
    looks, calls = times_of_reads(visitor), times_of_reads(first.servers[0])
    visitor.core.tracker.rhythm.read_with_the_others(now_s())
    await keep_counting(first, first.servers[0], 2)
    committed_s = next(at_s for at_s, label in calls if label == "commit")
    assert looks[0][0] == pytest.approx(committed_s, abs=0.005, rel=0)
    await asyncio.sleep(5)
    visitor.core.tracker.rhythm.read_with_the_others(asked_s := now_s())
    await asyncio.sleep(0.1)
    assert looks[-1][0] == pytest.approx(asked_s, abs=0.005, rel=0)


@simulated
async def test_claims_are_provisional_beside_commits_as_slow_as_those_between_sites(world):
    await beside_a_first_model(world, **PACED)
    [server] = await world.start(servers=1, goal=5000, **PACED)
    slow_down_writes(server, lambda: 0.52)
    await keep_counting(world, server, 15)
    world.ledger.watchers.append((written := []).append)
    await keep_counting(world, server, 15)
    assert {(one.label, one.is_provisional) for one in written} == {("claim", True), ("commit", False)}
