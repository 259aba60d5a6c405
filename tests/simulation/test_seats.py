"""A maker's share of a round holds across servers, whatever happens to their writes."""

import asyncio

import pytest

from layerfold.protocol import records
from layerfold.protocol.messages import Receipt
from tests.simulation.storm import LINK_FAULTS, MAKERS
from tests.simulation.world import simulate

SHARE = 20


def phones_counted(seed, ignored_guard=None):
    async def main(world):
        rng = world.rng
        servers = await world.start(servers=3, makers=MAKERS, goal=2 * SHARE, max_maker_share=0.5)
        world.weather.ignored_guard = ignored_guard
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


def test_a_missing_guard_on_the_seats_is_found():
    assert any(phones_counted(seed, ("seats", records.SEATS))[0] > SHARE for seed in range(50))
