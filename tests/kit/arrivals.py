"""Phones that check in to the simulated cluster at a steady rate."""

import asyncio
import dataclasses
import itertools

from layerfold.protocol import records, tickets
from layerfold.protocol.messages import Invitation
from layerfold.protocol.settings import RoundSettings
from layerfold.support.clock import now_s
from tests.simulation.loop import watched

PACED = {"goal": 100, "deadline_s": 200, "invite_s": 60, "phone_s": 20, "return_rate": 0.8}
SMALL = RoundSettings(goal=1000, quorum=4, deadline_s=300, invite_s=180, phone_s=90, quorum_wait_s=30)


def invited_update(world, phone, invitation):
    ticket = tickets.verify(invitation.ticket, world.ledger.get(records.SECRETS, records.Secrets).ticket_key)
    return dataclasses.replace(world.update(phone, (0, 1, 2), number=invitation.round), ticket=ticket)


class Crowd:
    """New phones check in at a steady rate, and some of the invited upload a little later."""

    def __init__(self, world, traffic, returning=0.8, per_s=20):
        self.invited_s, self.started_s = [], now_s()
        self._world, self._traffic, self._returning = world, traffic, returning
        watched(self._arrive(per_s))

    def invited_by(self, elapsed_s):
        return sum(at_s <= elapsed_s for at_s in self.invited_s)

    async def _arrive(self, per_s):
        for number in itertools.count():
            await asyncio.sleep(1 / per_s)
            watched(self._visit(f"p{number}"))

    async def _visit(self, phone):
        world = self._world
        [server] = world.rng.choices(world.servers, self._traffic)
        answer = await server.check_in(phone)
        if isinstance(answer, Invitation) and answer.round == 1:
            self.invited_s.append(now_s() - self.started_s)
            count = len(self.invited_s)
            if int(count * self._returning) > int((count - 1) * self._returning):
                await asyncio.sleep(world.rng.uniform(2, 10))
                await server.deliver(invited_update(world, phone, answer))
