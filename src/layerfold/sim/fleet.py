"""Many phones in one process. Memory follows the phones that are busy, not the population."""

import asyncio
import functools
import itertools
import random
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, ExitStack, nullcontext
from typing import NamedTuple

import aiohttp
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct, field

from layerfold.client import Client, Masking, Timeouts
from layerfold.client.phone import told_wait_s
from layerfold.client.servers import Servers, Trust
from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.protocol.masking import Seat
from layerfold.protocol.messages import ComeBack, Invitation, Manifest, Precision, Receipt
from layerfold.sim.phones import connector, strangers
from layerfold.sim.phones.arrivals import Arrivals, Waves
from layerfold.sim.phones.clients import Clients, HastyMasking, masking
from layerfold.sim.phones.downloads import ColdDownload
from layerfold.sim.phones.line import Dialler
from layerfold.sim.phones.links import pause
from layerfold.sim.phones.outcomes import Outcome, applied, check_round, receipts_of
from layerfold.sim.phones.payloads import PayloadSource
from layerfold.sim.phones.population import MAKERS, Phone, Population
from layerfold.sim.phones.visit import Churn, RoundLog, Source, Visit, will_deliver
from layerfold.sim.totals import RunningTotals

__all__ = ["Churn", "Fleet", "FleetSettings", "Outcome", "RoundReport", "Source"]

_POLL_S = 0.2
_IDLE_POLL_S = 2.0
_TURNED_AWAY_S = 0.1
_CLOSING_S = 3.0
_PATIENT = Timeouts(call_patience_s=600)
"""A cluster that has lost its majority for a while should not end the simulation."""


class FleetSettings(Struct, frozen=True, kw_only=True):
    workers: int = 8
    """How many phones may be between their check-in and their last byte."""
    most_open: int = 4000
    """The same, but up to their receipt."""
    churn: Churn = field(default_factory=Churn)
    quota: int | None = None
    """Stop once this many phones are counted."""
    check_ins_per_s: float | None = None
    """None checks a phone in whenever a worker is free."""
    speed: float | None = None
    """1 gives phones their real links and training times, and 10 ten times as fast. None never waits."""
    waves: Waves = Waves()
    """Of paced phones' check-ins, and again of their uploads, since admission evens the first out."""
    shares_lines: bool = True
    """Without this each phone makes its own connections, and keeps them for its turn as real ones do."""
    downloads: Precision | None = None
    """Fetch and discard the whole model for each phone. A source that trains does its own downloading."""
    slice_index: int = 0
    slices: int = 1
    """Fleets with different indices of the same number of slices never share a phone."""
    verify: bool = True
    """One slice of many cannot check a round alone."""
    model: str = ""
    """Its name. Empty for the first."""
    begun_round: int = 0
    """A round that had invited phones before this fleet started, as an interrupted run leaves one."""


class RoundReport(NamedTuple):
    manifest: Manifest
    outcomes: list[Outcome]
    problems: list[str]
    """Empty if the version holds exactly what the receipts say."""
    published_at: float
    strangers: Sequence[Outcome] = ()
    """Phones that the round counted and this fleet did not play. Their layers' totals were not recomputed."""


class Fleet:
    def __init__(
        self,
        urls: Sequence[str],
        maker_keys: Mapping[str, Ed25519PrivateKey],
        population: Population,
        source: Source,
        settings: FleetSettings,
        tls: Trust = None,
        on_outcome: Callable[[Outcome], object] = lambda _: None,
        holders: Mapping[str, Seat] = {},
        receipts_of_round: Callable[[int], Awaitable[list[Receipt]]] | None = None,
    ) -> None:
        """Without `receipts_of_round`, which lists a published round's, no other client may take part."""
        if missing := [maker for maker in MAKERS if maker not in maker_keys]:
            raise LayerfoldError(
                f"simulated phones need the private key of {', '.join(missing)} (maker_keys)"
            )
        self._urls, self._keys, self._population, self._source = urls, maker_keys, population, source
        self._holders = holders
        self._receipts_of_round = receipts_of_round
        self._last_invited: set[strangers.Name] = set()
        self._settings, self._dialler, self._on_outcome = settings, Dialler(tls), on_outcome
        self._workers, self._open = asyncio.Semaphore(settings.workers), asyncio.Semaphore(settings.most_open)
        self._quota = asyncio.Semaphore(settings.quota if settings.quota is not None else 1 << 62)
        self._logs: dict[int, RoundLog] = {}
        self._quota_filled = asyncio.Event()
        self.neighbours: Callable[[Phone], Sequence[Fleet]] = lambda phone: ()
        """Those of the other models that a phone offers. The one whose model invites it takes it over."""
        self._numbers = range(0)
        self.on_published: Callable[[], object] = lambda: None
        self.check_ins = self.counted = 0
        self.making_s = 0.0
        """How long workers spent making and hashing updates, and so gave the servers nothing to do."""

    @property
    def connections(self) -> int:
        """That its phones have made."""
        return self._dialler.connections

    async def rounds(self, count: int) -> AsyncGenerator[RoundReport, None]:
        """Play the open round and those after it. Phones go on while the caller handles a report."""
        reports: asyncio.Queue[RoundReport | None] = asyncio.Queue(count + 1)
        runner = asyncio.create_task(self._run(count, reports.put_nowait))
        runner.add_done_callback(lambda _: reports.put_nowait(None))
        try:
            while report := await reports.get():
                yield report
            await runner
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            runner.cancel()
            await asyncio.wait([runner])

    async def _run(self, count: int, report: Callable[[RoundReport], None]) -> None:
        async with connector.open_session(self._dialler, self._settings.shares_lines) as self._session:
            self._clients = await Clients.of(self._urls, self._session, _PATIENT)
            await self._play_rounds(count, report)

    async def _play_rounds(self, count: int, report: Callable[[RoundReport], None]) -> None:
        async with (
            self._client(self._population.phone(0)) as self._observer,
            asyncio.TaskGroup() as self._group,
        ):
            base = await self._observer.latest(self._settings.model)
            self._layout = (await self._observer.manifest(base)).layout
            self._numbers = range(base.version + 1, base.version + 1 + count)
            self._arrivals = self._group.create_task(self._arrive())
            for number in self._numbers:
                report(await self._finish(number))

    def _client(self, phone: Phone, session: aiohttp.ClientSession | None = None) -> Client:
        token = tokens.sign(
            self._keys[phone.maker], "phone", maker=phone.maker, subject=phone.name, valid_s=1e7
        )
        client = self._clients(token, session)
        kind = HastyMasking if isinstance(self._source, PayloadSource) else Masking
        client.masking = masking(self._holders, self._keys[phone.maker], phone.maker, phone.name, kind)
        return client

    def _session_of_a_phone(self) -> AbstractAsyncContextManager[aiohttp.ClientSession]:
        if self._settings.shares_lines:
            return nullcontext(self._session)
        return connector.open_session(self._dialler)

    def _log(self, number: int) -> RoundLog:
        if number not in self._logs:
            self._logs[number] = RoundLog(self._layout, RunningTotals(self._layout))
        return self._logs[number]

    async def _finish(self, number: int) -> RoundReport:
        while (await self._observer.latest(self._settings.model)).version < number:
            await self._until_next_poll()
        log, published_at = self._log(number), time.time()
        log.published.set()
        self.on_published()
        if number == self._numbers[-1]:
            self._arrivals.cancel()
        while log.visits:
            await asyncio.wait(log.visits)
        self._numbers = range(number + 1, self._numbers.stop)
        del self._logs[number]
        manifest = await self._observer.manifest(await self._observer.version(number, self._settings.model))
        if not self._settings.verify:
            return RoundReport(manifest, log.outcomes, [], published_at)
        if isinstance(self._source, PayloadSource):
            hashes = await self._source.total_hashes(applied(manifest, log.outcomes), log.terms)
        else:
            hashes = await asyncio.to_thread(log.totals.hashes, applied(manifest, log.outcomes))
        others = await self._strangers(manifest, log.outcomes)
        unknown_layers = {layer for one in others for layer in one.layers}
        problems = check_round(manifest, strangers.joined(log.outcomes, others), hashes, unknown_layers)
        return RoundReport(manifest, log.outcomes, problems, published_at, others)

    async def _strangers(self, manifest: Manifest, outcomes: Sequence[Outcome]) -> list[Outcome]:
        """The servers are asked only if the round counts more phones than hold a receipt here."""
        if not (self._receipts_of_round and manifest.round):
            return []
        invited_before = self._last_invited
        self._last_invited = strangers.names_of(outcomes)
        if manifest.round.phones <= len(receipts_of(outcomes)):
            return []
        listed = await self._receipts_of_round(manifest.version)
        had_begun = manifest.version == self._settings.begun_round
        return strangers.among(listed, outcomes, invited_before, had_begun)

    async def _until_next_poll(self) -> None:
        """The servers pay for every poll, so there are few while the round's end is far off."""
        if self._settings.speed:
            await asyncio.sleep(_IDLE_POLL_S / self._settings.speed)
        elif self._settings.quota and not self._quota_filled.is_set():
            await pause(_IDLE_POLL_S, self._quota_filled)
        else:
            await asyncio.sleep(_POLL_S)

    async def _arrive(self) -> None:
        """Phones are drawn by hash, so a run of neighbouring indices is a fair sample."""
        settings, size, started = self._settings, self._population.size, time.monotonic()
        mine = range(settings.slice_index, size, settings.slices)
        if not mine:
            raise LayerfoldError(f"{size} phones cannot fill {settings.slices} slices")
        first = random.Random(f"{self._population.seed}/{self._numbers[0]}").randrange(len(mine))
        self._phones = Arrivals(itertools.chain(mine[first:], mine[:first]))
        for turn in itertools.count():
            for places in (self._quota, self._open, self._workers):
                await places.acquire()
            if settings.check_ins_per_s:
                await asyncio.sleep(started + turn / settings.check_ins_per_s - time.monotonic())
            phone = self._population.phone(await self._phones.next())
            free_quota = functools.cache(self._quota.release)
            # Or the last round would end in a chain of check-ins, each to replace a phone that vanished.
            is_last = settings.quota and len(self._numbers) == 1
            if is_last and not will_deliver(phone, self._numbers[0], settings.churn):
                free_quota()
            self._group.create_task(self._play(phone, free_quota))

    async def _play(self, phone: Phone, free_quota: Callable[[], None]) -> None:
        settings, free_worker = self._settings, functools.cache(self._workers.release)
        with ExitStack() as held:
            held.callback(self._open.release)
            held.callback(free_worker)
            if delay_s := settings.waves.delay_s(time.time()):
                await asyncio.sleep(delay_s)
            async with self._session_of_a_phone() as session, self._client(phone, session) as client:
                fleets = {one._settings.model: one for one in (self, *self.neighbours(phone)) if one._numbers}
                answer = await client.check_in(phone.profile, list(fleets) or [settings.model])
                self.check_ins += 1
                held.callback(self._phones.book, phone.index, time.monotonic() + told_wait_s(answer))
                fleet = fleets.get(answer.model, self) if isinstance(answer, Invitation) else self
                if isinstance(answer, Invitation) and fleet._takes_part(phone, answer):
                    await fleet._take_part(phone, answer, client, free_quota, free_worker)
                else:
                    free_quota()
                    await fleet._rest(answer)

    async def _take_part(
        self,
        phone: Phone,
        invitation: Invitation,
        client: Client,
        free_quota: Callable[[], None],
        free_worker: Callable[[], None],
    ) -> None:
        log, settings = self._log(invitation.round), self._settings
        visit = Visit(phone, invitation, log, settings.churn, settings.speed, settings.waves)
        if visit.outcome.fate == "late":
            free_quota()
        log.invited.add(phone.index)
        task = self._group.create_task(self._visit(visit, phone, invitation, client, free_worker))
        log.visits.add(task)
        task.add_done_callback(log.visits.discard)
        await task
        if visit.outcome.receipt is None:
            free_quota()
            log.invited.discard(phone.index)

    async def _rest(self, answer: Invitation | ComeBack) -> None:
        """Invitations to the round after the last would be wasted, and leave it waiting for nobody."""
        if isinstance(answer, Invitation) and answer.round >= self._numbers.stop:
            self._arrivals.cancel()
        elif not self._settings.check_ins_per_s:
            last = self._logs.get(self._numbers.stop - 1)
            if last and isinstance(answer, ComeBack) and answer.reason == "round_closing":
                await pause(_CLOSING_S, last.published)
            else:
                await asyncio.sleep(_TURNED_AWAY_S)

    def _takes_part(self, phone: Phone, answer: Invitation) -> bool:
        """A phone never trains twice for one round, though a server may invite it twice."""
        return answer.round in self._numbers and phone.index not in self._log(answer.round).invited

    async def _visit(
        self,
        visit: Visit,
        phone: Phone,
        invitation: Invitation,
        client: Client,
        free_worker: Callable[[], None],
    ) -> None:
        log, download = self._log(invitation.round), None
        if invitation.terms:
            log.terms = await client.terms(invitation)
        if visit.outcome.fate != "vanish":
            if precision := self._settings.downloads:
                manifest = await self._observer.manifest(invitation.base)
                servers, throttle = (
                    Servers(self._urls, self._session, _PATIENT),
                    visit.throttle(phone.downlink_bytes_s),
                )
                download = ColdDownload(
                    servers, self._dialler, invitation.base, manifest, precision, throttle, log.published
                )
            async with self._clients(client.token) as twin:
                await visit.play(self._source, client, twin, download, free_worker)
        self.making_s += visit.making_s
        self.counted += visit.outcome.receipt is not None
        if self.counted == self._settings.quota:
            self._quota_filled.set()
        log.outcomes.append(visit.outcome)
        self._on_outcome(visit.outcome)
