"""Keeps one version's files in a folder."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from layerfold.protocol import names
from layerfold.protocol.messages import FileRef
from layerfold.support import paths

logger = logging.getLogger(__name__)

_MANIFESTS_KEPT = 4
_STEP_BYTES = 256 << 10
"""The most of each file that a killed app fetches again."""


@contextlib.contextmanager
def _if_the_disk_allows() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        logger.warning("going on without the cache: %s", error)


class Cache:
    """Holds whole files and the starts of cut ones. Nothing in it is trusted before it is hashed.

    It only saves bytes, so a disk that is full or closed to us fails no download.
    """

    def __init__(self, directory: Path) -> None:
        paths.refuse_url(directory, "cache_dir")
        self._directory = directory

    def has_any(self, wanted: Sequence[FileRef]) -> bool:
        return any(os.path.exists(self._directory / file.name) for file in wanted)

    def read_into(self, name: str, buffer: memoryview) -> int:
        with contextlib.suppress(OSError), (self._directory / name).open("rb") as file:
            return file.readinto(buffer)
        return 0

    def write(self, name: str, data: memoryview, kept_bytes: int = 0) -> bool:
        """In place, after the start that it may have already. Returns whether the disk took it."""
        path = self._directory / name
        with _if_the_disk_allows():
            self._directory.mkdir(parents=True, exist_ok=True)
            try:
                with path.open("ab") as file:
                    file.write(data[file.truncate(min(kept_bytes, file.tell())) :])
            except OSError:
                path.unlink(missing_ok=True)
                raise
            if not kept_bytes:
                for _, old in sorted(self._files("v*-manifest.*"))[:-_MANIFESTS_KEPT]:
                    old.unlink(missing_ok=True)
            return True
        return False

    def make_room(self, wanted: Collection[str]) -> None:
        """Delete every other version's files."""
        with _if_the_disk_allows():
            for _, path in self._files("v*"):
                if path.name not in wanted:
                    path.unlink(missing_ok=True)

    def _files(self, pattern: str) -> list[tuple[int, Path]]:
        found = ((names.parse(path.name), path) for path in self._directory.glob(pattern))
        return [(name.version, path) for name, path in found if isinstance(name, names.VersionFileName)]


class ReadOnlyCache(Cache):
    """For a version that is wanted once, and must not push out the one that will be wanted again."""

    def write(self, name: str, data: memoryview, kept_bytes: int = 0) -> bool:
        return False

    def make_room(self, wanted: Collection[str]) -> None:
        pass


class Saver:
    """Keeps a file in the cache as it arrives, since the system may kill an app without a word."""

    def __init__(self, cache: Cache | None, name: str, saved_bytes: int = 0) -> None:
        self._cache = cache if isinstance(names.parse(name), names.VersionFileName) else None
        self._name, self._saved_bytes = name, saved_bytes

    def rewind(self, to_bytes: int) -> None:
        self._saved_bytes = min(self._saved_bytes, to_bytes)

    async def keep_up(self, held: memoryview) -> None:
        if len(held) >= self._saved_bytes + _STEP_BYTES:
            await self.save(held)

    async def save(self, held: memoryview) -> None:
        if not self._cache or len(held) <= self._saved_bytes:
            return
        if await asyncio.to_thread(self._cache.write, self._name, held, self._saved_bytes):
            self._saved_bytes = len(held)
        else:
            self._cache = None
