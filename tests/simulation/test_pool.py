"""Whole servers with eight models come and go, as a pool's do."""

import asyncio

import numpy as np
import pytest
from prometheus_client import generate_latest

from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.host import Host
from layerfold.aggregator.reports.cluster_metrics import ClusterMetrics
from layerfold.aggregator.reports.status import Reporter
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.models import Checkpoint
from layerfold.operator.new_model import add_model
from layerfold.protocol import records
from layerfold.support.clock import now_s
from tests.simulation.link import Link, Weather
from tests.simulation.loop import Process
from tests.simulation.peers import PeerLink
from tests.simulation.world import SEAL_KEY, SETTINGS, counted, simulated


class Machine:
    def __init__(self, world, name, in_pool=False):
        self.name, self.process = name, Process()
        link = PeerLink(world, self.process, SEAL_KEY)
        settings = AggregatorSettings(name=name, storage=["memory:0"], in_pool=in_pool, memory_gb=16)
        self.host = Host(settings, link, link, link, SEAL_KEY)
        self._running = self.process.start(self.host.run())
        self.process.start(self._stay_awake())

    async def _stay_awake(self):
        """As check-ins would keep it."""
        while True:
            self.host.first.tracker.rouse()
            await asyncio.sleep(1)

    async def leave(self):
        self.host.drain()
        self._running.cancel()
        await asyncio.gather(*(self.process.start(one.leave()) for one in self.host.served.values()))


async def start(world, fixed, pooled, models=8):
    """The pool's machines start first, so one of them writes the table."""
    await world.start(servers=0)
    for node in world.storage.nodes:  # They know only the first model, and would sweep the others' files.
        node.keeping.cancel()
    link = Link(world.storage, Weather())
    checkpoint = Checkpoint(world.layout, {f"l{i}.w": np.zeros((2, 2), np.float32) for i in range(3)})
    for number in range(1, models):
        await add_model(link, link, f"m{number}", checkpoint, records.Config(settings=SETTINGS))
    pool = [Machine(world, f"pool-{n}", in_pool=True) for n in range(pooled)]
    await asyncio.sleep(3)
    stay = [Machine(world, f"fixed-{n}") for n in range(fixed)]
    await asyncio.sleep(40)
    return stay, pool


def homes(world):
    table = world.ledger.get(records.PLACEMENT, records.Placement)
    return {name for place in table.values() for name in place.homes}


def unserved(machines):
    """The models that none of these machines could count an update of, as their home."""
    scopes = set(machines[0].host.served)
    for scope, one in (item for machine in machines for item in machine.host.served.items()):
        scopes -= {scope} if one.residence.is_home and one.is_serving else set()
    return scopes


@simulated
async def test_nine_of_twelve_leave_at_once_and_every_model_has_a_serving_home_first(world):
    stay, pool = await start(world, 3, 9)
    assert len(homes(world) & {one.name for one in pool}) >= 5
    assert unserved(stay) and not unserved(stay + pool)
    await asyncio.gather(*(one.process.start(one.host.hand_over()) for one in pool))
    assert homes(world) == {one.name for one in stay} and not unserved(stay)

    await asyncio.gather(*(one.leave() for one in pool))
    for _ in range(60):
        await asyncio.sleep(1)
        assert homes(world) == {one.name for one in stay} and not unserved(stay)
    assert not [key for key in world.ledger.entries if records.ABSENT in key]

    Machine(world, pool[0].name, in_pool=True)
    await world.until(lambda: pool[0].name in homes(world), 30)


@simulated
async def test_a_server_whose_date_is_wrong_loses_its_models_and_the_others_keep_theirs(world):
    (wrong, *sound), _ = await start(world, 3, 0)
    wrong.process.date_error_s = 2 * 86_400
    await world.until(lambda: homes(world) == {one.name for one in sound} and not unserved(sound), 30)
    assert not any(one.host.first.fitness.of(Ailment.WRONG_DATE) for one in sound)
    wrong.process.date_error_s = 0
    await world.until(lambda: wrong.name in homes(world), 40)


@simulated
async def test_the_last_servers_leave_though_nobody_can_take_their_models(world):
    _, pool = await start(world, 0, 2)
    began_s = now_s()
    await asyncio.gather(*(one.process.start(one.host.hand_over()) for one in pool))
    assert now_s() - began_s < 10 and not unserved(pool)


@simulated
async def test_a_lost_member_of_a_pool_is_shown_for_a_while_and_pages_nobody(world):
    (stays, dies), [pooled] = await start(world, 2, 1, models=1)
    dies.process.paused = pooled.process.paused = True

    async def shown():
        first = stays.host.first
        status = await Reporter(first).status(await first.tracker.fresh(), 0)
        lines = generate_latest(ClusterMetrics(status, [])).decode().splitlines()
        paging = [line.split('"')[1] for line in lines if "aggregator_up{" in line and line.endswith(" 0.0")]
        return sorted(one.name for one in status.absent), paging, status.warnings

    await asyncio.sleep(20)
    absent, paging, warnings = await shown()
    assert (absent, paging) == (["fixed-1", "pool-0"], ["fixed-1"])
    assert ["nodes forget" in one for one in warnings if "pool-0" in one] == [False]
    world.date_error_s = 3600
    assert (await shown())[:2] == (["fixed-1"], ["fixed-1"])


@pytest.mark.parametrize("stores", [False, True])
@simulated
async def test_one_that_stores_its_sums_as_it_leaves_needs_no_replay(world, stores):
    world.log_chance = 1.0
    stays, leaves = await world.start(goal=4)
    for phone in "abc":
        await counted(leaves, world.update(phone))
    leaves.core.drain()
    if stores:
        leaves.core.store_sums()
        await world.until(lambda: not leaves.core.is_storing_sums, 5)
    leaves.stop()
    await asyncio.sleep(10)
    await counted(stays, world.update("d"))
    assert (await world.published(1)).round.phones == 4
    assert bool(world.history.landed["replay"]) != stores
