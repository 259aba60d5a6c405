"""One invited phone's round: download, train, upload, and whatever goes wrong on the way."""

import asyncio
import math
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from msgspec import Struct

from layerfold.client import Client
from layerfold.client.body import Piece
from layerfold.client.machine import fetching
from layerfold.errors import Unavailable
from layerfold.masks.envelope import Head
from layerfold.masks.terms import Round
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.update import UpdateFormat
from layerfold.sim.phones.arrivals import Waves
from layerfold.sim.phones.downloads import ColdDownload
from layerfold.sim.phones.links import Throttle, Transmission, pause
from layerfold.sim.phones.outcomes import Fate, Outcome
from layerfold.sim.phones.payloads import Assembled
from layerfold.sim.phones.population import Phone
from layerfold.sim.totals import RunningTotals

_MEDIAN_TRAINING_S = 45.0
_VANISH_WHILE_SENDING = 0.1
_HASHED_ON_THE_LOOP_BYTES = 8 << 20
"""A visit to a thread would cost as much as hashing this."""


class Source(Protocol):
    async def update(self, phone: Phone, invitation: Invitation, client: Client) -> bytes | Assembled:
        """Make the body that this phone uploads."""


class Churn(Struct, frozen=True, kw_only=True):
    """Shares of the invited phones."""

    vanish: float = 0.15
    """Never finish. A tenth of them go in the middle of their upload."""
    late: float = 0.02
    """Upload after the round is published."""
    cut: float = 0.02
    """Lose the connection in the middle of the upload, and resume."""
    lost_receipt: float = 0.02
    """Lose the connection after the last byte."""
    duplicate: float = 0.02
    """Send the update again, to any server, while the first attempt waits."""

    def fate(self, rng: random.Random) -> Fate:
        shares: dict[Fate, float] = {
            "vanish": self.vanish * (1 - _VANISH_WHILE_SENDING),
            "vanish_sending": self.vanish * _VANISH_WHILE_SENDING,
            "late": self.late,
            "cut": self.cut,
            "lost_receipt": self.lost_receipt,
            "duplicate": self.duplicate,
        }
        shares["plain"] = max(0.0, 1 - sum(shares.values()))
        return rng.choices(list(shares), list(shares.values()))[0]


def _dice(phone: Phone, round_number: int) -> random.Random:
    return random.Random(f"{phone.seed}/{round_number}")


def will_deliver(phone: Phone, round_number: int, churn: Churn) -> bool:
    """Whether the phone, if invited to that round, would send a whole update while it is open."""
    return churn.fate(_dice(phone, round_number)) not in ("vanish", "vanish_sending", "late")


@dataclass
class RoundLog:
    """What the phones of one round share."""

    layout: Layout
    totals: RunningTotals
    terms: Round | None = None
    published: asyncio.Event = field(default_factory=asyncio.Event)
    outcomes: list[Outcome] = field(default_factory=list)
    invited: set[int] = field(default_factory=set)
    visits: set[asyncio.Task[None]] = field(default_factory=set)


class Visit:
    def __init__(
        self,
        phone: Phone,
        invitation: Invitation,
        log: RoundLog,
        churn: Churn,
        speed: float | None,
        waves: Waves,
    ) -> None:
        """`speed` is 1 for a real phone's link and training time, 2 for twice as fast, None for no waits."""
        self._phone, self._invitation, self._log, self._speed = phone, invitation, log, speed
        self._rng, self._waves = _dice(phone, invitation.round), waves
        self.outcome = Outcome(
            round=invitation.round, phone=phone.name, maker=phone.maker, fate=churn.fate(self._rng)
        )
        self.making_s = 0.0

    def throttle(self, bytes_s: float) -> Throttle | None:
        return Throttle(bytes_s * self._speed, self._log.published) if self._speed else None

    async def play(
        self,
        source: Source,
        client: Client,
        twin: Client,
        download: ColdDownload | None,
        free_worker: Callable[[], object],
    ) -> None:
        """`twin` is the same phone, which may pick another server for a duplicate."""
        outcome, phone = self.outcome, self._phone
        training_s = self._rng.lognormvariate(math.log(_MEDIAN_TRAINING_S), 0.4)
        if download:
            await download.run(fetching.Source.of(self._invitation, self._invitation.base.model))
            outcome.downloaded_bytes, outcome.sealed_bytes = download.received_bytes, download.sealed_bytes
        if self._speed:
            busy_s = training_s / self._speed
            await pause(busy_s + self._waves.delay_s(time.time() + busy_s), self._log.published)
        started = time.monotonic()
        update = await source.update(phone, self._invitation, client)
        is_light = isinstance(update, Assembled) and update.size_bytes <= _HASHED_ON_THE_LOOP_BYTES
        body = self._prepare(update) if is_light else await asyncio.to_thread(self._prepare, update)
        self.making_s = time.monotonic() - started
        needs_s = training_s + body.size_bytes / phone.uplink_bytes_s
        needs_s += download.size_bytes / phone.downlink_bytes_s if download else 0
        in_time = not self._speed or needs_s / self._speed < self._invitation.deadline_s
        outcome.on_time = in_time and outcome.fate not in ("late", "vanish_sending")
        if outcome.fate == "late":
            free_worker()
            await self._log.published.wait()
        outcome.began_at = time.time()
        outcome.sending_s = body.size_bytes / phone.uplink_bytes_s / self._speed if self._speed else 0.0
        await self._deliver(body, client, twin, free_worker)
        outcome.sent_bytes = body.sent_bytes
        outcome.first_byte_at, outcome.last_byte_at = body.first_byte_at, body.last_byte_at
        if outcome.receipt and isinstance(update, bytes) and (terms := self._log.terms):
            await asyncio.to_thread(self._log.totals.add_masked, outcome.receipt, update, terms)
        elif outcome.receipt and isinstance(update, bytes):
            await asyncio.to_thread(self._log.totals.add, outcome.receipt, update)

    def _prepare(self, update: bytes | Assembled) -> Transmission:
        if isinstance(update, bytes) and self._log.terms:
            head = Head(self._log.terms, update)
            layers = tuple(slot for slot in head.slots if slot >= 0)
            update = Assembled([Piece(memoryview(update))], layers, head.examples)
        elif isinstance(update, bytes):
            parsed = UpdateFormat(self._log.layout, self._invitation.max_layers).parse(update)
            update = Assembled([Piece(memoryview(update))], tuple(parsed.layers), parsed.examples)
        body, outcome = Transmission(update.parts, self.throttle(self._phone.uplink_bytes_s)), self.outcome
        if self._invitation.private_layers:
            body.make_private()  # As `upload` would, after the places to break were chosen.
        outcome.layers, outcome.examples, outcome.size_bytes = update.layers, update.examples, body.size_bytes
        if outcome.fate in ("cut", "vanish_sending"):
            body.break_at = self._rng.randrange(1, body.size_bytes)
        elif outcome.fate == "lost_receipt":
            body.break_at = body.size_bytes
        return body

    async def _deliver(
        self, body: Transmission, client: Client, twin: Client, free_worker: Callable[[], object]
    ) -> None:
        async def answer(sender: Client) -> Receipt | str:
            try:
                return await sender.upload(self._invitation, body)
            except Refusal as refusal:
                return str(refusal.reason.value)
            except Unavailable:
                return "gave_up"
            finally:
                self.outcome.ended_at = self.outcome.ended_at or time.time()

        def on_last_byte() -> None:
            free_worker()
            if self.outcome.fate == "duplicate":
                attempts.append(group.create_task(answer(twin)))

        async with asyncio.TaskGroup() as group:
            attempts = [group.create_task(answer(client))]
            body.on_last_byte = on_last_byte
            if self.outcome.fate == "vanish_sending":
                body.on_break = attempts[0].cancel
        if not attempts[0].cancelled():
            first, last = attempts[0].result(), attempts[-1].result()
            self.outcome.contradicted = first != last
            if isinstance(first, Receipt):
                self.outcome.result, self.outcome.receipt = "counted", first
            else:
                self.outcome.result = first
