"""Reads published versions without the ledger: from blob servers, or from bare data directories."""

import asyncio
import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

import msgspec

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.names import Bytes
from layerfold.storage import Cluster, messages
from layerfold.storage.coding import pieces
from layerfold.storage.garbage import number_in
from layerfold.storage.node.datadir import BLOB_FOLDER, read_memory
from layerfold.storage.node.disk import BadBlob, Disk

LIST_TIMEOUT_S = 5.0


class Source(Protocol):
    async def markers(self) -> set[str]:
        """The names of the "published" blobs."""

    async def get(self, name: str) -> Bytes:
        """The bytes, checked against the name."""


class Servers:
    def __init__(self, cluster: Cluster) -> None:
        self._peers = cluster.peers
        self.get = cluster.blobs.get

    async def markers(self) -> set[str]:
        listed, failures = await self._listed(messages.PUBLISHED)
        if not listed:
            raise Unavailable(f"no storage node answered ({failures[0]})")
        return set().union(*listed)

    async def manifests(self, insists: bool) -> set[str]:
        """Published or not. With `insists` a majority must answer, so that no published one is missed."""
        listed, _ = await self._listed(messages.MANIFESTS)
        if insists and len(listed) < messages.majority(len(self._peers.urls)):
            raise Missing("most storage nodes do not answer")
        return set(map(pieces.blob_of, set().union(*listed)))

    async def _listed(self, path: str) -> tuple[list[set[str]], list[BaseException]]:
        calls = (self._peers.call(url + path, None, set[str], LIST_TIMEOUT_S) for url in self._peers.urls)
        answers = await asyncio.gather(*calls, return_exceptions=True)
        failures = [answer for answer in answers if isinstance(answer, BaseException)]
        return [answer for answer in answers if isinstance(answer, set)], failures


class Directories:
    """Only reads, so the nodes may be running or the disks read-only."""

    def __init__(self, paths: Iterable[Path]) -> None:
        self._disks, clusters = [], set()
        for path in map(Path, paths):
            if not (path / BLOB_FOLDER).is_dir():
                raise LayerfoldError(
                    f"{path} is not a storage node's data_dir: it has no {BLOB_FOLDER} folder"
                )
            if (memory := read_memory(path)) and memory.cluster:
                clusters.add(memory.cluster)
            self._disks.append(Disk(path / BLOB_FOLDER))
        if len(clusters) > 1:
            raise LayerfoldError("these data directories belong to different clusters")

    async def markers(self) -> set[str]:
        return {name for disk in self._disks for name in disk.published()}

    async def get(self, name: str) -> Bytes:
        if (data := await asyncio.to_thread(self._join, name)) is None:
            raise Missing(
                f"these data directories have neither a sound copy of {name} nor enough of its pieces"
            )
        return data

    def _join(self, blob: str) -> Bytes | None:
        found: dict[str, Bytes] = {}
        for disk in self._disks:
            with contextlib.suppress(OSError, BadBlob):
                for name in disk.stored([blob]):
                    with contextlib.suppress(OSError, BadBlob):
                        found[name] = disk.load(name)
            if not pieces.lacking(found) and (data := pieces.join(blob, found)) is not None:
                return data
        return None


async def published(source: Source, version: int | None = None) -> list[VersionRef]:
    """Oldest first, or only `version`. Retention may have taken the weights of some."""
    listed = sorted((n for n in await source.markers() if version in (None, number_in(n))), key=number_in)
    return [msgspec.json.decode(await source.get(name), type=VersionRef) for name in listed]
