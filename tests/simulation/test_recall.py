"""When phones are told to come back."""

import asyncio
import contextlib
import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from benchmarks.admission_model import PROFILES, Cluster, Fleet, Roamers, play
from layerfold.aggregator.admission import recall
from layerfold.aggregator.admission.fleet_size import FleetSize
from layerfold.aggregator.admission.lots import Applicant
from layerfold.client.phone import told_wait_s
from layerfold.protocol import tokens
from layerfold.protocol.messages import CheckIn, Invitation
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.settings import RoundSettings
from tests.simulation.loop import watched
from tests.simulation.world import KEY, PROFILE, simulate, token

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


def test_a_fleet_that_first_comes_in_a_rush_does_not_come_back_in_one():
    cluster = Cluster(RoundSettings(), servers=2)
    play(cluster, [], seconds=10)
    fleet = Fleet(cluster, 100_000, within_s=10)
    play(cluster, [fleet], seconds=60)
    before = cluster.check_ins
    play(cluster, [fleet], seconds=300)
    assert (cluster.check_ins - before) / 300 < 40


def test_a_pause_does_not_pass_for_a_shortage_of_phones():
    cluster, fleet = quick_fleet(20_000)
    play(cluster, fleet, seconds=300)
    play(cluster, fleet, 1)
    cluster.view.config.paused = True
    play(cluster, fleet, seconds=300)
    assert cluster.check_ins / 300 < 30


def test_check_ins_do_not_rise_when_every_server_is_replaced_in_turn():
    cluster, fleet = quick_fleet(20_000)
    play(cluster, fleet, seconds=400)
    for _ in range(2):
        cluster.lose_server(with_its_phones=False)
        cluster.start_server()
        play(cluster, fleet, seconds=10)
    assert all(server.admission._returns.recall.usual_s > 800 for server in cluster.servers)


def test_the_fleets_size_falls_in_the_end_though_servers_tell_each_other_of_it():
    one, other = FleetSize(), FleetSize()
    one.hear({"acme": 1000}, {}, 0)
    for _ in range(1000):
        told = other.to_tell
        other.hear({"acme": 100}, one.to_tell, 0.01)
        one.hear({"acme": 100}, told, 0.01)
    assert (one.by_maker, other.by_maker, one.to_tell) == ({"acme": 100}, {"acme": 100}, {})


def test_a_few_phones_that_reach_the_low_layers_keep_them_fed():
    cluster = Cluster(replace(QUICK, goal=150, quorum=4), servers=2)
    cluster.slowness = 0.03
    fleet = [Fleet(cluster, 20_000, rare=0.004)]
    play(cluster, fleet, seconds=300)
    assert not any(one.starved for one in play(cluster, fleet, 25))


class Phones:
    """They upload at once when invited."""

    def __init__(self, world):
        self._world, self.turns = world, Counter()

    async def live(self, kind, number, wait_s):
        world, phone = self._world, f"{kind}{number}"
        await asyncio.sleep(world.rng.uniform(0, 5))
        for attempt in itertools.count():
            server, text = world.rng.choice(world.servers), token(phone, "acme")
            if kind == "roving":  # It stays with each server for longer than it was told to wait by the last.
                server = world.servers[attempt // 40 % len(world.servers)]
            if kind == "fresh":
                text = tokens.sign(KEY, "phone", maker="acme", subject=phone, valid_s=1000 + attempt)
            answer = await server.process.start(server.core.desk.answer(text, CheckIn(PROFILE)))
            if isinstance(answer, Invitation):
                self.turns[kind, phone, answer.round] = 1
                await server.deliver(world.update(phone, (0, 1, 2), number=answer.round))
            await asyncio.sleep(wait_s(answer))

    def turns_of(self, kind):
        return sum(key[0] == kind for key in self.turns)


BRISK = {"goal": 15, "invite_s": 4, "deadline_s": 8, "phone_s": 2, "return_rate": 1}


def test_a_phone_that_keeps_asking_gains_nothing_even_with_fresh_tokens():
    async def main(world):
        await world.start(**BRISK)
        phones = Phones(world)
        for number in range(150):
            watched(phones.live("polite", number, told_wait_s))
        for number, kind in itertools.product(range(3), ("same", "fresh")):
            watched(phones.live(kind, number, lambda _: 0.3))
        await world.published(16, within_s=130)
        assert max(phones.turns_of("same"), phones.turns_of("fresh")) / 3 <= phones.turns_of("polite") / 150

    simulate(main)


def test_a_phone_that_keeps_asking_gains_nothing_by_moving_from_server_to_server():
    async def main(world):
        await world.start(servers=3, **BRISK)
        phones = Phones(world)
        for number in range(270):
            watched(phones.live("polite", number, told_wait_s))
        for number in range(6):
            watched(phones.live("roving", number, lambda _: 0.3))
        await world.published(20, within_s=160)
        assert phones.turns_of("roving") / 6 <= phones.turns_of("polite") / 270

    simulate(main)


def test_a_phone_that_keeps_each_servers_time_does_not_get_a_turn_from_each():
    cluster = Cluster(QUICK, servers=6)
    cluster.slowness, fleet = 0.03, Fleet(cluster, 2000)
    play(cluster, [fleet], 5)
    rounds = play(cluster, [fleet, Roamers(cluster, 10)], 30)
    turns = Counter(isinstance(name, str) for one in rounds for name in one.names)
    assert turns[True] / 10 <= 1.75 * turns[False] / 2000


def test_a_winner_is_held_to_its_time_by_other_servers_but_only_from_the_next_round():
    cluster, fleet = quick_fleet(5000)
    play(cluster, fleet, 4)
    first, second = cluster.servers
    for name in map(str, itertools.count()):
        wait_s, visit = cluster.check_in("maker-0", name, uploads=False, server=first)
        if visit and wait_s > 100:
            break
        play(cluster, fleet, seconds=0.1)
    phone = Applicant.of(cluster.view, "maker-0", name, PROFILES[0], is_proven=True)
    due_s, number, barred_in = cluster.now_s + wait_s, cluster.book.number, set()
    while cluster.now_s < due_s - wait_s * recall.LEEWAY:
        if second.admission._returns.is_barred(phone, cluster.now_s):
            barred_in.add(cluster.book.number)
        play(cluster, fleet, seconds=0.1)
    assert number not in barred_in and number + 2 in barred_in
    assert not second.admission._returns.is_barred(phone, cluster.now_s)


def test_rounds_fill_even_if_no_phone_keeps_its_time():
    async def main(world):
        await world.start(**BRISK)
        phones = Phones(world)
        for number in range(40):
            watched(phones.live("same", number, lambda _: 0.7))
        assert (await world.published(6, within_s=50)).round.phones >= 15

    simulate(main)


def test_a_stranger_cannot_make_a_phone_seem_early():
    """The draws are random. In these rounds a phone that is early gets 2 turns, and any other about 10."""

    async def main(world):
        [server] = await world.start(servers=1, **BRISK)
        phones = Phones(world)
        for number in range(20):
            watched(phones.live("polite", number, told_wait_s))
        while world.history.round.number < 16:
            with contextlib.suppress(Refusal):
                await server.core.desk.answer(token("polite0", "acme")[:-4] + "AAAA", CheckIn(PROFILE))
            await asyncio.sleep(0.1)
        assert sum(phone == "polite0" for _, phone, _ in phones.turns) >= 4

    simulate(main)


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


def one_in_a_thousand(**fleet):
    cluster = Cluster(replace(QUICK, goal=150, quorum=4), servers=2)
    cluster.slowness = 0.03
    return cluster, [Fleet(cluster, 20_000, rare=0.001, **fleet)]


def test_one_phone_in_a_thousand_keeps_the_low_layers_fed_from_the_third_round():
    cluster, fleet = one_in_a_thousand()
    play(cluster, fleet, 2)  # Eight are needed, and only seven have ever come by the end of these.
    assert not any(one.starved for one in play(cluster, fleet, 61))


def test_rare_phones_that_come_in_the_first_round_feed_the_low_layers_from_then_on():
    cluster, fleet = one_in_a_thousand(within_s=15)
    assert not any(one.starved for one in play(cluster, fleet, 8))


def test_a_new_server_does_not_send_the_rare_phones_away():
    cluster, fleet = one_in_a_thousand()
    play(cluster, fleet, 15)
    cluster.lose_server(with_its_phones=False)
    cluster.start_server()
    assert not any(one.starved for one in play(cluster, fleet, 8))


def test_a_short_round_does_not_send_the_rare_phones_away():
    cluster, fleet = one_in_a_thousand()
    play(cluster, fleet, 15)
    cluster.book.is_due = lambda _: cluster.book.counted >= 60
    assert play(cluster, fleet, 1)[0].counted < 120
    assert not any(one.starved for one in play(cluster, fleet, 8))
