"""A cluster that nobody calls polls seldom, and no phone or operator can tell."""

import asyncio
import time

import msgspec
import pytest
from msgspec.structs import replace

from layerfold.aggregator.reports.status import Reporter
from layerfold.operator.rekey import with_new_keys
from layerfold.protocol import records, tickets
from layerfold.protocol.operator import Absence
from layerfold.protocol.reasons import Refusal
from layerfold.storage.interfaces import Entry, Snapshot
from tests.kit import senders
from tests.simulation.world import World, counted, simulated

MOMENTS_S = [100, 102, 104]
"""All through one doze."""
DEEP_MOMENTS_S = range(120, 144, 7)


async def dozing(world, seconds=100, **settings):
    servers = await world.start(**settings)
    await asyncio.sleep(seconds)
    assert all(server.core.tracker.is_dozing for server in servers)
    return servers


@pytest.mark.parametrize("count", [1, 2, 6])
@simulated
async def test_idle_aggregators_poll_seldom_and_fence_nobody_however_often_they_are_woken(world, count):
    servers = await dozing(world, servers=count, goal=1000)
    for server in servers:
        server.link.calls.clear()
    await asyncio.sleep(120)
    assert max(server.link.calls["read"] + server.link.calls["beat"] for server in servers) <= 25
    for number in range(0, 18, 3):
        await counted(world.rng.choice(servers), world.update(f"p{number}"))
        await asyncio.sleep(85 + number)
    assert not world.history.landed["fence"]


@pytest.mark.parametrize("count", [2, 6])
@pytest.mark.parametrize("at_s", MOMENTS_S)
@simulated
async def test_a_round_that_fills_at_one_server_does_not_wait_for_the_others_polls(world, count, at_s):
    servers = await dozing(world, at_s, servers=count, goal=1)
    await counted(servers[-1], world.update("a"))
    await asyncio.sleep(0.6)
    assert not any(server.core.tracker.is_dozing for server in servers)
    await world.published(1, within_s=4)


@pytest.mark.parametrize("at_s", MOMENTS_S)
@simulated
async def test_one_that_died_in_its_doze_is_fenced_in_the_usual_time_after_a_phone_comes(world, at_s):
    dead, server = await dozing(world, at_s)
    dead.crash()
    await server.check_in("a")
    await world.until(lambda: records.MEMBER + dead.core.me.id not in world.ledger.entries, 3.3)


@simulated
async def test_one_that_died_in_its_doze_is_fenced_though_nobody_comes(world):
    dead, server = await dozing(world)
    dead.crash()
    await world.until(lambda: server.is_leader, 22)


@pytest.mark.parametrize("at_s", MOMENTS_S)
@simulated
async def test_a_key_that_was_revoked_in_a_doze_counts_no_update(world, at_s):
    [server] = await dozing(world, at_s, servers=1)
    world.configure(makers={"acme": {}})
    assert await server.upload(world.update("a")) == "key_revoked"


@simulated
async def test_a_deadline_is_kept_in_a_doze(world):
    server, _ = await world.start(goal=1000, deadline_s=200)
    await counted(server, world.update("a"))
    await asyncio.sleep(150)
    assert server.core.tracker.is_dozing
    await world.published(1, within_s=51)


@simulated
async def test_aggregators_that_could_not_wake_each_other_do_not_doze(world):
    world.is_firewalled = True
    servers = await world.start()
    await asyncio.sleep(100)
    assert not any(server.core.tracker.is_dozing for server in servers)


@pytest.mark.parametrize("at_s", MOMENTS_S)
@simulated
async def test_silent_nodes_show_within_twelve_seconds(world, at_s):
    async def silent():
        await asyncio.sleep(2)
        return await health()

    [server] = await dozing(world, at_s, servers=1)
    health, server.link.health, server.link.refuses = (
        server.link.health,
        silent,
        {"health", "put"}.__contains__,
    )
    await world.until(lambda: server.core.why_unready, 12)


@pytest.mark.parametrize("at_s", MOMENTS_S)
@simulated
async def test_a_ticket_key_that_was_replaced_in_a_doze_counts_no_update(world, at_s):
    [server] = await dozing(world, at_s, servers=1)
    update, old = world.update("a"), world.ledger.get(records.SECRETS, records.Secrets)
    world.ledger.set(records.SECRETS, with_new_keys(old, 1))
    await asyncio.sleep(2)
    with pytest.raises(Refusal, match="revoked"):
        await senders.upload(
            server.core,
            tickets.issue(replace(update.ticket, layers=()), old.ticket_key),
            update.digest,
            update.body,
        )


async def dozing_beside_the_first(world, seconds=100):
    """A server's first model, and then this world's aggregators, on that server and on another."""
    firsts = await World(world.rng).start(goal=1000)
    await world.start(servers=0, goal=1000)
    world.servers += [world.new_server(index, beside=first.core) for index, first in enumerate(firsts)]
    await asyncio.sleep(seconds)
    assert all(server.core.tracker.is_dozing for server in firsts + world.servers)
    return firsts[0], *world.servers


@simulated
async def test_a_model_beside_the_first_polls_still_less_and_nobody_is_fenced_for_it(world):
    _, *servers = await dozing_beside_the_first(world)
    servers[0].link.calls.clear()
    await asyncio.sleep(480)
    # A poll that just misses the other's beat is followed by one more. The first model makes 80 or more.
    assert servers[0].link.calls["read"] + servers[0].link.calls["beat"] <= 2 * 480 / 24
    for number in range(0, 36, 6):
        await counted(world.rng.choice(servers), world.update(f"p{number}"))
        await asyncio.sleep(95 + number)
    assert not world.history.landed["fence"]


@pytest.mark.parametrize("at_s", DEEP_MOMENTS_S)
@simulated
async def test_beside_the_first_a_dead_one_is_fenced_in_the_usual_time_after_a_phone_comes(world, at_s):
    _, dead, server = await dozing_beside_the_first(world, at_s)
    dead.crash()
    await server.check_in("a")
    await world.until(lambda: records.MEMBER + dead.core.me.id not in world.ledger.entries, 3.3)


@pytest.mark.parametrize("at_s", DEEP_MOMENTS_S)
@simulated
async def test_a_lost_ledger_shows_in_every_model_within_twelve_seconds(world, at_s):
    *servers, _ = await dozing_beside_the_first(world, at_s)
    for server in servers:
        server.link.refuses = lambda call: True
    await asyncio.sleep(12)
    for _ in range(100):
        assert all(server.core.why_unready for server in servers)
        await asyncio.sleep(0.3)


@pytest.mark.parametrize("at_s", DEEP_MOMENTS_S)
@simulated
async def test_a_model_is_ready_though_the_first_loses_touch_in_a_doze(world, at_s):
    first, second, _ = await dozing_beside_the_first(world, at_s)
    first.link.refuses = lambda call: True
    await world.until(lambda: first.core.why_unready, 12)
    await world.until(lambda: not second.core.why_unready, 0.5)


@simulated
async def test_an_idle_models_status_misses_an_aggregator_as_soon_as_the_first_does(world):
    _, dead, server = await dozing_beside_the_first(world)
    dead.crash()
    name, tracker = dead.core.settings.name, server.core.tracker

    async def missing(revision):
        entry = Entry(msgspec.json.encode(Absence(name, time.time(), "it fell silent")), revision)
        missed = Snapshot(revision, {records.ABSENT + name: entry})
        status = await Reporter(server.core).status(tracker.state, 0, missed=missed)
        return [one.name for one in status.absent], len(status.aggregators)

    assert await missing(1) == ([], 2)
    assert await missing(10**9) == ([name], 1)
