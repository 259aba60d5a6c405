"""A maker's share of a round holds across servers, whatever happens to their writes."""

import asyncio

import pytest

from layerfold.aggregator.counting.seats import Seats
from layerfold.protocol.messages import Receipt
from layerfold.storage.interfaces import Snapshot
from tests.simulation.loop import watched
from tests.simulation.storm import LINK_FAULTS, MAKERS
from tests.simulation.world import counted, simulate, simulated

SHARE = 20


def phones_counted(seed):
    async def main(world):
        rng = world.rng
        servers = await world.start(servers=3, makers=MAKERS, goal=2 * SHARE, max_maker_share=0.5)
        updates = [world.update(f"p{number}") for number in range(3 * SHARE)]
        for wave in range(6):
            for fault in LINK_FAULTS:
                setattr(world.weather, fault, rng.choice([0, 0.1]))
            sent = rng.choices(updates, k=15)
            await asyncio.gather(*(rng.choice(servers).upload(each, patience_s=0.3) for each in sent))
            if rng.random() < 0.4:
                servers[wave % 3].crash()
                servers[wave % 3] = world.new_server(wave % 3)
        for fault in LINK_FAULTS:
            setattr(world.weather, fault, 0)
        await asyncio.sleep(25)
        for server in servers:
            answers = await asyncio.gather(*(server.upload(update) for update in updates))
        return sum(isinstance(answer, Receipt) for answer in answers), world.history.round.number

    return simulate(main, seed)


@pytest.mark.parametrize("seed", range(5))
def test_a_maker_gets_exactly_its_share_through_faults_and_crashes(seed):
    assert phones_counted(seed) == (SHARE, 1)


def test_ignoring_the_requests_of_others_is_found(monkeypatch):
    others = Seats._others
    monkeypatch.setattr(Seats, "_others", lambda self, _, *rest: others(self, Snapshot(0, {}), *rest))
    assert any(phones_counted(seed)[0] > SHARE for seed in range(50))


@simulated
async def test_a_late_request_cannot_replace_a_newer_one(world):
    (server,) = await world.start(servers=1, makers=MAKERS, goal=1000, max_maker_share=0.5)
    late = server.link.trap("seats", "late")
    assert await server.upload(world.update("a")) == "unavailable"
    await counted(server, world.update("a"))
    assert await late.release() is None


async def held_requests(world, servers):
    asking = [server.link.trap("seats") for server in servers]
    sending = [watched(server.upload(world.update(f"p{i}"))) for i, server in enumerate(servers)]
    for request in asking:
        await request.sprung.wait()
    return asking, sending


@simulated
async def test_servers_that_ask_for_seats_together_do_not_take_turns(world):
    """With one key for all, a slow ledger granted one block in each round trip, and uploads stood still."""
    servers = await world.start(servers=12, makers=MAKERS, goal=1000, max_maker_share=0.5)
    asking, sending = await held_requests(world, servers)
    assert all([await request.release() for request in asking])
    assert all(isinstance(answer, Receipt) for answer in await asyncio.gather(*sending))
    assert [server.link.calls["seats"] for server in servers] == [1] * len(servers)


@simulated
async def test_requests_that_were_made_together_cannot_pass_the_share(world):
    servers = await world.start(servers=4, makers=MAKERS, goal=4, max_maker_share=0.5)
    asking, sending = await held_requests(world, servers)
    for request in asking:
        await request.release()
        await asyncio.sleep(0.1)
    answers = await asyncio.gather(*sending)
    assert [isinstance(answer, Receipt) for answer in answers] == [True, True, False, False]
    assert answers[2:] == ["maker_full"] * 2


@simulated
async def test_the_request_of_a_server_that_joined_after_the_view_was_read_is_counted(world):
    (old,) = await world.start(servers=1, makers=MAKERS, goal=2, quorum=1, max_maker_share=0.5)
    asking = old.link.trap("seats")
    first = watched(old.upload(world.update("a")))
    await asking.sprung.wait()
    world.servers.append(new := world.new_server(1))
    await world.until(lambda: not new.core.fitness.trouble)
    storing = new.link.trap("put")
    second = watched(new.upload(world.update("b")))
    await storing.sprung.wait()
    await asking.release()
    assert await first == "maker_full"
    await storing.release()
    assert isinstance(await second, Receipt)


@simulated
async def test_a_retry_that_loses_its_claim_leaves_the_last_seat_to_another_server(world):
    first, second = await world.start(servers=2, makers=MAKERS, goal=4, max_maker_share=0.5)
    update, claiming = world.update("a"), second.link.trap("claim")
    retry = watched(second.upload(update))
    await claiming.sprung.wait()
    await counted(first, update)
    await claiming.release()
    await retry
    assert isinstance(await first.upload(world.update("b")), Receipt)


@simulated
async def test_seats_that_were_used_without_a_limit_do_not_overload_a_server_when_one_begins(world):
    [server] = await world.start(servers=1, makers=MAKERS, goal=400, max_maker_share=0.5, phone_s=0)
    await counted(server, world.update("first"))
    await asyncio.gather(*(counted(server, world.update(f"p{number}")) for number in range(195)))
    await counted(server, world.update("newcomer", maker=MAKERS[1]))
    assert isinstance(await server.upload(world.update("next")), Receipt)


@simulated
async def test_updates_that_wait_for_seats_share_their_calls(world):
    """With a call or two for each, in turn, a close waited for the whole queue."""
    server, *_ = await world.start(servers=3, makers=MAKERS, goal=50, max_maker_share=0.5)
    updates = [world.update(f"{maker}{i}", maker=maker) for maker in MAKERS[:2] for i in range(20)]
    first = server.link.trap("seats")
    sending = [watched(counted(server, update)) for update in updates]
    await first.sprung.wait()
    await asyncio.sleep(0.5)
    await first.release()
    await asyncio.gather(*sending)
    assert server.link.calls["seats"] <= 2
