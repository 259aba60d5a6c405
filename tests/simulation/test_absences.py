"""An aggregator that was lost is missed, however many there were. One that drained is not."""

import asyncio
import time

from prometheus_client import generate_latest

from layerfold.aggregator import absences
from layerfold.aggregator.reports.cluster_metrics import ClusterMetrics
from layerfold.aggregator.reports.status import Reporter
from layerfold.protocol import records
from layerfold.protocol.operator import Absence
from layerfold.storage import transactions
from tests.simulation.world import simulated


async def missed(server):
    """The names that `status` lists as gone, which must be those that page."""
    await asyncio.sleep(20)
    status = await Reporter(server.core).status(await server.core.tracker.fresh(), 0)
    lines = generate_latest(ClusterMetrics(status, [])).decode().splitlines()
    paging = [line.split('"')[1] for line in lines if "aggregator_up{" in line and line.endswith(" 0.0")]
    assert sorted(paging) == sorted(one.name for one in status.absent)
    return sorted(paging)


def note_lost(world, names, ago_s=0):
    for name in names:
        world.ledger.write(transactions.leave([], Absence(name, time.time() - ago_s, "it fell silent")))


@simulated
async def test_a_dead_aggregator_is_missed_behind_hundreds_of_other_names(world):
    stays, dies = await world.start()
    note_lost(world, (f"a{n}" for n in range(300)))
    dies.crash()
    names = await missed(stays)
    assert len(names) == 301 and "aggregator-1" in names


@simulated
async def test_an_aggregator_that_drained_is_not_missed_though_it_was_once_lost(world):
    stays, drains, dies = await world.start(servers=3)
    drains.stop()
    dies.crash()
    assert await missed(stays) == ["aggregator-2"]
    back = world.new_server(2)
    assert await missed(stays) == []
    back.stop()
    assert await missed(stays) == []
    assert not [key for key in world.ledger.entries if key.startswith(records.ABSENT)]


@simulated
async def test_an_aggregator_that_exits_unasked_is_missed(world):
    stays, exits = await world.start()
    exits._running.cancel()
    exits.process.start(exits.core.leave())
    assert await missed(stays) == ["aggregator-1"]


@simulated
async def test_every_old_absence_is_forgotten_but_not_one_that_is_renewed_meanwhile(world):
    [server] = await world.start(servers=1)
    note_lost(world, (f"a{n}" for n in range(300)), ago_s=8 * 86_400)
    await absences.forget_old(server.link)
    assert not [key for key in world.ledger.entries if key.startswith(records.ABSENT)]

    class LosingItAgain:
        write = server.link.write

        async def read(self, *keys):
            seen = await server.link.read(*keys)
            note_lost(world, ["again"])
            return seen

    note_lost(world, ["again"], ago_s=8 * 86_400)
    await absences.forget_old(LosingItAgain())
    assert await missed(server) == ["again"]
