"""A phone of the simulated cluster that begins uploads, and sends nothing."""

import asyncio
import contextlib
import itertools

from layerfold.aggregator.uploads.attempt import Attempt
from layerfold.errors import Unavailable
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from tests.kit.senders import Sender


class Bodiless(Sender):
    @contextlib.asynccontextmanager
    async def receive(self, attempt, watcher):
        await asyncio.sleep(self.sending_s)
        raise Refusal(Reason.SHORT_BODY, "the connection has ended")
        yield


async def nag(server, updates, holding_s=0.0):
    for update in itertools.cycle(updates):
        with contextlib.suppress(Refusal, Unavailable):
            sender = Bodiless(update.body, sending_s=holding_s, awaits_continue=True)
            await server.core.uploads.take(Attempt(update.ticket, update.digest, "0", sender, now_s()))
        await asyncio.sleep(0.02)
