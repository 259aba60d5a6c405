"""Storms in which the model keeps moving, and no two servers need agree on where it lives."""

import asyncio
import dataclasses
from collections import Counter

import pytest

from layerfold.aggregator.placement.residence import Residence
from layerfold.aggregator.presence import Presence
from layerfold.protocol import records
from layerfold.storage import transactions
from tests.kit.arrivals import PACED, Crowd
from tests.kit.seeds import hunt
from tests.simulation.loop import watched
from tests.simulation.placed import beside_a_first_model
from tests.simulation.storm import STORM_S, Storm
from tests.simulation.world import counted, simulate, simulated


class MovingStorm(Storm):
    """Phones also come to visitors, which must answer from the ledger or not at all."""

    async def _start(self):
        await beside_a_first_model(self.world)
        await super()._start()
        self._faults.append(watched(self._keep_moving()))

    async def _keep_moving(self):
        rng, servers = self.rng, self.world.servers
        ends_s = asyncio.get_running_loop().time() + STORM_S
        while asyncio.get_running_loop().time() < ends_s:
            names = [server.core.settings.name for server in servers]
            place = records.Place((rng.choice([*names, "nobody"]),), rng.choice(names))
            for server in rng.sample(servers, rng.choice([len(servers), rng.randint(1, len(servers))])):
                server.core.residence.follow(place)
            await asyncio.sleep(rng.uniform(3, 12))
            self.counts["visiting"] += sum(server.core.tracker.is_visiting for server in servers)
        for server in servers:
            server.core.residence.follow(None)


def moving(seed):
    return simulate(lambda world: MovingStorm(world).run(), seed)


def leave_at_any_moment(monkeypatch):
    monkeypatch.setattr(Residence, "may_leave", lambda self, view, my_id, now_s, _: not self.is_wanted(now_s))


@pytest.mark.parametrize("is_hasty", [False, True])
def test_moves_break_no_promise_even_if_servers_leave_with_their_sums(is_hasty, monkeypatch):
    if is_hasty:
        leave_at_any_moment(monkeypatch)
    totals = Counter()
    for seed in range(80):
        totals += moving(seed)
        if seed >= 11 and totals["visiting"]:
            break
    assert totals["visiting"] and totals["acknowledged"] and totals["versions"]


def test_the_storm_catches_a_server_that_takes_its_commits_with_it(monkeypatch):
    async def forgetful(self):
        leaving = transactions.leave_drained(self._former_ids, self._settings.name)
        sequences = [records.SEQUENCE + one for one in self._former_ids]
        await self._tracker.ledger.write(dataclasses.replace(leaving, deletes=[*leaving.deletes, *sequences]))

    leave_at_any_moment(monkeypatch)
    monkeypatch.setattr(Presence, "move_out", forgetful)
    with pytest.raises(AssertionError):
        hunt(moving, 0, among=60)


@simulated
async def test_a_former_home_stays_to_the_rounds_end_and_its_leaving_holds_no_close_up(world):
    await beside_a_first_model(world)
    old, new = await world.start(goal=3)
    await counted(old, world.update("a"))
    for server in old, new:
        server.core.residence.follow(records.Place((new.core.settings.name,)))
    await asyncio.sleep(30)
    assert not old.core.tracker.is_visiting
    await asyncio.gather(*(counted(new, world.update(name)) for name in "bc"))
    await world.published(1)
    await old.check_in("invited-by-the-old-home")
    await world.until(lambda: old.core.tracker.is_visiting, 10)
    await asyncio.gather(*(counted(new, world.update(name)) for name in "def"))
    await world.published(2, within_s=3)
    assert not (world.history.landed["replay"] or world.history.landed["fence"])


@simulated
async def test_a_visitor_closes_a_round_whose_servers_are_gone_though_no_phone_calls(world):
    await beside_a_first_model(world)
    home, visitor = await world.start(goal=100, deadline_s=120)
    visitor.core.residence.follow(records.Place((home.core.settings.name,)))
    await counted(home, world.update("a"))
    await world.until(lambda: visitor.core.tracker.is_visiting)
    home.crash()
    assert (await world.published(1, within_s=300)).round.phones == 1


@pytest.mark.parametrize("homes", [1, 3])
def test_new_homes_invite_at_the_rounds_pace_though_the_former_ones_are_still_members(homes):
    """Every server is a member of the first model, whatever its homes."""

    async def main(world):
        def move_to(chosen):
            traffic[:] = [server in chosen for server in servers]
            for server in servers:
                server.core.residence.follow(records.Place(tuple(one.core.settings.name for one in chosen)))

        servers, traffic = await world.start(servers=8, **PACED | {"goal": 2400, "invite_s": 120}), []
        move_to(servers[:homes])
        crowd = Crowd(world, traffic, per_s=50)
        await asyncio.sleep(20)
        move_to(servers[-homes:])
        await asyncio.sleep(15)
        assert 0.9 < (crowd.invited_by(35) - crowd.invited_by(20)) / (15 * 25) < 1.15

    simulate(main)


@simulated
async def test_a_visitor_that_is_back_before_its_earlier_life_is_fenced_is_not_missed(world):
    await beside_a_first_model(world)
    home, standby = await world.start(goal=100)
    standby.crash()
    world.new_server(1).core.residence.follow(records.Place((home.core.settings.name,)))
    await world.until(lambda: world.history.landed["fence"])
    await world.until(lambda: not any(key.startswith(records.ABSENT) for key in world.ledger.entries), 10)


@simulated
async def test_a_check_of_memory_counts_the_servers_that_only_visit_the_model(world):
    await beside_a_first_model(world, aggregator={"memory_gb": 1})
    [home] = await world.start(servers=1, aggregator={"memory_gb": 8})
    assert home.core.tracker.budget.room(home.core.tracker.state.view.members.values()).memory_bytes == 1e9
