"""Statistics in which each maker has one vote, so that no maker's phones can steer everyone's learning.

One app release reaches all of a maker's phones at once. Their faults therefore come together, and a median
over phones gives way on any layer where that maker is in the majority.
"""

from collections.abc import Mapping, Sequence
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from layerfold.learning import leans
from layerfold.learning.cohort import Cohort, Reals

MEMORY = 0.9
FORGOTTEN_PHONES = 0.01
MAX_RISE = 1.5
"""The most that the usual norm, the usual examples or a maker's credit grows in a round."""
OUTSIZED = 1000.0
"""Norms or examples this many times the usual are a fault, and not just an app with a recipe of its own."""
MAX_EXCESS = 3.0
"""How many times its fair part of a layer's weight a maker may have."""
CHANCE_PHONES = 4.0
"""So many phones too many on a layer are only the luck of the draw."""
LEAST_CREDIT = 1e-4
NAMED_CREDIT = 0.25
"""A maker with less credit is named in `status`."""


class Maker(Struct, frozen=True):
    """What is remembered of one maker. The lists are by layer."""

    last_round: int
    examples: float
    """Its phones' median, when it was last counted."""
    norms: list[float]
    """Its phones' median, when it last sent the layer anything but zeros. 0 until then."""
    reaching: list[float]
    """Its recent phones that can reach the layer, each round counting MEMORY times as much as the next."""
    credits: list[float]
    """1 unless it has had too much of the layer's weight."""
    leans: list[float] = []
    """How much further than the median maker it has lately pushed along the trace. Empty in format 2."""
    lean_variances: list[float] = []


class Concern(Struct, frozen=True):
    maker: str
    kind: Literal["outsized", "heavy", "steering", "examples", "reach"]
    layers: tuple[int, ...] = ()


def observe(
    known: Mapping[str, Maker], cohort: Cohort, pushes: leans.Pushes, number: int
) -> dict[str, Maker]:
    """Add a round. Makers that have long been absent are dropped."""
    zeros, ones = [0.0] * cohort.layer_count, [1.0] * cohort.layer_count
    makers = {name: replace(old, reaching=[MEMORY * n for n in old.reaching]) for name, old in known.items()}
    norms, reaching = cohort.median_norms(), cohort.by_maker_and_reach().cumsum(axis=1)
    excess = _excess(cohort)
    for index, name in enumerate(cohort.makers):
        old = makers.get(name) or Maker(0, 0.0, zeros, zeros, ones)
        owed = np.array(old.credits) / np.maximum(excess[index] / MAX_EXCESS, 1 / MAX_RISE)
        makers[name] = Maker(
            last_round=number,
            examples=float(np.median(cohort.examples[cohort.maker == index])),
            norms=np.where(norms[index] > 0, norms[index], old.norms).tolist(),
            reaching=(reaching[index] + old.reaching).tolist(),
            credits=np.clip(owed, LEAST_CREDIT, 1).tolist(),
        )
    before = _leans({name: known.get(name, maker) for name, maker in makers.items()})
    now, rows = np.zeros_like(before), [list(makers).index(name) for name in cohort.makers]
    if rows:
        now[:, rows] = pushes.leans, pushes.variances
    return {
        name: replace(makers[name], leans=lean.tolist(), lean_variances=variance.tolist())
        for name, lean, variance in sorted(zip(makers, *leans.remembered(*before, *now), strict=True))
        if makers[name].reaching[-1] > FORGOTTEN_PHONES
    }


def _leans(makers: Mapping[str, Maker]) -> Reals:
    """The leans by maker and layer, and then their variances."""
    found = np.zeros((2, len(makers), max((len(maker.norms) for maker in makers.values()), default=0)))
    for index, maker in enumerate(makers.values()):
        if maker.leans:
            found[:, index] = maker.leans, maker.lean_variances
    return found


def _steering_credits(makers: Mapping[str, Maker]) -> Reals:
    """Squared, so that the harder a maker pushes, the less it moves the model."""
    return leans.trust(*_leans(makers)) ** 2


def _excess(cohort: Cohort) -> Reals:
    """Each maker's weight on each layer, over what the others' weight there says that it should have."""
    weights, trainers = cohort.by_maker_and_layer(cohort.weight), cohort.by_maker_and_layer()
    phones = np.bincount(cohort.maker, minlength=len(cohort.makers))[:, None]
    others, other_trainers = weights.sum(axis=0) - weights, trainers.sum(axis=0) - trainers
    fair = others * phones / np.maximum(phones.sum() - phones, 1)
    chance = CHANCE_PHONES * others / np.maximum(other_trainers, 1)
    return np.asarray(weights / np.where(others > 0, fair + chance, np.inf))


def _lower_median(values: Sequence[float]) -> float:
    """Of those above 0. Of two makers that disagree, the one that asks for less is believed."""
    votes = sorted(value for value in values if value > 0)
    return votes[(len(votes) - 1) // 2] if votes else 0.0


def _slowly(old: float, new: float) -> float:
    return min(new, old * MAX_RISE) if old and new else new or old


def usual_norms(old: Sequence[float], makers: Mapping[str, Maker]) -> list[float]:
    """A layer that only one maker trains has no second opinion, so all makers' other layers bound it."""
    bound = _lower_median([max(maker.norms) for maker in makers.values()])
    votes = [_lower_median([maker.norms[layer] for maker in makers.values()]) for layer in range(len(old))]
    return [_slowly(before, min(vote, bound)) for before, vote in zip(old, votes, strict=True)]


def usual_examples(old: float, makers: Mapping[str, Maker]) -> float:
    return _slowly(old, _lower_median([maker.examples for maker in makers.values()]))


def outsized(norms: Sequence[float] | Reals, usual: Sequence[float]) -> list[bool]:
    return [0 < OUTSIZED * normal < norm for norm, normal in zip(norms, usual, strict=True)]


def credits(makers: Mapping[str, Maker], usual: Sequence[float]) -> dict[str, list[float]]:
    """What each maker's weights are multiplied by. The further its norms are outsized, the less."""
    return {
        name: [
            credit * (OUTSIZED * normal / norm if faulty else 1)
            for credit, norm, normal, faulty in zip(
                np.multiply(trusted, maker.credits).tolist(),
                maker.norms,
                usual,
                outsized(maker.norms, usual),
                strict=True,
            )
        ]
        for (name, maker), trusted in zip(makers.items(), _steering_credits(makers), strict=True)
    }


def reach(makers: Mapping[str, Maker], layer_count: int) -> Reals:
    """The share of phones that can reach each layer: the makers' mean, without the highest and lowest.

    Where the highest is alone, or nearly, that would be nothing. So it keeps its own part of the plain mean.
    """
    shares = [np.divide(maker.reaching, maker.reaching[-1]) for maker in makers.values()]
    ranked = np.sort(shares or [np.ones(layer_count)], axis=0)
    trimmed = (ranked[1:-1] if len(ranked) > 2 else ranked).mean(axis=0)
    return np.asarray(np.maximum(trimmed, ranked[-1] / len(ranked)))


def concerns(makers: Mapping[str, Maker], norms: Sequence[float], examples: float) -> list[Concern]:
    """The makers that learning is being shielded from."""
    found = []
    top = max(0, len(norms) - 2)
    usual_reach = reach(makers, len(norms))[top]
    for (name, maker), trusted in zip(makers.items(), _steering_credits(makers), strict=True):
        if layers := np.flatnonzero(outsized(maker.norms, norms)).tolist():
            found.append(Concern(name, "outsized", tuple(layers)))
        if layers := np.flatnonzero(np.less(maker.credits, NAMED_CREDIT)).tolist():
            found.append(Concern(name, "heavy", tuple(layers)))
        if trusted < NAMED_CREDIT:
            found.append(Concern(name, "steering", (int(np.abs(maker.leans).argmax()),)))
        if maker.examples > OUTSIZED * examples:
            found.append(Concern(name, "examples"))
        if maker.reaching[top] < maker.reaching[-1] * usual_reach / 2:
            found.append(Concern(name, "reach", (top,)))
    return found
