"""What a phone shares beside its keys, as integers, and what a bucket's exact sums of them say.

A phone can put any number there. A sum that no honest phones could give is read as None.
"""

from collections.abc import Sequence
from typing import NamedTuple

from layerfold.masks.arithmetic import Prepared
from layerfold.protocol.scores import MAX_LOSS

_ENERGY_UNIT, _MOST_ENERGY = 2**30, 2**10
_LOG_UNIT, _MOST_OCTAVES = 256, 80
_SCORE_UNIT = 2**14
_MOST_SCORES = (MAX_LOSS, 1.0, 1.0)


class Norms(NamedTuple):
    phones: int
    """Those whose delta was not all zeros."""
    norm: float
    """The geometric mean of their norms, before the clip."""
    energy: float
    """The mean squared length of what all of the bucket sent, in clips."""


class Scores(NamedTuple):
    """Over the phones that had a score: of the loss, top-1 and top-3."""

    phones: int
    sums: tuple[float, ...]
    squares: tuple[float, ...]


def of_layer(prepared: Prepared) -> list[int]:
    energy = round(min(prepared.energy, _MOST_ENERGY) * _ENERGY_UNIT)
    return [prepared.log_norm is not None, prepared.log_norm or 0, energy]


def of_score(score: Sequence[float] | None) -> list[int]:
    """A bounded loss, top-1 and top-3, or the differences of two such. Whole words have a loss of 0."""
    values = [round(value * _SCORE_UNIT) for value in score or (0, 0, 0)]
    return [score is not None, *values, *(value * value for value in values)]


def norms(sums: Sequence[int], phones: int) -> Norms | None:
    count, logs, energy = sums
    if not (0 <= count <= phones and abs(logs) <= count * _MOST_OCTAVES * _LOG_UNIT):
        return None
    if not 0 <= energy <= count * _MOST_ENERGY * _ENERGY_UNIT:
        return None
    return Norms(count, 2 ** (logs / count / _LOG_UNIT) if count else 0.0, energy / phones / _ENERGY_UNIT)


def scores(sums: Sequence[int], phones: int) -> Scores | None:
    count, values, squares = sums[0], sums[1:4], sums[4:]
    if not 0 <= count <= phones:
        return None
    for value, square, most in zip(values, squares, _MOST_SCORES, strict=True):
        if value * value > count * square or not 0 <= square <= count * (most * _SCORE_UNIT) ** 2:
            return None
    return Scores(
        count, tuple(each / _SCORE_UNIT for each in values), tuple(each / _SCORE_UNIT**2 for each in squares)
    )
