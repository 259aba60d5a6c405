"""What a phone shares beside its keys, as integers, and what a bucket's exact sums of them say.

A phone can put any number there. A sum that no honest phones could give is read as None.
"""

from collections.abc import Sequence
from typing import NamedTuple

from layerfold.masks import _native
from layerfold.protocol.scores import MAX_LOSS

_CLIP_UNIT = 2**40
_LOG_UNIT, _MOST_OCTAVES = 256, 80
_SCORE_UNIT = 2**14
MOST_SCORES = (MAX_LOSS, 1.0, 1.0)


class Norms(NamedTuple):
    """Of a bucket's deltas."""

    norm: float
    """The geometric mean, before the clip."""
    clipped: float
    """The mean after the clip, in clips."""


class Scores(NamedTuple):
    """Over the phones that had a score: of the loss, top-1 and top-3."""

    phones: int
    sums: tuple[float, ...]
    squares: tuple[float, ...]
    """Empty if holders withheld them."""


def of_layer(squares: float, clip: float) -> list[int]:
    """Of a delta whose squares add up to that, which is more than 0."""
    return [1, _native.log_norm(squares), _native.clipped_norm(squares, clip)]


def of_score(score: Sequence[float]) -> list[int]:
    """A bounded loss, top-1 and top-3, or the differences of two such. Whole words have a loss of 0."""
    values = [round(value * _SCORE_UNIT) for value in score]
    return [1, *values, *(value * value for value in values)]


def norms(sums: Sequence[int], phones: int) -> Norms | None:
    count, logs, clipped = sums
    if (
        count != phones
        or abs(logs) > count * _MOST_OCTAVES * _LOG_UNIT
        or not 0 <= clipped <= count * _CLIP_UNIT
    ):
        return None
    return Norms(2 ** (logs / count / _LOG_UNIT), clipped / count / _CLIP_UNIT)


def scores(sums: Sequence[int], phones: int, has_squares: bool = True) -> Scores | None:
    count, values, squares = sums[0], sums[1:4], sums[4:] if has_squares else ()
    mosts = [most * _SCORE_UNIT for most in MOST_SCORES]
    if count != phones or any(abs(value) > count * most for value, most in zip(values, mosts, strict=True)):
        return None
    for value, square, most in zip(values, squares, mosts, strict=False):
        if value * value > count * square or not 0 <= square <= count * most**2:
            return None
    return Scores(
        count, tuple(each / _SCORE_UNIT for each in values), tuple(each / _SCORE_UNIT**2 for each in squares)
    )
