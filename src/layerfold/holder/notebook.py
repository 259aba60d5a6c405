"""A copy on disk of what each shelf has checked, so that a restart need not hear the round again.

Nothing rests on it. It is never synced, and aggregators send whatever it has lost. Each page is sealed under
the round's box key, so the disk can change nothing unseen, and the pages are useless once that key is gone.
journal/holders-keep-what-they-checked.md has the reasons.
"""

import contextlib
import logging
import os
import shutil
import struct
import time
from collections.abc import Collection, Iterator
from pathlib import Path

from layerfold.errors import Lost
from layerfold.support import logs
from layerfold.trust.seal import Seal, sealed_bytes

logger = logging.getLogger(__name__)

FOLDER_NAME = "heard"
_LENGTH = struct.Struct("<I")
_MOST_PAGE_BYTES = 64 << 20
_KEPT_FREE_BYTES = 256 << 20
"""Of the disk, for the votes."""
UNUSED_S = 86_400


class Notebook:
    """One file for each round's terms. Call it on one thread at a time. No call fails."""

    def __init__(self, data_dir: Path) -> None:
        self._folder = data_dir / FOLDER_NAME
        self._is_failing = False

    def append(self, terms: bytes, seal: Seal, page: bytes) -> None:
        record = memoryview(bytearray(_LENGTH.size + (size_bytes := sealed_bytes(len(page)))))
        _LENGTH.pack_into(record, 0, size_bytes)
        seal.close(page, record[_LENGTH.size :])
        try:
            self._folder.mkdir(0o700, exist_ok=True)
            if shutil.disk_usage(self._folder).free < _KEPT_FREE_BYTES + size_bytes:
                raise OSError(f"the disk has less than {_KEPT_FREE_BYTES >> 20} MB free")
            with (self._folder / terms.hex()).open("ab") as file:
                file.write(record)
            self._is_failing = False
        except OSError as error:
            if not self._is_failing:
                logs.event(logger, "shares_not_saved", logging.WARNING, why=str(error))
            self._is_failing = True

    def pages(self, terms: bytes, seal: Seal) -> Iterator[memoryview]:
        """Up to the first that is damaged. The file is cut there, so that later pages can be read."""
        with contextlib.suppress(OSError), (self._folder / terms.hex()).open("r+b") as file:
            end = 0
            with contextlib.suppress(Lost, struct.error):
                while (
                    sealed_bytes(1)
                    <= (size := _LENGTH.unpack(file.read(_LENGTH.size))[0])
                    <= _MOST_PAGE_BYTES
                ):
                    if len(sealed := file.read(size)) < size:
                        break
                    yield seal.open(sealed, lambda size_bytes: memoryview(bytearray(size_bytes)))
                    end = file.tell()
            file.truncate(end)

    def drop(self, terms: bytes) -> None:
        with contextlib.suppress(OSError):
            (self._folder / terms.hex()).unlink()

    def drop_unused(self, in_use: Collection[bytes]) -> None:
        """Those of rounds that were published while the holder was down."""
        kept = {terms.hex() for terms in in_use}
        with contextlib.suppress(OSError), os.scandir(self._folder) as entries:
            for entry in entries:
                if entry.name not in kept and abs(time.time() - entry.stat().st_mtime) > UNUSED_S:
                    os.unlink(entry)
