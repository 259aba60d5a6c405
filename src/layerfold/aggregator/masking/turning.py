"""Tells one phone that turns its bucket's sum from a maker that pushes. No I/O.

A maker that would be cut is first split, and is then a *suspect*. Only a suspect's buckets are judged one by
one, so no other maker's phones lose anything here. `journal/bugs/one-phone-got-its-maker-cut.md` has figures.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from layerfold.learning import leans, votes
from layerfold.learning.cohort import Reals

_DEVIATIONS = 4.0
"""Of a bucket's luck. One that is further from its maker's middle bucket has been turned."""
_LEAST_LUCK = 0.05
"""Of one phone, in usual norms. A few buckets can lie close together by chance."""
_DOUBTED_CREDIT = 0.75
"""No maker is cut below this, or named for a push, until it is a suspect."""


class Heading(NamedTuple):
    """Of one opened bucket of a suspect, or of all that another maker has."""

    phones: int
    weight: int
    length: float
    """Its phones' mean clipped norm."""
    along: Reals
    """Its mean's length along the trace, and along the recent sample."""


class Verdict(NamedTuple):
    turned: int | None
    """The place of the bucket to drop. One phone is in only one."""
    along: Reals
    """The maker's, by which it is judged."""


def judged(
    makers: Mapping[str, Sequence[Heading]], suspects: Collection[str], usual: float, values: int
) -> dict[str, Verdict]:
    """On a layer of so many `values`. What two of a maker's buckets do alike is left for its leans."""
    means = {maker: _mean(own) for maker, own in makers.items()}
    found = {maker: Verdict(None, mean) for maker, mean in means.items()}
    doubted = [maker for maker, own in makers.items() if maker in suspects and len(own) > 1]
    if not doubted or len(makers) < leans.LEAST_MAKERS:
        return found
    luck = _luck(list(makers.values()), usual, values)
    for maker in doubted:
        others = np.median([mean for name, mean in means.items() if name != maker], axis=0)
        lean = means[maker] - others
        way = np.sign(lean) * (np.abs(lean) > leans.FREE_LEAN * usual)
        if way.any():
            found[maker] = _verdict(makers[maker], others, way, luck)
    return found


def _mean(own: Sequence[Heading]) -> Reals:
    return np.asarray(np.average([one.along for one in own], axis=0, weights=[one.weight for one in own]))


def _luck(makers: Sequence[Sequence[Heading]], usual: float, values: int) -> Reals:
    """The deviation of one phone. That of a direction drawn at random is a floor too."""
    centre = np.median([np.median([one.along for one in own], axis=0) for own in makers], axis=0)
    every = [one for own in makers for one in own]
    apart = np.median([np.abs(one.along - centre) * math.sqrt(one.phones) for one in every], axis=0)
    length = max(usual, float(np.median([one.length for one in every])))
    least = length * max(_LEAST_LUCK, 1 / math.sqrt(values))
    return np.asarray(np.maximum(leans.DEVIATIONS_A_MEDIAN * apart, least))


def _verdict(own: Sequence[Heading], others: Reals, way: Reals, luck: Reals) -> Verdict:
    """The bucket that goes furthest that `way` is dropped, or else counts as far as the next one goes.

    Buckets fill in the order of arrival, and late phones' deltas may be longer. So length is no evidence.
    """
    along, lengths = np.array([one.along for one in own]), np.array([[one.length] for one in own])
    middle = np.median(along if len(own) % 2 else np.vstack([along, others]), axis=0)
    shortened = along / np.maximum(1, lengths / (np.median(lengths) or math.inf))
    outward = ((shortened - middle) * way * np.sqrt([[one.phones] for one in own]) / luck).max(axis=1)
    rest = list(own)
    furthest = rest.pop(place := int(outward.argmax()))
    if outward[place] > _DEVIATIONS:
        return Verdict(place, _mean(rest))
    borne_out = np.delete(along, place, axis=0)
    bounded = np.clip(furthest.along, borne_out.min(axis=0), borne_out.max(axis=0))
    return Verdict(None, _mean([*rest, furthest._replace(along=bounded)]))


def spared(
    before: Mapping[str, votes.Maker], after: Mapping[str, votes.Maker], suspects: Collection[str]
) -> dict[str, votes.Maker]:
    """The new suspects, as they are without this round's pushes, which may be one phone's."""
    found = {}
    for (name, new), is_pushing in zip(after.items(), votes.pushing(after, _DOUBTED_CREDIT), strict=True):
        if is_pushing and name not in suspects:
            old, zeros = before.get(name) or votes.Maker(0, 0.0, [], [], []), [0.0] * len(new.leans)
            found[name] = replace(
                new,
                leans=old.leans or zeros,
                lean_variances=old.lean_variances or zeros,
                habits=old.habits,
                reversals=old.reversals,
            )
    return found
