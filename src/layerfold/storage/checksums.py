"""The checksum at the end of every value in the ledger, since neither etcd's database nor SQLite has one.

It is the CRC-32 of the key and the value, in binary, with a tab for 0 and a line feed for 1. To JSON that is
white space, so `etcdctl get` still prints JSON.
"""

import zlib
from typing import Literal

SIZE_BYTES = 32
_DIGITS = bytes.maketrans(b"01", b"\t\n")


def _of(key: bytes, value: bytes) -> bytes:
    return f"{zlib.crc32(value, zlib.crc32(key)):032b}".encode().translate(_DIGITS)


def added(key: bytes, value: bytes) -> bytes:
    return value + _of(key, value)


def opened(key: bytes, stored: bytes) -> tuple[Literal["sound", "damaged", "unchecked"], bytes]:
    """Records from before format 4 have no checksum, and neither has one whose whole end was overwritten."""
    value, end = stored[:-SIZE_BYTES], stored[-SIZE_BYTES:]
    if end == _of(key, value):
        return "sound", value
    return "damaged" if end.count(b"\t") + end.count(b"\n") > SIZE_BYTES // 2 else "unchecked", stored
