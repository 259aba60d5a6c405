"""What a masked round does with a bucket that points unlike the rest. No I/O.

One phone can turn its bucket's sum any way. That push is really in the total, so it cannot be overlooked, and
the bucket loses weight in place of its maker. `journal/bugs/one-phone-got-its-maker-cut.md` has the figures.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from layerfold.learning import leans, votes
from layerfold.learning.cohort import Reals

_DEVIATIONS = 4.0
"""Of a bucket's luck. One that is further from its maker's middle bucket is a stray."""
_LEAST_LUCK = 0.05
"""Of one phone, in usual norms. A few buckets can lie close together by chance."""
_DOUBTED_CREDIT = 0.75
"""No maker is cut below this on the word of single buckets, until it has been split."""


class Heading(NamedTuple):
    """Of one opened bucket."""

    phones: int
    weight: int
    along: Reals
    """Its mean's length along the trace, and along the recent sample."""


def shares(makers: Mapping[str, Sequence[Heading]], usual: float) -> dict[str, Reals]:
    """What each bucket's weight is multiplied by, on one layer. Each maker has one that keeps it all.

    As with makers, the harder a stray pushes, the less it moves the model. What most of a maker's buckets do
    alike is left for its leans to judge.
    """
    found = {maker: np.ones(len(own)) for maker, own in makers.items()}
    if len(makers) < leans.LEAST_MAKERS:
        return found
    alongs = {maker: np.array([one.along for one in own]) for maker, own in makers.items()}
    roots = {maker: np.sqrt([[one.phones] for one in own]) for maker, own in makers.items()}
    centre = np.median([np.median(own, axis=0) for own in alongs.values()], axis=0)
    apart = np.vstack([np.abs(alongs[maker] - centre) * roots[maker] for maker in makers])
    luck = np.maximum(leans.DEVIATIONS_A_MEDIAN * np.median(apart, axis=0), _LEAST_LUCK * usual)
    for maker, own in alongs.items():
        middle = np.median(own if len(own) % 2 else np.vstack([own, centre]), axis=0)
        over = np.maximum((np.abs(own - middle) * roots[maker] / (_DEVIATIONS * luck)).max(axis=1), 1)
        found[maker] = (over.min() / over) ** 2
    return found


def spared(
    before: Mapping[str, votes.Maker], after: Mapping[str, votes.Maker], lone: Mapping[str, Collection[int]]
) -> dict[str, votes.Maker]:
    """The makers that this round's `lone` layers would cut, as they are without those. Split them.

    On such a layer a maker had one bucket, and its push cannot be told from one phone's.
    """
    found, cut = {}, dict(zip(after, votes.steering_credits(after), strict=True))
    for name in lone.keys() & after.keys():
        if cut[name] < _DOUBTED_CREDIT:
            kept = _without(before.get(name), after[name], lone[name])
            if votes.steering_credits({**after, name: kept})[list(after).index(name)] > cut[name]:
                found[name] = kept
    return found


def _without(old: votes.Maker | None, new: votes.Maker, layers: Collection[int]) -> votes.Maker:
    old = old or votes.Maker(0, 0.0, [], [], [])
    is_lone = np.isin(range(len(new.leans)), list(layers))
    return replace(
        new,
        leans=np.where(is_lone, old.leans or 0.0, new.leans).tolist(),
        lean_variances=np.where(is_lone, old.lean_variances or 0.0, new.lean_variances).tolist(),
        habits=old.habits,
        reversals=old.reversals,
    )
