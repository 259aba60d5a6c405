"""What learning takes from a masked round, in which no single phone's norm, agreement or score is known."""

import dataclasses
import math
from collections.abc import Mapping

import numpy as np

from layerfold.learning import scoring
from layerfold.learning.cohort import Cohort
from layerfold.learning.policy import Policy
from layerfold.learning.state import Bucketing
from layerfold.masks.figures import Scores
from layerfold.protocol.masking import Opening
from layerfold.protocol.scores import Estimate, Figures, WordFigures

_TRAINERS_KEPT = 16


def pooled(cohort: Cohort, policy: Policy, openings: Mapping[int, Opening]) -> Cohort:
    """Each phone with its maker's figures, and with the credit that was applied to its maker's total."""
    layers = range(cohort.layer_count)
    norms, agreements = np.zeros((2, len(cohort.makers), len(layers)))
    for layer, opening in openings.items():
        for maker, found in opening.makers.items():
            at = cohort.makers.index(maker), layer
            norms[at], agreements[at] = found.norm, found.agreement
    credits = np.reshape([policy.credit(maker, at) for maker in cohort.makers for at in layers], norms.shape)
    each = cohort.maker[cohort.phone], cohort.layer
    return dataclasses.replace(
        cohort,
        weight=np.maximum(1, np.rint(cohort.weight * credits[each])).astype(np.int64),
        norm=norms[each],
        agreement=agreements[each].astype(np.int64),
        is_pooled=True,
    )


def remembered(
    known: Mapping[str, list[Bucketing]], cohort: Cohort, goal: int, openings: Mapping[int, Opening]
) -> dict[str, list[Bucketing]]:
    """A maker that sent nothing keeps what it had."""
    found, groups = dict(known), cohort.maker[cohort.phone] * cohort.layer_count + cohort.layer
    trainers = np.column_stack([cohort.device_class, cohort.examples])[cohort.phone]
    trainers = trainers[np.lexsort((*trainers.T, groups))]
    counts = np.bincount(groups, minlength=len(cohort.makers) * cohort.layer_count)
    by_group = iter(np.split(trainers, counts.cumsum()))
    for maker in cohort.makers:
        found[maker] = []
        for layer, old in enumerate(known.get(maker) or [Bucketing()] * cohort.layer_count):
            own, seen = next(by_group), openings.get(layer, Opening()).makers.get(maker)
            kept = min(len(own), _TRAINERS_KEPT)
            sample = own[(2 * np.arange(kept) + 1) * len(own) // max(1, 2 * kept)].tolist()
            share, rounds = round(len(own) / goal, 6), old.rounds + bool(seen and seen.phones)
            found[maker].append(
                Bucketing(seen.size if seen else old.size, share, list(map(tuple, sample)), rounds)
            )
    return dict(sorted(found.items()))


def figures(tokens: Scores | None, words: Scores | None, quorum: int) -> Figures | None:
    """As `scoring.figures`, from sums."""
    least = max(quorum, 2)
    if not tokens or tokens.phones < least:
        return None
    loss, top1, top3 = _estimates(tokens)
    of_words = WordFigures(words.phones, *_estimates(words)[1:]) if words and words.phones >= least else None
    return Figures(tokens.phones, loss, top1, top3, of_words)


def _estimates(scores: Scores) -> list[Estimate]:
    phones, spread = scores.phones, scoring.student(scores.phones - 1)
    return [
        Estimate(
            total / phones, spread * math.sqrt(max(0, square - total**2 / phones) / phones / (phones - 1))
        )
        for total, square in zip(scores.sums, scores.squares, strict=True)
    ]
