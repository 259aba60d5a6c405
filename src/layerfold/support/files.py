"""Writes that a crash or a second run cannot leave half done, and files on no disk."""

import ctypes
import errno
import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from layerfold.support import drafts

_MFD_CLOEXEC = 1


def in_memory(name: str) -> int:
    """A descriptor. Pythons built against an old C library, such as conda's, lack `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return descriptor


@contextmanager
def _opened(path: Path | str) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_directory(path: Path | str) -> None:
    with _opened(path) as descriptor:
        os.fsync(descriptor)


def make_directory(path: Path, mode: int = 0o777) -> None:
    """With its parents, and so that a power cut leaves them."""
    if not path.is_dir():
        make_directory(path.parent)
        path.mkdir(mode, exist_ok=True)
        sync_directory(path.parent)


def write(
    path: Path,
    data: bytes | bytearray | memoryview | list[memoryview],
    *,
    secret: bool = False,
    synced: bool = True,
    syncs_name: bool = True,
) -> None:
    """A secret is for its owner alone, and raises `FileExistsError` rather than replace another.

    Unless it is `synced`, a power cut can still leave the file short. Whoever writes many files may turn
    `syncs_name` off, and call `sync_directory` once after them.
    """
    make_directory(path.parent)
    with drafts.file(path.parent) as (draft, file):
        file.writelines(data if isinstance(data, list) else [data])
        draft.chmod(0o600 if secret else 0o644)
        file.flush()
        if synced:
            os.fsync(file.fileno())
        if secret:
            _rename_unless_taken(draft, path)
        else:
            draft.replace(path)
    if synced and syncs_name:
        sync_directory(path.parent)


def _rename_unless_taken(draft: Path, path: Path) -> None:
    """A hard link would need no lock, but exFAT has none, and offline keys are kept on such disks."""
    with _opened(path.parent) as folder:
        fcntl.flock(folder, fcntl.LOCK_EX)
        if os.path.lexists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(path))
        draft.replace(path)
