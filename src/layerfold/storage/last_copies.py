"""Makes sure that a node which has left the list has the last sound copy of no version's file."""

import asyncio
import contextlib
import random
import time
from collections.abc import Sequence

from layerfold.errors import Lost, Unavailable
from layerfold.protocol import records
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import Cluster, garbage, messages, paging

TURN_S = 5.0
FILES_A_CALL = 16
HASHING_S = 120.0
_ADVICE = "Keep its disk, and run this again with a longer --wait"


class LastCopies:
    """Every node keeps every version whole, so one sound copy is enough and the nodes share the hashing."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._newest: int | None = None
        """Later versions were never written to the node that left."""
        self._needs: dict[int, tuple[records.VersionEntry, set[str]]] = {}
        self._cleared: set[str] = set()

    async def require_none(self, listed: Sequence[str], leaver: str | None) -> None:
        """Work for a turn, and raise `Unavailable` while any file is in doubt. `leaver` is None if silent.

        A node mends what this makes it find, and reads from the one that left if it must.
        """
        until_s = time.monotonic() + TURN_S
        files = await self._files(until_s) - self._cleared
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

    async def _files(self, until_s: float) -> set[str]:
        entries, files = await paging.version_entries(self._cluster.ledger), set[str]()
        self._newest = max(entries, default=-1) if self._newest is None else self._newest
        for version, entry in entries.items():
            if version > self._newest:
                break
            if version not in self._needs or self._needs[version][0] != entry:  # Retention changes entries.
                try:
                    manifest = decode_manifest(bytes(await self._cluster.blobs.get(entry.ref.manifest)))
                except Lost:
                    files.add(entry.ref.manifest)
                    self._cleared.discard(entry.ref.manifest)
                    continue
                self._needs[version] = entry, set(garbage.version_files(entry, manifest))
                if time.monotonic() > until_s:
                    raise Unavailable(f"the manifests have been read up to version {version}. {_ADVICE}")
            files |= self._needs[version][1]
        return files

    async def _sound_on(self, url: str, files: list[str]) -> set[str]:
        call = self._cluster.peers.call
        await call(url + messages.CHECK, files, bool, HASHING_S)
        return set(files).intersection(await call(url + messages.STORED, files, list[str], HASHING_S))
