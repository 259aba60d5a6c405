"""One layer of an update, as views of the body in which it came."""

import math
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import overload

Values = tuple[memoryview, int, float | None]
"""One tensor, still in the body's buffer: its bytes, how many values they hold, and their scale.

A packed tensor has None, since each of its groups has a scale. Any bytes after its groups are its factors.
"""
Form = tuple[int, int, float | None]
"""The same, with the count of the bytes in their place."""

_ROW = struct.Struct("qqd")


class Forms:
    """Of a layer's tensors in their order. Every update that has them shares one."""

    def __init__(self, each: Iterable[Form]) -> None:
        self.each = list(each)
        self.size_bytes = sum(size_bytes for size_bytes, _, _ in self.each)
        self.size = sum(size for _, size, _ in self.each)
        self.table = b"".join(
            _ROW.pack(size_bytes, size, math.nan if scale is None else scale)
            for size_bytes, size, scale in self.each
        )
        """As `learning/_kernel.c` reads it."""


class Adjoining(Sequence[Values]):
    """Tensors that lie one after another. Counting an update makes no object for each of its sixty."""

    __slots__ = ("data", "forms")

    def __init__(self, data: memoryview, forms: Forms) -> None:
        self.data, self.forms = data, forms

    def __len__(self) -> int:
        return len(self.forms.each)

    def __iter__(self) -> Iterator[Values]:
        start = 0
        for size_bytes, size, scale in self.forms.each:
            yield self.data[start : start + size_bytes], size, scale
            start += size_bytes

    @overload
    def __getitem__(self, index: int) -> Values: ...
    @overload
    def __getitem__(self, index: slice) -> list[Values]: ...
    def __getitem__(self, index: int | slice) -> Values | list[Values]:
        return list(self)[index]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and list(self) == list(other)


def bytes_in(layer: Sequence[Values]) -> int:
    return len(layer.data) if type(layer) is Adjoining else sum(len(data) for data, _, _ in layer)


def values_in(layer: Sequence[Values]) -> int:
    return layer.forms.size if type(layer) is Adjoining else sum(size for _, size, _ in layer)


def forms_of(layer: Sequence[Values]) -> list[Form]:
    return layer.forms.each if type(layer) is Adjoining else [(len(one[0]), *one[1:]) for one in layer]


def pieces_of(layer: Sequence[Values]) -> list[memoryview]:
    """Joined, they are its tensors' bytes."""
    return [layer.data] if type(layer) is Adjoining else [data for data, _, _ in layer]
