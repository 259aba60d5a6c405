"""Phones that sat out an outage have not vanished, so the round invites no others in their place."""

import asyncio
import itertools

import pytest

from layerfold.aggregator.admission.hush import Hush
from layerfold.protocol.messages import Invitation
from layerfold.support.clock import now_s
from tests.kit.arrivals import invited_update
from tests.simulation.loop import watched
from tests.simulation.world import UNDECIDED, simulate

ROUND = {"goal": 150, "invite_s": 20, "deadline_s": 200, "phone_s": 60, "return_rate": 1}


@pytest.mark.parametrize("one_dies", [False, True])
@pytest.mark.parametrize("down", ["ledger", "phones' network"])
def test_nearly_all_who_were_invited_are_counted(down, one_dies):
    async def main(world):
        servers, rng, invited = await world.start(servers=3, **ROUND), world.rng, []
        is_offline = False

        async def visit(phone):
            if isinstance(invitation := await rng.choice(servers).check_in(phone, patience_s=4), Invitation):
                invited.append(invitation.round)
                await asyncio.sleep(rng.uniform(25, 35))
                update = invited_update(world, phone, invitation)
                while is_offline or await rng.choice(servers).upload(update, patience_s=4) in UNDECIDED:
                    await asyncio.sleep(rng.uniform(0, 30))

        async def arrive():
            for number in itertools.count():
                await asyncio.sleep(1 / 15)
                watched(visit(f"p{number}"))

        arriving = watched(arrive())
        await asyncio.sleep(22)
        arriving.cancel()
        for is_down in True, False:
            is_offline = is_down and down != "ledger"
            for server in servers if down == "ledger" else ():
                server.link.refuses = lambda label, is_down=is_down: is_down
            await asyncio.sleep((60 if is_offline else 120) * is_down)
        watched(arrive())
        if one_dies:
            await asyncio.sleep(2)
            servers.pop(0).crash()
        least = 0.75 if down == "ledger" else 0.78
        assert (await world.published(1, within_s=150)).round.phones >= least * invited.count(1)

    simulate(main)


def test_phones_that_vanish_while_others_check_in_are_replaced_in_time():
    async def main(world):
        servers, rng, began_s = await world.start(servers=3, **ROUND), world.rng, now_s()

        async def visit(phone):
            if isinstance(invitation := await rng.choice(servers).check_in(phone), Invitation):
                await asyncio.sleep(30)
                if now_s() > began_s + 60:
                    await rng.choice(servers).upload(invited_update(world, phone, invitation))

        async def arrive():
            for number in itertools.count():
                await asyncio.sleep(rng.expovariate(15))
                watched(visit(f"p{number}"))

        watched(arrive())
        assert (await world.published(1, within_s=160)).round.phones >= ROUND["goal"]

    simulate(main)


@pytest.mark.parametrize(("per_s", "is_an_outage"), [(0.1, False), (5, True)])
def test_a_minute_of_silence_is_an_outage_only_where_phones_are_many(per_s, is_an_outage):
    hush = Hush(0.0)
    for at_s in range(10, 101, 10):
        hush.check_ins += 10 * per_s
        assert hush.total_s(0, at_s) == 0
    assert hush.total_s(0, 160) == 60 * is_an_outage
    assert hush.total_s(1, 170) == 60 * is_an_outage, "another server has heard a phone, which ends it"
