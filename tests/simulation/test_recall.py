"""When phones are told to come back."""

import asyncio
from collections import Counter

import pytest

from benchmarks.admission_model import MAKERS, Cluster, Fleet, play
from layerfold.aggregator.admission import recall
from layerfold.client.phone import told_wait_s
from layerfold.protocol.messages import CheckIn, Invitation
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.settings import RoundSettings
from tests.simulation.loop import watched
from tests.simulation.world import PROFILE, simulate, token

QUICK = RoundSettings(goal=100, quorum=2, deadline_s=30, invite_s=18, phone_s=9, quorum_wait_s=3)


def quick_fleet(size):
    cluster = Cluster(QUICK, servers=2)
    cluster.slowness = 0.03
    return cluster, [Fleet(cluster, size)]


def test_a_large_fleet_asks_at_a_rate_that_follows_the_goal_and_fills_a_surge():
    cluster, fleet = quick_fleet(20_000)
    play(cluster, fleet, seconds=400)
    rounds = play(cluster, fleet, 10)
    assert min(one.counted for one in rounds) >= 90
    assert sum(one.check_ins for one in rounds) / sum(one.seconds for one in rounds) < 30
    cluster.settings = RoundSettings(goal=500, quorum=2, deadline_s=30, invite_s=18, phone_s=9)
    assert play(cluster, fleet, 4)[-1].counted >= 450


def test_a_phone_that_ignores_its_time_gets_one_turn_a_server_at_most():
    cluster, fleet = quick_fleet(10_000)
    play(cluster, fleet, seconds=300)
    rounds = play(cluster, fleet, 30, each_tick=lambda: cluster.check_in(MAKERS[0], "nag"))
    assert Counter(name for one in rounds for name in one.names)["nag"] <= 2


def test_a_maker_that_invents_phones_lengthens_only_its_own_wait():
    usual_s, longer_s = recall.waits_s({"honest": 1000, "other": 1000, "rogue": 1_000_000}, 20, 0.5)
    assert (usual_s, longer_s) == (200, {"rogue": 100_000})
    assert recall.waits_s({"alone": 1000}, 20, 0.5) == (50, {})


@pytest.mark.parametrize("forged", [False, True])
def test_neither_one_phone_nor_a_stranger_can_have_the_others_sent_away(forged):
    async def main(world):
        [server] = await world.start(servers=1, goal=1, return_rate=1)
        await server.check_in("first")
        for number in range(2000):
            head, claims, _ = token(f"p{number}", "acme").split(".")
            text = (
                f"{head}.{claims}.{token('other', 'acme').split('.')[2]}" if forged else token("nag", "acme")
            )
            try:
                await server.core.desk.answer(text, CheckIn(PROFILE))
            except Refusal:
                continue
            await asyncio.sleep(0.005)
        assert (await server.check_in("honest")).before_s < 3

    simulate(main)


def test_forty_phones_that_do_as_they_are_told_fill_quick_rounds():
    async def main(world):
        servers = await world.start(goal=30, return_rate=1)

        async def live(phone):
            while True:
                server = world.rng.choice(servers)
                if isinstance(answer := await server.check_in(phone), Invitation):
                    await server.deliver(world.update(phone, (0, 1, 2), number=answer.round))
                await asyncio.sleep(told_wait_s(answer))

        for number in range(40):
            watched(live(f"p{number}"))
        await world.published(5, within_s=45)

    simulate(main)
