"""Statistics in which each maker has one vote, so that no maker's phones can steer everyone's learning.

One app release reaches all of a maker's phones at once. Their faults therefore come together, and a median
over phones gives way on any layer where that maker is in the majority.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from layerfold.learning import leans
from layerfold.learning.cohort import Cohort, Reals
from layerfold.learning.weighting import Coverage

MEMORY = 0.9
FORGOTTEN_PHONES = 0.01
MAX_RISE = 1.5
"""The most that the usual norm, the usual examples or a maker's credit grows in a round."""
MAX_FALL = 3.0
"""The most that the usual norm falls on one round's word. The clip then still lets a usual update through."""
FAINT = 100.0
"""A norm so many times below the usual maker's largest is believed only if two makers report it."""
FAR = 10.0
"""A maker with norms so many times the usual has all its phones at the clip."""
FAR_CREDIT = 1 / 3
"""They then count as much as usual phones do."""
OUTSIZED = 1000.0
"""Norms or examples this many times the usual are a fault, and not just an app with a recipe of its own."""
MAX_EXCESS = 3.0
"""How many times its fair part of a layer's weight a maker may have."""
LEAST_CREDIT = 1e-4
LEAST_PHONE_RATE = 1e-50
"""Any lower one gives deltas of 0 in float32."""
NAMED_CREDIT = 0.25
"""A maker with less credit is named in `status`."""
SHOWN_PHONES, SHOWN_MAKERS = 5, 3
"""Phones are shown only a median of so many. One phone's norms would let them test a guess at its text."""
SHOWN_STEPS = 8
"""To a doubling. A median's own noise must blur these, or each maker would keep a bias of its own."""
ABSENT_ROUNDS = 7
"""A maker that has missed so many has no say on what is usual. The recipe or the model may have changed."""


class Maker(Struct, frozen=True):
    """What is remembered of one maker. The lists are by layer."""

    last_round: int
    examples: float
    """Its phones' median, when it was last counted."""
    norms: list[float]
    """Its phones' median, when it last sent the layer anything but zeros. 0 until then, or long after."""
    reaching: list[float]
    """Its recent phones that can reach the layer, each round counting MEMORY times as much as the next."""
    credits: list[float]
    """1 unless it has had too much of the layer's weight."""
    leans: list[float] = []
    """How much further than the median maker it has lately pushed along the trace. Empty in format 2."""
    lean_variances: list[float] = []
    habits: tuple[float, float, float] = (0.0, 0.0, 0.0)
    """See `leans.habits`. These only name a maker, and never cut it."""
    first_round: int = 1
    norm_phones: list[int] = []
    """How many phones each of `norms` is the median of. Empty up to release 0.3.0."""
    phones: int = 0
    """How many `examples` is the median of. 0 up to release 0.4.0."""
    reversals: tuple[float, float, float, float] = (0.0, 0.0, 0.0, 0.0)
    """See `leans.reversals`. These too only name it."""
    swings: tuple[float, float] = (0.0, 0.0)
    """See `leans.swings`. Its reversals are judged against these. Zeros up to release 0.6.0."""


class Concern(Struct, frozen=True):
    maker: str
    """Empty for "head only", which is of all phones together."""
    kind: Literal["outsized", "heavy", "steering", "examples", "reach", "head only"]
    layers: tuple[int, ...] = ()


def observe(
    known: Mapping[str, Maker], cohort: Cohort, pushes: leans.Pushes, excess: Reals, number: int
) -> dict[str, Maker]:
    """Add a round, with its `weighting.excess`. Makers that have long been absent are dropped."""
    zeros, ones = [0.0] * cohort.layer_count, [1.0] * cohort.layer_count
    makers = {name: replace(old, reaching=[MEMORY * n for n in old.reaching]) for name, old in known.items()}
    norms, reaching = cohort.median_norms(), cohort.by_maker_and_reach().cumsum(axis=1)
    senders = cohort.by_maker_and_layer((cohort.norm > 0).astype(np.int64))
    for index, name in enumerate(cohort.makers):
        old = makers.get(name) or Maker(0, 0.0, zeros, zeros, ones, first_round=number)
        owed = np.minimum(MAX_RISE * np.array(old.credits), MAX_EXCESS / np.maximum(excess[index], 1))
        makers[name] = Maker(
            first_round=old.first_round,
            last_round=number,
            examples=float(np.median(cohort.examples[cohort.maker == index])),
            phones=int(np.count_nonzero(cohort.maker == index)),
            norms=np.where(norms[index] > 0, norms[index], old.norms).tolist(),
            reaching=(reaching[index] + old.reaching).tolist(),
            credits=np.clip(owed, LEAST_CREDIT, 1).tolist(),
            norm_phones=np.where(norms[index] > 0, senders[index], old.norm_phones or 0).astype(int).tolist(),
        )
    earlier = {name: known.get(name, maker) for name, maker in makers.items()}
    before = _leans(earlier)
    now, rows = np.zeros_like(before), [list(makers).index(name) for name in cohort.makers]
    recent = np.zeros((len(makers), *pushes.recent_leans.shape[1:]))
    recent_swings = np.zeros((len(makers), *pushes.recent_swings.shape[1:]))
    if rows:
        now[:, rows] = pushes.leans, pushes.variances
        recent[rows], recent_swings[rows] = pushes.recent_leans, pushes.recent_swings
    is_settled = np.array([number > leans.settled_after(each.first_round) for each in makers.values()], bool)
    habits = leans.habits(_habits(earlier), now[0], now[1], number, is_settled)
    swings = leans.swings(_swings(earlier), recent_swings)
    reversals = leans.reversals(_reversals(earlier), recent, swings, is_settled)
    kept = leans.remembered(before, now, pushes.memory)
    found = (each.tolist() for each in (*kept, habits, reversals, swings))
    return {
        name: replace(
            makers[name],
            leans=lean,
            lean_variances=variance,
            habits=tuple(habit),
            reversals=tuple(reversal),
            swings=tuple(swing),
        )
        for name, lean, variance, habit, reversal, swing in sorted(zip(makers, *found, strict=True))
        if makers[name].reaching[-1] > FORGOTTEN_PHONES
    }


def _leans(makers: Mapping[str, Maker]) -> Reals:
    """The leans by maker and layer, and then their variances."""
    found = np.zeros((2, len(makers), max((len(maker.norms) for maker in makers.values()), default=0)))
    for index, maker in enumerate(makers.values()):
        if maker.leans:
            found[:, index] = maker.leans, maker.lean_variances
    return found


def _habits(makers: Mapping[str, Maker]) -> Reals:
    return np.reshape([maker.habits for maker in makers.values()], (-1, 3))


def _reversals(makers: Mapping[str, Maker]) -> Reals:
    return np.reshape([maker.reversals for maker in makers.values()], (-1, 4))


def _swings(makers: Mapping[str, Maker]) -> Reals:
    return np.reshape([maker.swings for maker in makers.values()], (-1, 2))


def _steering_credits(makers: Mapping[str, Maker]) -> Reals:
    """Squared, so that the harder a maker pushes, the less it moves the model.

    Once it is named the cut steepens. The square alone leaves a large maker enough to stall the model.
    """
    squared = leans.trust(*_leans(makers)) ** 2
    return np.asarray(squared * np.minimum(1, squared / NAMED_CREDIT) ** 2)


def pushing(makers: Mapping[str, Maker], least_credit: float = NAMED_CREDIT) -> NDArray[np.bool_]:
    """By maker: whether it is cut below that for its pushes, or is named for them without a cut."""
    is_cut = _steering_credits(makers) < least_credit
    is_reversing = leans.is_reversing(_reversals(makers), _swings(makers))
    return is_cut | leans.is_habitual(_habits(makers)) | is_reversing


def absences(makers: Mapping[str, Maker]) -> dict[str, int]:
    """In rounds, up to the last that had any phone."""
    last = max((maker.last_round for maker in makers.values()), default=0)
    return {name: last - maker.last_round for name, maker in makers.items()}


def _present(makers: Mapping[str, Maker]) -> dict[str, Maker]:
    return {name: makers[name] for name, rounds in absences(makers).items() if rounds < ABSENT_ROUNDS}


def _lower_median(values: Sequence[float]) -> float:
    """Of those above 0. Of two makers that disagree, the one that asks for less is believed."""
    votes = sorted(value for value in values if value > 0)
    return votes[(len(votes) - 1) // 2] if votes else 0.0


def _slowly(old: float, new: float) -> float:
    return min(new, old * MAX_RISE) if old and new else new or old


def _voted_norms(makers: Mapping[str, Maker], layer_count: int, expected: float) -> Reals:
    """A layer that few makers train has no second opinion, so all makers' other layers bound it.

    `expected` decides between two makers that are alone, if one of them must be at fault.
    """
    largest = sorted(filter(None, (max(maker.norms) for maker in makers.values())))
    bound = _lower_median(largest)
    if len(largest) == 2 and largest[1] > FAINT * bound:
        bound = min(largest, key=lambda norm: abs(math.log(norm) - math.log(expected)))
    voted = np.zeros(layer_count)
    for layer in range(layer_count):
        votes = [norm for maker in makers.values() if (norm := maker.norms[layer])]
        believed = [norm for norm in votes if FAINT * norm >= bound]
        is_borne_out = len(votes) > 2 or len(votes) - len(believed) > 1
        voted[layer] = min(bound, _lower_median(votes if is_borne_out else believed))
    return voted


def rough(norm: float) -> float:
    return norm and float(f"{2 ** (round(SHOWN_STEPS * math.log2(norm)) / SHOWN_STEPS):.3g}")


def _showable(medians: Reals, phones: Reals, quorum: int) -> Reals:
    """Each maker's vote, from its median of so many phones. No vote follows a median of only a few.

    Makers with few phones vote for the median of all those phones, and have no vote if they are still few.
    Among three makers, one that is far from that median adds its order of magnitude, to outvote a fault.
    """
    least = min(quorum, SHOWN_PHONES)
    is_small = (medians > 0) & (phones < least)
    own, counts, votes = medians[is_small], phones[is_small].astype(int), np.where(is_small, 0.0, medians)
    if counts.sum() >= least:
        pooled = _lower_median(np.repeat(own, counts).tolist())
        steps = np.trunc((np.log(own) - math.log(pooled)) / math.log(FAR))
        votes[is_small] = pooled * FAR ** (steps * (np.count_nonzero(medians) >= SHOWN_MAKERS))
    return votes


def _with_showable_norms(makers: Mapping[str, Maker], layer_count: int, quorum: int) -> dict[str, Maker]:
    norms = np.reshape([each.norms for each in makers.values()], (-1, layer_count))
    phones = np.reshape([each.norm_phones or [0] * layer_count for each in makers.values()], norms.shape)
    votes = np.array([_showable(*layer, quorum) for layer in zip(norms.T, phones.T, strict=True)]).T
    return {name: replace(makers[name], norms=row) for name, row in zip(makers, votes.tolist(), strict=True)}


def _with_norms(maker: Maker, is_kept: ArrayLike) -> Maker:
    return replace(maker, norms=np.multiply(maker.norms, is_kept).tolist())


def usual_norms(
    old: Sequence[float], before: Mapping[str, Maker], now: Mapping[str, Maker], guess: float, quorum: int
) -> list[float]:
    """A rise is slow, so a steep fall needs two rounds' word. `guess` is for when no norm is known.

    Every phone can read these in the clips, and a median is some phone's own norm. So they are rough.
    """
    earlier, voted = (
        _voted_norms(_with_showable_norms(makers, len(old), quorum), len(old), max(old) or guess).tolist()
        for makers in map(_present, (before, now))
    )
    return [
        _slowly(norm, vote and max(rough(vote), min(rough(last) or norm, norm / MAX_FALL)))
        for norm, last, vote in zip(old, earlier, voted, strict=True)
    ]


def followed_rate(old: float, asked: float) -> float:
    """The recipe's rate, as far as the usual norms can have followed it."""
    return _slowly(old, max(asked, LEAST_PHONE_RATE))


def sound_norms(makers: Mapping[str, Maker], usual: Sequence[float], lag: float) -> list[float]:
    """What a maker's norms are judged by. The usual ones may be `lag` times too low for the recipe's rate."""
    if lag <= 1 or not any(usual):
        return list(usual)
    voted = _voted_norms(_present(makers), len(usual), lag * max(usual))
    return list(np.clip(voted, usual, np.multiply(usual, lag)).tolist())


def shown_norms(makers: Mapping[str, Maker], usual: Sequence[float]) -> dict[str, tuple[float, ...]]:
    """Each maker's own norms, roughly. Where it had few phones, the usual ones, which the clips show too."""
    shared = np.multiply(usual, sum(np.greater(each.norms, 0) for each in makers.values()) >= SHOWN_MAKERS)

    def shown(maker: Maker) -> list[float]:
        is_own = np.greater_equal(maker.norm_phones or 0, SHOWN_PHONES) & np.greater(maker.norms, 0)
        return list(np.where(is_own, maker.norms, shared).tolist())

    return {name: tuple(map(rough, shown(maker))) for name, maker in makers.items()}


def without_stale_norms(makers: Mapping[str, Maker], coverage: Mapping[str, Coverage]) -> dict[str, Maker]:
    """A maker has no say on a layer that its phones have long stopped training."""
    recent = {name: np.sum(each.trainers, axis=0) > FORGOTTEN_PHONES for name, each in coverage.items()}
    return {name: _with_norms(maker, recent.get(name, True)) for name, maker in makers.items()}


def at_rate(makers: dict[str, Maker], last: float, asked: float) -> dict[str, Maker]:
    """Norms that were sent at a far other `recipe.rate` say nothing of a maker."""
    if not last or last / FAR <= asked <= last * FAR:
        return makers
    return {name: _with_norms(maker, False) for name, maker in makers.items()}


def usual_examples(old: float, makers: Mapping[str, Maker], quorum: int) -> float:
    """Every phone can read this in the weight that its receipt states."""
    voters = _present(makers).values()
    medians, phones = np.reshape([(each.examples, each.phones) for each in voters], (-1, 2)).T
    return _slowly(old, _lower_median(_showable(medians, phones, quorum).tolist()))


def outsized(norms: Sequence[float] | Reals, usual: Sequence[float]) -> list[bool]:
    return [0 < OUTSIZED * normal < norm for norm, normal in zip(norms, usual, strict=True)]


def _norm_credit(norm: float, usual: float) -> float:
    if 0 < OUTSIZED * usual < norm:
        return usual / norm
    return FAR_CREDIT if 0 < FAR * usual < norm else 1.0


def credits(makers: Mapping[str, Maker], usual: Sequence[float]) -> dict[str, list[float]]:
    """What each maker's weights are multiplied by.

    Outsized norms must leave a maker next to nothing, since no rate rises while they carry weight.
    """
    return {
        name: (trusted * np.multiply(maker.credits, list(map(_norm_credit, maker.norms, usual)))).tolist()
        for (name, maker), trusted in zip(makers.items(), _steering_credits(makers), strict=True)
    }


def reach(makers: Mapping[str, Maker], layer_count: int) -> Reals:
    """The share of the recent phones that can reach each layer, whoever made them.

    This is no vote. A block's mean lacks those phones' text, even if they are all one maker's.
    """
    present, missed = _present(makers), absences(makers)
    reaching = [np.multiply(maker.reaching, MEMORY ** missed[name]) for name, maker in present.items()]
    total = np.sum(reaching or [np.ones(layer_count)], axis=0)
    return np.asarray(total / total[-1])


def concerns(makers: Mapping[str, Maker], norms: Sequence[float], examples: float) -> list[Concern]:
    """The makers that learning is being shielded from."""
    found = []
    shares = np.reshape(
        [np.divide(each.reaching, each.reaching[-1]) for each in makers.values()], (-1, len(norms))
    )
    for (name, maker), is_steering, share in zip(makers.items(), pushing(makers), shares, strict=True):
        if layers := np.flatnonzero(outsized(maker.norms, norms)).tolist():
            found.append(Concern(name, "outsized", tuple(layers)))
        if layers := np.flatnonzero(np.less(maker.credits, NAMED_CREDIT)).tolist():
            found.append(Concern(name, "heavy", tuple(layers)))
        if is_steering:
            found.append(Concern(name, "steering", (int(np.abs(maker.leans).argmax()),)))
        if 0 < OUTSIZED * examples < maker.examples:
            found.append(Concern(name, "examples"))
        if layers := np.flatnonzero(share < np.median(shares, axis=0) / 2).tolist():
            found.append(Concern(name, "reach", tuple(layers)))
    return found
