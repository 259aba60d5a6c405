"""Makes the next reader of a ledger's files see what the disk holds.

After a failed `fsync`, Linux keeps the pages that it could not write, and marks them clean. A program that
starts again then reads a whole log, appends to it, and loses all from the hole on at the next power cut.
"""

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
