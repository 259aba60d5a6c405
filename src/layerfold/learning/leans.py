"""Which way each maker pushes a layer: along its earlier steps, or against them.

One phone's gradient is mostly noise, and a round's mean is a thirtieth of its length. So a maker whose
phones all add a little of one direction, far inside the clip, outweighs everyone else. Whatever that
direction is, it soon shows in the trace, and the maker then leans along the trace as no other does.
Lengths here are in usual norms. `journal/steering-by-one-maker.md` has the measurements.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from layerfold.learning import probe
from layerfold.learning.cohort import Cohort, Integers, Reals, medians

LEAST_MAKERS = 3
VOTING_PHONES = 4
"""A maker with fewer on a layer says too little, and has no vote."""
OUTVOTED_ONE_IN = 4
"""Feedback believes no one voter, nor under this part of them together: two of nine."""
STRAY_DEVIATIONS = 8.0
"""Feedback leaves out a phone that is so far from its maker's median phone, along the trace."""
LEAST_FOR_STRAYS = 16
"""Fewer phones do not show how far honest ones scatter."""
MEMORY = 0.9
UNJUDGED_MEMORY = 0.99
"""For a round with too few makers to judge. Otherwise a pusher is back while a third maker is away."""
USUAL_LEANS = 2.5
"""A maker may lean so many times as far as the median maker does."""
CHANCE = 4.0
"""Or so many deviations of its phones' luck."""
FREE_LEAN = 0.013
CANCELLED_SHARE = 0.5
"""So much counts of the leans that cancel between layers. An honest maker's do, or its loss would run off."""
SURPLUS_OVER_NOISE = 0.3
"""The most that pushes beyond those bounds may add to a round's mean, as a share of its noise."""
HABIT_MEMORY = 0.98
FREE_HABITS = (0.009, 0.003)
"""A steady one and an alternating one. Honest makers' reached 0.007 and 0.002 on the narrow model."""
USUAL_HABITS = 6.0
"""Over the median maker's, and over the deviation of chance."""
HABITS_AFTER_ROUNDS, NEWCOMER_ROUNDS = 50, 500
"""Until then an honest maker leans steadily too, as its loss changes. A trained model is slower to move."""
REVERSAL_MEMORY = 0.95
FREE_REVERSALS = (0.01, 0.02)
"""Against the last mean, and against the momentum: `journal/bugs/a-push-to-and-fro-went-unnamed.md`."""
MOST_STEEPNESS = 6.0
"""Over the median maker's. Honest makers averaged up to 2, and a dishonest one can fake any."""
POOLED_STEEPNESS = 3.0
"""What every maker is allowed under masks, which hide how its phones scatter."""
_MOST_IN_FREE_HABITS = 3
"""So that a hard push is forgotten about 55 rounds after it ends."""
_LONGEST, _LENGTH_STEPS = 16, 256
DEVIATIONS_A_MEDIAN = 1.48


@dataclass(frozen=True)
class Pushes:
    """One round's, by maker and layer. A layer with no probe or too few makers has zeros."""

    leans: Reals
    """The maker's mean update along the trace, less the median maker's."""
    variances: Reals
    """Of a lean, by the luck of which phones came."""
    believed: Reals
    """By layer: the least and the most of the mean along the trace that makers bear out, as true lengths.

    They are infinite with too few voters. They include 0, because a sample of a wide layer can be far off for
    all makers at once. That is also why they only bound the mean's own agreement. But where stray phones have
    swayed that, the sample is all there is, and both are the other phones' mean.
    """
    damping: Reals
    """By layer: what the mean is multiplied by, so that a new push is lost in the mean's own noise."""
    recent_leans: Reals
    """By maker: its mean lean along each kind of recent sample, and then the variances of those."""
    recent_swings: Reals
    """By maker and kind of recent sample: how far an honest maker with such text would push against it.

    That is the median maker's push against it on the same layers, times this maker's steepness.
    """
    memory: float
    """How much of the remembered leans this round leaves."""

    @classmethod
    def of(
        cls, cohort: Cohort, usual: Reals, clips: Reals, meters: Mapping[int, probe.Meter], limits: Reals
    ) -> "Pushes":
        """Lengths are rounded so that the sums are of integers, and their order does not matter.

        A lean counts only as far as reach `limits` its layer's rate. On a block that is held back, a push
        moves little, and the few phones of a cheap maker that get there lean honestly.
        """
        lengths = np.minimum(cohort.norm, clips[cohort.layer]) / np.where(usual, usual, np.inf)[cohort.layer]
        steps = np.rint(np.minimum(lengths, _LONGEST) * _LENGTH_STEPS).astype(np.int64)
        phones = cohort.by_maker_and_layer((cohort.norm > 0).astype(np.int64) if cohort.is_pooled else 1)
        weights = np.maximum(cohort.by_maker_and_layer(cohort.weight), 1)
        squares, layers = cohort.by_maker_and_layer(cohort.weight**2), range(cohort.layer_count)
        present = (phones > 0) & np.isin(layers, list(meters)) & ((phones > 0).sum(axis=0) >= LEAST_MAKERS)

        def measured(along: Integers) -> tuple[Reals, Reals, Reals]:
            """The makers' means, their leans, and the variances of those."""
            unit = _LENGTH_STEPS * probe.ONE
            means = cohort.by_maker_and_layer(cohort.weight * along) / weights / unit
            off = means - _median(means, present)
            if cohort.is_pooled:  # One phone's luck then shows only in how far the makers scatter.
                apart = np.abs(off) * weights / np.sqrt(np.maximum(squares, 1))
                # Of three makers, one is the median and one may push. So the lower of two is believed.
                spread = DEVIATIONS_A_MEDIAN * _median(apart, present & (apart > 0), is_lower=True)
            else:
                spread = DEVIATIONS_A_MEDIAN * medians(cohort.layer, np.abs(along) / unit, len(layers))
            return means, present * limits * off, present * (limits * spread) ** 2 * squares / weights**2

        means, leans, variances = measured(steps * cohort.agreement)
        recent_means, recent, luck = measured(steps * cohort.recent_agreement)
        kinds = np.array([meters[layer].recent_kind if layer in meters else None for layer in layers])
        is_of = [kinds == kind for kind in range(probe.RECENT_KINDS)]
        recent_leans = np.array([_over_layers(recent * each, luck * each) for each in is_of]).T
        steepness = _steepness(cohort, steps * cohort.recent_agreement, present)
        swings = present * limits * steepness[:, None] * -_median(recent_means, present)
        recent_swings = np.array([_over_layers(swings * each, luck * each)[0] for each in is_of]).T

        voters = present & (phones >= VOTING_PHONES)
        lowest, highest = (sign * _trimmed_least(sign * means, voters) for sign in (1, -1))
        borne_out = usual * np.array([np.minimum(lowest, 0), np.maximum(highest, 0)])
        believed = np.where(voters.sum(axis=0) >= LEAST_MAKERS, borne_out, [[-np.inf], [np.inf]]).T
        if not cohort.is_pooled:
            is_swayed, rest = _without_strays(cohort, steps * cohort.agreement, voters)
            believed[is_swayed] = np.clip(usual * rest, *believed.T)[is_swayed, None]

        weights *= present
        surplus = (weights * np.abs(leans) * (1 - trust(leans, variances))[:, None]).sum(axis=0)
        noise = SURPLUS_OVER_NOISE * np.sqrt(squares.sum(axis=0))
        damping = np.divide(noise, surplus, out=np.ones_like(noise), where=surplus > noise)
        memory = UNJUDGED_MEMORY if meters and not present.any() else MEMORY
        return cls(leans, variances, believed, damping, recent_leans, recent_swings, memory)


def remembered(old: Reals, new: Reals, memory: float) -> tuple[Reals, Reals]:
    """`old` and `new` each hold the leans, and then their variances."""
    return memory * old[0] + (1 - memory) * new[0], memory**2 * old[1] + (1 - memory) ** 2 * new[1]


def trust(leans: Reals, variances: Reals) -> Reals:
    """By maker: how far it may lean over how far it does, and at most 1.

    This is one number for all layers. With a maker cut on some, the others would pull against those for ever.
    """
    layers = np.count_nonzero((leans != 0) | (variances > 0), axis=1)
    if np.count_nonzero(layers) < LEAST_MAKERS:
        return np.ones(len(leans))
    mean, square, variance = (
        each.sum(axis=1) / np.maximum(layers, 1) for each in (leans, leans**2, variances)
    )
    lean, chance = np.sqrt(mean**2 + CANCELLED_SHARE**2 * (square - mean**2)), np.sqrt(variance)
    bound = np.maximum(max(FREE_LEAN, USUAL_LEANS * float(np.median(lean[layers > 0]))), CHANCE * chance)
    return np.asarray(bound / np.maximum(lean, bound))


def habits(old: Reals, leans: Reals, variances: Reals, number: int, is_settled: NDArray[np.bool_]) -> Reals:
    """By maker: its long memory of the mean lean, the same with every other round's reversed, and chance.

    An honest maker leans along the steps only while its loss falls, so over many rounds its leans cancel.
    """
    mean, variance = _over_layers(leans, variances)
    new = np.column_stack([mean, mean * (-1) ** number, variance]) * is_settled[:, None]
    most = _MOST_IN_FREE_HABITS * np.array([*FREE_HABITS, np.inf])
    kept, added = (np.power(share, [1, 1, 2]) for share in (HABIT_MEMORY, 1 - HABIT_MEMORY))
    return np.asarray(np.clip(kept * old + added * new, -most, most))


def settled_after(first_round: int) -> int:
    return first_round + min(NEWCOMER_ROUNDS, HABITS_AFTER_ROUNDS * first_round) - 1


def is_habitual(habits: Reals) -> NDArray[np.bool_]:
    """By maker: whether it pushes too faintly, or too fitfully, for `trust` to show it."""
    return _stands_out(np.abs(habits[:, :2]), habits[:, 2:], FREE_HABITS)


def swings(old: Reals, recent_swings: Reals) -> Reals:
    """By maker: how far an honest one would lately have pushed against the last mean and the momentum.

    When a step overshoots, every honest maker pulls back, and one whose text is steeper there pulls back
    harder: `journal/bugs/honest-makers-were-named-in-large-rounds.md`.
    """
    return REVERSAL_MEMORY * old + (1 - REVERSAL_MEMORY) * recent_swings


def reversals(old: Reals, recent_leans: Reals, swings: Reals, is_settled: NDArray[np.bool_]) -> Reals:
    """By maker: how far it has lately leant against the last mean and the momentum, and chance for each.

    Until it `is_settled`, an honest maker leans against the momentum too, if its loss is rising.
    """
    new = recent_leans * [[-1], [1]]
    new[~is_settled, :, 1] = 0
    most = _MOST_IN_FREE_HABITS * np.hstack([_free_reversals(swings), np.full_like(swings, np.inf)])
    kept, added = (np.power(share, [1, 1, 2, 2]) for share in (REVERSAL_MEMORY, 1 - REVERSAL_MEMORY))
    return np.asarray(np.clip(kept * old + added * new.reshape(-1, 4), -most, most))


def is_reversing(reversals: Reals, swings: Reals) -> NDArray[np.bool_]:
    """By maker: whether it pushes to and fro. That cancels in the trace, and sets off the limit on swings."""
    return _stands_out(reversals[:, :2], reversals[:, 2:], _free_reversals(swings))


def _free_reversals(swings: Reals) -> Reals:
    return np.asarray(np.add(FREE_REVERSALS, np.maximum(swings, 0)))


def _stands_out(sizes: Reals, variances: Reals, free: ArrayLike) -> NDArray[np.bool_]:
    if len(sizes) < LEAST_MAKERS:
        return np.zeros(len(sizes), np.bool_)
    usual = np.maximum(np.median(np.abs(sizes), axis=0), np.sqrt(variances))
    return np.asarray((sizes > np.maximum(free, USUAL_HABITS * usual)).any(axis=1))


def _without_strays(
    cohort: Cohort, along: Integers, voters: NDArray[np.bool_]
) -> tuple[NDArray[np.bool_], Reals]:
    """By layer: whether a few phones move the mean along the trace beyond chance, and the others' mean.

    At a good rate the honest mean is about 0 there. So one phone that keeps to a direction of its own would
    raise the rate in every round: `journal/bugs/a-few-hostile-phones-drove-the-rates-up.md`.
    """
    cells = cohort.maker[cohort.phone] * cohort.layer_count + cohort.layer
    values = along.astype(np.float64)
    makers = medians(cells, values, voters.size).reshape(voters.shape)
    # What all of a maker's phones do alike is for the votes to judge.
    off = np.abs(values - np.where(voters, makers, _median(makers, voters)).ravel()[cells])
    spread = DEVIATIONS_A_MEDIAN * medians(cohort.layer, off, cohort.layer_count)
    is_stray = off > STRAY_DEVIATIONS * spread[cohort.layer]
    phones = cohort.by_maker_and_layer().sum(axis=0)
    weights, squares, rest, strays = (
        cohort.by_maker_and_layer(cohort.weight * each).sum(axis=0)
        for each in (np.ones_like(along), cohort.weight, along * ~is_stray, along * is_stray)
    )
    is_swayed = (phones >= LEAST_FOR_STRAYS) & (spread > 0) & (np.abs(strays) > spread * np.sqrt(squares))
    return is_swayed, rest / np.maximum(weights, 1) / (_LENGTH_STEPS * probe.ONE)


def _steepness(cohort: Cohort, along: Integers, present: NDArray[np.bool_]) -> Reals:
    """By maker: how sharply its loss curves along a direction, over how sharply the median maker's does.

    A log-likelihood curves as much as its examples' gradients vary. A push moves all of a maker's phones
    alike, so it adds nothing to that variance.
    """
    if cohort.is_pooled:
        return np.full(len(cohort.makers), POOLED_STEEPNESS)
    along = along // _LENGTH_STEPS  # The squares' sums must fit 64 bits.
    phones, sums, squares = (cohort.by_maker_and_layer(each) for each in (1, along, along**2))
    scatter = present * (squares - sums**2 / np.maximum(phones, 1))
    freedom = present * (phones - 1)
    expected = freedom @ _median(scatter / np.maximum(freedom, 1), freedom > 0)
    found = np.divide(scatter.sum(axis=1), expected, out=np.ones(len(phones)), where=expected > 0)
    return np.asarray(np.clip(found, 1, MOST_STEEPNESS))


def _over_layers(leans: Reals, variances: Reals) -> tuple[Reals, Reals]:
    """By maker: the mean of the leans that it has, and the variance of that."""
    layers = np.maximum(np.count_nonzero((leans != 0) | (variances > 0), axis=1), 1)
    return leans.sum(axis=1) / layers, variances.sum(axis=1) / layers**2


def _trimmed_least(values: Reals, counted: NDArray[np.bool_]) -> Reals:
    """Over makers, for each layer, without the lowest few. 0 where fewer than two are counted."""
    ranked = np.sort(np.where(counted, values, np.inf), axis=0)
    is_next = np.arange(len(ranked))[:, None] == np.maximum(1, (counted.sum(axis=0) - 1) // OUTVOTED_ONE_IN)
    return np.asarray(np.where(is_next & np.isfinite(ranked), ranked, 0).sum(axis=0))


def _median(values: Reals, counted: NDArray[np.bool_], is_lower: bool = False) -> Reals:
    """Over makers, for each layer. 0 where none is counted."""
    return medians(np.nonzero(counted)[1], values[counted], values.shape[1], is_lower)
