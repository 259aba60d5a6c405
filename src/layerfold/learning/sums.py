"""Exact sums of a layer's updates. Nothing here can overflow: each addition first checks a bound."""

import functools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerfold.learning import _kernel
from layerfold.learning.fixed_point import Scaled
from layerfold.protocol.update import Values
from layerfold.support.pages import huge_buffer, recycled_buffer, recycled_zeros
from layerfold.support.stash import Stash

MOST_PARTS = 3
_NARROW_LIMIT = 1 << 31
_WIDE_LIMIT = 1 << 63
_BLOCK = 1 << 18
_UPDATES_A_PASS = 32
"""The kernel's limit. One packed update costs five times as much alone, since the sum is the larger."""
_SQUEEZED_RUN = 256
_BITS_OVER_USUAL = 3
"""What a squeezed run takes beyond the logarithm of its usual value: a sign, and room for its largest."""


def _limit(shift: int) -> int:
    """A 32-bit part must also fit a 64-bit one."""
    return min(_NARROW_LIMIT, _WIDE_LIMIT >> shift)


def blocks(size: int) -> Iterator[slice]:
    """Temporaries stay in the processor's cache. With smaller ones, threads would mostly pass the GIL."""
    return (slice(start, start + _BLOCK) for start in range(0, size, _BLOCK))


Dtype = Literal["<i4", "<i8", "cells"]


class SumPart(NamedTuple):
    data: memoryview
    dtype: Dtype
    shift: int


class Summed(NamedTuple):
    """Several updates of one layer, as a log holds them."""

    layer: int
    phones: int
    weight: int
    shift: int
    peak: int
    data: memoryview
    """Squeezed. Empty if the peak is 0."""


def _squeezed_by(fill: Callable[[memoryview], int], size_bytes: int) -> memoryview:
    return recycled_buffer(size_bytes + size_bytes // 1024 + 2048, fill)


def squeezed(narrow: memoryview) -> memoryview:
    """The same 32-bit integers in the bits that they need. The length depends on the values."""
    return _squeezed_by(lambda into: _kernel.squeeze(narrow, into), len(narrow))


def unsqueezed(data: memoryview, size_bytes: int) -> memoryview:
    _kernel.unsqueeze(data, narrow := recycled_buffer(size_bytes))
    return narrow


def _blank(values: Sequence[Values]) -> Sequence[Values]:
    """Zeros in the same encoding. A private round folds them for a NaN, as a skipped fold could be seen.

    Pages that are only read take no memory.
    """
    zeros = huge_buffer(max(len(data) for data, _, _ in values))
    return [(zeros[: len(data)], size, None if scale is None else 1.0) for data, size, scale in values]


class OwnSum:
    """One commit's sum of one layer, which its log can hold in place of the bodies. It stays squeezed."""

    def __init__(self, is_for_many_folds: bool = False) -> None:
        """Each fold would unsqueeze and squeeze it. For many, it is found from the running sum's growth."""
        self.shift = self.peak = 0
        self.data = memoryview(b"")
        self.is_for_many_folds = is_for_many_folds
        self.start: memoryview | None = None
        """The running sum as this began, squeezed. While there is one, `data` waits for `settle`."""

    def note(self, group: Sequence[Scaled]) -> int:
        """Count these in the shift and the peak. Return by how many bits the shift has become finer."""
        finest = min(one.counted.shift for one in group)
        before = self.shift if self.peak else finest
        self.shift = shift = min(before, finest)
        self.peak = (self.peak << before - shift) + sum(
            one.peak << one.counted.shift - shift for one in group
        )
        return before - shift

    @property
    def has_overflowed(self) -> bool:
        """It is then of no use."""
        return self.peak >= _limit(self.shift)


class RunningSum:
    """One aggregator's sum of one layer.

    Updates go into a 32-bit part, number 0, which is stored each time. When one would not fit, that part is
    emptied into a 64-bit part, which is stored only then. When that is full, its upper half is carried
    into a third. So however many updates come, there are at most `MOST_PARTS`.
    """

    def __init__(self, size: int, hides_lengths: bool = False, is_wide_planned: bool = True) -> None:
        self._hides_lengths, self._is_wide_planned = hides_lengths, is_wide_planned
        self._size = size
        self._shift = 0
        self._narrow_bound = 0
        self._wide: list[Stash] = []
        self._wide_bound = 0
        self._unsaved = {0}

    @functools.cached_property
    def _narrow(self) -> NDArray[np.int32]:
        """Cleared by the thread that first folds, and not by the event loop."""
        return recycled_zeros(self._size, np.int32)

    def add(self, *updates: Scaled, own: OwnSum | None = None) -> None:
        """Several at once cost less than each alone. They also go into `own`."""
        group = list[Scaled]()
        for update in updates:
            if peak := update.peak:
                fits = self._fits(peak, shift := update.counted.shift)
                if len(group) == _UPDATES_A_PASS or not fits:
                    self._fold(group, own)
                if own and not fits:
                    self.settle(own)
                if fits and self._narrow_bound:
                    self._narrow_bound += peak << shift - self._shift
                else:
                    self._make_room(peak, shift)
                group.append(update)
        self._fold(group, own)

    def settle(self, own: OwnSum) -> None:
        """Make its `data` whole. Since it began, only its own updates were added, and each of them fitted."""
        if (start := own.start) is not None:
            terms = own.shift - self._shift, self._least_bits(own)
            own.data = _squeezed_by(
                lambda into: _kernel.growth(self._narrow, start, *terms, into), 4 * self._size
            )
            own.start = None

    def _least_bits(self, own: OwnSum) -> int:
        return own.peak.bit_length() + 1 if self._hides_lengths else 0

    def add_summed(self, summed: Summed) -> None:
        if summed.peak:
            self._make_room(summed.peak, summed.shift)
            _kernel.unsqueeze(summed.data, self._narrow.data.cast("B"), summed.shift - self._shift)

    def own_bytes(self, updates: Sequence[Scaled]) -> float:
        """About what an `OwnSum` of these would take. Their values are not read."""
        size, shift = self._size, min((one.counted.shift for one in updates if one.peak), default=0)
        if self._hides_lengths:
            bits = sum(one.peak for one in updates).bit_length() + 1.0
        else:
            norms = (math.ldexp(one.norm * one.multiplier, one.shift - shift) for one, _, _ in updates)
            bits = math.log2(1 + math.hypot(*norms) / math.sqrt(size or 1)) + _BITS_OVER_USUAL
        return (size + -size % _SQUEEZED_RUN) * bits / 8

    def _fits(self, peak: int, shift: int) -> bool:
        """As the 32-bit part is, with no change to what it holds."""
        return shift >= self._shift and self._narrow_bound + (peak << shift - self._shift) < _limit(
            self._shift
        )

    def _make_room(self, peak: int, shift: int) -> None:
        """Unless it `_fits`, every update that room was made for must have been folded."""

        def bound_with_it() -> tuple[int, int]:
            finer = min(self._shift, shift) if self._narrow_bound else shift
            return (self._narrow_bound << max(0, self._shift - finer)) + (peak << shift - finer), finer

        bound, finer = bound_with_it()
        if bound >= _limit(finer):
            if not self._hides_lengths:  # Peaks seldom meet, so the sum is far below its bound.
                self._narrow_bound = max(int(self._narrow.max()), -int(self._narrow.min()))
            bound, finer = bound_with_it()
            if 2 * bound >= _limit(finer):
                self._empty_narrow()
                bound, finer = bound_with_it()
        if self._narrow_bound and finer < self._shift:
            np.left_shift(self._narrow, self._shift - finer, out=self._narrow)
        self._narrow_bound, self._shift = bound, finer

    def _fold(self, group: list[Scaled], own: OwnSum | None) -> None:
        terms = [
            (
                values if counted.multiplier else _blank(values),
                counted.multiplier,
                counted.shift - self._shift,
            )
            for counted, values, _ in group
        ]
        if group and own and own.is_for_many_folds and not own.peak:
            own.start = squeezed(self._narrow.data.cast("B"))
        if group and not (own and self._fold_twice(own.note(group), terms, own)):
            _kernel.fold(self._narrow, terms)
        group.clear()

    def _fold_twice(
        self, finer_bits: int, terms: list[tuple[Sequence[Values], float, int]], own: OwnSum
    ) -> bool:
        """False, with nothing folded, if `own` overflows or waits for `settle`."""
        if own.has_overflowed or own.start is not None:
            return False
        second = own.data, finer_bits, self._shift - own.shift, self._least_bits(own)
        own.data = _squeezed_by(
            lambda into: _kernel.fold(self._narrow, terms, (*second, into)), 4 * self._size
        )
        return True

    def _empty_narrow(self) -> None:
        bound, narrow = self._narrow_bound << self._shift, self._narrow
        self._wide = self._wide or [Stash(self._size, self._is_wide_planned)]
        if self._wide_bound + bound >= _WIDE_LIMIT:
            self._carry()
        for block, low in self._wide[0].to_change():
            low += narrow[block].astype(np.int64) << self._shift
        self._wide_bound += bound
        self._unsaved.add(1)
        self._narrow[:], self._narrow_bound = 0, 0

    def _carry(self) -> None:
        """What is left fits beside any 32-bit part: one that is near the limit is a multiple of 2^32."""
        if len(self._wide) == 1:
            self._wide.append(Stash(self._size, is_planned=False))
        for (_, low), (_, high) in zip(*(one.to_change() for one in self._wide), strict=True):
            high += low >> 32
            low &= (1 << 32) - 1
        self._wide_bound = (1 << 32) - 1
        self._unsaved.add(2)

    def whole(self) -> list[SumPart]:
        """Every part, in the order of their numbers. The next `add` changes them."""
        return list(map(self._part, range(1 + len(self._wide))))

    def _part(self, number: int) -> SumPart:
        if number:
            return SumPart(self._wide[number - 1].read().data.cast("B"), "<i8", 32 * (number - 1))
        return SumPart(self._narrow.data.cast("B"), "<i4", self._shift)

    def parts(self) -> dict[int, SumPart]:
        """Those that may have changed since the last call, by number."""
        unsaved, self._unsaved = self._unsaved, {0}
        return {number: self._part(number) for number in sorted(unsaved)}
