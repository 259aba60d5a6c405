"""A tally that has lost track of what it folded stops before it stores anything."""

import asyncio
import itertools
from unittest import mock

import pytest

from layerfold.aggregator.counting import pending
from layerfold.aggregator.counting.draft import Draft
from layerfold.aggregator.counting.log import Checked
from layerfold.aggregator.counting.pending import Miscount, Pending, Stage, Update
from layerfold.learning.sums import RunningSum
from tests.simulation.world import counted, simulated

_fold = Draft.fold


async def without_its_receipt(draft, updates):
    await _fold(draft, updates)
    del draft.receipts[-1]


async def with_its_receipt_twice(draft, updates):
    await _fold(draft, updates)
    draft.receipts.append(draft.receipts[-1])


async def without_a_layer(draft, updates):
    await _fold(draft, [updates[0]._replace(layers=updates[0].layers[1:]), *updates[1:]])


async def with_a_layer_twice(draft, updates):
    await _fold(draft, [updates[0]._replace(layers=[*updates[0].layers] * 2), *updates[1:]])


async def _nothing_is_listed_until_it_joins_again(world, server, fault):
    world.is_planted = lambda error: isinstance(error, Miscount)
    updates = [world.update(phone, range(3)) for phone in "ab"]
    tally = server.core._tally
    checked = [Checked(*tally.book.check(one.ticket, one.digest, one.body), one.body) for one in updates]
    with fault:
        await asyncio.gather(*map(tally.add, checked), return_exceptions=True)
    await world.until(tally.me.retired.is_set)
    assert world.history.landed["commit"] == 1
    await asyncio.gather(*(counted(server, update) for update in updates))
    assert (await world.published(1)).round.phones == 3


@pytest.mark.parametrize(
    "fold", [without_its_receipt, with_its_receipt_twice, without_a_layer, with_a_layer_twice]
)
@simulated
async def test_a_commit_whose_receipts_are_not_what_was_folded_never_lands(world, fold):
    [server] = await world.start(servers=1, goal=3, aggregator={"commit_interval_s": 1})
    await counted(server, world.update("first"))
    await _nothing_is_listed_until_it_joins_again(world, server, mock.patch.object(Draft, "fold", fold))


@simulated
async def test_half_a_fold_is_not_stored_even_if_nothing_stops_the_commits(world):
    [server] = await world.start(servers=1, goal=3, aggregator={"commit_interval_s": 1})
    await counted(server, world.update("first"))
    tally = server.core._tally
    tally.task = mock.Mock(done=tally.task.done)  # Cancelling it does nothing now.
    with mock.patch.object(tally.me, "retire", wraps=tally.me.retire) as retire:
        retire.side_effect = lambda why: mock.DEFAULT if "Miscount" in why else None
        fault = mock.patch.object(RunningSum, "add", side_effect=MemoryError("planted"))
        await _nothing_is_listed_until_it_joins_again(world, server, fault)


@pytest.mark.parametrize(("was", "to"), list(itertools.product(list(Stage)[:-1], Stage)), ids=str)
async def test_an_update_moves_only_as_the_table_allows(was, to):
    waiting, update = Pending(), Update("acme/a", room_bytes=7, body_bytes=9, is_overdue=True)
    waiting.admit(update)
    for stage in list(Stage)[1 : was + 1]:
        waiting.move(update, stage)
    if to is not Stage.SETTLED and to not in pending._NEXT[was]:
        with pytest.raises(Miscount):
            waiting.move(update, to)
        return
    waiting.move(update, to)
    is_unlisted = to < Stage.LISTED
    assert (waiting.unlisted, waiting.unlisted_bytes, waiting.overdue) == (
        (1, 7, 1) if is_unlisted else (0, 0, 0)
    )
    assert update.arrived.done() == (to >= Stage.FOLDED)
    assert update.settled.is_set() == (to is Stage.SETTLED) == (not waiting)
