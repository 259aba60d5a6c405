"""Which layers a phone trains, and how it makes up for having preferred them.

Layers that follow even slightly different crowds pull against each other for as long as training lasts. So
importance must change who trains a layer, and not what its mean is (`journal/importance-by-default.md`).
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Profile

Reals = NDArray[np.float64]
MOST_IMPORTANCE = 3.0
"""Well within what prices can undo, so that no gradient is too faint for its layer to be filled."""


def importance(norms: ArrayLike, usual: ArrayLike) -> Reals:
    """Each layer's odds: the root of its norm over the usual one, or 1 where that is 0. No gradient gives 0.

    `usual` must be of the phone's own maker. Prices would otherwise cancel what all of that maker's phones
    prefer, and `corrections` would cancel it a second time.
    """
    norms, usual = np.asarray(norms, np.float64), np.asarray(usual, np.float64)
    ratios = np.divide(norms, usual, out=np.ones_like(norms), where=usual > 0)
    return np.where(norms > 0, np.clip(np.sqrt(ratios), 1 / MOST_IMPORTANCE, MOST_IMPORTANCE), 0.0)


def choose(
    layout: Layout,
    profile: Profile,
    prices: Sequence[float],
    odds: ArrayLike | None,
    max_layers: int,
    rng: np.random.Generator,
) -> list[int]:
    """Draw layers without replacement, with odds of `odds` × exp(-price), in rising order.

    `odds` has a number for every layer, or is None to go by prices alone. Layers whose odds are
    zero or not finite come last. The random draws do not depend on the odds, so a caller may repeat
    the call with one seed as they arrive. No price takes a phone past its budget or reach, and the list
    is empty if it reaches no layer.
    """
    luck = rng.gumbel(size=len(layout.layers[profile.reach :]))
    scores = luck + _worth(prices, odds)[profile.reach :]
    return sorted((profile.reach + np.argsort(-scores)[: min(profile.budget, max_layers)]).tolist())


def corrections(
    profile: Profile, prices: Sequence[float], odds: Reals, max_layers: int, rng: np.random.Generator
) -> dict[int, float]:
    """What each delta is multiplied by: its layer's chance without importance, over its chance with it.

    `rng` must be as `choose` found it. On average, a phone then adds to a layer what it would have by prices.
    """
    plain, ranked = (_worth(prices, each)[profile.reach :] for each in (odds > 0, odds))
    luck, count = rng.gumbel(size=len(plain)), np.array([min(profile.budget, max_layers)])
    return dict(enumerate(chance_ratios(plain, ranked, luck, count).tolist(), profile.reach))


@np.errstate(all="ignore")
def chance_ratios(plain: Reals, ranked: Reals, luck: Reals, count: NDArray[np.int_]) -> Reals:
    """Layers are along the last axis, and a layer that has no chance either way gets 1.

    Given the other layers' luck, a layer is chosen if its own takes it past the `count`th best of them.
    """

    def chances(worth: Reals) -> Reals:
        scores = worth + luck
        falling = -np.sort(-np.insert(scores, 0, -np.inf, axis=-1))
        last, next_best = (
            np.take_along_axis(falling, np.minimum(count, worth.shape[-1]) - step, -1) for step in (1, 0)
        )
        return np.asarray(-np.expm1(-np.exp(worth - np.where(scores >= last, next_best, last))))

    return np.nan_to_num(chances(plain) / chances(ranked), nan=1, posinf=1)


def _worth(prices: Sequence[float], odds: ArrayLike | None) -> Reals:
    odds = np.asarray(1 if odds is None else odds, np.float64)
    return np.log(np.where(np.isfinite(odds) & (odds > 0), odds, np.finfo(np.float64).tiny)) - prices
