"""A node's blobs and pieces of blobs on its disk. Nothing else touches those files."""

import contextlib
import errno
import fcntl
import io
import math
import mmap
import os
import re
import secrets
import shutil
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar, cast

from layerfold.errors import LayerfoldError
from layerfold.protocol import names
from layerfold.storage import messages
from layerfold.storage.coding import pieces
from layerfold.storage.node.earmarks import Room, Sizes, require, whole_blocks
from layerfold.support import xxh3
from layerfold.support.files import sync_directory
from layerfold.support.pages import huge_buffer

T = TypeVar("T")
Fill = Callable[[memoryview, xxh3.Hashing | None], None]
"""Writes the next bytes, and gives them to the hash while they are in the processor's cache."""
Admit = Callable[[Sizes, Room], None]
"""Raises `Refused` unless those files may take their part of that room."""

CHUNK_BYTES = 4 << 20
RESERVE_BYTES = 256 << 20
"""Left free for the ledger, which would die on a full disk."""
RESERVE_FILES = 256
"""The same in inodes."""
MOVED = "data_dir is no longer the folder that this node started on"
IDLE_BUFFERS = 8
MAX_SPARES = 32
SPARE_S = 5.0
RELIST_S = 1.0
"""A sum that this process did not write may go unseen so long."""
_FOLDER = re.compile(r"v([0-9]+)(?:_([0-9a-f]+))?")
_DIRECT = getattr(os, "O_DIRECT", 0)
_DAMAGE = (errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
"""ext4 and XFS report a bad checksum as EBADMSG, and a bad structure as EUCLEAN."""
_NO_FAULT_OF_THE_FILE = (errno.ENOENT, errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class BadBlob(LayerfoldError):
    """Not a blob's name, or not the bytes that the name promises."""


class WrongBytes(BadBlob):
    """In a write."""


class _Spare(NamedTuple):
    """A deleted sum's file. Writing the next sum over it frees and allocates few blocks."""

    path: str
    size_bytes: int
    since_s: float


class Folder(NamedTuple):
    """Where the files lie that carry one version's number."""

    version: int
    scope: str = names.FIRST_SCOPE


def folder_of(stored: str) -> Folder | None:
    """None unless it is a version's file, or a piece of one."""
    parsed = pieces.parse_blob(stored)
    is_of_version = isinstance(parsed, names.VersionFileName)
    return Folder(parsed[0], names.unscoped(stored)[1]) if parsed and is_of_version else None


def _if_they_fit(files: Sizes, free: Room) -> None:
    require(free, Room.of([size_bytes for _, size_bytes in files]))


class Disk:
    """Sums lie in `sums/`, and version N's files in `vN/` or `vN_SCOPE/`, so each can be listed cheaply.

    A piece lies where its blob would. Paths are plain strings: `pathlib` is slow, and interns every name.
    """

    def __init__(self, root: Path) -> None:
        self.root = root
        self._incoming, self._sums = f"{root}/incoming", f"{root}/sums"
        self._buffers: deque[memoryview] = deque(maxlen=IDLE_BUFFERS)
        self._spares: list[_Spare] = []
        self._spares_lock = threading.Lock()
        self._promised = Room()
        """What the writes that are under way may take."""
        self._room_lock = threading.Lock()
        self._pinned: dict[str, int] = {}
        """A descriptor of each folder that `prepare` made sure of, so that no other can get its inode."""
        self._files_of_sums, self._index_lock = dict[str, frozenset[str]](), threading.Lock()
        """With many models, listing the folder for each read or deletion would take the whole node."""
        self._listed_s = -math.inf
        self._sum_sizes: dict[str, int] = {}
        self._room_of_sums: dict[tuple[str, int], Room] = {}
        self.set_aside: set[str] = set()
        """Blobs that failed their last check. Each stays until a sound copy replaces it, or it is garbage.

        The fault may be in the cable or the memory, and this may be the only copy.
        """

    def prepare(self) -> None:
        """A disk that has been used needs no write here, so one that is read-only still serves its blobs."""
        for folder in (self._incoming, self._sums):
            if not os.path.isdir(folder):
                os.makedirs(folder)
            self._pinned[folder] = os.open(folder, os.O_RDONLY)
        for name in os.listdir(self._incoming):
            with contextlib.suppress(OSError):  # It costs only its space, and `probe` shows a bad disk.
                os.unlink(f"{self._incoming}/{name}")
        sync_directory(self.root)
        sync_directory(self.root.parent)

    def close(self) -> None:
        while self._pinned:
            os.close(self._pinned.popitem()[1])

    def is_in_place(self) -> bool:
        """False once the folders have been removed, or a disk has been mounted over them or taken away."""
        try:
            pinned = list(self._pinned.items())
            return bool(pinned) and all(os.path.samestat(os.fstat(fd), os.stat(at)) for at, fd in pinned)
        except FileNotFoundError:
            return False

    def probe(self) -> None:
        """One real write, which may use the reserve."""
        descriptor = os.open(path := self._temporary(), os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.unlink(path)
            os.write(descriptor, b"probe")
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def write(self, sizes: Sizes, fill: Fill, are_checked: bool = False, admit: Admit = _if_they_fit) -> None:
        """Store these blobs durably. `fill` supplies their bytes in order, hashed here unless checked."""
        folders = [self._folder_of(name) for name, _ in sizes]
        temporaries, descriptors = list[str](), list[int]()
        try:
            with self._room_for(sizes, admit), self._buffer() as buffer:
                for name, size in sizes:
                    temporaries.append(self._take_spare(size) or self._temporary())
                    descriptors.append(_open_direct(temporaries[-1], os.O_WRONLY | os.O_CREAT))
                    _receive(descriptors[-1], None if are_checked else name, size, fill, buffer)
            # Syncing after the last write lets one journal commit serve the whole batch.
            for descriptor in descriptors:
                os.fsync(descriptor)
            for folder in (of_versions := set(folders) - {self._sums}):
                with contextlib.suppress(FileExistsError):
                    os.mkdir(folder)
            for temporary, folder, (name, _) in zip(temporaries, folders, sizes, strict=True):
                os.rename(temporary, f"{folder}/{name}")
                self.set_aside.discard(name)
                if folder == self._sums:
                    self._index(name)
        except BaseException:
            for temporary in temporaries:
                _remove(temporary)
            raise
        finally:
            for descriptor in descriptors:
                os.close(descriptor)
        for folder in set(folders):
            sync_directory(folder)
        if of_versions:
            sync_directory(self.root)
        if not self.is_in_place():
            raise OSError(errno.ESTALE, MOVED)

    def read(self, name: str) -> Iterator[memoryview]:
        """Unchecked chunks. Each is valid until the next is asked for."""
        with self._buffer() as buffer, io.FileIO(_open_direct(self.path_of(name), os.O_RDONLY)) as file:
            left = os.fstat(file.fileno()).st_size
            while left > 0 and (count := _directly(os.readv, file.fileno(), [buffer[: whole_blocks(left)]])):
                left -= count
                yield buffer[:count]

    def stored(self, blobs: Collection[str]) -> list[str]:
        """The names of the files that hold these blobs or their pieces."""
        wanted = set(blobs)
        sums = {blob for blob in wanted if self._folder_of(blob) == self._sums}
        if (now_s := time.monotonic()) >= self._listed_s + RELIST_S and sums and self._may_lack(sums):
            self.index_sums()
            self._listed_s = now_s
        indexed = (name for blob in sums for name in self._files_of_sums.get(blob, ()))
        found = [name for name in indexed if _is_listed(f"{self._sums}/{name}")]
        for folder in set(map(self._folder_of, wanted - sums)):
            found += [name for name in _listing(folder) if pieces.blob_of(name) in wanted]
        return found

    def index_sums(self) -> list[str]:
        for name in (listed := _listing(self._sums)):
            if name not in self._files_of_sums.get(pieces.blob_of(name), ()):
                self._index(name)
        return listed

    def room_of_sums(self, scope: str, round_number: int) -> Room:
        """What the sweep will free once that round is published."""
        return self._room_of_sums.get((scope, round_number), Room())

    def _may_lack(self, sums: Iterable[str]) -> bool:
        return self._listed_s == -math.inf or not all(map(self._files_of_sums.__contains__, sums))

    def size(self, name: str) -> int:
        """A blob that is set aside counts as absent, unless it reads well this time."""
        if name in self.set_aside and not self._is_sound(name):
            raise FileNotFoundError(errno.ENOENT, "set aside", name)
        self.set_aside.discard(name)
        return os.stat(self.path_of(name)).st_size

    def sizes(self, stored: Iterable[str]) -> dict[str, int]:
        """Of those that are here. One with a damaged inode is set aside."""
        found = {}
        for name in stored:
            try:
                found[name] = self.size(name)
            except OSError as error:
                if error.errno in _DAMAGE:
                    self.set_aside.add(name)
                elif error.errno != errno.ENOENT:
                    raise
        return found

    def load(self, name: str) -> bytes:
        with open(self.path_of(name), "rb") as file:
            data = file.read()
        if not names.matches(name, data):
            raise BadBlob(f"{name} is damaged")
        return data

    def set_aside_if_damaged(self, name: str) -> bool:
        """Return whether this check is the one that set it aside."""
        if name in self.set_aside or self._is_sound(name) is not False:
            return False
        self.set_aside.add(name)
        try:
            os.stat(self.path_of(name))
        except FileNotFoundError:
            self.set_aside.discard(name)  # It was deleted, and written over, while it was being read.
        except OSError:
            pass  # Its inode is what is damaged.
        return name in self.set_aside

    def _is_sound(self, name: str) -> bool | None:
        """None if the read failed in a way that says nothing about the bytes."""
        hasher = names.hasher_for(name)
        try:
            for chunk in self.read(name):
                hasher.update(chunk)
        except OSError as error:
            if error.errno in _NO_FAULT_OF_THE_FILE:
                return None
        return name.endswith(hasher.hexdigest())

    def delete(self, blobs: Collection[str]) -> None:
        self.delete_files(self.stored(blobs))

    def delete_files(self, stored: Iterable[str]) -> None:
        """One who is still reading a sum may get other bytes, which the hash in its name gives away."""
        for name in stored:
            path = f"{(folder := self._folder_of(name))}/{name}"
            try:
                status = os.stat(path)
                # A second link is somebody's snapshot.
                if folder == self._sums and status.st_nlink == 1 and name not in self.set_aside:
                    self._keep_spare(path, status.st_size)
                else:
                    os.unlink(path)
            except OSError as error:
                # Only fsck can remove a damaged inode. Nothing needs it, and the rest must still go.
                if error.errno not in (errno.ENOENT, *_DAMAGE):
                    raise
            self.set_aside.discard(name)
            self._index(name)
        self.drop_old_spares()

    def drop_old_spares(self) -> None:
        self.drop_spares(time.monotonic() - SPARE_S)

    def drop_spares(self, oldest_s: float = math.inf) -> None:
        with self._spares_lock:
            count = max(len(self._spares) - MAX_SPARES, sum(s.since_s < oldest_s for s in self._spares))
            dropped, self._spares = self._spares[:count], self._spares[count:]
        for spare in dropped:
            _remove(spare.path)

    def names(self, folder: Folder | None) -> set[str]:
        """With None, every model's sums."""
        return {name for name in _listing(self._folder(folder)) if pieces.parse_blob(name)}

    def sums_of(self, scope: str) -> set[str]:
        mark = f"_{scope}"
        own = (name for name in _listing(self._sums) if (mark in name) == bool(scope))
        return set(filter(pieces.parse_blob, own))

    def folders(self) -> list[Folder]:
        found = map(_FOLDER.fullmatch, os.listdir(self.root))
        return sorted(Folder(int(one[1]), one[2] or names.FIRST_SCOPE) for one in found if one)

    def published(self, kind: str = "published", version: int | None = None) -> list[str]:
        """Of every model."""
        folders = ["v*"] if version is None else [f"v{version}", f"v{version}_*"]
        return [path.name for folder in folders for path in self.root.glob(f"{folder}/v*-{kind}[._]*")]

    def prune(self, folder: Folder) -> None:
        """Remove it if it is empty."""
        with contextlib.suppress(OSError):
            os.rmdir(self._folder(folder))

    def free_bytes(self) -> int:
        return shutil.disk_usage(self.root).free

    def free_files(self) -> int | None:
        """None on a file system that has no limit on inodes."""
        found = os.statvfs(self.root)
        return found.f_favail if found.f_files else None

    @contextlib.contextmanager
    def _room_for(self, sizes: Sizes, admit: Admit) -> Iterator[None]:
        wanted = Room.of([size_bytes for _, size_bytes in sizes])
        with self._room_lock:
            free = Room(self.free_bytes(), sys.maxsize if (files := self.free_files()) is None else files)
            admit(sizes, free.minus(Room(RESERVE_BYTES, RESERVE_FILES)).minus(self._promised))
            self._promised = self._promised.plus(wanted)
        try:
            yield
        finally:
            with self._room_lock:
                self._promised = self._promised.minus(wanted)

    def _index(self, name: str) -> None:
        """After any change to that file. A write and a deletion may call in either order."""
        with self._index_lock:
            is_here = _is_listed(f"{self._sums}/{name}")
            files = self._files_of_sums.get(blob := pieces.blob_of(name), frozenset())
            if files := files | {name} if is_here else files - {name}:
                self._files_of_sums[blob] = files
            else:
                self._files_of_sums.pop(blob, None)
            self._count_sum(name)

    def _count_sum(self, name: str) -> None:
        if not isinstance(commit := pieces.parse_blob(name), names.SumName):
            return
        room = self._room_of_sums.get(key := (names.unscoped(name)[1], commit.round), Room())
        if name in self._sum_sizes:
            room = room.minus(Room.of([self._sum_sizes.pop(name)]))
        with contextlib.suppress(OSError):
            if (status := os.lstat(f"{self._sums}/{name}")).st_nlink == 1:  # A snapshot's link keeps it.
                self._sum_sizes[name] = status.st_size
                room = room.plus(Room.of([status.st_size]))
        self._room_of_sums[key] = room
        if not room.files:
            del self._room_of_sums[key]

    def _temporary(self) -> str:
        return f"{self._incoming}/{secrets.token_hex(8)}"

    def _keep_spare(self, path: str, size_bytes: int) -> None:
        try:
            os.rename(path, moved := self._temporary())
        except OSError:
            return os.unlink(path)  # A full disk may have no room even for a name.
        with self._spares_lock:
            self._spares.append(_Spare(moved, size_bytes, time.monotonic()))

    def _take_spare(self, size_bytes: int) -> str | None:
        with self._spares_lock:
            alike = [spare for spare in self._spares if size_bytes / 2 <= spare.size_bytes <= 2 * size_bytes]
            if alike:
                self._spares.remove(spare := min(alike, key=lambda one: abs(one.size_bytes - size_bytes)))
                return spare.path
        return None

    @contextlib.contextmanager
    def _buffer(self) -> Iterator[memoryview]:
        """Page-aligned for O_DIRECT, and reused because fresh pages are slow."""
        try:
            buffer = self._buffers.pop()
        except IndexError:
            buffer = huge_buffer(CHUNK_BYTES)
            if hasattr(mmap, "MADV_DONTFORK"):
                # Starting etcd forks, and open(2) forbids that during direct I/O on memory that is copied.
                cast(mmap.mmap, buffer.obj).madvise(mmap.MADV_DONTFORK)
        try:
            yield buffer
        finally:
            self._buffers.append(buffer)

    def _folder(self, folder: Folder | None) -> str:
        if folder is None:
            return self._sums
        return f"{self.root}/v{folder.version}" + (f"_{folder.scope}" if folder.scope else "")

    def _folder_of(self, name: str) -> str:
        if (parsed := pieces.parse_blob(name)) is None:
            raise BadBlob(f"not a blob's name: {name[:200]!r}")
        return self._sums if isinstance(parsed, names.SumName) else self._folder(folder_of(name))

    def path_of(self, name: str) -> str:
        return f"{self._folder_of(name)}/{name}"


def _receive(descriptor: int, must_match: str | None, size: int, fill: Fill, buffer: memoryview) -> None:
    """XXH3 is faster than memory, so it is given the bytes as they come. BLAKE3 would gain little by that."""
    is_xxh3 = len((must_match or "").rpartition(".")[2]) == xxh3.DIGITS
    hasher = names.hasher_for(must_match) if must_match and not is_xxh3 else None
    with xxh3.Hashing() if is_xxh3 else contextlib.nullcontext() as hashing:
        for offset in range(0, size, len(buffer)):
            chunk = buffer[: size - offset]
            fill(chunk, hashing)
            if hasher:
                hasher.update(chunk)
            padded = buffer[: whole_blocks(len(chunk))]
            if _directly(os.write, descriptor, padded) < len(padded):
                raise OSError(errno.ENOSPC, messages.FULL)
        if must_match and (used := hashing or hasher) and not must_match.endswith(used.hexdigest()):
            raise WrongBytes(f"the bytes sent for {must_match} have another hash")
    os.ftruncate(descriptor, size)


def _is_listed(path: str) -> bool:
    """Even with a damaged inode."""
    try:
        os.lstat(path)
    except OSError as error:
        return error.errno != errno.ENOENT
    return True


def _listing(folder: str) -> list[str]:
    """A damaged folder holds nothing, so what should be in it is missed."""
    try:
        return os.listdir(folder)
    except OSError as error:
        if error.errno not in (errno.ENOENT, *_DAMAGE):
            raise
        return []


def _remove(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.unlink(path)


def _directly(move: Callable[[int, T], int], descriptor: int, memory: T) -> int:
    """A filesystem may open a file for direct I/O, and then refuse blocks of our size. Use its cache then."""
    try:
        return move(descriptor, memory)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags & ~_DIRECT)
    return move(descriptor, memory)


def _open_direct(path: str, flags: int) -> int:
    """Bypass the page cache where the filesystem can: filling it costs more than all the rest."""
    try:
        return os.open(path, flags | _DIRECT, 0o600)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return os.open(path, flags, 0o600)
