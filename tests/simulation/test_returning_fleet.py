"""Phones that sat out an outage have not vanished, so the round invites no others in their place."""

import asyncio
import itertools

import pytest

from layerfold.protocol.messages import Invitation
from tests.kit.arrivals import invited_update
from tests.simulation.loop import watched
from tests.simulation.world import UNDECIDED, simulate

ROUND = {"goal": 150, "invite_s": 20, "deadline_s": 200, "phone_s": 60, "return_rate": 1}


@pytest.mark.parametrize("one_dies", [False, True])
def test_nearly_all_who_were_invited_are_counted(one_dies):
    async def main(world):
        servers, rng, invited = await world.start(servers=3, **ROUND), world.rng, []

        async def visit(phone):
            if isinstance(invitation := await rng.choice(servers).check_in(phone, patience_s=4), Invitation):
                invited.append(invitation.round)
                await asyncio.sleep(rng.uniform(25, 35))
                update = invited_update(world, phone, invitation)
                while await rng.choice(servers).upload(update, patience_s=4) in UNDECIDED:
                    await asyncio.sleep(rng.uniform(0, 30))

        async def arrive():
            for number in itertools.count():
                await asyncio.sleep(1 / 15)
                watched(visit(f"p{number}"))

        arriving = watched(arrive())
        await asyncio.sleep(22)
        arriving.cancel()
        for is_down in True, False:
            for server in servers:
                server.link.refuses = lambda label, is_down=is_down: is_down
            await asyncio.sleep(120 * is_down)
        watched(arrive())
        if one_dies:
            await asyncio.sleep(2)
            servers.pop(0).crash()
        assert (await world.published(1, within_s=150)).round.phones >= 0.75 * invited.count(1)

    simulate(main)
