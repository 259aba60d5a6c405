"""What a check-in must never do: tell of another phone, or invite for a round that will not count it."""

import asyncio
from collections import Counter
from unittest import mock

import pytest

from layerfold.aggregator.admission import gate, lots
from layerfold.aggregator.admission.recall import Recall
from layerfold.aggregator.fitness import Ailment
from layerfold.protocol import records, tokens
from layerfold.protocol.messages import CheckIn, Invitation, Offer, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.support.clock import now_s
from tests.kit.arrivals import PACED, Crowd
from tests.simulation.world import PROFILE, SEAL_KEY, counted, simulate, token


async def unsigned(server, phone, signature):
    head, claims, _ = token(phone, "acme").split(".")
    try:
        return await server.core.desk.answer(f"{head}.{claims}.{signature}", CheckIn(PROFILE))
    except Refusal as refusal:
        return refusal.reason.value


def test_an_unsigned_check_in_is_answered_alike_whether_or_not_the_phone_took_part():
    async def main(world):
        [server] = await world.start(servers=1, **PACED)
        Crowd(world, [1])
        await asyncio.sleep(25)
        took_part = [key.split("/")[1] for key in server.core.tracker.state.book.receipts][:10]
        called_bad = Counter()
        for attempt in range(50):
            names = [*took_part, *(f"nobody{number}" for number in range(10))] * 4
            answers = await asyncio.gather(
                *(unsigned(server, name, f"{attempt}-{i}") for i, name in enumerate(names))
            )
            called_bad.update(n for n, answer in zip(names, answers, strict=True) if answer == "bad_token")
            assert {answer.reason for answer in answers if answer != "bad_token"} <= {"not_sampled"}
            await asyncio.sleep(0.3)
        # A name with a losing lot cannot have taken part, so it must be called bad as often as any other.
        assert len(took_part) == 10
        assert len(called_bad) == 20
        assert 0.35 < sum(called_bad[name] for name in took_part) / called_bad.total() < 0.65

    simulate(main)


@pytest.mark.parametrize("meanwhile", ["nothing", "the leader dies", "another missed the pause"])
def test_a_pause_does_not_count_toward_the_deadline(meanwhile):
    async def main(world):
        first, second = await world.start(goal=10, deadline_s=60)
        await counted(first, world.update("early", (0, 1, 2)))
        assert isinstance(await second.check_in("invited"), Invitation)
        await asyncio.sleep(20)
        if meanwhile == "another missed the pause":
            second.pause()
        world.configure(paused=True)
        await asyncio.sleep(50)
        if meanwhile == "the leader dies":
            first.crash()
        await asyncio.sleep(50)
        world.configure(paused=False)
        second.resume()
        await asyncio.sleep(5)
        first.crash()
        await asyncio.sleep(15)
        assert (await counted(second, world.update("invited", (0, 1, 2), number=1))).round == 1
        assert (await world.published(1, within_s=30)).round.phones == 2

    simulate(main)


def test_a_pause_does_not_use_up_the_wait_for_a_quorum():
    async def main(world):
        [server] = await world.start(servers=1, goal=1, quorum_wait_s=30)
        await counted(server, world.update("first", (0,)))
        await asyncio.sleep(2)
        world.configure(paused=True)
        await asyncio.sleep(60)
        world.configure(paused=False)
        await asyncio.sleep(10)
        assert (await counted(server, world.update("second", (1, 2), number=1))).round == 1

    simulate(main)


def test_a_server_that_cannot_join_invites_nobody_and_its_wait_is_not_the_rounds():
    async def main(world):
        [first] = await world.start(servers=1, goal=10, deadline_s=60)
        await counted(first, world.update("early", (0, 1, 2)))
        first.crash()
        world.ledger.set(records.SEAL, "another key")
        barred = world.new_server(1)
        await asyncio.sleep(100)
        assert "seal key" in barred.core.fitness.of(Ailment.BARRED)
        assert await barred.check_in("phone") == "unavailable"
        world.ledger.set(records.SEAL, SEAL_KEY.fingerprint)
        await world.until(lambda: barred.is_leader)
        assert (await barred.check_in("phone")).round == 1
        assert barred.core.tracker.state.book.elapsed_s(now_s()) < 15

    simulate(main)


def test_a_server_that_was_fenced_unawares_invites_nobody():
    async def main(world):
        _, second = await world.start(goal=10)
        second.pause()
        await asyncio.sleep(10)
        second.link.refuses = lambda label: label == "join"
        second.resume()
        assert await second.check_in("phone") == "unavailable"

    simulate(main)


def test_a_forged_token_learns_neither_of_a_visit_nor_of_the_phones_wait():
    async def main(world):
        [server] = await world.start(servers=1)
        world.configure(paused=True)
        await server.core.tracker.fresh()
        admission, request = server.core.admission, CheckIn(Profile(2, reach=0))
        await server.check_in("anyone")
        # As in a large fleet, where few phones reach layer 0.
        admission._round.rare_reach, admission._round.check_ins, admission._rare_places = 0, None, 100
        admission._returns.recall = Recall(usual_s=10_000, round_s=10)
        genuine = token("deep", "acme")
        forged = genuine.rpartition(".")[0] + "." + token("other", "acme").rpartition(".")[2]
        before, own, after = (server.core.desk.check_in(one, request) for one in (forged, genuine, forged))
        assert own.after_s < 20 < before.after_s == after.after_s
        assert before.after_s != pytest.approx(1000 * own.after_s, rel=2e-4)

    simulate(main)


def test_a_token_that_another_server_found_genuine_is_judged_again_but_for_its_signature():
    async def main(world):
        [server] = await world.start(servers=1)
        desk, good = server.core.desk, token("p", "acme")
        caller = desk.proven(good)
        with mock.patch.object(tokens, "_loaded", side_effect=AssertionError):
            offering = CheckIn(PROFILE, models=(Offer("default"),))
            assert isinstance(await desk.invite(desk.check_in(good, offering, caller)), Invitation)
            with (
                mock.patch.object(tokens.time, "time", return_value=2**40),
                pytest.raises(Refusal, match="expired"),
            ):
                await desk.invite(desk.check_in(good, CheckIn(PROFILE), caller))

    simulate(main)


@pytest.mark.parametrize("in_a_rush", [False, True])
def test_a_forged_check_in_takes_the_same_work_whatever_the_names_lot_and_past(in_a_rush):
    async def main(world):
        [server] = await world.start(servers=1, **PACED)
        await asyncio.sleep(5)
        admission, names = server.core.admission, [f"p{number}" for number in range(200)]
        genuine = {name: token(name, "acme") for name in names}
        signature = token("other", "acme").rpartition(".")[2]

        def signatures_checked(name):
            forged = genuine[name].rpartition(".")[0] + "." + signature
            admission._checks_left = 0 if in_a_rush else 1
            with mock.patch.object(tokens, "verify", wraps=tokens.verify) as verify:
                server.core.desk.check_in(forged, CheckIn(PROFILE))
            return verify.call_count

        def work(lot):
            admission._draw.chance, admission._draw.left = 0.5, 1000
            admission._returns._census._away["acme"] = 10**9  # As in a large fleet.
            real = lots.luck

            def luck(key, number, phone, *more):
                drawn = real(key, number, phone, *more)
                return drawn._replace(lot=lot) if phone.startswith("acme/") else drawn

            with mock.patch.object(lots, "luck", luck):
                return list(map(signatures_checked, names))

        server.core.desk.check_in(token("first", "acme"), CheckIn(PROFILE))
        losing, winning = work(0.9), work(0.1)
        admission._returns._census._away["acme"] = 0
        for name in names:
            server.core.desk.check_in(genuine[name], CheckIn(PROFILE))
        assert losing == winning == work(0.9)
        assert set(losing) == ({0, 1} if in_a_rush else {1})

    simulate(main)


def test_a_round_fills_though_forged_check_ins_take_all_the_time_for_signatures(monkeypatch):
    monkeypatch.setattr(gate, "_CHECKS_PER_S", 0)

    async def main(world):
        await world.start(servers=1, **PACED)
        Crowd(world, [1])
        assert (await world.published(1, within_s=PACED["deadline_s"] + 30)).round.phones >= PACED["goal"]

    simulate(main)
