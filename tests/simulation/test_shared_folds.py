import asyncio
from unittest import mock

import pytest

from layerfold.aggregator.counting.log import Checked
from layerfold.learning.sums import RunningSum
from tests.simulation.world import counted, simulated


@pytest.mark.parametrize("failing_call", [1, 2, 3])
@simulated
async def test_a_shared_fold_that_fails_part_way_counts_none_of_its_updates(world, failing_call):
    [server] = await world.start(servers=1, goal=5, aggregator={"commit_interval_s": 1})
    await counted(server, world.update("first"))
    updates, sizes, add = [world.update(phone, range(3)) for phone in "abcd"], [], RunningSum.add

    def add_then_fail(self, *layers, **own):
        add(self, *layers, **own)
        sizes.append(len(layers))
        if len(sizes) == failing_call:
            raise MemoryError

    with mock.patch.object(RunningSum, "add", add_then_fail):
        tally = server.core._tally
        checked = [Checked(*tally.book.check(one.ticket, one.digest, one.body), one.body) for one in updates]
        await asyncio.gather(*(tally.add(one) for one in checked), return_exceptions=True)
    assert sizes == [4] * failing_call
    await asyncio.sleep(5)
    assert world.history.landed["commit"] == 1
    await asyncio.gather(*(counted(server, update) for update in updates))
    assert (await world.published(1)).round.phones == 5


@simulated
async def test_a_commit_queues_behind_one_fold_however_many_updates_wait(world):
    [server] = await world.start(servers=1, goal=500, aggregator={"commit_interval_s": 1})
    await counted(server, world.update("first"))
    tally, updates = server.core._tally, [world.update(f"p{number}") for number in range(100)]
    checked = [Checked(*tally.book.check(one.ticket, one.digest, one.body), one.body) for one in updates]
    with mock.patch.object(tally._sums_lock, "acquire", wraps=tally._sums_lock.acquire) as turns:
        await asyncio.gather(*(tally.add(one) for one in checked))
        await world.until(lambda: len(tally.book.receipts) == 101)
    assert turns.call_count < 10
