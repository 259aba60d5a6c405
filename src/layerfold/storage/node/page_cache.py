"""Makes a reader of a ledger's files see what the disk holds.

After a failed `fsync`, Linux keeps the pages that it could not write, and marks them clean. A program that
starts again then reads a whole log, appends to it, and loses all from the hole on at the next power cut.
"""

import errno
import fcntl
import mmap
import os
from collections.abc import Iterable
from pathlib import Path


def drop(paths: Iterable[Path]) -> None:
    """The pages that a program has mapped stay."""
    if not hasattr(os, "posix_fadvise"):
        return
    for path in paths:
        with path.open("rb") as file:
            os.fsync(file.fileno())  # Dirty pages would stay.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_past(descriptor: int, count: int, offset: int) -> bytes:
    """As `os.pread`, even of pages that a program has mapped, where the file system has direct reads."""
    flags, lead = fcntl.fcntl(descriptor, fcntl.F_GETFL), offset % mmap.PAGESIZE
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | getattr(os, "O_DIRECT", 0))
        with mmap.mmap(-1, lead + count + -(lead + count) % mmap.PAGESIZE) as aligned:
            return aligned[lead : min(lead + count, os.preadv(descriptor, [aligned], offset - lead))]
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    return os.pread(descriptor, count, offset)
