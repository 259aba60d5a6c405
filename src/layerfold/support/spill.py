"""Room for ciphertext that grows with a round's phones: spare memory while it lasts, and then files."""

import contextlib
import errno
import logging
import math
import mmap
import os
import tempfile
import threading
import weakref
from collections.abc import Iterable, Iterator

import numpy as np

from layerfold.errors import Unavailable
from layerfold.support import _mapped, logs, pages

logger = logging.getLogger(__name__)

_LEAST_BYTES = 256 << 10
"""Less is not worth a descriptor."""


class NoRoom(Unavailable):
    """The memory that the plan allows is taken, and no file can be used."""


class _File(mmap.mmap):
    """If the disk fails, this turns to zeros. Its readers find that out as they would any other damage."""

    _place: int | None = None

    def watched(self) -> memoryview:
        self._place = _mapped.watch(self)
        return memoryview(self)

    def __del__(self) -> None:
        if self._place is not None:
            _mapped.forget(self._place)


class _Room:
    def __init__(self) -> None:
        self.spare_bytes, self.folder = float("inf"), ""
        self.lock = threading.Lock()
        self.doubts = 0
        """While there are any, no file is used."""
        self.lent: dict[int, int] = {}
        """The size of each buffer in memory. One may go at any moment, also while the lock is held."""
        self.astray: dict[int, int] = {}
        """The same of those that should be files. They borrow the pool's room for a replay."""
        self.loan_bytes = float("inf")
        self.gathered: dict[int, int] = {}
        """The same of those that a close has in the pool."""
        self.gathering_bytes = math.inf
        self.failure: OSError | None = None
        self.failed_files = _mapped.failures()


_room = _Room()


def after(
    spare_bytes: float, folder: str | None, loan_bytes: float = 0, gathering_bytes: float = math.inf
) -> None:
    _room.gathering_bytes = gathering_bytes
    _room.spare_bytes, _room.folder, _room.loan_bytes = spare_bytes, folder or "", loan_bytes


def is_full() -> bool:
    """The disk has failed, and the pool can lend no more."""
    return sum(_room.astray.copy().values()) > _room.loan_bytes


def new_failure() -> OSError | None:
    """Why a file could not be made or used, if that has happened since the last call."""
    if _room.failed_files != (failed_files := _mapped.failures()):
        _room.failed_files, _room.failure = failed_files, OSError(errno.EIO, os.strerror(errno.EIO))
        distrust("a sum could not be read or written in this server's `scratch_dir`")
    failure = _room.failure
    _room.failure = None
    return failure


def is_a_file(view: memoryview) -> bool:
    return isinstance(view.obj, _File)


def distrust(why: str) -> None:
    """Until the process ends. A bad disk costs memory, as a full one does."""
    logs.event(logger, "spill_failed", logging.WARNING, why=why)
    with _room.lock:
        _room.doubts += 1


@contextlib.contextmanager
def avoided() -> Iterator[None]:
    with _room.lock:
        _room.doubts += 1
    try:
        yield
    finally:
        with _room.lock:
            _room.doubts -= 1


def steady(view: memoryview) -> memoryview:
    """A file may give other bytes at each read. So what is checked, and then used, must be a copy."""
    if not is_a_file(view):
        return view
    np.copyto(np.asarray(copy := pages.recycled_buffer(len(view))), np.asarray(view))  # It frees the GIL.
    let_go([view])
    return copy


def buffer(size_bytes: int) -> memoryview:
    """Not cleared. A full disk costs no update."""
    try:
        return _spare_or_file(size_bytes)
    except NoRoom:
        return _noted(_room.astray, pages.recycled_buffer(size_bytes))


def _spare_or_file(size_bytes: int) -> memoryview:
    with _room.lock:
        fits = sum(_room.lent.copy().values()) + size_bytes <= _room.spare_bytes
        if fits or size_bytes < _LEAST_BYTES:
            return _noted(_room.lent, pages.huge_buffer(size_bytes))
    try:
        if not _room.doubts:
            with tempfile.TemporaryFile(dir=_room.folder or None) as file:
                os.posix_fallocate(file.fileno(), 0, size_bytes)
                return _File(file.fileno(), size_bytes).watched()
    except OSError as error:
        logs.event(logger, "spill_failed", logging.WARNING, why=str(error))
        _room.failure = OSError(error.errno, error.strerror)  # Its traceback would keep the caller's sums.
    raise NoRoom("this server's memory is full, and it cannot use its scratch disk")


def _noted(sizes_bytes: dict[int, int], memory: memoryview) -> memoryview:
    sizes_bytes[id(memory.obj)] = memoryview(memory.obj).nbytes
    weakref.finalize(memory.obj, sizes_bytes.pop, id(memory.obj))
    return memory


def beyond_the_pool(size_bytes: int) -> memoryview:
    """For sums that a close gathers, which storage has too. The pool is tried first. Raises `NoRoom`."""
    if size_bytes < _LEAST_BYTES:
        return pages.recycled_buffer(size_bytes)
    with _room.lock:
        fits = sum(_room.gathered.copy().values()) + size_bytes <= _room.gathering_bytes
        if fits and (memory := pages.recycled_buffer(size_bytes, otherwise=lambda _: memoryview(b""))):
            return _noted(_room.gathered, memory)
    return _spare_or_file(size_bytes)


def let_go(views: Iterable[memoryview]) -> None:
    """Those that are files leave the process's memory until they are next used."""
    for view in views:
        if isinstance(view.obj, _File):
            view.obj.madvise(mmap.MADV_DONTNEED)
