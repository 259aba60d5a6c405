"""Plays a cluster's rounds with phones that the seed alone chooses. A `Fleet`'s depend on timing too."""

import asyncio
import dataclasses
import itertools
import time
from collections import Counter

from layerfold.client import Client, open_session
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation
from layerfold.sim.fleet import RoundReport
from layerfold.sim.phones.arrivals import Waves
from layerfold.sim.phones.clients import masking
from layerfold.sim.phones.outcomes import applied, check_round
from layerfold.sim.phones.population import MAKERS
from layerfold.sim.phones.visit import Churn, RoundLog, Visit
from layerfold.sim.totals import RunningTotals

STEADY = Churn(vanish=0, late=0, cut=0, lost_receipt=0, duplicate=0)
POLL_S = 0.2
ROUND_S = 1800


class Cohorts:
    """Exactly the goal's phones come to each round, and all of them are counted."""

    def __init__(self, cluster, settings, population, source, alike=None):
        """`alike` is a profile for all phones, which then have one maker's tokens and keep their own text."""
        self._cluster, self._settings, self._alike = cluster, settings, alike
        self._population, self._source = population, source

    async def rounds(self, count):
        async with (
            open_session(self._cluster.ssl_context) as session,
            self._client(self._population.phone(0), session) as observer,
        ):
            layout = (await observer.manifest(await observer.latest())).layout
            for number in range(1, count + 1):
                log = RoundLog(layout, RunningTotals(layout))
                async with asyncio.timeout(ROUND_S):
                    async with asyncio.TaskGroup() as group:
                        for phone in self._draw(number):
                            group.create_task(self._play(phone, self._client(phone, session), log))
                    while (latest := await observer.latest()).version < number:
                        await asyncio.sleep(POLL_S)
                manifest = await observer.manifest(latest)
                hashes = await asyncio.to_thread(log.totals.hashes, applied(manifest, log.outcomes))
                yield RoundReport(
                    manifest, log.outcomes, check_round(manifest, log.outcomes, hashes), time.time()
                )

    def _draw(self, number):
        """The servers would turn away some of a maker that passed its cap, so such a draw is made again."""
        goal = self._settings.goal
        for attempt in itertools.count():
            phones = self._population.sample(goal, number + (attempt << 32))
            if self._alike:
                return [dataclasses.replace(one, maker=MAKERS[0], profile=self._alike) for one in phones]
            most = max(Counter(phone.maker for phone in phones).values())
            if most <= max(1, goal * self._settings.max_maker_share):
                return phones

    def _client(self, phone, session):
        key = self._cluster.maker_keys[phone.maker]
        token = tokens.sign(key, "phone", maker=phone.maker, subject=phone.name, valid_s=1e7)
        masks = masking(self._cluster.seats, key, phone.maker, phone.name)
        return Client(self._cluster.urls, token, session=session, masking=masks)

    async def _play(self, phone, client, log):
        async with client:
            while not isinstance(invitation := await client.check_in(phone.profile), Invitation):
                await asyncio.sleep(POLL_S)
            if invitation.terms:
                log.terms = await client.terms(invitation)
            visit = Visit(phone, invitation, log, STEADY, None, Waves())
            await visit.play(self._source, client, client, None, lambda: None)
        log.outcomes.append(visit.outcome)
