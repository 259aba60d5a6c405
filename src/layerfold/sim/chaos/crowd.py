"""A crowd of phones and readers that runs in the background, and can say when the cluster has moved on."""

import asyncio
import random
import secrets
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping, Sequence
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
from layerfold.protocol import model_ids, tokens
from layerfold.protocol.layout import Layout
from layerfold.protocol.masking import TERMS_FORMAT
from layerfold.protocol.messages import CheckIn, Invitation, Offer, Profile, ServerInfo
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
_BILINGUAL, _TRESPASSERS = 0.2, 0.1
_HOSTILE = 0.04
"""Of the largest maker's masked bodies, in about a third of the seeds. Its buckets are then split."""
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
        has_hostile_phones = seed % 3 == 2 or seed % 24 == 13  # The second have rounds of 400 phones.
        self._hostility = random.Random(f"hostile/{seed}") if has_hostile_phones else None
        self._files: set[str] = set()
        self.longest_gap_s = 0.0
        """From one update's first receipt to the next one's. Set when the load stops."""
        self._crowds: list[asyncio.Task[None]] = []
        self._turns = set[asyncio.Task[None]]()
        self.lasting: list[Load] = []
        """Other models' loads, which start, move on, stop and are audited with this one."""
        self.running: list[Load] = []
        """Every model's, in one list that they share. A phone of one may offer the others too."""

    def join(self, first: "Load") -> None:
        """The same phones take part in every model."""
        self.running, self.prefix = first.running, first.prefix

    def start(self, check_ins_per_s: float = CHECK_INS_PER_S) -> None:
        for other in self.lasting:
            other.start(check_ins_per_s / len(self.lasting))
        self.running.append(self)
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
            self.running.remove(self)
            self.longest_gap_s = max((b - a for a, b in pairwise(self.wire.acknowledged.values())), default=0)
        crowds += self._turns
        for crowd in crowds:
            crowd.cancel()
        for outcome in await asyncio.gather(*crowds, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome
        for other in self.lasting:
            await other.stop()

    async def audit(self) -> None:
        for load in (self, *self.lasting):
            await load.reader.audit(load._uploads)

    async def progress(self) -> None:
        """Wait until an update that is made after this call has a receipt, and its round is published."""
        for load, place in [(load, len(load._uploads)) for load in (self, *self.lasting)]:
            await load._progress_from(place)

    async def _progress_from(self, place: int) -> None:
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
                raise Stall(f"{self.wire.model} {otherwise} in {self.wire.stall_s:g} s".lstrip())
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
        message = CheckIn(
            phone.profile, rng.choice((0, self.reader.seen_version)), masks=True, terms_format=TERMS_FORMAT
        )
        offered = [load for load in self.running if load is self or rng.random() < _BILINGUAL]
        if offered != [self] or model_ids.scope_of(wire.model):
            offers = tuple(load._offer(rng) for load in offered)
            message = CheckIn(phone.profile, masks=True, terms_format=TERMS_FORMAT, models=offers)
        if (other := self._other(rng)) and other not in offered:
            allowed = [model_ids.name_of(other.wire.model)]
            narrow = tokens.sign(key, "phone", maker=maker, subject=name, valid_s=_TOKEN_S, models=allowed)
            await wire.trespass_with_token(narrow, message)
        wires = [load.wire for load in offered]
        invitation = said(await wire.check_in(wire.server(), token, message, wires), Invitation)
        for load in offered:
            if invitation and invitation.base.model == load.wire.model and load in self.running:
                await load._as_its_own(load._take_part(invitation, maker, name, phone.profile, rng))

    def _offer(self, rng: random.Random) -> Offer:
        name = model_ids.name_of(self.wire.model)
        return rng.choice((Offer(name), Offer(self.wire.model or name, self.reader.seen_version)))

    def _other(self, rng: random.Random) -> "Load | None":
        """Now and then, another model to trespass on."""
        others = [load for load in self.running if load is not self]
        return rng.choice(others) if others and rng.random() < _TRESPASSERS else None

    def _is_hostile(self, maker: str) -> bool:
        return bool(self._hostility and maker == self._keys[0][0] and self._hostility.random() < _HOSTILE)

    async def _as_its_own(self, turn: Coroutine[None, None, None]) -> None:
        """A turn ends when its model's load stops, whichever crowd its phone came with."""
        self._turns.add(task := asyncio.create_task(turn))
        task.add_done_callback(self._turns.discard)
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()

    async def _take_part(
        self, invitation: Invitation, maker: str, name: str, profile: Profile, rng: random.Random
    ) -> None:
        wire, key, other = self.wire, dict(self._keys)[maker], self._other(rng)
        try:
            masker = (
                await self._masker((invitation.terms, invitation.base.manifest)) if invitation.terms else None
            )
        except Unavailable:
            return

        def make() -> tuple[bytes, str]:
            given = self._layout, profile, invitation, rng
            if masker:
                values = np.random.default_rng(rng.getrandbits(64))
                while not any(map(np.any, (deltas := make_deltas(*given, values)[0]).values())):
                    if invitation.private_layers:  # Otherwise zeros are left out, and a body needs a layer.
                        break
                body, hidden = masker.mask(key, maker, name, deltas, rng, self._is_hostile(maker))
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
                profile=profile,
                digest=rng.choice((file, xxh3_128_hexdigest(body))),
                file=file,
                secrets=hidden,
            )
            wire.recorder.add(update)
            query = f"model={model_ids.name_of(other.wire.model)}" if other else ""
            self._uploads.append(Upload(update, invitation.ticket, body, query))
            return self._uploads[-1]

        if other:
            await wire.trespass_with_ticket(train(), other.wire.model)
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
    model: str = "",
) -> AsyncIterator[Load]:
    """Begin a record in `directory`. Totals can be checked only if the cluster has no other load."""
    connector = aiohttp.TCPConnector(limit=0, ssl=tls or True)
    with closing(Recorder(directory)) as recorder:
        async with aiohttp.ClientSession(connector=connector) as session:
            wire = Wire(session, recorder, list(urls), random.Random(f"servers/{seed}"), stall_s, model)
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
                    model=model,
                )
            )
            try:
                yield load
            finally:
                await load.stop()
