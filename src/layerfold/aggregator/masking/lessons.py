"""What learning takes from a masked round, in which no single phone's norm, agreement or score is known."""

import dataclasses
import math
from collections.abc import Mapping, Sequence

import numpy as np

from layerfold.learning import scoring
from layerfold.learning.cohort import Cohort
from layerfold.learning.policy import Policy
from layerfold.masks.figures import MOST_SCORES, Scores
from layerfold.protocol.masking import Opening
from layerfold.protocol.scores import Estimate, Figures, WordFigures


def pooled(cohort: Cohort, policy: Policy, openings: Mapping[int, Opening]) -> Cohort:
    """Each phone with its maker's figures, and with the credit that was applied to its maker's total."""
    layers = range(cohort.layer_count)
    norms, agreements, recent = np.zeros((3, len(cohort.makers), len(layers)))
    for layer, opening in openings.items():
        for maker, found in opening.makers.items():
            at = cohort.makers.index(maker), layer
            norms[at], agreements[at], recent[at] = found.norm, found.agreement, found.recent_agreement
    credits = np.reshape([policy.credit(maker, at) for maker in cohort.makers for at in layers], norms.shape)
    each = cohort.maker[cohort.phone], cohort.layer
    return dataclasses.replace(
        cohort,
        weight=np.maximum(1, np.rint(cohort.weight * credits[each])).astype(np.int64),
        norm=norms[each],
        agreement=agreements[each].astype(np.int64),
        recent_agreement=recent[each].astype(np.int64),
        is_pooled=True,
    )


def opened(cohort: Cohort, layer: int, opening: Opening) -> Cohort:
    """On that layer, each maker has only as much weight as was opened."""
    counted = np.maximum(1, cohort.by_maker_and_layer(cohort.weight)[:, layer])
    shares = [
        found.weight if (found := opening.makers.get(maker)) else 0 for maker in cohort.makers
    ] / counted
    kept = np.where(cohort.layer == layer, shares[cohort.maker[cohort.phone]], 1)
    return dataclasses.replace(cohort, weight=np.rint(cohort.weight * kept).astype(np.int64))


def figures(tokens: Sequence[Scores], words: Sequence[Scores], quorum: int) -> Figures | None:
    """As `scoring.figures`, from the sums of one maker's buckets."""
    phones, worded = (sum(one.phones for one in buckets) for buckets in (tokens, words))
    if phones < (least := max(quorum, 2)):
        return None
    of_words = WordFigures(worded, _estimate(words, 1), _estimate(words, 2)) if worded >= least else None
    return Figures(phones, _estimate(tokens, 0), _estimate(tokens, 1), _estimate(tokens, 2), of_words)


def borne_out(buckets: list[Scores]) -> list[Scores]:
    """For a verdict. One phone can give a bucket any sums, so a lone bucket's spread is not believed."""
    return buckets if len(buckets) > 1 else [one._replace(squares=()) for one in buckets]


def _estimate(buckets: Sequence[Scores], column: int) -> Estimate:
    """A phone can understate its square. It cannot hide how far it moves its bucket from the others."""
    phones = sum(one.phones for one in buckets)
    mean = math.fsum(one.sums[column] for one in buckets) / phones
    between = math.fsum((one.sums[column] - one.phones * mean) ** 2 / one.phones for one in buckets)
    variance, freedom = between / max(1, len(buckets) - 1), len(buckets) - 1
    if all(one.squares for one in buckets):
        stated = math.fsum(one.squares[column] for one in buckets) - phones * mean**2
        variance, freedom = max(variance, stated / (phones - 1)), phones - 1
    if not freedom:
        return Estimate(mean, MOST_SCORES[column])
    return Estimate(mean, scoring.student(freedom) * math.sqrt(variance / phones))
