"""Keeps the version files that phones ask for in scratch files, so that downloads go out with `sendfile`."""

import asyncio
import tempfile
from pathlib import Path
from typing import IO, NamedTuple

from layerfold.aggregator.shared import Memo
from layerfold.errors import Missing
from layerfold.protocol import names
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage.interfaces import Blobs

_FETCHES_AT_ONCE = 4
_MAX_FETCHING = 1024
_SPARE_FILES = 32
_FILES_A_LAYER = 3
"""Both types of the current version, and room for stragglers on the last."""


class CachedFile(NamedTuple):
    """The file has no name. It goes when the cache and every download have let go of it."""

    file: IO[bytes]
    size_bytes: int


class FileCache:
    def __init__(self, blobs: Blobs, folder: Path) -> None:
        self._blobs, self._folder = blobs, folder
        self._files = Memo(self._fetch, _SPARE_FILES)
        self._turns = asyncio.Semaphore(_FETCHES_AT_ONCE)
        self._fetching = 0

    async def get(self, name: str, layers: int) -> CachedFile:
        parsed = names.parse(name)
        if not (isinstance(parsed, names.VersionFileName) and parsed.kind in names.PUBLIC_KINDS):
            raise Refusal(Reason.NOT_FOUND, "no such file")
        self._files.size = _SPARE_FILES + _FILES_A_LAYER * layers
        return await self._files(name)

    async def _fetch(self, name: str) -> CachedFile:
        if self._fetching >= _MAX_FETCHING:
            raise Refusal(Reason.OVERLOADED, "too many files are being fetched")
        self._fetching += 1
        try:
            async with self._turns:
                return await asyncio.to_thread(self._write, await self._blobs.get(name))
        except Missing:
            raise Refusal(Reason.NOT_FOUND, "no such file") from None
        except OSError as error:
            raise Refusal(
                Reason.OVERLOADED, f"this server's scratch disk failed: {error.strerror}", 5
            ) from None
        finally:
            self._fetching -= 1

    def _write(self, data: names.Bytes) -> CachedFile:
        file = tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115
        file.write(data)
        file.flush()
        return CachedFile(file, len(data))
