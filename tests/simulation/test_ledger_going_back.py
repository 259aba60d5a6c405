"""A ledger that answers from its past: once, as a paused etcd member can, or for good."""

import asyncio

import pytest

from layerfold.errors import LayerfoldError
from layerfold.storage.interfaces import Span
from tests.simulation.storage import MemoryLedger
from tests.simulation.world import counted, simulate, simulated


def copy_of(ledger):
    copy = MemoryLedger()
    copy.revision, copy.entries = ledger.revision, dict(ledger.entries)
    return copy


def answer_once_from(past, server, is_wanted=lambda key: isinstance(key, Span) and key.start == "live/"):
    """Return an event that is set when the stale answer has been given."""
    honest, given = server.link.read, asyncio.Event()

    async def read(*keys, after=None):
        if not is_wanted(keys[0]):
            return await honest(*keys, after=after)
        server.link.read = honest
        given.set()
        return past.read(*keys)

    server.link.read = read
    return given


@simulated
async def test_a_stale_read_of_the_last_round_loses_no_update(world):
    [server] = await world.start(servers=1, goal=3)
    past = copy_of(world.ledger)
    for phone in "abc":
        await counted(server, world.update(phone))
    await world.published(1)
    await counted(server, world.update("a"))
    await answer_once_from(past, server).wait()
    await asyncio.sleep(2)
    for phone in "bc":
        await counted(server, world.update(phone))
    assert (await world.published(2)).round.phones == 3


@simulated
async def test_a_stale_read_takes_no_claim_from_a_holder_that_has_just_joined(world):
    [first] = await world.start(servers=1)
    past, second = copy_of(world.ledger), world.new_server(1)
    await world.until(lambda: not second.core.fitness.trouble)
    update, commit = world.update("a"), second.link.trap("commit")
    sending = asyncio.ensure_future(second.upload(update))
    await commit.sprung.wait()
    looked = first.link.trap("read", "after", lambda keys: keys[0] == world.history.round.claim_key("acme/a"))
    resending = asyncio.ensure_future(first.upload(update))
    await looked.sprung.wait()
    answer_once_from(past, first, lambda key: True)
    await looked.release()
    await asyncio.sleep(1)
    await commit.release()
    await asyncio.gather(sending, resending)
    await counted(first, world.update("b"))
    assert (await world.published(1)).round.phones == 2


def test_an_aggregator_stops_rather_than_publish_receipts_that_the_ledger_has_lost():
    async def main(world):
        [server] = await world.start(servers=1)
        past = copy_of(world.ledger)
        await counted(server, world.update("a"))
        await asyncio.sleep(5)
        world.ledger.revision, world.ledger.entries = past.revision, past.entries
        await asyncio.sleep(60)

    with pytest.raises(LayerfoldError, match="the ledger has gone back"):
        simulate(main)
