"""A layer's total over every aggregator's sums."""

import numpy as np

from layerfold.learning.sums import SumPart, blocks
from layerfold.protocol import names
from layerfold.protocol.weights import Floats

_LOW_BITS = (1 << 32) - 1


class Total:
    """The sum of any number of parts, as `high * 2^32 + low`."""

    def __init__(self, size: int) -> None:
        self._high = np.zeros(size, np.int64)
        self._low = np.zeros(size, np.int64)

    def add(self, part: SumPart) -> None:
        values = np.frombuffer(part.data, part.dtype)
        for block in blocks(len(values)):
            shifted = values[block].astype(np.int64) << part.shift
            low = self._low[block] + (shifted & _LOW_BITS)
            self._high[block] += (shifted >> 32) + (low >> 32)
            self._low[block] = low & _LOW_BITS

    def digest(self) -> str:
        return names.digest((self._high << 32 | self._low).data.cast("B"))

    def mean(self, unit_exponent: int, weight: int) -> Floats:
        total = self._high * 2.0**32 + self._low
        total *= 2.0**unit_exponent / weight
        return total.astype(np.float32)
