"""Finds damage in the tree of a member's database, which is a bbolt file.

On such damage etcd may crash in any words, take all memory or hang, so how it ends proves nothing.
"""

import functools
import itertools
import mmap
import os
import struct
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from layerfold.storage.node import page_cache

_PAGE = struct.Struct("=QHHI")
"""Its number, its kind, its elements and the further pages that it takes."""
_META = struct.Struct("=8xI4xQ16xQQQ")
"""The size of a page, the root, the number of pages, the transaction and a checksum."""
_BRANCH, _LEAF = 1, 2
_ELEMENTS = {_BRANCH: struct.Struct("=IIQ"), _LEAF: struct.Struct("=IIII")}
_BUCKET = struct.Struct("=Q8x")
_APPLIED = b"consistent_index"
_BEYOND_ALL_KEYS = b"\xff" * 32
_TRIES = 20
WALK_EVERY_S = 10.0
REST_PER_WALK = 5000
"""A running member's tree is walked less often the larger it is, for this small a share of a core."""

_Read = Callable[[int, int], bytes]


class _Head(NamedTuple):
    transaction: int
    page_bytes: int
    root: int
    pages: int


class _Child(NamedTuple):
    """A page, and the keys between which its own lie."""

    number: int
    lowest: bytes = b""
    beyond: bytes = _BEYOND_ALL_KEYS


class _Damage(Exception):
    pass


class Watch:
    """Of one folder. A finding stands, since etcd can make a sound tree of the wrong keys."""

    def __init__(self, is_damaged: bool = False) -> None:
        self.is_damaged, self._due_s = is_damaged, 0.0

    @property
    def is_due(self) -> bool:
        return time.monotonic() >= self._due_s

    def look(self, path: Path, reads_disk: bool) -> bool:
        began_s = time.thread_time()
        try:
            return is_damaged(path, reads_disk) or self.is_damaged
        finally:
            if reads_disk:
                rest_s = max(WALK_EVERY_S, REST_PER_WALK * (time.thread_time() - began_s))
                self._due_s = time.monotonic() + rest_s


def is_damaged(path: Path, reads_disk: bool = False) -> bool:
    """False if there is none yet. `OSError` if it cannot be read.

    With `reads_disk`, the disk must also hold every page as the page cache has it. That costs a seek a page.
    """
    return _value_of(path, _APPLIED, reads_disk=reads_disk) is None


def applied_entry(path: Path) -> int | None:
    """The last entry of the log that it holds. None if it is damaged."""
    value = _value_of(path, _APPLIED)
    return None if value is None else int.from_bytes(value, "big")


def cluster_version(path: Path) -> str:
    """The line of etcd that its cluster last agreed on, such as 3.5.0. Empty if that is unknown."""
    return (_value_of(path, b"clusterVersion", checks_all=False) or b"").decode()


def _value_of(path: Path, key: bytes, checks_all: bool = True, reads_disk: bool = False) -> bytes | None:
    """None if the tree is damaged.

    A running member reuses the pages of a tree two commits later, so damage counts only if it made none
    meanwhile. A further try passes over the leaves that were sound, and so fits between two commits.
    """
    if not path.exists() or not path.stat().st_size:
        return b""
    wanted, sound_leaves = {key: b""}, set[_Child]()
    with path.open("rb") as file:
        read = functools.partial(os.pread, file.fileno())
        read_disk = functools.partial(page_cache.read_past, file.fileno())

        def read_page(count: int, offset: int) -> bytes:
            data = read(count, offset)
            _require(not reads_disk or count == _PAGE.size or data == read_disk(count, offset))
            return data

        for _ in range(_TRIES):
            if not (head := _head(read)) or (reads_disk and not _head(read_disk)):
                return None
            pages = min(head.pages, os.fstat(file.fileno()).st_size // head.page_bytes)
            try:
                _walk(read_page, head._replace(pages=pages), wanted, sound_leaves, checks_all)
                break
            except (_Damage, struct.error):
                if _head(read) == head:
                    return None
    return wanted[key]


def _require(condition: object) -> None:
    if not condition:
        raise _Damage


def _walk(
    read: _Read, head: _Head, wanted: dict[bytes, bytes], sound_leaves: set[_Child], checks_all: bool
) -> None:
    """Fills in the values of the keys in `wanted`."""
    waiting, taken, page_bytes = [_Child(head.root)], set[int](), head.page_bytes
    while waiting and (checks_all or not all(wanted.values())):
        if (child := waiting.pop()) in sound_leaves:
            continue
        _require(2 <= (number := child.number) < head.pages)
        own_number, _, _, further = _PAGE.unpack(read(_PAGE.size, number * page_bytes))
        _require(own_number == number and number + further < head.pages)
        _require(taken.isdisjoint(span := range(number, number + further + 1)))
        taken.update(span)
        if below := list(
            _children(memoryview(read(len(span) * page_bytes, number * page_bytes)), child, wanted)
        ):
            waiting += below
        else:
            sound_leaves.add(child)


def _head(read: _Read) -> _Head | None:
    """Of the two, bbolt takes the later one whose FNV-1a holds."""
    first = _meta(read(_META.size, _PAGE.size))
    second = _meta(read(_META.size, _PAGE.size + (first.page_bytes if first else mmap.PAGESIZE)))
    return max(filter(None, (first, second)), default=None)


def _meta(data: bytes) -> _Head | None:
    page_bytes, root, pages, transaction, checksum = _META.unpack(data.ljust(_META.size, b"\0"))
    fnv = functools.reduce(lambda h, byte: (h ^ byte) * 0x100000001B3 % 2**64, data[:-8], 0xCBF29CE484222325)
    return _Head(transaction, page_bytes, root, pages) if fnv == checksum else None


def _children(page: memoryview, own: _Child, wanted: dict[bytes, bytes]) -> Iterator[_Child]:
    """A page's keys are in order, and they and their values follow its elements with no gap.

    A branch has the first key of each page below it.
    """
    _, kind, count, _ = _PAGE.unpack_from(page)
    _require(kind in _ELEMENTS)
    element, last_key, branches = _ELEMENTS[kind], b"", list[tuple[int, bytes]]()
    end = _PAGE.size + count * element.size
    for offset in range(_PAGE.size, end, element.size):
        is_bucket = value_bytes = 0
        if kind == _BRANCH:
            position, key_bytes, child = element.unpack_from(page, offset)
        else:
            is_bucket, position, key_bytes, value_bytes = element.unpack_from(page, offset)
        _require(offset + position == end and is_bucket in (0, 1))
        value_at, end = end + key_bytes, end + key_bytes + value_bytes
        _require(end <= len(page) and last_key < (key := bytes(page[offset + position : value_at])))
        _require(last_key or own.lowest <= key)
        last_key = key
        if kind == _BRANCH:
            branches.append((child, key))
        elif key in wanted:
            wanted[key] = bytes(page[value_at:end])
        if is_bucket:  # A small one has its page inside the value.
            (root,) = _BUCKET.unpack_from(page, value_at)
            inside = page[value_at + _BUCKET.size : end]
            yield from [_Child(root)] if root else _children(inside, _Child(0), wanted)
    _require(last_key < own.beyond)
    for (number, lowest), (_, beyond) in itertools.pairwise([*branches, (0, own.beyond)]):
        yield _Child(number, lowest, beyond)
