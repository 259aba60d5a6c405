"""Whatever state faults leave admission in, it finds its way back, even while one caller misbehaves."""

import asyncio
import contextlib
import itertools
import os

import pytest

from layerfold.aggregator.counting.commit import Committer
from layerfold.errors import Unavailable
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.reasons import Refusal
from layerfold.support.clock import now_s
from tests.kit.arrivals import invited_update
from tests.kit.pressure import nag
from tests.simulation.loop import watched
from tests.simulation.world import UNDECIDED, simulate

CALM_PER_S = 4
ROUND = {"goal": 600 * CALM_PER_S, "deadline_s": 700, "invite_s": 600, "phone_s": 30, "return_rate": 1}
SEEDS = sorted({163, *range(*map(int, os.environ.get("LAYERFOLD_WAY_BACK_SEEDS", "8").split(":")))})
"""That takes a count, or FIRST:END. In 163 a long line stands at the door."""


class Scene:
    """Honest phones, and faults that each last for a `with`."""

    def __init__(self, world, monkeypatch):
        self.world, self.rng, self.counted_s, self._delays = world, world.rng, [], []
        self._link_free_s, usual = 0.0, Committer.commit

        async def commit(committer, receipts, *rest):
            if seconds := sum(each(len(receipts)) for each in self._delays):
                self._link_free_s = max(self._link_free_s, now_s()) + seconds
                await asyncio.sleep(self._link_free_s - now_s())
            return await usual(committer, receipts, *rest)

        monkeypatch.setattr(Committer, "commit", commit)
        watched(self._arrive())

    async def _arrive(self):
        for number in itertools.count():
            await asyncio.sleep(1 / (2.5 * CALM_PER_S))
            watched(self._visit(f"p{number}"))

    async def _visit(self, phone):
        rng, servers = self.rng, self.world.servers
        if isinstance(invitation := await rng.choice(servers).check_in(phone, patience_s=4), Invitation):
            await asyncio.sleep(rng.uniform(8, 16))
            update = invited_update(self.world, phone, invitation)
            while (
                answer := await rng.choice(servers).upload(update, 0.5, 5, says_it_waits_s=4)
            ) in UNDECIDED:
                await asyncio.sleep(rng.uniform(1, 5))
            assert isinstance(answer, Receipt), answer
            self.counted_s.append(now_s())

    async def pace(self, seconds):
        before = len(self.counted_s)
        await asyncio.sleep(seconds)
        return (len(self.counted_s) - before) / seconds

    @contextlib.contextmanager
    def _delayed(self, seconds_for):
        self._delays.append(seconds_for)
        yield
        self._delays.remove(seconds_for)

    def commits_grow_with_their_updates(self):
        per_s = CALM_PER_S * self.rng.choice([0.1, 0.3, 0.5])
        return self._delayed(lambda updates: min(15, updates / per_s))

    def commits_are_slow_at_any_size(self):
        seconds = self.rng.uniform(2, 15)
        return self._delayed(lambda _: seconds)

    def _some(self):
        return self.rng.sample(self.world.servers, self.rng.randint(1, len(self.world.servers)))

    @contextlib.contextmanager
    def _for_some(self, begin, end):
        for server in (some := self._some()):
            begin(server)
        yield
        for server in some:
            end(server)

    def servers_freeze(self):
        return self._for_some(lambda one: one.pause(), lambda one: one.resume())

    def servers_die(self):
        def restart(one):
            index = self.world.servers.index(one)
            self.world.servers[index] = self.world.new_server(index)

        return self._for_some(lambda one: one.crash(), restart)

    def storage_is_cut_off(self):
        labels = self.rng.choice([None, ("put",), ("claim",), ("commit",)])
        return self._for_some(
            lambda one: setattr(one.link, "refuses", lambda label: not labels or label in labels),
            lambda one: setattr(one.link, "refuses", lambda label: False),
        )

    def threads_fall_behind(self):
        return self._for_some(
            lambda one: setattr(one.core.entrance, "threads_are_behind", lambda: True),
            lambda one: setattr(one.core.entrance, "threads_are_behind", bool),
        )

    FAULTS = (
        *(commits_grow_with_their_updates, commits_are_slow_at_any_size, servers_freeze, servers_die),
        *(storage_is_cut_off, threads_fall_behind),
    )

    async def suffer(self, fault):
        await asyncio.sleep(self.rng.uniform(0, 20))
        with fault(self):
            await asyncio.sleep(self.rng.uniform(5, 50))

    def misbehave(self):
        async def ask_for_ever(server):
            while True:
                await asyncio.gather(server.check_in("nagger"), asyncio.sleep(0.05))

        for server in self.world.servers:
            updates, holding_s = [self.world.update("nagger")], self.rng.choice([0, 1])
            server.process.start(nag(server, updates, holding_s, (Refusal, Unavailable)))
            watched(ask_for_ever(server))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_minute_after_any_faults_phones_are_counted_at_four_fifths_of_the_calm_pace(seed, monkeypatch):
    async def main(world):
        await world.start(world.rng.randint(1, 3), **ROUND, aggregator={"commit_interval_s": 1.5})
        scene, rng = Scene(world, monkeypatch), world.rng
        await asyncio.sleep(rng.uniform(0, 40))
        faults = dict.fromkeys(
            [Scene.FAULTS[seed % len(Scene.FAULTS)], *rng.sample(Scene.FAULTS, rng.randint(0, 2))]
        )
        await asyncio.gather(*map(scene.suffer, faults))
        if rng.random() < 0.5:
            scene.misbehave()
        # The first minute counts whole: a round that a line has put ahead of its schedule rests for a while.
        paces = [await scene.pace(seconds) for seconds in (60, 30)]
        assert min(paces) >= 0.8 * CALM_PER_S, (paces, [each.__name__ for each in faults])

    simulate(main, seed)
