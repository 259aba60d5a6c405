"""Unfinished files and folders, none of which outlasts its process for long.

A draft is a file that its process keeps locked, with perhaps a folder beside it. One that nobody has locked
is a dead run's, and the next process that makes a draft in that place removes it.
"""

import contextlib
import fcntl
import functools
import os
import re
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

_PREFIX, _FOLDER = ".layerfold-draft-", ".folder"
_NAME = re.compile(rf"({re.escape(_PREFIX)}\w+)({re.escape(_FOLDER)})?")
_ATTEMPTS = 10
_PLACES_REMEMBERED = 256

_own: set[Path] = set()


def is_draft(name: str) -> bool:
    return bool(_NAME.fullmatch(name))


@contextlib.contextmanager
def file(place: Path) -> Iterator[tuple[Path, BinaryIO]]:
    """A new file in that folder, for its owner alone. It is removed unless the block renames it."""
    _clear_once(place)
    path, opened = _create(place)
    _own.add(path)
    try:
        with opened:
            try:
                yield path, opened
            finally:
                _unlink(path)
    finally:
        _own.discard(path)


@contextlib.contextmanager
def folder(place: Path | None = None) -> Iterator[Path]:
    """A new folder for its owner alone, by default among the system's temporary files."""
    with file(place or Path(tempfile.gettempdir())) as (lock, _):
        _folder_of(lock).mkdir(0o700)
        try:
            yield _folder_of(lock)
        finally:
            shutil.rmtree(_folder_of(lock), ignore_errors=True)


def remove_own() -> None:
    """For a process that a signal is about to end."""
    for path in list(_own):
        _remove(path)


def clear(place: Path) -> None:
    """Remove the drafts that this user's dead runs left in that folder. It needs no free space."""
    with contextlib.suppress(OSError):  # A folder may take files, and not be listed.
        found = filter(None, map(_NAME.fullmatch, os.listdir(place)))
        for path in {place / match[1] for match in found} - _own:
            with contextlib.suppress(OSError):
                _remove_if_dead(path)


_clear_once = functools.lru_cache(_PLACES_REMEMBERED)(clear)


def _remove_if_dead(path: Path) -> None:
    if not os.path.lexists(path):  # Its thread wrote on while a signal's handler removed it.
        if _folder_of(path).lstat().st_uid == os.geteuid():
            _remove(path)
    elif path.lstat().st_uid == os.geteuid():
        with open(os.open(path, os.O_RDWR | os.O_NOFOLLOW), "rb") as lock:  # NFS locks only for a writer.
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            _remove(path)


def _create(place: Path) -> tuple[Path, BinaryIO]:
    """Until it is locked, another process can take a new draft for a dead one."""
    for _ in range(_ATTEMPTS):
        descriptor, name = tempfile.mkstemp(prefix=_PREFIX, dir=place)
        with contextlib.suppress(OSError):  # Where nothing can be locked, nothing is cleared either.
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        if os.path.lexists(name):
            return place / os.path.basename(name), open(descriptor, "wb")
        os.close(descriptor)
    raise FileNotFoundError(f"another program keeps removing new files in {place}")


def _folder_of(path: Path) -> Path:
    return path.with_name(path.name + _FOLDER)


def _remove(path: Path) -> None:
    shutil.rmtree(_folder_of(path), ignore_errors=True)
    _unlink(path)


def _unlink(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
