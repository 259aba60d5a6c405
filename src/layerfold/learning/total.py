"""A layer's total over every aggregator's sums."""

import numpy as np
from numpy.typing import NDArray

from layerfold.learning import _passes
from layerfold.learning.sums import SumPart, blocks
from layerfold.protocol import names
from layerfold.protocol.weights import Floats
from layerfold.support.pages import recycled_array, recycled_zeros

_LOW_BITS = (1 << 32) - 1
_PLAIN_LIMIT = 1 << 62
"""Leaves `low` room for the low bits of 2^30 more parts."""


class Total:
    """The sum of any number of parts, as `high * 2^32 + low`. Only the heaviest rounds need `high`."""

    def __init__(self, size: int) -> None:
        self._low = recycled_zeros(size, np.int64)
        self._high: NDArray[np.int64] | None = None
        self._plain_bound = 0

    def add(self, part: SumPart) -> None:
        values = np.frombuffer(part.data, part.dtype)
        self._plain_bound += max(int(values.max()), -int(values.min())) << part.shift
        if self._high is None and self._plain_bound > _PLAIN_LIMIT:
            self._high = recycled_zeros(len(self._low), np.int64)
        if self._high is not None and part.shift == 32:  # such as another total's high half
            self._high += values
            return
        if self._high is None and part.dtype == "<i4" and part.shift < 64:
            return _passes.add_shifted(self._low, values, part.shift)
        for block in blocks(len(values)):
            shifted = np.left_shift(values[block], part.shift, dtype=np.int64)
            if self._high is not None:
                self._high[block] += shifted >> 32
                shifted &= _LOW_BITS
            self._low[block] += shifted

    def parts(self, may_narrow: bool) -> list[SumPart]:
        """To pass on. With `may_narrow`, their length depends on the values, and is nearly always halved."""
        low = self._low
        if self._high is not None:
            return [SumPart(low.data.cast("B"), "<i8", 0), SumPart(self._high.data.cast("B"), "<i8", 32)]
        if may_narrow:
            bits = int(np.bitwise_or.reduce(low))
            shift = max(0, (bits & -bits).bit_length() - 1)
            if max(int(low.max()), -int(low.min())) >> shift < 1 << 31:
                narrow = recycled_array(len(low), np.int32)
                np.right_shift(low, shift, out=narrow, casting="unsafe")
                return [SumPart(narrow.data.cast("B"), "<i4", shift)]
        return [SumPart(low.data.cast("B"), "<i8", 0)]

    def digest(self) -> str:
        wrapped = self._low if self._high is None else (self._high << 32) + self._low
        return names.digest(wrapped.data.cast("B"))

    def mean(self, unit_exponent: int, weight: int) -> Floats:
        """Either way, each total is rounded to float64 once."""
        low, high = self._low, self._high
        total = low if high is None else (high + (low >> 32)) * 2.0**32 + (low & _LOW_BITS)
        mean = recycled_array(len(low), np.float32)
        np.multiply(total, 2.0**unit_exponent / weight, out=mean, dtype=np.float64)
        return mean
