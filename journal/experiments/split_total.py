"""A total that always carries between two halves, against one that does so only past a bound."""

import timeit

import numpy as np

from layerfold.learning.sums import SumPart, blocks
from layerfold.learning.total import Total
from layerfold.protocol import names
from layerfold.protocol.weights import Floats

_LOW_BITS = (1 << 32) - 1


class SplitTotal:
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


def reduce(kind, parts, size):
    total = kind(size)
    for part in parts:
        total.add(part)
    return total.digest(), total.mean(-40, 1000).tobytes()


if __name__ == "__main__":
    values = np.random.default_rng(0).integers(-(2**30), 2**30, (4, 1_875_000), np.int32)
    given = [SumPart(row.data.cast("B"), "<i4", 12) for row in values], values.shape[1]
    assert reduce(SplitTotal, *given) == reduce(Total, *given)
    for kind in SplitTotal, Total:
        seconds = min(timeit.repeat(lambda kind=kind: reduce(kind, *given), number=1, repeat=20))
        print(f"{kind.__name__}: {seconds * 1e3:.1f} ms")
