"""Finds damage in the tree of a stopped member's database, which is a bbolt file.

On such damage etcd may crash in any words, take all memory or hang, so how it ends proves nothing.
"""

import functools
import mmap
import os
import struct
from collections.abc import Callable, Iterator
from pathlib import Path

_PAGE = struct.Struct("=QHHI")
"""Its number, its kind, its elements and the further pages that it takes."""
_META = struct.Struct("=8xI4xQ16xQQQ")
"""The size of a page, the root, the number of pages, the transaction and a checksum."""
_BRANCH, _LEAF = 1, 2
_ELEMENTS = {_BRANCH: struct.Struct("=IIQ"), _LEAF: struct.Struct("=IIII")}
_BUCKET = struct.Struct("=Q8x")
_APPLIED = b"consistent_index"


class _Damage(Exception):
    pass


def is_damaged(path: Path) -> bool:
    """False if there is none yet. `OSError` if it cannot be read."""
    return applied_entry(path) is None


def applied_entry(path: Path) -> int | None:
    """The last entry of the log that it holds. None if it is damaged."""
    value = _value_of(path, _APPLIED)
    return None if value is None else int.from_bytes(value, "big")


def cluster_version(path: Path) -> str:
    """The line of etcd that its cluster last agreed on, such as 3.5.0. Empty if that is unknown."""
    return (_value_of(path, b"clusterVersion", checks_all=False) or b"").decode()


def _value_of(path: Path, key: bytes, checks_all: bool = True) -> bytes | None:
    if not path.exists() or not (size_bytes := path.stat().st_size):
        return b""
    wanted = {key: b""}
    with path.open("rb") as file:
        try:
            _walk(
                lambda count, offset: os.pread(file.fileno(), count, offset), size_bytes, wanted, checks_all
            )
        except (_Damage, struct.error):
            return None
    return wanted[key]


def _require(condition: object) -> None:
    if not condition:
        raise _Damage


def _walk(
    read: Callable[[int, int], bytes], size_bytes: int, wanted: dict[bytes, bytes], checks_all: bool
) -> None:
    """Fills in the values of the keys in `wanted`."""
    first = _meta(read(_META.size, _PAGE.size))
    second = _meta(read(_META.size, _PAGE.size + (first[1] if first else mmap.PAGESIZE)))
    _require(first or second)
    _, page_bytes, root, pages = max(filter(None, (first, second)))
    pages, waiting, taken = min(pages, size_bytes // page_bytes), [root], set[int]()
    while waiting and (checks_all or not all(wanted.values())):
        _require(2 <= (number := waiting.pop()) < pages)
        own_number, _, _, further = _PAGE.unpack(read(_PAGE.size, number * page_bytes))
        _require(own_number == number and number + further < pages)
        _require(taken.isdisjoint(span := range(number, number + further + 1)))
        taken.update(span)
        waiting += _children(memoryview(read(len(span) * page_bytes, number * page_bytes)), wanted)


def _meta(data: bytes) -> tuple[int, int, int, int] | None:
    """Of the two, bbolt takes the later one whose FNV-1a holds."""
    page_bytes, root, pages, transaction, checksum = _META.unpack(data)
    fnv = functools.reduce(lambda h, byte: (h ^ byte) * 0x100000001B3 % 2**64, data[:-8], 0xCBF29CE484222325)
    return (transaction, page_bytes, root, pages) if fnv == checksum else None


def _children(page: memoryview, wanted: dict[bytes, bytes]) -> Iterator[int]:
    """A page's keys are in order, and they and their values follow its elements with no gap."""
    _, kind, count, _ = _PAGE.unpack_from(page)
    _require(kind in _ELEMENTS)
    element, last_key = _ELEMENTS[kind], b""
    end = _PAGE.size + count * element.size
    for offset in range(_PAGE.size, end, element.size):
        is_bucket = value_bytes = 0
        if kind == _BRANCH:
            position, key_bytes, child = element.unpack_from(page, offset)
            yield child
        else:
            is_bucket, position, key_bytes, value_bytes = element.unpack_from(page, offset)
        _require(offset + position == end and is_bucket in (0, 1))
        value_at, end = end + key_bytes, end + key_bytes + value_bytes
        _require(end <= len(page) and last_key < (key := bytes(page[offset + position : value_at])))
        last_key = key
        if key in wanted and kind == _LEAF:
            wanted[key] = bytes(page[value_at:end])
        if is_bucket:  # A small one has its page inside the value.
            (root,) = _BUCKET.unpack_from(page, value_at)
            yield from [root] if root else _children(page[value_at + _BUCKET.size : end], wanted)
