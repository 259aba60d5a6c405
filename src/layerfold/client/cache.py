"""Keeps one version's files in a folder."""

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

    def write(self, name: str, data: memoryview) -> None:
        """In place, so that all a killed app leaves is one more start."""
        with _if_the_disk_allows():
            self._directory.mkdir(parents=True, exist_ok=True)
            try:
                (self._directory / name).write_bytes(data)
            except OSError:
                (self._directory / name).unlink(missing_ok=True)
                raise
            manifests = sorted(self._files("v*-manifest.*"))
            for _, path in manifests[:-_MANIFESTS_KEPT]:
                path.unlink(missing_ok=True)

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

    def write(self, name: str, data: memoryview) -> None:
        pass

    def make_room(self, wanted: Collection[str]) -> None:
        pass
