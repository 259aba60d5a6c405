"""Reads published versions without the ledger: from blob servers, or from bare data directories."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import Protocol

import msgspec

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.protocol import model_ids, names, numbering
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.names import Bytes
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import Cluster, messages, scopes
from layerfold.storage.client.peers import Peers
from layerfold.storage.coding import pieces
from layerfold.storage.garbage import number_in
from layerfold.storage.node.datadir import BLOB_FOLDER, read_memory
from layerfold.storage.node.disk import BadBlob, Disk

LIST_TIMEOUT_S = 5.0
_NAMES_A_QUESTION = 1000
_ROUNDING = 1e-9


class Source(Protocol):
    async def markers(self) -> set[str]:
        """The names of the "published" blobs."""

    async def declarations(self) -> set[str]:
        """The names of the "declared" blobs, or of their pieces."""

    async def get(self, name: str) -> Bytes:
        """The bytes, checked against the name."""


async def _listings(peers: Peers, path: str) -> dict[str, set[str] | Unavailable]:
    """By each storage node's URL."""

    async def ask(url: str) -> set[str] | Unavailable:
        try:
            return await peers.call(url + path, None, set[str], LIST_TIMEOUT_S)
        except Unavailable as error:
            return error

    return dict(zip(peers.urls, await asyncio.gather(*map(ask, peers.urls)), strict=True))


async def _answered(peers: Peers, path: str) -> dict[str, set[str]]:
    return {url: answer for url, answer in (await _listings(peers, path)).items() if isinstance(answer, set)}


class Servers:
    def __init__(self, cluster: Cluster, scope: str = names.FIRST_SCOPE) -> None:
        self._peers, self._scope = cluster.peers, scope
        self.get = scopes.of(cluster.ledger, cluster.blobs, scope)[1].get

    async def markers(self) -> set[str]:
        return names.within(self._scope, await self.every_marker())

    async def every_marker(self) -> set[str]:
        return await self._listed(messages.PUBLISHED)

    async def declarations(self) -> set[str]:
        return names.within(self._scope, await self._listed(messages.DECLARED))

    async def _listed(self, path: str) -> set[str]:
        answers = list((await _listings(self._peers, path)).values())
        if not (listed := [answer for answer in answers if isinstance(answer, set)]):
            raise Unavailable(f"no storage node answered ({answers[0]})")
        return set[str]().union(*listed)


class Witnesses(Servers):
    """Enough storage nodes that what none of them has is gone. Each must answer every question."""

    def __init__(
        self, cluster: Cluster, manifests: dict[str, set[str]], markers: set[str], scope: str
    ) -> None:
        super().__init__(cluster, scope)
        self._manifests, self._markers = manifests, markers

    @classmethod
    async def of(cls, cluster: Cluster, lost: Collection[str], scope: str = names.FIRST_SCOPE) -> "Witnesses":
        """All nodes but the `lost`, or else a majority that have kept their disks.

        An emptied node has the manifests that this rescue wrote, but it gets no marker until the end.
        """
        peers, nodes = cluster.peers, cluster.peers.nodes
        infos, manifests, markers = await asyncio.gather(
            peers.survey(nodes, LIST_TIMEOUT_S),
            _answered(peers, messages.MANIFESTS),
            _answered(peers, messages.PUBLISHED),
        )
        heard = {name for name, url in nodes.items() if name in infos and url in manifests and url in markers}
        if halting := [name for name, url in nodes.items() if (url in manifests) != (url in markers)]:
            raise Unavailable(f"{halting[0]} gave only part of its list: it may hold versions")
        kept = [name for name in heard - set(lost) if markers[nodes[name]] and not infos[name].is_refilling]
        silent = sorted(nodes.keys() - heard - set(lost if heard else ()))
        if silent and len(kept) < messages.majority(len(nodes)):
            raise Unavailable(f"start {', '.join(silent)}, empty if the disk is gone: it may hold versions")
        return cls(cluster, manifests, set[str]().union(*markers.values()), scope)

    async def every_marker(self) -> set[str]:
        return self._markers

    async def declarations(self) -> set[str]:
        return await self._from_each(messages.DECLARED)

    async def manifests(self) -> set[str]:
        return names.within(self._scope, map(pieces.blob_of, set().union(*self._manifests.values())))

    def scopes(self) -> set[str]:
        """Of every model that has a manifest on some node."""
        return {names.unscoped(name)[1] for listed in self._manifests.values() for name in listed}

    async def receipts(self, version: int) -> set[str]:
        return await self._from_each(f"{messages.RECEIPTS}{version}")

    async def _from_each(self, path: str) -> set[str]:
        urls = (url + path for url in self._manifests)
        listed = [await self._peers.call(url, None, list[str], LIST_TIMEOUT_S) for url in urls]
        return names.within(self._scope, (pieces.blob_of(name) for some in listed for name in some))

    async def whole(self, blobs: Collection[str]) -> set[str]:
        asked = sorted(names.scoped(blob, self._scope) for blob in blobs)
        held = defaultdict[str, set[str]](set)
        for start in range(0, len(asked), _NAMES_A_QUESTION):
            some = asked[start : start + _NAMES_A_QUESTION]
            for url in self._manifests:
                for name in await self._peers.call(url + messages.STORED, some, list[str], LIST_TIMEOUT_S):
                    held[pieces.blob_of(name)].add(name)
        return names.within(self._scope, (blob for blob in held if not pieces.lacking(held[blob])))


class Directories:
    """Only reads, so the nodes may be running or the disks read-only."""

    def __init__(self, paths: Iterable[Path], scope: str = names.FIRST_SCOPE) -> None:
        self._disks, self._scope, clusters = [], scope, set()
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
        return names.within(self._scope, await self.every_marker())

    async def every_marker(self) -> set[str]:
        return {name for disk in self._disks for name in disk.published()}

    async def declarations(self) -> set[str]:
        return names.within(
            self._scope, (name for disk in self._disks for name in disk.published("declared"))
        )

    async def get(self, name: str) -> Bytes:
        if (data := await asyncio.to_thread(self._join, names.scoped(name, self._scope))) is None:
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


async def published(source: Source, version: int | None = None) -> VersionRef | None:
    """The latest, or `version`. Retention may have taken its weights."""
    listed = [name for name in await source.markers() if version in (None, number_in(name))]
    if not listed:
        return None
    return msgspec.json.decode(await source.get(max(listed, key=number_in)), type=VersionRef)


async def declared_rho(source: Source) -> float:
    """The most that an operator has declared as spent, or may have."""
    most = 0.0
    for name in set(map(pieces.blob_of, await source.declarations())):
        rho = msgspec.json.decode(await source.get(name), type=float)
        if rho > most and not await _came_to_nothing(source, number_in(name), rho):
            most = rho
    return most


async def _came_to_nothing(source: Source, round_number: int, rho: float) -> bool:
    """A declaration is stored before its transaction. If that landed, every later round's version states it.

    One with the number 0 is a node's copy of what the ledger has.
    """
    later = (
        [name for name in await source.markers() if number_in(name) > round_number] if round_number else []
    )
    first = min(later, key=number_in, default=None)
    if first is None or numbering.may_have_jumped(round_number, number_in(first)):
        return False
    with contextlib.suppress(Missing):
        ref = msgspec.json.decode(await source.get(first), type=VersionRef)
        spent = decode_manifest(await source.get(ref.manifest)).privacy
        return (spent.rho if spent else 0.0) < rho * (1 - _ROUNDING)
    return False


async def named(source_of: Callable[[str], Servers | Directories], name_or_id: str | None) -> Source:
    """`source_of` takes a scope. The disks may still hold a deleted model of the same name."""
    first = source_of(names.FIRST_SCOPE)
    held = sorted({names.unscoped(marker)[1] for marker in await first.every_marker()})
    if name_or_id is None and (names.FIRST_SCOPE in held or not held):
        return first
    ids = []
    for scope in held:
        with contextlib.suppress(Missing):
            ids += [ref.model] if (ref := await published(source_of(scope))) else []
    found = [one for one in ids if name_or_id in (one, model_ids.name_of(one))]
    if len(found) != 1:
        known = ", ".join(one or model_ids.UNNAMED for one in found or ids) or "none"
        raise LayerfoldError(f"pass --name with one of the models that these disks hold: {known}")
    return source_of(model_ids.scope_of(found[0]))
