"""Weights that make each layer's trainers stand for the whole population."""

from collections.abc import Mapping

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from layerfold.learning.cohort import DEVICE_CLASSES, Cohort, Reals, tally

MAX_FACTOR = 10.0
MEMORY = 0.9
PRIOR_TRAINERS = 4.0
"""A group's coverage is taken to be its parent's until it has shown about this many trainers."""
FORGOTTEN_PHONES = 0.01
MOST_USUAL_PHONES = 4
"""No phone weighs more than this many usual ones, whatever its examples and its device class."""
CHANCE_PHONES = 4.0
"""So many phones too many on a layer are only the luck of the draw."""


class Coverage(Struct, frozen=True):
    """One maker's recent phones, each round counting MEMORY times as much as the next."""

    phones: list[float]
    """By device class."""
    trainers: list[list[float]]
    """By device class and layer."""


def observe(coverage: Mapping[str, Coverage], cohort: Cohort) -> dict[str, Coverage]:
    """Add a round. Makers that have long been absent are dropped."""
    shape = (len(cohort.makers), DEVICE_CLASSES, cohort.layer_count)
    phones = tally(shape[:2], (cohort.maker, cohort.device_class))
    trainers = tally(shape, (cohort.maker[cohort.phone], cohort.device_class[cohort.phone], cohort.layer))
    seen = dict(zip(cohort.makers, zip(phones, trainers, strict=True), strict=True))
    for maker, old in coverage.items():
        new_phones, new_trainers = seen.get(maker, (0.0, 0.0))
        seen[maker] = (
            MEMORY * np.array(old.phones) + new_phones,
            MEMORY * np.array(old.trainers) + new_trainers,
        )
    return {
        maker: Coverage(phones.tolist(), trainers.tolist())
        for maker, (phones, trainers) in sorted(seen.items())
        if phones.sum() > FORGOTTEN_PHONES
    }


def usual_trainers(coverage: Mapping[str, Coverage], cohort: Cohort) -> Reals:
    """How many phones a round of this size has on each layer, going by it and the recent ones."""
    phones, trainers = float(len(cohort.maker)), cohort.by_maker_and_layer().sum(axis=0)
    for maker in coverage.values():
        phones += MEMORY * sum(maker.phones)
        trainers += MEMORY * np.sum(maker.trainers, axis=0)
    return np.asarray(trainers * len(cohort.maker) / max(1.0, phones))


def usual_phones(coverage: Mapping[str, Coverage], cohort: Cohort) -> Reals:
    """The same for each of its makers."""
    recent = [sum(coverage[maker].phones) if maker in coverage else 0.0 for maker in cohort.makers]
    phones = np.bincount(cohort.maker, minlength=len(recent)) + MEMORY * np.array(recent)
    return np.asarray(phones * len(cohort) / max(1.0, phones.sum()))


def factors(coverage: Mapping[str, Coverage], by_device: bool) -> dict[str, list[list[float]]]:
    """For each maker, device class and layer: the population's coverage over that group's.

    They average 1 over a layer's trainers, even if most phones cannot reach it, as limits on weights assume.
    """
    if not coverage:
        return {}
    phones = np.array([maker.phones for maker in coverage.values()])[:, :, None]
    trainers = np.array([maker.trainers for maker in coverage.values()])
    expected = phones * trainers.sum(axis=(0, 1)) / phones.sum()
    excess = _over(trainers, expected, axis=1) * np.ones_like(trainers)
    if by_device:
        # A maker's device class is a small group. What that class does in all makers is known better.
        excess *= _over(trainers, expected * excess, axis=0)
        excess *= _over(trainers, expected * excess, axis=())
    weights, counts = (each.sum(axis=(0, 1)) for each in (trainers / excess, trainers))
    excess *= np.divide(weights, counts, out=np.ones_like(counts), where=counts > 0)
    return dict(zip(coverage, np.clip(1 / excess, 1 / MAX_FACTOR, MAX_FACTOR).tolist(), strict=True))


def _over(trainers: Reals, expected: Reals, axis: int | tuple[()]) -> Reals:
    seen: Reals = trainers.sum(axis=axis, keepdims=True) + PRIOR_TRAINERS
    due: Reals = expected.sum(axis=axis, keepdims=True) + PRIOR_TRAINERS
    return seen / due


def excess(cohort: Cohort, uncut: Reals, usual: Reals, is_open: NDArray[np.bool_]) -> Reals:
    """Each maker's weight on each layer, over what the others' weight there says that it should have.

    `uncut` has the weights before any cut, or cutting one maker would make the rest look heavy. So would one
    with little text, but that `usual` has them at the usual examples. All are by maker and layer.
    """
    reaching, trainers = cohort.by_maker_and_reach().cumsum(axis=1), cohort.by_maker_and_layer()
    stood_for = np.minimum(reaching[:, -1:], MOST_USUAL_PHONES * np.where(is_open, reaching, trainers))
    weight, phones, others = (each.sum(axis=0) - each for each in (usual, stood_for, trainers))
    fair = weight * (stood_for / np.maximum(phones, 1) + CHANCE_PHONES / np.maximum(others, 1))
    return np.asarray(uncut / np.where(others > 0, fair, np.inf))
