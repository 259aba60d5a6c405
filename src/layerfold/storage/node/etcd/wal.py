"""An etcd member's log. etcd tells where that ends, and commits it, only once it has a quorum.

Every reader here passes over what etcd 3.5 passes over when it starts:

- a file in `wal/` that is not named as a log;
- a torn record, and all that follows it;
- a snapshot, unless the log both records and commits it. etcd writes the snapshot's file, then the record and
  then the state that commits it, and a crash may come between any two.
"""

import contextlib
import itertools
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from layerfold.storage.messages import Position
from layerfold.support import files

_IDENTITY, _ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = 1, 2, 3, 4, 5
_SECTOR_BYTES = 512
_FENCE_TERMS, _ATTEMPT_TERMS, _RESCUE_TERMS = 1 << 10, 1 << 24, 1 << 52
"""A rescue must pass every fence that its log has missed."""
_OF_MEMBERS = 1
_LOG_NAME = re.compile(r"[0-9a-f]{16}-[0-9a-f]{16}\.wal")
"""The file's number, and that of its first entry."""


class Change(NamedTuple):
    """Of the members: Raft's `ConfChange`."""

    entry: int
    kind: int
    member_id: int
    context: bytes


class Identity(NamedTuple):
    """etcd's own numbers."""

    member: int
    cluster: int


class Tail(NamedTuple):
    end: Position
    committed: int
    """By the log's own note, which is as far as etcd applies it without a leader."""
    changes: list[Change]


class _Part(NamedTuple):
    """What one of the log's files says."""

    last_entry: Position | None
    committed: int | None
    snapshots: list[Position]


def log_files(folder: Path) -> list[Path]:
    """Oldest first. `OSError` if they cannot be listed."""
    try:
        return sorted(path for path in (folder / "member/wal").iterdir() if _LOG_NAME.fullmatch(path.name))
    except (FileNotFoundError, NotADirectoryError):
        return []


def last_position(folder: Path) -> Position | None:
    """The last entry that etcd would keep. None if there is none, and `OSError` if the log cannot be read.

    Damage that does not look like a torn write is left to etcd, which refuses to start.
    """
    return _end_of(_newest_first(folder))


def whole_bytes(path: Path) -> int:
    return _whole_part(path.read_bytes())[0]


def sound_position(folder: Path) -> Position | None:
    """The last entry before any record whose checksum fails. Each file goes on from the one before."""
    parts = list[_Part]()
    checksum = None
    for path in log_files(folder):
        log, size_bytes = path.read_bytes(), 0
        with contextlib.suppress(LookupError):
            for record in _records(memoryview(log)):
                numbers, payload = _fields(record)
                if checksum is None and numbers[1] == _CHECKSUM:
                    checksum = numbers[2]
                if numbers[2] != (expected := _crc32c(payload, checksum or 0)):
                    break
                size_bytes, checksum = size_bytes + 8 + len(record) + -len(record) % 8, expected
        parts.append(_part_of(memoryview(log)[:size_bytes]))
    return _end_of(reversed(parts))


def is_sound_snapshot(content: bytes) -> bool:
    try:
        numbers, payload = _fields(memoryview(content))
    except LookupError:
        return False
    return numbers.get(1) == _crc32c(payload, 0)


def loadable_snapshots(folder: Path) -> Iterator[tuple[Position, Path]]:
    """The snapshots that the log records and commits, newest first. A file may be damaged or gone."""
    committed = None
    has_any = any(folder.glob("member/snap/*.snap"))
    for part in _newest_first(folder) if has_any else ():
        committed = part.committed if committed is None else committed
        for taken in sorted(part.snapshots, reverse=True):
            if taken.entry <= (committed or 0):
                yield taken, folder / f"member/snap/{taken.term:016x}-{taken.entry:016x}.snap"


def last_snapshot(folder: Path) -> tuple[Position, bytes] | None:
    """Where the snapshot that etcd would load was taken, and its list of members."""
    for taken, path in loadable_snapshots(folder):
        with contextlib.suppress(FileNotFoundError):
            if is_sound_snapshot(content := path.read_bytes()):
                return taken, bytes(_fields(_fields(memoryview(content))[1])[1])
    return None


def tail_after(folder: Path, snapshot: Position) -> Tail:
    """A file's name ends in the number of its first entry. An entry replaces any from its own number on."""
    starts = {path: int(path.stem[-16:], 16) for path in log_files(folder)}
    first = max((start for start in starts.values() if start <= snapshot.entry), default=None)
    if starts and first is None:
        raise LookupError("the log begins after its last sound snapshot")
    end, committed, changes = snapshot, snapshot.entry, list[Change]()
    for path in (path for path, start in starts.items() if start >= (first or 0)):
        log = path.read_bytes()
        for numbers, payload in map(_fields, _records(memoryview(log)[: _whole_part(log)[0]])):
            if numbers.get(1) == _STATE:
                committed = max(committed, _fields(payload)[0].get(3, 0))
            elif numbers.get(1) == _ENTRY:
                entry, data = _fields(payload)
                end = max(snapshot, Position(entry[2], entry[3]))
                while changes and changes[-1].entry >= entry[3]:
                    changes.pop()
                if entry.get(1) == _OF_MEMBERS and entry[3] > snapshot.entry:
                    change, context = _fields(data)
                    changes.append(Change(entry[3], change[2], change[3], bytes(context)))
    return Tail(end, committed, changes)


def identity_in(folder: Path) -> Identity:
    """It is the second record of every file. `LookupError` or `ValueError` if that is missing or damaged."""
    with max(log_files(folder)).open("rb") as file:
        first, second = map(_fields, itertools.islice(_records(memoryview(file.read(_SECTOR_BYTES))), 2))
    if second[0] != {1: _IDENTITY, 2: _crc32c(second[1], first[0][2])}:
        raise LookupError("the head of its log is damaged")
    numbers = _fields(second[1])[0]
    return Identity(numbers[1], numbers[2])


def begin(folder: Path, identity: Identity) -> None:
    """Write the log with no entry that an empty etcd would, once it had asked every peer.

    It waits for a frozen peer with no time limit, and exits if the first to answer has an old list of
    members. On this log it asks nobody, and waits for the leader's call.
    """
    path, log, checksum = folder / f"member/wal/{0:016x}-{0:016x}.wal", b"", 0
    for kind, payload in ((_CHECKSUM, b""), (_IDENTITY, _named(identity)), (_SNAPSHOT, b"\x08\0\x10\0")):
        log += _framed(kind, payload, checksum := _crc32c(payload, checksum))
    for directory in reversed(path.parents[:3]):
        directory.mkdir(0o700)
        files.sync_directory(directory.parent)
    files.write(path, log)


def adopt(folder: Path, member: int) -> None:
    """Make another member's log this member's. `LookupError` if it is damaged, which that would hide."""
    named = _named(identity_in(folder)._replace(member=member))
    old_sum = None
    new_sum = 0
    for path in log_files(folder):
        frames = []
        for numbers, payload in map(_fields, _records(memoryview(path.read_bytes()))):
            if old_sum is None:  # The first file's checksums go on from one that has been deleted.
                old_sum = new_sum = numbers[2]
            if numbers[2] != (old_sum := _crc32c(payload, old_sum)):
                raise LookupError("a checksum of the log fails")
            content = named if numbers[1] == _IDENTITY else bytes(payload)
            frames.append(_framed(numbers[1], content, new_sum := _crc32c(content, new_sum)))
        files.write(path, b"".join(frames))


def _named(identity: Identity) -> bytes:
    return b"\x08%b\x10%b" % (_as_varint(identity.member), _as_varint(identity.cluster))


def note_as_committed(folder: Path, entry: int) -> None:
    """Up to this entry. The term rises by one, since the note holds no vote."""
    _move_on(folder, 0, entry)


def commit_all(folder: Path, began_from: Position) -> None:
    """Note in the log that all of it is committed, and move to a term that no other member has reached.

    After a crash the log's own note lags, even behind what the database has applied. If a rescue was
    cut short, `began_from` is where the log ended before that.
    """
    term, index = last_position(folder) or Position(0, 0)
    # Once the new history had passed an ignored snapshot, etcd would load that, with its old members.
    loadable = {path for _, path in loadable_snapshots(folder)}
    if ignored := set(folder.glob("member/snap/*.snap")) - loadable:
        for path in ignored:
            path.unlink()
        files.sync_directory(folder / "member/snap")
    _move_on(folder, max(term + _ATTEMPT_TERMS, began_from.term + _RESCUE_TERMS), index)


def fence(folder: Path, barrier: Position) -> None:
    """Move to a term beyond every election that had begun when this entry was committed.

    An election raises the term by one, and needs a majority's pre-vote. A later entry gives a later fence.
    """
    _move_on(folder, barrier.term + barrier.entry * _FENCE_TERMS)


def _move_on(folder: Path, term: int, committed: int = 0) -> None:
    """Append Raft's hard state, with no vote."""
    with max(log_files(folder)).open("r+b", buffering=0) as file:
        size_bytes, checksum = _whole_part(log := file.read())
        noted = _last_state(memoryview(log)[:size_bytes])
        term, committed = max(term, noted.get(1, 0) + 1), committed or noted.get(3, 0)
        file.truncate(size_bytes)
        state = b"\x08%b\x18%b" % (_as_varint(term), _as_varint(committed))
        os.pwrite(file.fileno(), _framed(_STATE, state, _crc32c(state, checksum)), size_bytes)
        os.fsync(file.fileno())


def _framed(kind: int, payload: bytes, checksum: int) -> bytes:
    record = b"\x08%c\x10%b\x1a%b%b" % (kind, _as_varint(checksum), _as_varint(len(payload)), payload)
    padding = -len(record) % 8
    return len(record).to_bytes(7, "little") + bytes([padding and 0x80 | padding]) + record + bytes(padding)


def _last_state(log: memoryview) -> dict[int, int]:
    """Each of the log's files begins with one."""
    states = [payload for numbers, payload in map(_fields, _records(log)) if numbers.get(1) == _STATE]
    return _fields(states[-1])[0] if states else {}


def _whole_part(log: bytes) -> tuple[int, int]:
    """Its size and its last checksum. As for etcd, a record is torn if a sector of zeros has spoiled it."""
    size_bytes = checksum = 0
    with contextlib.suppress(LookupError):
        for record in map(bytes, _records(memoryview(log))):
            numbers, payload = _fields(memoryview(record))
            may_be_torn = size_bytes and (record[-1] == 0 or bytes(_SECTOR_BYTES) in record)
            if may_be_torn and not (payload and numbers.get(2) == _crc32c(payload, checksum)):
                break
            size_bytes = size_bytes + 8 + len(record) + -len(record) % 8
            checksum = numbers.get(2, 0)
    return size_bytes, checksum


def _crc32c(data: bytes | memoryview, checksum: int) -> int:
    from layerfold.storage.coding import isal  # NumPy is slow to import.

    return isal.crc32c(bytes(data), checksum)


def _as_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _as_varint(value >> 7)


def _newest_first(folder: Path) -> Iterator[_Part]:
    for path in reversed(log_files(folder)):
        log = path.read_bytes()
        yield _part_of(memoryview(log)[: _whole_part(log)[0]])


def _part_of(log: memoryview) -> _Part:
    last_entry = None
    committed = None
    snapshots = list[Position]()
    with contextlib.suppress(LookupError):  # A damaged record ends the log.
        for numbers, payload in map(_fields, _records(log)):
            if numbers.get(1) == _ENTRY:
                entry = _fields(payload)[0]
                last_entry = Position(entry[2], entry[3])
            elif numbers.get(1) == _STATE:
                committed = _fields(payload)[0].get(3, 0)
            elif numbers.get(1) == _SNAPSHOT and (snapshot := _fields(payload)[0]).get(1):
                snapshots.append(Position(snapshot[2], snapshot[1]))
    return _Part(last_entry, committed, snapshots)


def _end_of(newest_first: Iterable[_Part]) -> Position | None:
    """A leader's snapshot replaces the log. The member's own lies behind the log's end."""
    ends = list[Position]()
    committed = None
    for part in newest_first:
        committed = part.committed if committed is None else committed
        ends += [taken for taken in part.snapshots if taken.entry <= (committed or 0)]
        if part.last_entry:
            return max([part.last_entry, *ends])
    return max(ends, default=None)


def _records(log: memoryview) -> Iterator[memoryview]:
    """Each has an 8-byte header: 7 bytes of length, and one that gives the padding."""
    offset = 0
    while size := int.from_bytes(log[offset : offset + 7], "little"):
        if offset + 8 + size + -size % 8 > len(log):  # A full disk cut it short, and etcd will drop it.
            return
        yield log[offset + 8 : offset + 8 + size]
        offset += 8 + size + (log[offset + 7] & 7)


def _fields(message: memoryview) -> tuple[dict[int, int], memoryview]:
    """A protobuf message's numbers by field, up to its first run of bytes, and that run."""
    numbers, offset = dict[int, int](), 0
    while offset < len(message):
        tag, offset = _varint(message, offset)
        value, offset = _varint(message, offset)
        if tag & 7:
            return numbers, message[offset : offset + value]
        numbers[tag >> 3] = value
    return numbers, message[:0]


def _varint(message: memoryview, offset: int) -> tuple[int, int]:
    value = 0
    for index in range(10):
        byte = message[offset + index]
        value |= (byte & 127) << (7 * index)
        if byte < 128:
            return value, offset + index + 1
    raise IndexError
