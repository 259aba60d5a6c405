"""Turns one round's reports into figures for each maker. No maker's figures depend on another's reports."""

import math
import statistics
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol import scores
from layerfold.protocol.scores import (
    Comparison,
    Estimate,
    Figures,
    Measure,
    Verdict,
    VersionScores,
    WordFigures,
)

Rows = NDArray[np.float64]
"""A loss, top1 and top3 for each phone, and then top1 and top3 of whole words. NaN for what it lacks."""

_STUDENT = (12.706, 4.303, 3.182, 2.776, 2.571, 2.447)


def student(freedom: int) -> float:
    """The 97.5% point of Student's t. Past the table, its series in 1/freedom is within 0.2%."""
    if freedom <= len(_STUDENT):
        return _STUDENT[freedom - 1]
    return 1.960 + 2.372 / freedom + 2.823 / freedom**2 + 2.556 / freedom**3


def base_rows(reports: Sequence[bytes]) -> Rows:
    return scores.unpack(reports, scores.BASE)


def difference_rows(reports: Sequence[bytes], comparison: Comparison) -> Rows:
    new, old = comparison.candidate.version, comparison.against.version
    return scores.unpack(reports, new) - scores.unpack(reports, old)


def figures(rows: Rows, quorum: int) -> Figures | None:
    """None below Q. One phone alone has no error bar, so it is never shown."""
    rows = rows[~np.isnan(rows[:, 0])]
    least, words = max(quorum, 2), rows[~np.isnan(rows).any(axis=1), 3:]
    if len(rows) < least:
        return None
    loss, top1, top3 = _estimates(rows[:, :3])
    return Figures(
        len(rows),
        loss,
        top1,
        top3,
        WordFigures(len(words), *_estimates(words)) if words.size >= 2 * least else None,
    )


def _estimates(rows: Rows) -> list[Estimate]:
    margins = student(len(rows) - 1) * rows.std(axis=0, ddof=1) / math.sqrt(len(rows))
    return list(map(Estimate, rows.mean(axis=0).tolist(), margins.tolist()))


def version_scores(version: int, makers: dict[str, Figures]) -> VersionScores | None:
    means = [each.means for each in makers.values()]
    return VersionScores(version, makers, scores.combined(means, statistics.median)) if means else None


def on_same_makers(scores: VersionScores, makers: Collection[str]) -> VersionScores:
    """With the median of just these makers, or none. Medians of different makers cannot be compared."""
    theirs = {maker: scores.makers[maker] for maker in makers if maker in scores.makers}
    restated = version_scores(scores.version, theirs) if len(theirs) == len(makers) else None
    return VersionScores(scores.version, scores.makers, restated.median if restated else None)


def is_majority(votes: int, voters: int, members: int) -> bool:
    """Each maker has one vote, whatever its number of phones, and none wins alone unless it is alone."""
    return 2 * votes > voters and votes >= min(2, members)


def verdict(differences: Mapping[str, Figures], members: int, by: Measure = "loss") -> Verdict:
    for found, votes in Counter(scores.verdict_of(each, by) for each in differences.values()).items():
        if is_majority(votes, len(differences), members):
            return found
    return "unclear"
