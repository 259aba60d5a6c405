"""What presses on admission in the simulated cluster: a crowd, slow commits, and a phone that nags."""

import asyncio
import contextlib
import functools
import itertools
import math
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from layerfold.aggregator.counting.commit import Committer
from layerfold.aggregator.counting.speed import FULL_OF_SUMS, CommitSpeed
from layerfold.aggregator.uploads.attempt import Attempt
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.clock import now_s
from tests.kit.arrivals import invited_update
from tests.kit.senders import Sender
from tests.simulation.loop import watched
from tests.simulation.world import simulate

ROUND = {"goal": 600, "deadline_s": 100, "invite_s": 60, "phone_s": 30, "return_rate": 1}
NEEDED_PER_S = 10


class Crowd:
    """Invited phones queue for a link that no server can see, train for about 12 s, and upload anywhere."""

    def __init__(self, world, link_per_s=1000):
        self.link_per_s, self._link = link_per_s, asyncio.Lock()
        self.invited, self.counted_by, self.waits_s, self.lost = Counter(), Counter(), [], None
        self._world = world
        watched(self._arrive())

    def p99_s(self):
        return sorted(self.waits_s)[len(self.waits_s) * 99 // 100]

    async def _arrive(self):
        for number in itertools.count():
            await asyncio.sleep(1 / (2.5 * NEEDED_PER_S))
            watched(self._visit(f"p{number}", self._world.rng.choice(self._world.servers)))

    async def _visit(self, phone, server):
        world = self._world
        if not isinstance(invitation := await server.check_in(phone), Invitation):
            return
        self.invited[invitation.round] += 1
        async with self._link:
            if world.history.round.number == invitation.round:
                await asyncio.sleep(1 / self.link_per_s)
        await asyncio.sleep(world.rng.uniform(8, 16))
        update = invited_update(world, phone, invitation)
        while server is not self.lost:
            sent_s = now_s() + 0.5
            if isinstance(answer := await server.upload(update, sending_s=0.5), Receipt):
                self.counted_by[server] += 1
                self.waits_s.append(now_s() - sent_s)
            if answer != "overloaded":
                return
            await asyncio.sleep(world.rng.uniform(1, 3))
            server = world.rng.choice(world.servers)


def delay_commits(monkeypatch, servers, seconds_for):
    link = asyncio.Lock()

    async def slowly(commit, receipts, *rest):
        async with link:
            await asyncio.sleep(seconds_for(len(receipts)))
        return await commit(receipts, *rest)

    async def commit(committer, receipts, *rest):
        real = functools.partial(usual, committer)
        is_slow = any(committer._me is server.core.me for server in servers)
        return await (slowly(real, receipts, *rest) if is_slow else real(receipts, *rest))

    usual = Committer.commit
    monkeypatch.setattr(Committer, "commit", commit)


class Bodiless(Sender):
    @contextlib.asynccontextmanager
    async def receive(self, attempt, watcher):
        await asyncio.sleep(self.sending_s)
        raise Refusal(Reason.SHORT_BODY, "the connection has ended")
        yield


async def nag(server, updates, holding_s=0.0, expected=(Refusal,)):
    for update in itertools.cycle(updates):
        with contextlib.suppress(*expected):
            sender = Bodiless(update.body, sending_s=holding_s, awaits_continue=True)
            await server.core.uploads.take(Attempt(update.ticket, update.digest, "0", sender, now_s()))
        await asyncio.sleep(0.02)


def first_round(servers, seconds_for, seed, number=1):
    """Or a later one. Its commits take `seconds_for` their number of updates."""

    async def main(world):
        started = await world.start(servers, **ROUND, aggregator={"commit_interval_s": 1.5})
        with pytest.MonkeyPatch.context() as patch:
            delay_commits(patch, started, seconds_for)
            crowd = Crowd(world)
            phones = (await world.published(number, within_s=150 * number)).round.phones
        return SimpleNamespace(phones=phones, p99_s=crowd.p99_s())

    return simulate(main, seed)


def round_of_uneven_commits(median_s, sigma, seed, number=1):
    return round_of_commits(lambda rng: rng.lognormvariate(math.log(median_s), sigma), seed, number)


def round_of_commits(draw_s, seed, number=1):
    """The phones that one home counts, when its commits take a time that their updates do not change.

    The simulated model is so small that one update would fill a commit. Here that takes 400.
    """
    rng, counted = random.Random(seed), CommitSpeed.counted

    def far_from_full(speed, updates, _, *times_s):
        counted(speed, updates, FULL_OF_SUMS * updates / 400, *times_s)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(CommitSpeed, "counted", far_from_full)
        return first_round(1, lambda _: draw_s(rng), seed, number).phones
