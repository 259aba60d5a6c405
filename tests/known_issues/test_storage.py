"""What is still wrong with the storage nodes."""

import asyncio
from functools import partial

import pytest

from layerfold.protocol.records import StorageMap
from layerfold.storage import roles
from layerfold.storage.client import spread
from tests.storage.test_changes import named, risks, walk
from tests.storage.test_spread import run  # noqa: F401


@pytest.mark.xfail(reason="at a few steps of a move, two minorities are half of the voters", strict=True)
def test_no_allowed_loss_stops_the_ledger_while_it_moves():
    start, machines = StorageMap(named("s", 3)), named("l", 3)
    roles.check_move(start, machines)
    assert not any(risks(step, machines) for step in walk(start, partial(roles.toward, machines=machines)))


@pytest.mark.xfail(
    reason="a node that is under five times as slow as the rest is never passed over", strict=True
)
def test_writes_stop_waiting_for_a_node_that_is_always_slow(run):  # noqa: F811
    async def main(cluster):
        for node in cluster.nodes:
            node.takes_s = 1
        cluster.nodes[0].takes_s = spread.LATE - 1
        for _ in range(30):
            *_, took_s = await cluster.put()
            await asyncio.sleep(1)
        assert took_s < 2

    run(main, 5)
