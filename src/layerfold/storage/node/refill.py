"""Puts whole blobs on this node's disk, from the other nodes' copies or pieces."""

import asyncio
import time
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from itertools import islice, starmap

from layerfold.errors import Lost, Unavailable
from layerfold.protocol import names
from layerfold.protocol.names import Bytes
from layerfold.storage import messages
from layerfold.storage.client.blobs import BlobClient
from layerfold.storage.client.gather import Stranded
from layerfold.storage.coding import pieces
from layerfold.storage.node import room
from layerfold.storage.node.disk import folder_of
from layerfold.storage.node.earmarks import Refused
from layerfold.storage.node.state import NodeState
from layerfold.support.tasks import each

WORKERS = 4
BATCH_BYTES = 24 << 20
REST = 1.0
"""Unless it hurries, a node copies one blob at a time and rests this many times as long, for commits."""
TURN_S = 1.0
"""No copy is begun after this long, so that a long refill does not hold up the sweep."""
RETRY_S = 2.0
RETRY_UNWRITTEN_S = 10.0
RETRY_LOST_S = 30.0


def in_turns(wanted: Iterable[str], nodes: Sequence[str], me: str) -> dict[str, str | None]:
    """The files in the order to fetch them, each with the node that has most likely rebuilt it by then.

    Every node begins with its own part of a new version. So most files are joined from pieces once, and then
    copied with one request. Sums and logs keep their order.
    """

    def place(name: str) -> tuple[int, int, str]:
        if isinstance(parsed := names.parse_stored(name), names.VersionFileName) and me in nodes:
            return -parsed.version, (int(name[-8:], 16) - nodes.index(me)) % len(nodes), name
        return 0, 0, ""

    placed = sorted(((place(name), name) for name in wanted), key=lambda item: item[0])
    return {
        name: nodes[(nodes.index(me) + ahead) % len(nodes)] if ahead else None
        for (_, ahead, _), name in placed
    }


def write_whole(state: NodeState, batch: Mapping[str, Bytes], is_repair: bool = False) -> None:
    """Blobs that have been checked against their names. They take the place of their pieces."""
    sources = [memoryview(data) for data in batch.values() if data][::-1]

    def fill(view: memoryview, _: object) -> None:
        source = sources.pop()
        view[:] = source[: len(view)]
        if rest := source[len(view) :]:
            sources.append(rest)

    room.write(state, [(name, len(data)) for name, data in batch.items()], fill, True, is_repair)
    state.disk.delete_files(filter(pieces.parse, state.disk.stored(batch)))


class Refill:
    def __init__(self, state: NodeState, blobs: BlobClient) -> None:
        self._state, self._blobs = state, blobs
        self._retry_at: dict[str, float] = {}
        self.lost: set[str] = set()
        """Every node said that it has no copy."""
        self.retired: list[str] = []
        """The URL of the storage node that left last. It may have what a lost disk had."""
        self.stranded: set[str] = set()
        """Those of `lost` for which that node did not answer."""

    def keep_only(self, wanted: set[str]) -> None:
        self._retry_at = {name: at for name, at in self._retry_at.items() if name in wanted}
        self.lost &= wanted
        self.stranded &= self.lost

    async def copy(
        self,
        wanted: Iterable[str],
        known: Mapping[str, bytes],
        hurries: bool,
        look: Callable[[str, Bytes], None] | None = None,
        repairs: Container[str] = (),
    ) -> set[str]:
        """Work for one turn, and return what was stored. `known` need no fetching.

        `look` is given each blob that comes, in a thread, whether or not the disk then takes it.
        `repairs` are the sums and logs that may use the room that is kept for versions.
        """
        began, stored, looking = time.monotonic(), set[str](), asyncio.Lock()
        nodes = [] if hurries else sorted(self._state.nodes.values())  # In a hurry, the nearest is best.
        likely_at = in_turns(wanted, nodes, self._state.settings.url)
        queue = (name for name in likely_at if self._retry_at.get(name, 0.0) <= began)

        async def store(batch: dict[str, Bytes]) -> None:
            if batch:
                if look:
                    async with looking:
                        await asyncio.to_thread(list, starmap(look, batch.items()))
                stored.update(await asyncio.to_thread(self._store, batch, repairs))
                batch.clear()

        async def work(_: int) -> None:
            while time.monotonic() - began < TURN_S and (
                group := list(islice(queue, messages.MAX_BATCH_BLOBS))
            ):
                batch: dict[str, Bytes] = {name: known[name] for name in group if name in known}
                if unknown := [name for name in group if name not in known]:
                    batch |= await self._blobs.get_small(unknown)
                for name in [name for name in group if name not in batch]:
                    asked_s = time.monotonic()
                    if (data := await self._fetch(name, likely_at[name])) is not None:
                        batch[name] = data
                        if not hurries:
                            await asyncio.sleep(REST * (time.monotonic() - asked_s))
                    if sum(map(len, batch.values())) >= BATCH_BYTES:
                        await store(batch)
                    if time.monotonic() - began > TURN_S:
                        break
                await store(batch)

        await each(range(workers := WORKERS if hurries else 1), work, workers)
        self.lost -= stored
        return stored

    async def _fetch(self, name: str, likely_at: str | None) -> Bytes | None:
        # The first miss is most likely of what has just become garbage, and a dead host is slow to ask.
        retired = self.retired if name in self._retry_at else []
        try:
            return await self._blobs.get(name, likely_at, retired)
        except Lost as error:
            self._retry_at[name] = time.monotonic() + (RETRY_LOST_S if name in self.lost else RETRY_S)
            if retired == self.retired:
                self.lost.add(name)
                (self.stranded.add if isinstance(error, Stranded) else self.stranded.discard)(name)
        except Unavailable:
            self._retry_at[name] = time.monotonic() + RETRY_S
        return None

    def _store(self, batch: Mapping[str, Bytes], repairs: Container[str]) -> Iterable[str]:
        try:
            write_whole(self._state, batch, all(name in repairs for name in batch))
        except OSError as error:
            if len(batch) > 1:  # One name with a damaged inode must not keep the others out.
                return [name for one in batch.items() for name in self._store(dict([one]), repairs)]
            # A node that cannot hold a version's file is not ready. Whole sums only add to their pieces.
            is_spare = isinstance(error, Refused) and not any(
                name in repairs or folder_of(name) for name in batch
            )
            (self._state.refused if is_spare else self._state.disk_failed)(error)
            self._retry_at.update(dict.fromkeys(batch, time.monotonic() + RETRY_UNWRITTEN_S))
            return ()
        self._state.vouch_for(batch)
        self._state.metrics.repaired_bytes.inc(sum(map(len, batch.values())))
        return batch
