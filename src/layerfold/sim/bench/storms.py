"""Storms of check-ins, stale uploads or slow uploads, and what they do to fast phones."""

import asyncio
import itertools
import random
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from layerfold.client import Timeouts, open_session
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.local import LocalCluster
from layerfold.operator import settings
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.sim.bench import children, figures, overload, pelter
from layerfold.sim.bench.meter import Meter
from layerfold.sim.bench.slices import current_layout
from layerfold.sim.phones.clients import Clients
from layerfold.sim.phones.links import Transmission, phone_tls
from layerfold.sim.phones.payloads import PayloadSource, open_pool, write_pool
from layerfold.sim.phones.population import Phone, Population
from layerfold.support import descriptors

_DISTINCT_TOKENS = 20_000
_STALE_TICKETS = 2000
_STALE_GOAL = 20
_SET_UP_S = 300.0
_INVITED_AT_ONCE = 256
"""Each invitation waits for a shared read of the ledger, of which there are only a few a second."""


@dataclass(frozen=True, kw_only=True)
class Storm:
    kind: pelter.Kind
    seconds: float
    connections: int
    per_s: float | None
    reconnect: bool
    fast_phones: int
    processes: int
    flood_per_s: float = 0


class _Invited(NamedTuple):
    phone: Phone
    invitation: Invitation


class _Crowd:
    def __init__(self, cluster: settings.OperatorSettings, clients: Clients, source: PayloadSource) -> None:
        self._keys = cluster.load_maker_keys()
        self._clients, self._source = clients, source
        # Storms from several machines must not share a phone.
        population = Population(layers=len(source.layout.layers))
        self._phones = map(population.phone, itertools.count(random.randrange(1 << 48)))
        if not self._keys:
            raise LayerfoldError("simulated phones need the makers' private keys (maker_keys)")

    def _token(self, phone: Phone) -> str:
        return tokens.sign(self._keys[phone.maker], "phone", maker=phone.maker, subject=phone.name)

    def tokens(self, count: int) -> list[str]:
        return [self._token(phone) for phone in itertools.islice(self._phones, count)]

    async def invite(self, count: int) -> list[_Invited]:
        async def take(share: range) -> list[_Invited]:
            taken: list[_Invited] = []
            while len(taken) < len(share):
                phone = next(self._phones)
                async with self._clients(self._token(phone)) as client:
                    answer = await client.check_in(phone.profile)
                if isinstance(answer, Invitation):
                    taken.append(_Invited(phone, answer))
                else:
                    await asyncio.sleep(0.02)
            return taken

        shares = (range(first, count, _INVITED_AT_ONCE) for first in range(_INVITED_AT_ONCE))
        return list(itertools.chain(*await asyncio.gather(*map(take, shares))))

    async def upload(self, invited: _Invited, after_s: float = 0) -> tuple[float, float] | None:
        """Return the seconds to the last byte and to the receipt, or None if there was no receipt."""
        await asyncio.sleep(after_s)
        async with self._clients(self._token(invited.phone)) as client:
            update = await self._source.update(*invited, client)
            body, started_at = await asyncio.to_thread(Transmission, update.parts), time.time()
            with suppress(Refusal, Unavailable):
                await client.upload(invited.invitation, body)
                return (body.last_byte_at or started_at) - started_at, time.time() - started_at
        return None

    async def time_uploads(self, phones: list[_Invited], from_s: float, to_s: float) -> figures.Figures:
        starts = (from_s + (to_s - from_s) * i / len(phones) for i in range(len(phones)))
        times = [one for one in await asyncio.gather(*map(self.upload, phones, starts)) if one]
        return {
            "acknowledged": len(times),
            "send_p50_seconds": figures.percentile((sent for sent, _ in times), 0.5),
            "receipt_p50_seconds": figures.percentile((whole for _, whole in times), 0.5),
            "receipt_max_seconds": figures.percentile((whole for _, whole in times), 1),
        }

    async def stale_tickets(self) -> list[str]:
        invited = await self.invite(_STALE_TICKETS)
        while len(invited) > _STALE_GOAL:
            if not all(await asyncio.gather(*(self.upload(invited.pop()) for _ in range(_STALE_GOAL)))):
                await self._published(invited[0])
                return [one.invitation.ticket for one in invited]
        raise LayerfoldError(
            f"the round did not close: a stale storm needs a goal well under {_STALE_TICKETS}"
        )

    async def _published(self, invited: _Invited) -> None:
        """Wait out the close, whose cost is not the storm's."""
        async with self._clients(self._token(invited.phone)) as client:
            while (await client.latest()).version < invited.invitation.round:
                await asyncio.sleep(0.1)


def _round_settings(storm: Storm) -> RoundSettings:
    """A round that invites just the phones that need a ticket, and stays open."""
    goal = 2 * storm.fast_phones + (storm.connections if storm.kind == "slow" else 0) + 1
    return RoundSettings(
        goal=_STALE_GOAL if storm.kind == "stale" else goal,
        return_rate=_STALE_GOAL / (2 * _STALE_TICKETS) if storm.kind == "stale" else 1,
        quorum=1,
        quorum_wait_s=0,
        invite_s=0,
        phone_s=3600,
        deadline_s=7200,
        max_maker_share=1,
    )


@asynccontextmanager
async def local_cluster(
    storm: Storm, shape: shapes.Shape, aggregators: int, aggregator_settings: Mapping[str, Any], tls: bool
) -> AsyncIterator[LocalCluster]:
    descriptors.raise_limit()
    with tempfile.TemporaryDirectory(prefix="layerfold-storm-") as scratch:
        async with LocalCluster(
            scratch, aggregators=aggregators, aggregator_settings=aggregator_settings, tls=tls
        ) as cluster:
            await cluster.init(shapes.checkpoint(shape), _round_settings(storm))
            yield cluster


async def run(storm: Storm, config: Path, start_meter: Callable[[], Meter] | None) -> figures.Figures:
    cluster, result = settings.load(config), {}
    layout = await current_layout(cluster)
    async with AsyncExitStack() as stack:
        pool = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="layerfold-pool-")))
        write_pool(pool, layout, "float32", seed=0)
        session = await stack.enter_async_context(open_session(phone_tls(cluster.ssl_context())))
        clients = await Clients.of(cluster.aggregators, session, Timeouts())
        crowd = _Crowd(cluster, clients, stack.enter_context(open_pool(pool)))
        credentials, calm, fast = await _gather_phones(storm, crowd)
        if calm:
            result["fast_phones_before"] = await crowd.time_uploads(calm, 0, storm.seconds / 2)
        jobs = [
            pelter.Job(
                cluster=cluster,
                kind=storm.kind,
                credentials=credentials[index :: storm.processes],
                connections=len(range(index, storm.connections, storm.processes)),
                seconds=storm.seconds,
                per_s=storm.per_s and storm.per_s / storm.processes,
                reconnect=storm.reconnect,
                upload_bytes=4 * sum(layer.size for layer in layout.layers[-4:]),
            )
            for index in range(storm.processes)
        ]
        pelters = await stack.enter_async_context(children.spawn(pelter.__name__, jobs))
        calm_s = pelter.opening_s(storm.seconds) if storm.kind == "slow" else 0
        flooding = await stack.enter_async_context(
            overload.prepare(cluster, storm.flood_per_s, 2 * (storm.seconds - calm_s))
        )
        if meter := start_meter and start_meter():
            stack.callback(asyncio.create_task(meter.watch()).cancel)
        timed = asyncio.create_task(crowd.time_uploads(fast, 0.3 * storm.seconds, 0.8 * storm.seconds))
        flood = asyncio.create_task(_after(calm_s, flooding)) if storm.flood_per_s else None
        reports = await asyncio.gather(*(child.run(pelter.Result, print) for child in pelters))
        result |= _figures(storm, reports, meter.read() if meter else None)
        result |= {"flood": await flood} if flood else {}
        return result | ({"fast_phones_during": await timed} if fast else {})


async def _after(seconds: float, flooding: overload.Overload) -> figures.Figures:
    await asyncio.sleep(seconds)
    return await flooding.flood()


async def _gather_phones(storm: Storm, crowd: _Crowd) -> tuple[list[str], list[_Invited], list[_Invited]]:
    try:
        async with asyncio.timeout(_SET_UP_S):
            if storm.kind == "stale":
                credentials = await crowd.stale_tickets()
            elif storm.kind == "slow":
                credentials = [one.invitation.ticket for one in await crowd.invite(storm.connections)]
            else:
                credentials = crowd.tokens(min(_DISTINCT_TOKENS, 100 * storm.connections))
            return credentials, await crowd.invite(storm.fast_phones), await crowd.invite(storm.fast_phones)
    except TimeoutError:
        raise LayerfoldError(
            f"too few phones were invited in {_SET_UP_S:g} s: see goal and invite_s"
        ) from None


def _figures(storm: Storm, reports: list[pelter.Result], used: figures.Figures | None) -> figures.Figures:
    answers = sum((Counter(report.answers) for report in reports), Counter[str]())
    answered = answers.total() - answers["broken"] - answers["unanswered"]
    waits_s = [wait_s for report in reports for wait_s in report.waits_s]
    result: figures.Figures = {
        "answers": dict(answers),
        "answer_p50_seconds": figures.percentile(waits_s, 0.5),
        "answer_p99_seconds": figures.percentile(waits_s, 0.99),
        "generator_busiest_share": max(report.core_seconds for report in reports) / storm.seconds,
    }
    if storm.kind != "slow":
        result["answers_per_second"] = answered / storm.seconds
        if used:
            result["answers_per_core_second"] = answered / used["server_core_seconds"]
    return result | (used or {})
