"""Keeps the files of private turns on the scratch disk: for 50 million phones they are 400 MB.

Storage has the record, and this is only a copy. Each page is checked as it is read, so a bad disk can delay
a phone but never give it another turn (`journal/turns-on-disk.md`).
"""

import asyncio
import bisect
import contextlib
import functools
import os
from array import array
from collections.abc import Callable, Sequence
from typing import IO, TypeVar

from xxhash import xxh3_64_intdigest

from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.errors import Unavailable
from layerfold.privacy.turns import Entries
from layerfold.protocol.names import Bytes
from layerfold.protocol.privacy import TurnFile
from layerfold.protocol.reasons import Refusal
from layerfold.storage.interfaces import Blobs
from layerfold.support.sharing import shielded, spawn
from layerfold.support.tasks import each

T = TypeVar("T")

SMALL_BYTES = 256 << 10
"""Seventeen files of this size are not worth a disk."""
_PAGE_BYTES = 4096
_FILES_AT_ONCE = 2


class _Pages:
    """A file with no name, and in memory the first entry and the checksum of each page."""

    def __init__(self, disk: ScratchDisk, entries: memoryview) -> None:
        data = entries.cast("B")
        self._firsts = array("Q", entries[:: _PAGE_BYTES // entries.itemsize])
        pages = (data[at : at + _PAGE_BYTES] for at in range(0, len(data), _PAGE_BYTES))
        self._checksums = array("Q", map(xxh3_64_intdigest, pages))
        with contextlib.ExitStack() as on_failure:
            self.file: IO[bytes] = on_failure.enter_context(disk.new_file())
            while data:
                data = data[self.file.write(data) :]
            on_failure.pop_all()

    def near(self, entry: int) -> memoryview | None:
        """None unless the disk gives back what was written."""
        number = max(0, bisect.bisect(self._firsts, entry) - 1)
        try:
            page = os.pread(self.file.fileno(), _PAGE_BYTES, number * _PAGE_BYTES)
        except (OSError, ValueError):  # The second, once a later round has closed the file.
            return None
        return memoryview(page).cast("Q") if xxh3_64_intdigest(page) == self._checksums[number] else None


class _Movable(Entries):
    def __init__(self, data: Bytes, on_damage: Callable[[], object]) -> None:
        super().__init__(data)
        self._on_damage = on_damage
        self.place: memoryview | _Pages = self.whole

    def near(self, entry: int) -> memoryview:
        place = self.place
        if (found := place.near(entry) if isinstance(place, _Pages) else place) is None:
            self._on_damage()
            raise Unavailable("this server is reading the record of private turns again")
        return found


class TurnFiles:
    """The newest file stays in memory, so that no close needs the disk. So does any that the disk fails."""

    def __init__(self, blobs: Blobs) -> None:
        self.disk: ScratchDisk | None = None
        self._blobs = blobs
        self._held: dict[str, _Movable] = {}
        self._mending: dict[str, asyncio.Task[None]] = {}

    async def read(self, files: Sequence[TurnFile]) -> dict[str, Entries]:
        """And forget all others. The last round had all but one of them."""
        wanted, loop = [file.name for file in files], asyncio.get_running_loop()
        for name in self._held.keys() - wanted:
            self._close(self._held.pop(name).place)

        async def get(name: str) -> None:
            if name not in self._held:
                on_damage = functools.partial(loop.call_soon_threadsafe, self._begin_mending, name)
                data = await self._blobs.get(name)
                make = functools.partial(_Movable, data, on_damage)
                self._held[name] = await asyncio.to_thread(make) if len(data) > SMALL_BYTES else make()
            if name != wanted[-1]:
                await self._move_to_disk(self._held[name])

        await each(wanted, get, _FILES_AT_ONCE)
        return dict(self._held)

    async def ask(self, question: Callable[[], T]) -> T:
        """For the event loop, which must not wait for a disk."""
        if self.disk and any(isinstance(one.place, _Pages) for one in self._held.values()):
            return await shielded(spawn(self.disk.run(question)))  # A phone that leaves is no stall.
        return question()

    async def _move_to_disk(self, entries: _Movable) -> None:
        if self.disk and isinstance(entries.place, memoryview) and entries.place.nbytes > SMALL_BYTES:
            with contextlib.suppress(Refusal):
                entries.place = await self.disk.run(functools.partial(_Pages, self.disk, entries.place))
                del entries.whole

    def _begin_mending(self, name: str) -> None:
        if name in self._held and name not in self._mending:
            self._mending[name] = spawn(self._mend(name, self._held[name]))

    async def _mend(self, name: str, entries: _Movable) -> None:
        """The next round tries the disk again."""
        try:
            if isinstance(damaged := entries.place, _Pages):
                entries.place = entries.whole = memoryview(await self._blobs.get(name)).cast("Q")
                self._close(damaged)
        finally:
            del self._mending[name]

    def _close(self, place: memoryview | _Pages) -> None:
        if self.disk and isinstance(place, _Pages):
            self.disk.close_later(place.file.close)
