"""Finds the last entry of a stopped etcd member's log, which etcd itself tells only once it has a quorum."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from layerfold.storage.messages import Position

_ENTRY, _SNAPSHOT = 2, 5


def last_position(folder: Path) -> Position | None:
    """None if there is no log, and `OSError` if it cannot be read. Checksums are left to etcd."""
    try:
        paths = [path for path in (folder / "member/wal").iterdir() if path.suffix == ".wal"]
    except (FileNotFoundError, NotADirectoryError):
        return None
    return next(filter(None, (_end_of(path.read_bytes()) for path in sorted(paths, reverse=True))), None)


def _end_of(log: bytes) -> Position | None:
    position = None
    with contextlib.suppress(LookupError):  # A torn or damaged record ends the log.
        for record in _records(memoryview(log)):
            numbers, payload = _fields(record)
            if numbers.get(1) == _ENTRY:
                entry = _fields(payload)[0]
                position = Position(entry[2], entry[3])
            elif numbers.get(1) == _SNAPSHOT and (snapshot := _fields(payload)[0]).get(1):
                # A leader's snapshot replaces the log. The member's own lies behind the log's end.
                taken = Position(snapshot[2], snapshot[1])
                position = max(position, taken) if position else taken
    return position


def _records(log: memoryview) -> Iterator[memoryview]:
    """Each has an 8-byte header: 7 bytes of length, and one that gives the padding."""
    offset = 0
    while size := int.from_bytes(log[offset : offset + 7], "little"):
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
