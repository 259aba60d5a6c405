"""An aggregator's way to the others, with the same faults and traps as its way to storage."""

import asyncio
import contextvars

from layerfold.aggregator.peers import messages
from layerfold.aggregator.peers.exchange import SILENCE_S, OutOfReach
from layerfold.protocol.records import Member
from layerfold.support.sharing import shielded
from tests.simulation.link import Link

QUESTIONS = ("live", "group", "logs")
LABELS = ("greeting", *QUESTIONS)
"""Of a request on its way. Its answer's is the same with "_answer"."""


class PeerLink(Link):
    def __init__(self, world, process, seal_key):
        super().__init__(world.storage, world.weather)
        self._world, self._process, self._seal = world, process, messages.seal_of_requests(seal_key)
        self.logs_read, self.receivers = [], {}
        self.is_firewalled = world.is_firewalled
        """Others' requests do not get in."""

    async def _between(self, other, label, asks, effect):
        for trap in self._traps:
            if trap.label == label:
                self.receivers[trap] = other
        return await self._call(label, asks, effect, writes=False)

    async def get(self, name, may_not_exist=False):
        self.logs_read += [name] * name.startswith("log-")
        return await super().get(name)

    async def listen(self, name, answer):
        """A restarted server has its old address."""
        self._answer, self._world.listeners[name] = answer, self
        return Member(name, name)

    async def call(self, member, request):
        asks = messages.decode_request(request, self._seal).asks
        label, other = type(asks).__name__.lower(), self._world.listeners[member.address]
        await self._between(other, label, asks, lambda: None)
        if other.is_firewalled:
            await asyncio.sleep(SILENCE_S)
            raise OutOfReach("timed out")
        frames = await shielded(contextvars.Context().run(other._process.start, other._answer(request)))
        return await self._between(other, f"{label}_answer", asks, lambda: frames)
