"""One maker's figures in a private round, from a single noised sum.

A phone's row has a part for the base version, and one for the comparison if there is one. Whether it had a
score at all is in the row too. Everything after the sum uses only public numbers, and so costs no budget.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerfold.learning import scoring
from layerfold.protocol.scores import Comparison, Estimate, Figures, Trend, WordFigures

Floats = NDArray[np.float64]
NoisedSums = Callable[[NDArray[np.int64], int], tuple[NDArray[np.int64], float]]
"""From sums and the most that one phone's norm can be, to the noised sums and the noise's deviation."""

_WEIGHTS = np.sqrt([0.16, 0.56, 0.04, 0.04, 0.04, 0.04, 0.12, 0.08])
"""Of a count, the five scores, the loss's square, and a count of phones without word scores.

Each is within 1 of 0. The last is 0 unless both word scores are, so the norm is at most 1.
Other rows get other noise, so a change needs a new `LEDGER_FORMAT`: see `PrivateScheme.figures`.
"""
_UNIT = 1 << 16
BOUND = _UNIT + 1
"""Of the norm of a phone's row."""
PART_WORDS = len(_WEIGHTS)
_LOSS_REACH = 3.0
_COUNT_DEVIATIONS = 3
"""The count has noise too, so it must be this far above Q."""
_NORMAL = 1.96
_SIGHTINGS, _WIDE_NATS = 2, 1.25


class Range(NamedTuple):
    """Scores are cut to this. A narrower one needs less noise."""

    centre: tuple[float, ...]
    reach: tuple[float, ...]


_DIFFERENCES = Range((0,) * 5, (0.5, *[0.25] * 4))


def loss_range(trend: Trend | None) -> tuple[float, float]:
    """Around the maker's last published loss."""
    last = trend.recent[-1].loss if trend else Estimate(2 * _LOSS_REACH, _LOSS_REACH)
    return last.mean, _LOSS_REACH + min(last.margin, _LOSS_REACH)


def is_a_sighting(loss: Estimate, trend: Trend | None) -> bool:
    """A count that noise has lifted over the threshold pulls a point toward the range's centre.

    So a small maker's first points only move that centre, and are not shown.
    """
    return loss.margin > _WIDE_NATS and len(trend.recent if trend else ()) < _SIGHTINGS


def around(loss: float, reach: float) -> Range:
    return Range((loss, *[0.5] * 4), (reach, *[0.5] * 4))


def base_range(trend: Trend | None) -> Range:
    return around(*loss_range(trend))


def _parts(rows: scoring.Rows, within: Range) -> Floats:
    """Each phone's, which is zeros if it has no scores."""
    scaled = np.clip((rows - within.centre) / within.reach, -1, 1)
    is_wordless, known = np.isnan(scaled[:, 3:]).all(axis=1), np.nan_to_num(scaled)
    parts = np.column_stack([np.ones(len(rows)), known, known[:, 0] ** 2, is_wordless]) * _WEIGHTS
    return np.where(np.isnan(rows[:, :1]), 0.0, parts)


def _figures(sums: Floats, deviation: float, within: Range, quorum: int, phones: int) -> Figures | None:
    (scored, *totals, squares, wordless), (count_noise, *noises, squares_noise, wordless_noise) = (
        (each / _WEIGHTS).tolist() for each in (sums, deviation)
    )

    def enough(count: float, noise: float) -> float | None:
        # A small maker's count passes only when noise has raised it, which pulls its means to the centre.
        return min(count, phones) if count >= max(quorum, 2) + _COUNT_DEVIATIONS * noise else None

    def estimate(column: int, count: float, noise: float, square: float = 1) -> Estimate:
        """Of the accuracies' spread, only the most that it could be is known."""
        mean, reach = min(max(totals[column] / count, -1), 1), within.reach[column]
        variance = max(0, square - mean**2) * count + noises[column] ** 2 + (mean * noise) ** 2
        return Estimate(within.centre[column] + reach * mean, _NORMAL * reach * math.sqrt(variance) / count)

    if not (count := enough(scored, count_noise)):
        return None
    loss = estimate(0, count, count_noise, min(1, (max(squares, -count) + squares_noise) / count))
    top1, top3 = (estimate(column, count, count_noise) for column in (1, 2))
    words, noise = None, math.hypot(count_noise, wordless_noise)
    if worded := enough(scored - wordless, noise):
        words = WordFigures(
            round(min(worded, count)), *(estimate(column, worded, noise) for column in (3, 4))
        )
    return Figures(round(count), loss, top1, top3, words)


def rows(base: scoring.Rows, differences: scoring.Rows | None, within: Range) -> NDArray[np.int64]:
    parts = [_parts(base, within), *([] if differences is None else [_parts(differences, _DIFFERENCES)])]
    return np.array(np.trunc(_UNIT / math.sqrt(len(parts)) * np.hstack(parts)), np.int64)


def read(
    sums: NDArray[np.int64], deviation: float, within: Range, quorum: int, phones: int
) -> list[Figures | None]:
    """For the base version, and then for the comparison if there is one."""
    ranges = [within, _DIFFERENCES][: len(sums) // PART_WORDS]
    scale = _UNIT / math.sqrt(len(ranges))
    parts = zip(np.split(sums / scale, len(ranges)), ranges, strict=True)
    return [_figures(part, deviation / scale, of, quorum, phones) for part, of in parts]


def figures(
    reports: Sequence[bytes], comparison: Comparison | None, within: Range, quorum: int, noised: NoisedSums
) -> list[Figures | None]:
    differences = scoring.difference_rows(reports, comparison) if comparison else None
    sums = rows(scoring.base_rows(reports), differences, within).sum(axis=0)
    return read(*noised(sums, BOUND), within, quorum, len(reports))
