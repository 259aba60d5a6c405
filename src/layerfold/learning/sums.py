"""Exact sums of a layer's updates. Nothing here can overflow: each addition first checks a bound."""

from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerfold.learning import _kernel
from layerfold.learning.fixed_point import Scaled
from layerfold.protocol.update import Values
from layerfold.support.pages import huge_buffer, recycled_buffer

MOST_PARTS = 3
_NARROW_LIMIT = 1 << 31
_WIDE_LIMIT = 1 << 63
_BLOCK = 1 << 18
_UPDATES_A_PASS = 32
"""The kernel's limit. One packed update costs five times as much alone, since the sum is the larger."""


def blocks(size: int) -> Iterator[slice]:
    """Temporaries stay in the processor's cache. With smaller ones, threads would mostly pass the GIL."""
    return (slice(start, start + _BLOCK) for start in range(0, size, _BLOCK))


Dtype = Literal["<i4", "<i8", "cells"]


class SumPart(NamedTuple):
    data: memoryview
    dtype: Dtype
    shift: int


def squeezed(narrow: memoryview) -> memoryview:
    """The same 32-bit integers in about a quarter fewer bytes. The length depends on the values."""
    into = recycled_buffer(len(narrow) + len(narrow) // 1024 + 2048)
    return into[: _kernel.squeeze(narrow, into)]


def unsqueezed(data: memoryview, size_bytes: int) -> memoryview:
    _kernel.unsqueeze(data, narrow := recycled_buffer(size_bytes))
    return narrow


def _blank(values: list[Values]) -> list[Values]:
    """Zeros in the same encoding. A private round folds them for a NaN, as a skipped fold could be seen.

    Pages that are only read take no memory.
    """
    zeros = huge_buffer(max(len(data) for data, _, _ in values))
    return [(zeros[: len(data)], size, None if scale is None else 1.0) for data, size, scale in values]


class RunningSum:
    """One aggregator's sum of one layer.

    Updates go into a 32-bit part, number 0, which is stored each time. When one would not fit, that part is
    emptied into a 64-bit part, which is stored only then. When that is full, its upper half is carried
    into a third. So however many updates come, there are at most `MOST_PARTS`.
    """

    def __init__(self, size: int) -> None:
        self._narrow = np.frombuffer(huge_buffer(4 * size), np.int32)
        self._shift = 0
        self._narrow_bound = 0
        self._wide: list[NDArray[np.int64]] = []
        self._wide_bound = 0
        self._unsaved = {0}

    def add(self, *updates: Scaled) -> None:
        """Several at once cost less than each alone."""
        group: list[tuple[list[Values], float, int]] = []
        for update in updates:
            if update.peak == 0:
                continue
            counted = update.counted
            shift = min(self._shift, counted.shift) if self._narrow_bound else counted.shift
            held = self._narrow_bound << max(0, self._shift - shift)
            if held + (update.peak << counted.shift - shift) >= min(_NARROW_LIMIT, _WIDE_LIMIT >> shift):
                self._fold(group)
                self._empty_narrow()
                shift, held = counted.shift, 0
            elif held and shift < self._shift:
                self._fold(group)
                np.left_shift(self._narrow, self._shift - shift, out=self._narrow)
            self._shift, self._narrow_bound = shift, held + (update.peak << counted.shift - shift)
            values = update.values if counted.multiplier else _blank(update.values)
            group.append((values, counted.multiplier, counted.shift - shift))
            if len(group) == _UPDATES_A_PASS:
                self._fold(group)
        self._fold(group)

    def _fold(self, group: list[tuple[list[Values], float, int]]) -> None:
        if group:
            _kernel.fold(self._narrow, group)
            group.clear()

    def _empty_narrow(self) -> None:
        bound, narrow = self._narrow_bound << self._shift, self._narrow
        self._wide = self._wide or [np.zeros(len(narrow), np.int64)]
        if self._wide_bound + bound >= _WIDE_LIMIT:
            self._carry()
        for block in blocks(len(narrow)):
            self._wide[0][block] += narrow[block].astype(np.int64) << self._shift
        self._wide_bound += bound
        self._unsaved.add(1)
        self._narrow[:] = 0

    def _carry(self) -> None:
        """What is left fits beside any 32-bit part: one that is near the limit is a multiple of 2^32."""
        if len(self._wide) == 1:
            self._wide.append(np.zeros_like(self._wide[0]))
        low, high = self._wide
        for block in blocks(len(low)):
            high[block] += low[block] >> 32
            low[block] &= (1 << 32) - 1
        self._wide_bound = (1 << 32) - 1
        self._unsaved.add(2)

    def whole(self) -> list[SumPart]:
        """Every part, in the order of their numbers. The next `add` changes them."""
        wide = (SumPart(each.data.cast("B"), "<i8", 32 * place) for place, each in enumerate(self._wide))
        return [SumPart(self._narrow.data.cast("B"), "<i4", self._shift), *wide]

    def parts(self) -> dict[int, SumPart]:
        """Those that may have changed since the last call, by number."""
        whole, unsaved, self._unsaved = self.whole(), self._unsaved, {0}
        return {number: whole[number] for number in sorted(unsaved)}
