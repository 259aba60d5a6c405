"""A crowd of phones and readers that runs in the background, and can say when the cluster has moved on."""

import asyncio
import random
import secrets
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, closing
from functools import partial
from itertools import pairwise
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from xxhash import xxh3_128_hexdigest

from layerfold.errors import Unavailable
from layerfold.protocol import tokens
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import CheckIn, Invitation, ServerInfo
from layerfold.protocol.names import digest
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.chaos.bare_http import Stall, Upload, Wire, said
from layerfold.sim.chaos.masked_phones import Masker
from layerfold.sim.chaos.phones import Visit, make_body, make_deltas
from layerfold.sim.chaos.reader import Reader
from layerfold.sim.chaos.record import Recorder, Start, Update
from layerfold.sim.phones.population import Population
from layerfold.support.sharing import Memo

CHECK_INS_PER_S = 100.0
STALL_S = 45.0
_MAX_PHONES = 400
_MAX_READERS = 16
_POPULATION = 600
"""Small, so that a phone often comes back within a round."""
_TOKEN_S = 365 * 86_400
"""Longer than any jump of a server's clock."""


class Load:
    def __init__(
        self, wire: Wire, reader: Reader, keys: Mapping[str, Ed25519PrivateKey], layout: Layout, seed: int
    ) -> None:
        self.wire, self.reader = wire, reader
        self.prefix = f"{secrets.token_hex(3)}-"
        self._keys, self._layout, self._rng = list(keys.items()), layout, random.Random(f"phones/{seed}")
        self._population = Population(_POPULATION, seed, len(layout.layers))
        self._uploads: list[Upload] = []
        self._masker = Memo(partial(Masker.fetch, wire), 4)
        self._files: set[str] = set()
        self.longest_gap_s = 0.0
        """From one update's first receipt to the next one's. Set when the load stops."""
        self._crowds: list[asyncio.Task[None]] = []

    def start(self, check_ins_per_s: float = CHECK_INS_PER_S) -> None:
        self._crowds = [
            asyncio.create_task(self._crowd(*crowd))
            for crowd in (
                (self._phone, check_ins_per_s, _MAX_PHONES),
                (self.reader.read_latest, 20, _MAX_READERS),
                (lambda: self.reader.read_old(self._uploads), 4, _MAX_READERS),
            )
        ]

    async def stop(self) -> None:
        crowds, self._crowds = self._crowds, []
        if crowds:
            self.longest_gap_s = max((b - a for a, b in pairwise(self.wire.acknowledged.values())), default=0)
        for crowd in crowds:
            crowd.cancel()
        for outcome in await asyncio.gather(*crowds, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome

    async def audit(self) -> None:
        await self.reader.audit(self._uploads)

    async def progress(self) -> None:
        """Wait until an update that is made after this call has a receipt, and its round is published."""
        place = len(self._uploads)

        def rounds() -> list[int]:
            updates = (upload.update for upload in self._uploads[place:])
            return [update.round for update in updates if update.digest in self.wire.acknowledged]

        await self.until(rounds, "no new update was acknowledged")
        number = max(rounds())
        await self.until(lambda: self.reader.seen_version >= number, f"round {number} was not published")

    async def until(self, condition: Callable[[], object], otherwise: str) -> None:
        deadline_s = self.wire.recorder.now_s() + self.wire.stall_s
        while not condition():
            if self.wire.recorder.now_s() > deadline_s:
                raise Stall(f"{otherwise} in {self.wire.stall_s:g} s")
            await asyncio.sleep(0.02)

    async def _crowd(self, member: Callable[[], Awaitable[None]], per_s: float, most: int) -> None:
        """Arrivals do not wait for answers, as real phones do not wait for each other."""
        room = asyncio.Semaphore(most)

        async def one() -> None:
            try:
                await member()
            finally:
                room.release()

        async with asyncio.TaskGroup() as group:
            while await room.acquire():
                group.create_task(one())
                await asyncio.sleep(self._rng.expovariate(per_s))

    async def _phone(self) -> None:
        rng, wire = random.Random(self._rng.getrandbits(64)), self.wire
        phone = self._population.phone(rng.randrange(_POPULATION))
        # Makers use the same names, and each name must still count as a phone of its own.
        name = f"{self.prefix}{phone.index % (_POPULATION // 3)}"
        maker, key = self._keys[phone.true_maker % len(self._keys)]
        token = tokens.sign(key, "phone", maker=maker, subject=name, valid_s=_TOKEN_S)
        message = CheckIn(phone.profile, rng.choice((0, self.reader.seen_version)), masks=True)
        reply = await wire.check_in(wire.server(), token, message)
        if (invitation := said(reply, Invitation)) is None:
            return

        try:
            masker = (
                await self._masker((invitation.terms, invitation.base.manifest)) if invitation.terms else None
            )
        except Unavailable:
            return

        def make() -> tuple[bytes, str]:
            given = self._layout, phone.profile, invitation, rng
            if masker:
                deltas, _ = make_deltas(*given, np.random.default_rng(rng.getrandbits(64)))
                body, hidden = masker.mask(key, maker, name, phone.profile, deltas, rng)
                return body, wire.recorder.keep(msgspec.msgpack.encode(hidden))
            while digest(body := make_body(*given)) in self._files:
                pass
            return body, ""

        def train() -> Upload:
            body, hidden = make()
            file = wire.recorder.keep(body)
            self._files.add(file)
            update = Update(
                round=invitation.round,
                maker=maker,
                phone=name,
                profile=phone.profile,
                digest=rng.choice((file, xxh3_128_hexdigest(body))),
                file=file,
                secrets=hidden,
            )
            wire.recorder.add(update)
            self._uploads.append(Upload(update, invitation.ticket, body))
            return self._uploads[-1]

        await Visit(wire, train, rng).run()


@asynccontextmanager
async def open_load(
    directory: Path,
    urls: Sequence[str],
    keys: Mapping[str, Ed25519PrivateKey],
    settings: RoundSettings,
    seed: int,
    stall_s: float = STALL_S,
    tls: ssl.SSLContext | None = None,
    seal_key: str = "",
) -> AsyncIterator[Load]:
    """Begin a record in `directory`. Totals can be checked only if the cluster has no other load."""
    connector = aiohttp.TCPConnector(limit=0, ssl=tls or True)
    with closing(Recorder(directory)) as recorder:
        async with aiohttp.ClientSession(connector=connector) as session:
            wire = Wire(session, recorder, list(urls), random.Random(f"servers/{seed}"), stall_s)
            maker_tokens = {
                m: tokens.sign(key, "maker", maker=m, valid_s=_TOKEN_S) for m, key in keys.items()
            }
            reader = Reader(wire, maker_tokens, random.Random(f"readers/{seed}"))
            info = msgspec.json.decode((await wire.insist(wire.info)).answer, type=ServerInfo)
            load = Load(wire, reader, keys, (await reader.begin()).layout, seed)
            recorder.add(
                Start(
                    settings=msgspec.to_builtins(settings),
                    makers=list(keys),
                    manifest_key=info.manifest_key,
                    phone_prefix=load.prefix,
                    first_version=reader.first_version,
                    seal_key=seal_key,
                )
            )
            try:
                yield load
            finally:
                await load.stop()
