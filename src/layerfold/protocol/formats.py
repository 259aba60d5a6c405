"""Every stored record that stands alone begins with the number of its format."""

from collections.abc import Callable
from typing import Any, TypeVar

import msgspec

from layerfold.errors import Fatal
from layerfold.protocol.names import Bytes

T = TypeVar("T")


class _Format(msgspec.Struct):
    format: int


def decode(
    data: Bytes, kind: type[T], known: int, what: str, read: Callable[..., Any] = msgspec.json.decode
) -> T:
    """Look at the record's format before its other fields, which another format may have changed.

    `known` is the newest format, and `kind` reads the earlier ones too.
    """
    found = read(data, type=_Format).format
    if not 1 <= found <= known:
        raise Fatal(f"{what} has format {found}, and this release reads only format {known}")
    record: T = read(data, type=kind)
    return record
