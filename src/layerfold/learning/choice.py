"""Which layers a phone trains."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Profile


def choose(
    layout: Layout,
    profile: Profile,
    prices: Sequence[float],
    gradient_norms: ArrayLike | None,
    max_layers: int,
    rng: np.random.Generator,
) -> list[int]:
    """Draw layers without replacement, with odds of gradient norm × exp(-price), in rising order.

    `gradient_norms` has a number for every layer, or is None to go by prices alone. Layers whose norm is
    zero or not finite come last. The random draws do not depend on the norms, so a caller may repeat
    the call with one seed as norms arrive. No price takes a phone past its budget or reach, and the list
    is empty if it reaches no layer.
    """
    reachable = np.arange(profile.reach, len(layout.layers))
    scores = rng.gumbel(size=len(reachable)) - np.asarray(prices, np.float64)[reachable]
    if gradient_norms is not None:
        norms = np.asarray(gradient_norms, np.float64)[reachable]
        scores += np.log(np.where(np.isfinite(norms) & (norms > 0), norms, np.finfo(np.float64).tiny))
    best = np.argsort(-scores)[: min(profile.budget, max_layers)]
    return sorted(reachable[best].tolist())
