"""What a change of the nodes looks for itself, so that the node which goes takes nothing needed with it."""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import partial

from layerfold.errors import Lost, Unavailable
from layerfold.protocol import names, records
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import Cluster, garbage, messages, paging, scopes
from layerfold.storage.client.blobs import NAMES_PER_REQUEST
from layerfold.storage.coding import pieces
from layerfold.storage.coding.held_pieces import Census
from layerfold.storage.interfaces import Ledger
from layerfold.support.tasks import each

TURN_S = 5.0
FILES_A_CALL = 16
HASHING_S = 120.0
_ADVICE = "Keep its disk, and run this again with a longer --wait"

Version = tuple[str, int]
"""A model's scope, and a number."""


class LastCopies:
    """Every node keeps every version whole, so one sound copy is enough and the nodes share the hashing."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._newest: dict[str, int] | None = None
        """By scope. Later versions were never written to the node that left."""
        self._needs: dict[Version, tuple[records.VersionEntry, set[str]]] = {}
        self._cleared: set[str] = set()
        self._hashed: dict[str, set[str]] = defaultdict(set)

    async def require_none(self, listed: Sequence[str], leaver: str | None) -> None:
        """Work for a turn, and raise `Unavailable` while any file is in doubt. `leaver` is None if silent.

        A node mends what this makes it find, and reads from the one that left if it must.
        """
        until_s = time.monotonic() + TURN_S
        entries = await self._entries()
        self._newest = newest = dict(sorted(entries)) if self._newest is None else self._newest
        older = {key: entry for key, entry in entries.items() if key[1] <= newest.get(key[0], -1)}
        files = await self._files(older, until_s) - self._cleared
        queue = random.sample(list(files), len(files))

        async def work(url: str) -> None:
            with contextlib.suppress(Unavailable):
                while some := [queue.pop() for _ in queue[:FILES_A_CALL]]:
                    self._cleared |= (sound := await self._sound_on(url, some))
                    if leaver and (lacking := list(set(some) - sound)):
                        self._cleared |= set(lacking) - await self._sound_on(leaver, lacking)
                    if time.monotonic() > until_s:
                        return

        await asyncio.gather(*map(work, random.sample(listed, len(listed))))
        if count := len(files - self._cleared):
            raise Unavailable(f"{count} files have not yet been found sound on a node that stays. {_ADVICE}")

    async def require_durable(self, nodes: Mapping[str, str]) -> None:
        """Raise `Unavailable` unless these nodes hold all that the ledger needs, by the rule for a write.

        What no listed node can give is lost already, and holds up nothing.
        """
        peers = self._cluster.peers
        files = await self._files(await self._entries(), time.monotonic() + TURN_S)
        blobs = [name for name in files if "-published" not in name]  # A node makes those from the ledger.
        for scope, ledger in (await self._ledgers()).items():
            live = garbage.live_sums(await ledger.read(*garbage.SUM_KEYS))
            blobs += (names.scoped(name, scope) for name in live)
        urls = [nodes[name] for name in await peers.survey(nodes)]

        async def count(url: str, some: list[str], census: Census[str]) -> None:
            stored = await peers.call(url + messages.STORED, some, list[str], HASHING_S)
            # A whole copy is one of many, but there may be no piece to spare.
            if cut := {pieces.blob_of(name) for name in stored if pieces.parse(name)} - self._hashed[url]:
                await peers.call(url + messages.CHECK, list(cut), bool, HASHING_S)
                self._hashed[url] |= cut
                stored = await peers.call(url + messages.STORED, some, list[str], HASHING_S)
            census.add(url, stored)

        for start in range(0, len(blobs), NAMES_PER_REQUEST):
            some, census = blobs[start : start + NAMES_PER_REQUEST], Census(nodes.values())
            await each(urls, partial(count, some=some, census=census), len(urls))
            short = [blob for blob in some if not census.is_durable(blob)]
            if short := await self._unless_lost(short):
                raise Unavailable(
                    f"the nodes that stay have too few pieces of {short[0]}, and no room for more: "
                    "make room, or use `layerfold nodes replace OLD NAME URL`, "
                    "first for any node that is down. "
                    "Retire any that was added without room"
                )

    async def _unless_lost(self, blobs: list[str]) -> list[str]:
        """Every listed node must say what it has, since a silent one may have anything."""
        peers = self._cluster.peers
        if not blobs or len(await peers.survey(nodes := peers.nodes)) < len(nodes):
            return blobs
        census = Census(nodes.values())
        for url in nodes.values():
            census.add(url, await peers.call(url + messages.STORED, blobs, list[str], HASHING_S))
        return list(filter(census.is_readable, blobs))

    async def _ledgers(self) -> dict[str, Ledger]:
        listed = scopes.models(await (ledger := self._cluster.ledger).read(records.MODELS))
        return {scope: scopes.ledger_of(ledger, scope) for scope in (*listed.every_scope, *listed.relisted)}

    async def _entries(self) -> dict[Version, records.VersionEntry]:
        return {
            (scope, version): entry
            for scope, ledger in (await self._ledgers()).items()
            for version, entry in (await paging.version_entries(ledger)).items()
        }

    async def _files(self, entries: Mapping[Version, records.VersionEntry], until_s: float) -> set[str]:
        files = set[str]()
        for key, entry in entries.items():
            if key not in self._needs or self._needs[key][0] != entry:  # Retention changes entries.
                (scope, version), stored = key, names.scoped(entry.ref.manifest, key[0])
                try:
                    manifest = decode_manifest(bytes(await self._cluster.blobs.get(stored)))
                except Lost:
                    files.add(stored)
                    self._cleared.discard(stored)
                    continue
                needed = {names.scoped(name, scope) for name in garbage.version_files(entry, manifest)}
                self._needs[key] = entry, needed
                if time.monotonic() > until_s:
                    raise Unavailable(f"the manifests have been read up to version {version}. {_ADVICE}")
            files |= self._needs[key][1]
        return files

    async def _sound_on(self, url: str, files: list[str]) -> set[str]:
        call = self._cluster.peers.call
        await call(url + messages.CHECK, files, bool, HASHING_S)
        return set(files).intersection(await call(url + messages.STORED, files, list[str], HASHING_S))
