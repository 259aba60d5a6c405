"""Reads versions and receipts: at random while the load runs, and all of them once it has stopped."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from functools import partial

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.sim.chaos.bare_http import Upload, Wire, said
from layerfold.sim.chaos.checker.versions import public_files
from layerfold.sim.chaos.record import End, Exchange

_AUDITORS = 8


class Reader:
    def __init__(self, wire: Wire, maker_tokens: Mapping[str, str], rng: random.Random) -> None:
        self._wire, self._maker_tokens, self._rng = wire, maker_tokens, rng
        self._token = next(iter(maker_tokens.values()))
        self.first_version = self.seen_version = 0

    async def begin(self) -> Manifest:
        self.first_version = self.seen_version = await self._latest()
        if manifest := await self.manifest(self.first_version):
            return manifest
        raise LayerfoldError(f"cannot download the manifest of version {self.first_version}")

    async def read_latest(self) -> None:
        # With `seen`, a server that is behind could tell, so most readers keep it to themselves.
        seen = self.seen_version if self._rng.random() < 0.2 else 0
        if reference := said(await self._wire.latest(self._wire.server(), self._token, seen), VersionRef):
            self.seen_version = max(self.seen_version, reference.version)

    async def read_old(self, uploads: Sequence[Upload]) -> None:
        """The recent past is favoured: that is where receipts are on the move."""
        wire, rng = self._wire, self._rng
        if uploads:
            await wire.lookup(wire.server(), rng.choice(uploads[-100:] if rng.random() < 0.7 else uploads))
        number = rng.choice((self.seen_version, rng.randint(self.first_version, self.seen_version)))
        if reference := said(await wire.version(wire.server(), self._token, number), VersionRef):
            await wire.file(wire.server(), reference.manifest)
        if number > self.first_version:
            maker, token = rng.choice(list(self._maker_tokens.items()))
            await wire.receipts(wire.server(), token, maker, number)

    async def audit(self, uploads: Iterable[Upload]) -> None:
        """Download every version, and get a last word on every update that can have one."""
        wire, began_s = self._wire, self._wire.recorder.now_s()
        last = await self._latest()
        names: set[str] = set()

        async def read_version(number: int) -> None:
            if manifest := await self.manifest(number):
                names.update(public_files(manifest))
            for maker, token in self._maker_tokens.items() if number > self.first_version else ():
                await wire.insist(partial(wire.receipts, token=token, maker=maker, number=number))

        await _in_parallel(partial(read_version, number) for number in range(self.first_version, last + 1))
        requests: list[Callable[[str], Awaitable[Exchange]]] = [
            partial(wire.file, name=name) for name in names
        ]
        requests += [
            partial(wire.lookup, upload=upload)
            for upload in uploads
            if upload.update.round <= last or upload.update.digest in wire.acknowledged
        ]
        await _in_parallel(partial(wire.insist, request) for request in requests)
        wire.recorder.add(End(last, began_s))

    async def _latest(self) -> int:
        exchange = await self._wire.insist(partial(self._wire.latest, token=self._token))
        if reference := said(exchange, VersionRef):
            return reference.version
        raise LayerfoldError(f"cannot read the latest version: {exchange.answer}")

    async def manifest(self, number: int) -> Manifest | None:
        wire = self._wire
        if reference := said(
            await wire.insist(partial(wire.version, token=self._token, number=number)), VersionRef
        ):
            download = await wire.insist(partial(wire.file, name=reference.manifest))
            if reference.manifest.endswith(download.answer):
                return msgspec.json.decode(wire.recorder.read(reference.manifest), type=Manifest)
        return None


async def _in_parallel(jobs: Iterable[Callable[[], Awaitable[object]]]) -> None:
    queue = iter(jobs)

    async def work() -> None:
        for job in queue:
            await job()

    try:
        async with asyncio.TaskGroup() as group:
            for _ in range(_AUDITORS):
                group.create_task(work())
    except* LayerfoldError as errors:
        raise errors.exceptions[0] from None
