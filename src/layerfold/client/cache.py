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
    """A `Store` that only saves bytes, so a disk that is full or closed to us fails no download."""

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
        path = self._directory / name
        with _if_the_disk_allows():
            self._directory.mkdir(parents=True, exist_ok=True)
            try:
                with path.open("ab") as file:
                    file.write(data[file.truncate(min(kept_bytes, file.tell())) :])
            except OSError:
                path.unlink(missing_ok=True)
                raise
            if not data:
                path.unlink(missing_ok=True)
            elif not kept_bytes:
                for _, old in sorted(self._files("v*-manifest.*"))[:-_MANIFESTS_KEPT]:
                    old.unlink(missing_ok=True)
            return True
        return False

    def make_room(self, wanted: Collection[str], purpose: str) -> None:
        self.finish(purpose)
        spared = set(wanted)
        with _if_the_disk_allows():
            for listed in self._directory.glob("coming-*"):
                spared.update(listed.read_text(errors="replace").split())
        with _if_the_disk_allows():
            for _, path in self._files("v*"):
                if path.name not in spared:
                    path.unlink(missing_ok=True)
            self._directory.mkdir(parents=True, exist_ok=True)
            (self._directory / f"coming-{purpose}").write_text("\n".join(wanted))

    def finish(self, purpose: str) -> None:
        with _if_the_disk_allows():
            (self._directory / f"coming-{purpose}").unlink(missing_ok=True)

    def of_model(self, name: str) -> "Cache":
        return Cache(self._directory / "models" / name)

    def read_only(self) -> "Cache":
        return _ReadOnly(self._directory)

    def _files(self, pattern: str) -> list[tuple[int, Path]]:
        found = ((names.parse(path.name), path) for path in self._directory.glob(pattern))
        return [(name.version, path) for name, path in found if isinstance(name, names.VersionFileName)]


class _ReadOnly(Cache):
    def write(self, name: str, data: memoryview, kept_bytes: int = 0) -> bool:
        return False

    def make_room(self, wanted: Collection[str], purpose: str) -> None:
        pass

    def finish(self, purpose: str) -> None:
        pass
