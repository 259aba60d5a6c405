"""Pacing and sampling, with real check-ins in virtual time."""

import asyncio
import itertools

import pytest

from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol import tokens
from layerfold.protocol.messages import CheckIn, Invitation, Profile
from layerfold.support.clock import now_s
from tests.kit.arrivals import PACED, Crowd, invited_update
from tests.simulation.loop import watched
from tests.simulation.world import KEY, PROFILE, counted, simulate


@pytest.mark.parametrize("traffic", [[1], [1, 1, 1, 1], [97, 1, 1, 1], [1, 0, 0, 0]], ids=str)
def test_invitations_are_spread_over_time_however_traffic_is_spread_over_servers(traffic):
    async def main(world):
        await world.start(servers=len(traffic), **PACED)
        crowd = Crowd(world, traffic)
        await world.published(1, within_s=90)
        assert now_s() - crowd.started_s > 50
        for elapsed_s in (20, 40):
            assert abs(crowd.invited_by(elapsed_s) - 125 * elapsed_s / 60) <= 25
        assert 120 <= len(crowd.invited_s) <= 150

    simulate(main)


def test_invitations_keep_their_pace_when_each_waits_long_for_the_ledger(monkeypatch):
    async def slowly(tracker, *arguments):
        await asyncio.sleep(1.4)
        return await usual(tracker, *arguments)

    async def main(world):
        await world.start(**PACED | {"goal": 400})
        crowd = Crowd(world, [1, 1])
        await asyncio.sleep(40)
        assert 0.9 < len(crowd.invited_s) / (500 * 40 / 60) < 1.1

    usual = Tracker.fresh_in_time
    monkeypatch.setattr(Tracker, "fresh_in_time", slowly)
    simulate(main)


def test_a_round_that_falls_short_invites_more():
    async def main(world):
        await world.start(**PACED)
        crowd = Crowd(world, [1, 1], returning=0.5)
        assert (await world.published(1, within_s=190)).round.phones >= 100
        assert len(crowd.invited_s) <= 230

    simulate(main)


@pytest.mark.parametrize("idle_s", [0, 120])
def test_a_small_round_does_not_wait_out_vanished_phones_however_long_it_stood_idle(idle_s):
    async def main(world):
        await world.start(goal=50, return_rate=0.85, phone_s=180)
        await asyncio.sleep(idle_s)
        Crowd(world, [1, 1], returning=0.5)
        await world.published(1, within_s=170)

    simulate(main)


@pytest.mark.parametrize("restarts", [False, True])
def test_the_invitations_of_a_dead_server_are_not_made_again(restarts):
    async def main(world):
        survivor, victim = await world.start(**PACED)
        crowd = Crowd(world, traffic := [1, 1])
        await asyncio.sleep(30)
        victim.crash()
        traffic[1] = int(restarts)
        world.servers[1] = world.new_server(1) if restarts else survivor
        assert (await world.published(1, within_s=100)).round.phones >= 100
        assert crowd.invited_by(45) <= 125 * 45 / 60 + 25

    simulate(main)


def test_late_invitations_go_to_phones_that_can_reach_the_starved_layer():
    async def main(world):
        [server] = await world.start(servers=1, goal=2, quorum=2, quorum_wait_s=60)
        for phone in "ab":
            await counted(server, world.update(phone, (1, 2)))
        await asyncio.sleep(5)
        assert (await server.check_in("a")).reason == "already_counted"
        assert (await server.check_in("small", profile=Profile(1, reach=1))).reason == "not_sampled"
        answers = [await server.check_in(f"large{number}") for number in range(30)]
        invited = [answer for answer in answers if isinstance(answer, Invitation)]
        assert 2 <= len(invited) <= 8
        assert all(answer.prices[0] < min(answer.prices[1:]) for answer in invited)

    simulate(main)


def test_asking_again_neither_wins_a_place_nor_uses_one():
    async def main(world):
        [server] = await world.start(servers=1, goal=3, return_rate=1)
        await asyncio.sleep(5)
        assert len({(await server.check_in("eager")).ticket for _ in range(10)}) == 1
        answers = [await server.check_in(f"p{number}") for number in range(10)]
        assert sum(isinstance(answer, Invitation) for answer in answers) == 2

    simulate(main)


def test_a_phone_that_signs_a_fresh_token_each_time_takes_one_place_at_most():
    async def main(world):
        [server] = await world.start(servers=1, **PACED)
        crowd = Crowd(world, [1], per_s=4)
        for number in range(1000):
            fresh = tokens.sign(KEY, "phone", maker="acme", subject="eager", valid_s=1000 + number)
            watched(server.core.desk.answer(fresh, CheckIn(PROFILE)))
            await asyncio.sleep(0.03)
        invited = server.core.admission.invited(*await server.core.tracker.fresh(), now_s())
        assert len(crowd.invited_s) >= max(55, invited - 1)

    simulate(main)


def test_a_maker_whose_phones_never_upload_cannot_hold_the_invitations():
    async def main(world):
        [server] = await world.start(servers=1, makers=("acme", "bolt"), max_maker_share=0.5, **PACED)
        crowd, answers = Crowd(world, [1], per_s=2), []
        for number in range(1500):
            answers.append(watched(server.check_in(f"invented{number}", "bolt")))
            await asyncio.sleep(0.02)
        taken = sum(isinstance(answer, Invitation) for answer in await asyncio.gather(*answers))
        assert len(crowd.invited_s) >= max(25, 0.6 * taken)

    simulate(main)


@pytest.mark.parametrize(("returning", "others"), [(3, ()), (3, ("silent",)), (1, ())])
def test_a_maker_whose_phones_often_vanish_is_invited_again_once_the_other_is_full(returning, others):
    async def main(world):
        settings = {"goal": 200, "invite_s": 18, "phone_s": 600, "return_rate": 0.9, "max_maker_share": 0.5}
        [server] = await world.start(servers=1, makers=("acme", "bolt", *others), **settings)
        of_bolt = itertools.count()

        async def visit(phone, maker):
            answer = await server.check_in(phone, maker)
            if isinstance(answer, Invitation) and (maker == "acme" or next(of_bolt) % 4 < returning):
                await server.upload(invited_update(world, phone, answer))

        for number in range(2000):
            watched(visit(f"p{number}", ("acme", "bolt")[number % 2]))
            await asyncio.sleep(0.05)
            if 1 in world.history.manifests:
                break
        await world.published(1, within_s=5)

    simulate(main)


def test_silent_makers_do_not_shrink_the_round():
    async def main(world):
        [server] = await world.start(servers=1, makers=("acme", "bolt", "core"), max_maker_share=0.5, **PACED)
        Crowd(world, [1])
        assert (await world.published(1, within_s=120)).round.phones >= 100
        for number in range(100):
            watched(counted(server, world.update(f"again{number}", (0, 1, 2))))
        assert (await world.published(2, within_s=5)).round.phones == 100

    simulate(main)


def test_turning_a_phone_away_touches_no_storage():
    async def main(world):
        [server] = await world.start(servers=1, goal=1, return_rate=1)
        assert isinstance(await server.check_in("first"), Invitation)
        server.link.refuses = lambda label: True
        answer = await server.check_in("second")
        assert answer.reason == "not_sampled"
        assert 0 < answer.after_s < answer.before_s

    simulate(main)


@pytest.mark.parametrize("servers", [1, 4])
def test_one_maker_cannot_pass_its_share_through_many_servers(servers):
    async def main(world):
        await world.start(servers=servers, makers=("acme", "bolt", "core"), goal=40, max_maker_share=0.5)
        updates = [world.update(f"p{number}") for number in range(80)]
        for _ in range(10):
            await asyncio.gather(*(world.rng.choice(world.servers).upload(update) for update in updates))
            await asyncio.sleep(1)
        book = (await world.servers[0].core.tracker.fresh()).book
        assert (book.number, 20 <= book.by_maker["acme"] < 20 + servers) == (1, True)
        assert (await world.servers[0].check_in("more")).reason == "maker_full"

    simulate(main)
