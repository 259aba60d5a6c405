"""Writes that a crash or a second run cannot leave half done."""

import os
import tempfile
from pathlib import Path


def sync_directory(path: Path | str) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write(
    path: Path, data: bytes | bytearray | memoryview, *, secret: bool = False, synced: bool = True
) -> None:
    """A secret is for its owner alone, and raises `FileExistsError` rather than replace another.

    Unless it is `synced`, a power cut can still leave the file short.
    """
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
        draft = Path(scratch, path.name)
        with draft.open("wb") as file:
            file.write(data)
            if synced:
                file.flush()
                os.fsync(file.fileno())
        draft.chmod(0o600 if secret else 0o644)
        if secret:
            path.hardlink_to(draft)
        else:
            draft.replace(path)
    if synced:
        sync_directory(path.parent)
